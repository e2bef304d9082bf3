package fanout

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// maxSegmentAge, from the end of capture, is when a one-second segment would put its viewer 4 s behind.
	maxSegmentAge = 2900 * time.Millisecond
	// maxFirstSegmentAge keeps a newcomer from starting on a segment left from before an interruption.
	maxFirstSegmentAge = 2 * time.Second
	// rewindTimeout is how long a viewer without a cursor waits for older segments from upstream.
	rewindTimeout = 200 * time.Millisecond
)

// cursor is a viewer's position in its stream. It alone decides what a viewer
// is sent next, which is why order and gap marks hold whatever arrives from upstream.
type cursor struct {
	sequence segment.Sequence // last sent or skipped; 0 before the first segment
	joinedAt time.Time        // when the viewer entered its current rendition here
	resumed  bool             // it was admitted earlier, elsewhere, so even without a sequence it is owed all that is still on time
	slow     bool             // its socket has been full since its last segment
	started  bool             // it has been sent a segment by this relay
}

// step is the next thing to send.
type step struct {
	entry   *live.Entry // nil if there is nothing now
	gap     segment.Gap // precedes entry if its Reason is set
	retryAt time.Time   // set if entry is held back by a hole
}

func (c *cursor) selectNext(window live.Window, now time.Time) step {
	index, newest := window.FindAfter(c.sequence), len(window)-1
	if c.sequence == 0 && c.resumed {
		if deadline := c.joinedAt.Add(rewindTimeout); now.Before(deadline) {
			return step{retryAt: deadline}
		}
	} else if c.sequence == 0 {
		// Start at the newest segment as of joining; every later one is owed.
		for index < newest && !window[index+1].ArrivedAt.After(c.joinedAt) {
			index++
		}
		for index <= newest && c.joinedAt.Sub(window[index].EndedAt) > maxFirstSegmentAge {
			index++
		}
	}
	if index > newest {
		return step{}
	}
	reason := segment.GapSource
	if !c.started {
		reason = segment.GapUnavailable
	}
	expired := false
	for index < newest && (now.Sub(window[index].EndedAt) > maxSegmentAge || expired && c.slow) {
		index, expired, reason = index+1, true, segment.GapUnavailable
	}
	entry := window[index]
	if c.sequence == 0 || entry.Sequence == c.sequence+1 {
		return step{entry: entry}
	}
	restarted := entry.Sequence.Epoch() != c.sequence.Epoch()
	switch {
	case restarted:
		reason = segment.GapRestart
	case c.slow:
		reason = segment.GapSlowConsumer
	}
	// Wait only for a predecessor that could still arrive, and only while waiting does not make entry late.
	missingPredecessor := entry.Sequence.Index() > 0 && (index == 0 || window[index-1].Sequence != entry.Sequence-1)
	deadline := entry.ArrivedAt
	if deadline.Before(c.joinedAt) {
		deadline = c.joinedAt
	}
	deadline = deadline.Add(live.HoleTimeout)
	if missingPredecessor && !c.slow && now.Before(deadline) && now.Sub(entry.EndedAt) < maxSegmentAge-live.HoleTimeout {
		return step{retryAt: deadline}
	}
	return step{entry: entry, gap: segment.Gap{First: c.sequence + 1, Last: entry.Sequence - 1, Reason: reason}}
}

// skipTo returns the gap up to the last sequence of a broadcast that is over. Its Reason is 0 if nothing is owed.
func (c *cursor) skipTo(last segment.Sequence) (gap segment.Gap) {
	if c.sequence != 0 && c.sequence < last {
		gap, c.sequence = segment.Gap{First: c.sequence + 1, Last: last, Reason: segment.GapSource}, last
	}
	return gap
}

func (c *cursor) advance(entry *live.Entry) {
	c.sequence, c.slow, c.started = entry.Sequence, false, true
}
