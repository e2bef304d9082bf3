package encoder

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	// maxLiveBacklog of the media that has waited for an epoch is shown. Anything older is only stored.
	maxLiveBacklog = 2 * time.Second
	// maxBacklog leaves a third of the publisher's resend buffer for the media that follows.
	maxBacklog     = client.DefaultResendBuffer * 2 / 3
	maxBacklogSize = 32 << 20
)

// getFirstSegment returns the chunks of the backlog's first segment, or nil if it is incomplete.
func (b *broadcaster) getFirstSegment() []media.Chunk {
	if index := slices.IndexFunc(b.backlog, func(chunk media.Chunk) bool { return chunk.EndsSegment() }); index >= 0 {
		return b.backlog[:index+1]
	}
	return nil
}

func (b *broadcaster) countBacklogSegments() (count int64) {
	for index := range b.backlog {
		if b.backlog[index].EndsSegment() {
			count++
		}
	}
	return count
}

func (b *broadcaster) getBacklogDuration() time.Duration {
	if len(b.backlog) == 0 {
		return 0
	}
	return getEndTime(&b.backlog[len(b.backlog)-1]) - b.backlog[0].StartTime
}

// countStoredOnlySegments returns how many segments of the backlog start over maxLiveBacklog before its end.
func (b *broadcaster) countStoredOnlySegments() (count uint64) {
	for index := range b.backlog {
		if chunk := &b.backlog[index]; chunk.Offset == 0 && b.getBacklogDuration()-(chunk.StartTime-b.backlog[0].StartTime) > maxLiveBacklog {
			count++
		}
	}
	return count
}

// isBacklogFull reports whether more media waits for an epoch than is kept. A broadcast whose storage is not
// confirmed starts at its admission, so that a queue of encoders costs neither memory nor resends.
func (b *broadcaster) isBacklogFull() bool {
	duration := b.getBacklogDuration()
	if b.opening == nil || duration <= maxLiveBacklog {
		return false
	}
	size := 0
	for index := range b.backlog {
		size += getChunkSize(&b.backlog[index])
	}
	return b.discontinuityNumber == 0 && !b.options.ConfirmsStorage || duration > maxBacklog || size > maxBacklogSize
}

func getChunkSize(chunk *media.Chunk) (size int) {
	for _, part := range chunk.Parts {
		size += len(part)
	}
	return size
}

// trimBacklog drops the oldest segments of a full backlog.
func (b *broadcaster) trimBacklog() {
	for b.isBacklogFull() {
		first := b.getFirstSegment()
		b.storage.droppedDuration += getEndTime(&first[len(first)-1]) - first[0].StartTime
		b.backlog = slices.Delete(b.backlog, 0, len(first))
	}
}
