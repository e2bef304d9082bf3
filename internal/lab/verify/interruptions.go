package verify

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Interruption counts the segments that were due in one second at the viewers of one relay, and not on time.
// It locates a run's misses and decides nothing: it includes those that a fault allows.
type Interruption struct {
	Second int    `json:"second"`
	Relay  string `json:"relay"`
	Count  int64  `json:"count"`
}

type interruptionKey struct {
	Second int
	Relay  string
}

// countInterruption counts one segment for each second from the capture time first to last, both included.
// Each is charged to the relay that the viewer had joined last when its capture ended.
func (v *Viewer) countInterruption(first, last time.Duration) {
	attachments := v.history.Attachments
	if v.isExempt || len(attachments) == 0 {
		return
	}
	first = max(first, attachments[0].Span.From)
	for capturedAt := first; capturedAt <= last; capturedAt += SegmentDuration {
		index := len(attachments) - 1
		for index > 0 && attachments[index].Span.From > capturedAt+SegmentDuration {
			index--
		}
		due := capturedAt + DeliveryDeadline
		v.firstMissDue = cmp.Or(v.firstMissDue, due)
		v.shard.tally.addInterruption(interruptionKey{int(due / time.Second), attachments[index].Relay}, 1)
	}
}

// getNextCapture returns the capture time of the segment after the last on-time one, or 0 if there was none.
func (v *Viewer) getNextCapture() time.Duration {
	if !v.hasOnTime {
		return 0
	}
	return v.lastOnTimeCapture + SegmentDuration
}

func (t *tally) addInterruption(key interruptionKey, count int64) {
	if t.Interruptions == nil {
		t.Interruptions = map[interruptionKey]int64{}
	}
	t.Interruptions[key] += count
}

// listInterruptions returns them by second and then by the relay's name.
func (r *run) listInterruptions() []Interruption {
	var named tally
	for key, count := range r.clients.Interruptions {
		if node := r.nodes[key.Relay]; node != nil {
			key.Relay = node.Name
		}
		named.addInterruption(key, count)
	}
	compareKeys := func(a, b interruptionKey) int {
		return cmp.Or(cmp.Compare(a.Second, b.Second), cmp.Compare(a.Relay, b.Relay))
	}
	var listed []Interruption
	for _, key := range slices.SortedFunc(maps.Keys(named.Interruptions), compareKeys) {
		listed = append(listed, Interruption{key.Second, key.Relay, named.Interruptions[key]})
	}
	return listed
}
