//go:build video

package video

import (
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// receivedSegment is a segment, or with isGap a gap other than a restart, at one viewer.
type receivedSegment struct {
	segment.Segment // without Payload, except at the first viewer of a rendition
	rendition       string
	receivedAt      time.Time
	isGap           bool
}

// crowd is a set of native viewers that accept a lower rendition.
type crowd struct {
	mutex    sync.Mutex
	received [][]receivedSegment // by viewer
	joinedAt []time.Time
	keeper   map[string]int // by rendition, the viewer whose payloads are kept
	ladderAt time.Time      // of the first segment of an epoch with several renditions
}

// addViewer starts a viewer that runs until the test ends.
func (w *crowd) addViewer(t *testing.T, c *testCluster, stream string) {
	w.mutex.Lock()
	index := len(w.received)
	w.received, w.joinedAt = append(w.received, nil), append(w.joinedAt, time.Now())
	w.mutex.Unlock()
	viewer, err := client.NewViewer(client.ViewerOptions{Entries: c.edgeURLs, Stream: stream, AcceptLower: true})
	requireNoError(t, err)
	go func() {
		defer viewer.Close()
		for event, err := viewer.ReadEvent(t.Context()); err == nil; event, err = viewer.ReadEvent(t.Context()) {
			w.addEvent(index, event)
		}
	}()
}

func (w *crowd) addEvent(index int, event client.ViewerEvent) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	received := receivedSegment{Segment: event.Segment, rendition: event.Rendition.Name, receivedAt: time.Now()}
	switch {
	case len(event.Broadcast.Renditions) > 1 && w.ladderAt.IsZero():
		w.ladderAt = received.receivedAt
	case event.Kind == client.ViewerGap && event.Gap.Reason != segment.GapRestart:
		received.isGap = true
		w.received[index] = append(w.received[index], received)
	case event.Kind == client.ViewerSegment:
		if keeper, found := w.keeper[received.rendition]; !found {
			w.keeper[received.rendition] = index
		} else if keeper != index {
			received.Payload = nil
		}
		w.received[index] = append(w.received[index], received)
	}
}

// surge adds count viewers, evenly over duration.
func (w *crowd) surge(t *testing.T, c *testCluster, stream string, count int, duration time.Duration) {
	for index, start := 0, time.Now(); index < count; index++ {
		time.Sleep(time.Until(start.Add(duration * time.Duration(index) / time.Duration(count))))
		w.addViewer(t, c, stream)
	}
}

// checkPromises requires that no viewer had a gap or a segment over 4 s after capture, and counts the viewers by their latest rendition.
func (w *crowd) checkPromises(t *testing.T) (counts map[string]int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	counts = map[string]int{}
	for index, segments := range w.received {
		rendition := "queued"
		for position, s := range segments {
			// A viewer starts at a keyframe, which may be older.
			if rendition = s.rendition; s.isGap || position > 3 && s.receivedAt.Sub(s.CaptureTime) > maxLatencySeconds*time.Second {
				t.Errorf("viewer %d had a gap (%t), or segment %v after %v", index, s.isGap, s.Sequence, s.receivedAt.Sub(s.CaptureTime))
				break
			}
		}
		if counts[rendition]++; len(segments) > 0 && time.Since(segments[len(segments)-1].receivedAt) > maxLatencySeconds*time.Second {
			t.Errorf("viewer %d was admitted, and no longer gets segments", index)
		}
	}
	return counts
}
