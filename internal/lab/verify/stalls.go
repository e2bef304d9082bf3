package verify

import (
	"cmp"
	"slices"
	"time"
)

// maxExcusedShare is the highest excused_share of a valid run.
const maxExcusedShare = 0.005

// addStall notes that a worker ran late by length, starting at the given instant.
func (t *tally) addStall(at, length time.Duration) {
	t.updateLongestStall(at, length)
	if length <= MaxGeneratorStall {
		return
	}
	// Every client that a stall delays reports it, so most entries overlap the latest.
	stall := interval{at, at + length}
	if last := len(t.Stalls) - 1; last >= 0 && t.Stalls[last].overlaps(stall) {
		t.Stalls[last] = t.Stalls[last].unite(stall)
	} else {
		t.Stalls = append(t.Stalls, stall)
	}
}

func (t *tally) updateLongestStall(at, length time.Duration) {
	if length > t.LongestStall {
		t.LongestStall, t.LongestStallAt = length, at
	}
}

// listExcusedWindows returns, in order and disjoint, the intervals from a stall's start until DeliveryDeadline after
// its end. t must be the tally of one worker.
func (t *tally) listExcusedWindows() (windows []interval) {
	slices.SortFunc(t.Stalls, func(a, b interval) int { return cmp.Compare(a.From, b.From) })
	for _, stall := range t.Stalls {
		window := interval{stall.From, stall.To + DeliveryDeadline}
		if last := len(windows) - 1; last >= 0 && windows[last].overlaps(window) {
			windows[last] = windows[last].unite(window)
		} else {
			windows = append(windows, window)
		}
	}
	return windows
}

// excuseStalls marks the clients of one worker with the windows of its stalls, before its tally is merged with the
// others. It returns the viewer-seconds of its viewers within them.
func (t *tally) excuseStalls(duration time.Duration) (viewerSeconds float64) {
	windows := t.listExcusedWindows()
	for _, viewer := range t.Anomalies {
		viewer.excusedWindows = windows
	}
	for _, record := range t.Broadcasters {
		record.excusedWindows = windows
	}
	viewerCount := int64(0)
	for index, second := range t.Seconds {
		countAtStart := viewerCount
		viewerCount += second.AdmittedChange + second.QueuedChange
		start := time.Duration(index) * time.Second
		for _, window := range windows {
			overlap := min(window.To, start+time.Second, duration) - max(window.From, start)
			viewerSeconds += max(0, overlap.Seconds()) * float64(max(countAtStart, viewerCount))
		}
	}
	return viewerSeconds
}

// removeExcusedMisses removes the misses whose deadline lies in a window of the viewer's own worker, and those whose
// capture overlaps a window of the broadcaster's.
func (r *run) removeExcusedMisses(viewer *anomaly, misses []miss, details *Details) []miss {
	return slices.DeleteFunc(misses, func(entry miss) bool {
		capture := interval{entry.capturedAt, entry.capturedAt + SegmentDuration}
		switch {
		case containsInstant(viewer.excusedWindows, entry.capturedAt+DeliveryDeadline): // see excuseStalls
		case slices.ContainsFunc(entry.source.excusedWindows, capture.overlaps):
			r.excusedViewerS += float64(viewer.Count) * SegmentDuration.Seconds()
		default:
			return false
		}
		details.ExcusedMisses += viewer.Count
		return true
	})
}

func (r *run) computeExcusedShare() float64 {
	return r.excusedViewerS / max(1, r.scenario.IntegrateViewers(0, r.scenario.DurationS))
}
