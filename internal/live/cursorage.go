package live

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// PeekCaptureEnd returns when the capture of a viewer's last media ended, without creating the stream. That media is
// partCount parts of the segment that follows after, or else that segment. endedAt is zero if it has left the cache.
// isKnown is false if no cached rendition has reached it.
func (t *Table) PeekCaptureEnd(name string, after segment.Sequence, partCount int) (endedAt time.Time, isKnown bool) {
	stream := t.findStream(name)
	if stream == nil || after == 0 {
		return time.Time{}, false
	}
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for index := range stream.renditions {
		window := stream.renditions[index].window
		if next := window.Find(after + 1); next != nil && partCount > 0 && partCount <= len(next.Boundaries) {
			return next.GetPartEnd(partCount - 1), true
		}
		if last := window.Find(after); last != nil {
			return last.EndedAt, true
		}
		isKnown = isKnown || window.GetNewest() > after
	}
	return time.Time{}, isKnown
}
