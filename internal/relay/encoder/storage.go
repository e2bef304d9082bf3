package encoder

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
)

// storageLedger accounts for the media of one input that is not stored, over all its epochs.
// Only its atomic fields are safe for concurrent use.
type storageLedger struct {
	unackedCount, lostCount atomic.Int64 // complete segments

	durations       []time.Duration // of the latest unackedCount segments
	droppedDuration time.Duration   // of the segments that no epoch took
	droppedFrames   media.FrameCounts
}

// addSegment records that a publisher has taken a complete segment.
func (l *storageLedger) addSegment(duration time.Duration) {
	l.durations = append(l.durations, duration)
	count := int(max(l.unackedCount.Add(1), 0))
	l.durations = l.durations[max(len(l.durations)-count, 0):]
}

// estimateUnackedDuration assumes that the oldest segments are acknowledged first.
func (l *storageLedger) estimateUnackedDuration() (sum time.Duration) {
	for _, duration := range l.durations[max(len(l.durations)-int(max(l.unackedCount.Load(), 0)), 0):] {
		sum += duration
	}
	return sum
}

// waitForBufferSpace holds an input that can wait while the resend buffer is nearly full. It fails after options.AckTimeout.
func (l *storageLedger) waitForBufferSpace(ctx context.Context, options *client.PublisherOptions) error {
	limit, timeout := cmp.Or(options.ResendBuffer, client.DefaultResendBuffer)*5/6, cmp.Or(options.AckTimeout, client.DefaultAckTimeout)
	for start := time.Now(); l.estimateUnackedDuration() > limit; time.Sleep(pollInterval) {
		if ctx.Err() != nil {
			return ctx.Err()
		} else if time.Since(start) > timeout {
			return fmt.Errorf("the rest of the input was not sent: %d segments have waited %v for an acknowledgement", l.unackedCount.Load(), timeout)
		}
	}
	return nil
}

// waitForAcks returns once every segment is acknowledged or lost. A publisher that times out reports its segments as lost.
func (l *storageLedger) waitForAcks() {
	for l.unackedCount.Load() > 0 {
		time.Sleep(pollInterval)
	}
}

// getLossError returns an error that says how much of the input is missing, or nil if nothing is.
func (l *storageLedger) getLossError() error {
	var losses []string
	if count := l.lostCount.Load(); count > 0 {
		losses = append(losses, fmt.Sprintf("%d segments were not acknowledged", count))
	}
	if l.droppedDuration > 0 {
		losses = append(losses, fmt.Sprintf("%v of media were dropped while the broadcast waited for admission", l.droppedDuration.Round(time.Millisecond)))
	}
	newError := fmt.Errorf
	if len(losses) == 0 {
		newError = media.NewInputError
	}
	if l.droppedFrames != (media.FrameCounts{}) {
		losses = append(losses, fmt.Sprintf("%d pictures and %d audio frames were dropped, since they preceded the first keyframe or followed a stop of their track",
			l.droppedFrames[media.Video], l.droppedFrames[media.Audio]))
	}
	if len(losses) == 0 {
		return nil
	}
	return newError("the recording is incomplete: %s", strings.Join(losses, "; "))
}
