package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// A running viewer is never lowered, so a stream needs its ladder long before the relays are full.
const (
	// A stream is hot if its viewers, at least minHotViewerCount, could take hotCapacityShare of the relays' limits, or if it has hotViewerCount.
	minHotViewerCount = 10
	hotCapacityShare  = 0.05
	hotViewerCount    = 5000
	// saleLeadTime is how long before a sale opens its stream counts as announced.
	saleLeadTime = 10 * time.Minute
	// maxLadderStreamCount bounds a heartbeat's reply.
	maxLadderStreamCount = 128
)

// UpdateLadderStreams sets protocol.HeartbeatReply.LadderStreams and SlowViewerStreams of later replies. Call it
// after PlanMaintenance. It may release Tracker.Lock.
func (t *Tracker) UpdateLadderStreams(replicated *state.State, wallTime time.Time) {
	var limit float64
	for _, session := range t.loads.all {
		limit += session.Report.Limit
	}
	audiences := map[string]int{}
	hotRate := max(hotCapacityShare*limit, 0)
	for _, name := range t.listWatchedStreams(hotRate) {
		if total := t.streams.Get(name); total.isHot(hotRate) {
			audiences[name] = total.ViewerCount
		}
	}
	for _, sale := range replicated.Sales {
		if wallTime.After(sale.Opens.Add(-saleLeadTime)) && wallTime.Before(sale.Ends) {
			audiences[sale.Stream] = max(audiences[sale.Stream], sale.ExpectedViewers)
		}
	}
	t.ladderStreams, t.slowViewerStreams = listMostWatched(audiences), listMostWatched(t.countSlowViewerAudiences())
}

// isHot reports whether the stream has hotViewerCount viewers, or enough to take hotRate.
func (s *StreamTotal) isHot(hotRate float64) bool {
	rate := float64(s.ViewerCount) * float64(s.Bitrates.Highest) / 8
	return s.ViewerCount >= hotViewerCount || s.ViewerCount >= minHotViewerCount && rate >= hotRate
}

// countSlowViewerAudiences keeps a stream while it is watched, since its slow viewers keep up once it has a ladder.
func (t *Tracker) countSlowViewerAudiences() map[string]int {
	audiences := map[string]int{}
	for _, name := range t.slowViewerStreams {
		if viewerCount := t.streams.Get(name).ViewerCount; viewerCount > 0 {
			audiences[name] = viewerCount
		}
	}
	for _, session := range t.loads.all {
		if late := session.Report.Late; late != nil {
			for _, name := range late.SlowStreams {
				audiences[name] = t.streams.Get(name).ViewerCount
			}
		}
	}
	return audiences
}

// listMostWatched returns up to maxLadderStreamCount streams, in name order.
func listMostWatched(audiences map[string]int) []string {
	names := slices.SortedFunc(maps.Keys(audiences), func(a, b string) int {
		return cmp.Or(cmp.Compare(audiences[b], audiences[a]), cmp.Compare(a, b))
	})
	names = names[:min(len(names), maxLadderStreamCount)]
	slices.Sort(names)
	return names
}
