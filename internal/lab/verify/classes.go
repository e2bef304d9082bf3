package verify

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// pathPair holds the path classes of a viewer and of its broadcaster, as indexes into the scenario's lists.
type pathPair struct{ Viewer, Broadcaster int }

// classCounts are the segments that were due at the viewers of one pathPair.
type classCounts struct{ OnTime, Missed int64 }

// ClassShares maps the name of each path class to a share.
type ClassShares struct {
	Viewers      map[string]float64 `json:"viewers"`
	Broadcasters map[string]float64 `json:"broadcasters"`
}

// dueCounter counts the on-time segments that a viewer could have missed.
type dueCounter struct {
	count int64
	// recentCaptures holds the capture times of the latest ones, whose deadline may lie after the departure.
	recentCaptures [DeliveryDeadline / SegmentDuration]time.Duration
}

func (c *dueCounter) addSegment(capturedAt time.Duration) {
	c.recentCaptures[c.count%int64(len(c.recentCaptures))] = capturedAt
	c.count++
}

func (c *dueCounter) countDue(departure time.Duration) int64 {
	count := c.count
	for _, capturedAt := range c.recentCaptures[:min(c.count, int64(len(c.recentCaptures)))] {
		if capturedAt+DeliveryDeadline > departure {
			count--
		}
	}
	return count
}

func (t *tally) addClassCounts(pair pathPair, added classCounts) {
	if t.Classes == nil {
		t.Classes = map[pathPair]classCounts{}
	}
	total := t.Classes[pair]
	t.Classes[pair] = classCounts{total.OnTime + added.OnTime, total.Missed + added.Missed}
}

// sumClassCounts returns the counts of the class of tier with the given index.
func (t *tally) sumClassCounts(tier scenario.Tier, index int) (total classCounts) {
	for pair, counts := range t.Classes {
		pairIndex := pair.Broadcaster
		if tier == scenario.TierViewer {
			pairIndex = pair.Viewer
		}
		if pairIndex == index {
			total = classCounts{total.OnTime + counts.OnTime, total.Missed + counts.Missed}
		}
	}
	return total
}

func (r *run) computeMissedShares(tier scenario.Tier) map[string]float64 {
	shares := map[string]float64{}
	for index, class := range r.scenario.ListPathClasses(tier) {
		counts := r.clients.sumClassCounts(tier, index)
		shares[class.Name] = float64(counts.Missed) / float64(max(1, counts.OnTime+counts.Missed))
	}
	return shares
}

// listClassAllowances returns the misses that max_missed_share allows each class of tier. A tier without classes
// has one entry.
func (r *run) listClassAllowances(tier scenario.Tier) []int64 {
	classes := r.scenario.ListPathClasses(tier)
	allowances := make([]int64, max(1, len(classes)))
	for index, class := range classes {
		counts := r.clients.sumClassCounts(tier, index)
		const roundingError = 1e-9
		allowances[index] = int64(class.MaxMissedShare*float64(counts.OnTime+counts.Missed) + roundingError)
	}
	return allowances
}

func hasClassAllowance(s *scenario.Scenario, pair pathPair) bool {
	return s.GetPathClass(scenario.TierViewer, pair.Viewer).MaxMissedShare > 0 ||
		s.GetPathClass(scenario.TierBroadcaster, pair.Broadcaster).MaxMissedShare > 0
}

// classSet has a bit for each class of viewers and of broadcasters.
type classSet struct{ viewers, broadcasters uint32 }

func (s classSet) contains(pair pathPair) bool {
	return s.viewers>>pair.Viewer&1 == 1 && s.broadcasters>>pair.Broadcaster&1 == 1
}

// findExceededClasses returns the number of misses that remain when each is charged to its viewer's class or to its
// broadcaster's, in the best possible way. By the max-flow min-cut theorem, that is the most by which the misses
// within any set of classes exceed the set's allowances. It also returns that set.
func findExceededClasses(
	missCounts map[pathPair]int64, viewerAllowances, broadcasterAllowances []int64,
) (worst classSet, excessCount int64) {
	for viewers := range uint32(1) << len(viewerAllowances) {
		set, setExcess := classSet{viewers: viewers}, int64(0)
		for index, allowance := range viewerAllowances {
			setExcess -= allowance * int64(viewers>>index&1)
		}
		var countsByBroadcaster [scenario.MaxPathClassCount]int64
		for pair, count := range missCounts {
			countsByBroadcaster[pair.Broadcaster] += count * int64(viewers>>pair.Viewer&1)
		}
		for index, allowance := range broadcasterAllowances {
			if excess := countsByBroadcaster[index] - allowance; excess > 0 {
				set.broadcasters |= 1 << index
				setExcess += excess
			}
		}
		if setExcess > excessCount {
			worst, excessCount = set, setExcess
		}
	}
	return worst, excessCount
}

// viewerMisses are the misses of one saved viewer that no fault allows and no stall excuses.
type viewerMisses struct {
	viewer      *anomaly
	first, last miss
	// count is for each of the viewer.Count viewers, and so is faultAllowedCount.
	count, faultAllowedCount int
}

// countMissedSegments counts as missed_segment what the classes' allowances leave of entries. They cover the latest.
func (r *run) countMissedSegments(entries []viewerMisses, details *Details) {
	missCounts := map[pathPair]int64{}
	for _, entry := range entries {
		count := int64(entry.count) * entry.viewer.Count
		missCounts[entry.viewer.Paths] += count
		details.AllowedClassMisses += count
	}
	exceeded, excessCount := findExceededClasses(missCounts,
		r.listClassAllowances(scenario.TierViewer), r.listClassAllowances(scenario.TierBroadcaster))
	details.AllowedClassMisses -= excessCount
	slices.SortStableFunc(entries, func(a, b viewerMisses) int {
		return cmp.Compare(a.first.capturedAt, b.first.capturedAt)
	})
	for _, entry := range entries {
		count := min(excessCount, int64(entry.count)*entry.viewer.Count)
		if count > 0 && exceeded.contains(entry.viewer.Paths) {
			excessCount -= count
			r.addMisses(entry, count)
		}
	}
}

// describePaths returns the names of the pair's classes as the end of a sentence, or "" without classes.
func (r *run) describePaths(pair pathPair) (text string) {
	if name := r.scenario.GetPathClass(scenario.TierViewer, pair.Viewer).Name; name != "" {
		text += "; viewer's path " + name
	}
	if name := r.scenario.GetPathClass(scenario.TierBroadcaster, pair.Broadcaster).Name; name != "" {
		text += "; broadcaster's path " + name
	}
	return text
}
