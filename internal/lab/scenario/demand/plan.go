// Package demand expands a scenario and its seed into client sessions.
//
// The plan is open-loop and deterministic: it depends on nothing that happens in
// a run, and the union of the workers' shares is the same for any worker count.
// Instants are durations since the first client.
package demand

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// EntryCount is the number of edge addresses that a client starts with.
const EntryCount = 3

// Broadcaster is one planned broadcast. No two share a name.
type Broadcaster struct {
	// ID is the index in Plan.Broadcasters.
	ID   int
	Name string
	// Start is the first attempt. End is the clean end, or the end of the run.
	Start, End time.Duration
	// Region indexes the scenario's regions. It is also the channel's home region.
	Region int
	// Entries index scenario.ListEdges. They differ unless the region has fewer edges.
	Entries     [EntryCount]int32
	AcceptLower bool
	// PathClass indexes the scenario's paths.broadcasters, and is 0 without any.
	PathClass int
}

// Viewer is one planned viewer session.
type Viewer struct {
	// ID is unique in the whole plan.
	ID                 int64
	Arrival, Departure time.Duration
	// GiveUpAfter is how long the viewer retries without an accept; 0 is unlimited.
	GiveUpAfter time.Duration
	// Channel indexes Plan.Broadcasters.
	Channel int32
	// Entries index scenario.ListEdges. They differ unless the region has fewer edges.
	Entries [EntryCount]int32
	// Region, Rendition, Class and PathClass index the scenario's lists. PathClass is 0 without any.
	Region, Rendition, Class, PathClass  uint8
	Player                               scenario.Player
	AcceptLower, UncleanExit, IgnoreHint bool
}

// Plan is one worker's share of the demand. Its slices must not be modified.
type Plan struct {
	// Broadcasters lists those of all workers: the named channels in the scenario's
	// order, then the unnamed ones by Start.
	Broadcasters []Broadcaster
	// Viewers lists this worker's sessions by Arrival.
	Viewers []Viewer

	scenario *scenario.Scenario
	sampler  *attributeSampler

	// mutex guards ranking after construction.
	mutex   sync.Mutex
	ranking *ranking
}

// NewPlan returns the share of the worker with the given index, counted from 0.
func NewPlan(s *scenario.Scenario, workerIndex, workerCount int) *Plan {
	return NewHostPlan(s, workerIndex, workerCount, func(int) bool { return true })
}

// NewHostPlan is NewPlan for one of several hosts. The host's workers share the
// viewers for whose first entry isLocalEdge returns true.
func NewHostPlan(s *scenario.Scenario, workerIndex, workerCount int, isLocalEdge func(edgeIndex int) bool) *Plan {
	plan := &Plan{scenario: s, sampler: newAttributeSampler(s)}
	plan.planBroadcasters()
	// addViewer draws attributes only for this worker's sessions.
	addViewer := func(id int64, span session, channel int, identity identity) {
		if id%int64(workerCount) != int64(workerIndex) {
			return
		}
		viewer := Viewer{ID: id, Arrival: span.start, Departure: span.end, Channel: int32(channel)}
		plan.sampler.drawViewer(&viewer, identity)
		if isLocalEdge(int(viewer.Entries[0])) {
			plan.Viewers = append(plan.Viewers, viewer)
		}
	}
	nextID := plan.planNamedViewers(addViewer)
	plan.planLongTail(nextID, addViewer)
	slices.SortFunc(plan.Viewers, func(a, b Viewer) int {
		if a.Arrival != b.Arrival {
			return cmp.Compare(a.Arrival, b.Arrival)
		}
		return cmp.Compare(a.ID, b.ID)
	})
	return plan
}

func (p *Plan) planBroadcasters() {
	s := p.scenario
	random := newRandom(s.Seed, domainBroadcasters, 0)
	behaviorRandom := newRandom(s.Seed, domainBroadcasters, 1) // so that accept_lower_share changes nothing else
	addBroadcaster := func(name string, span session) {
		id, region := len(p.Broadcasters), drawIndex(random, p.sampler.edgeShares)
		p.Broadcasters = append(p.Broadcasters, Broadcaster{
			ID: id, Name: name, Start: span.start, End: span.end,
			Region: region, Entries: p.sampler.drawEntries(random, region), AcceptLower: behaviorRandom.Float64() < s.Broadcasters.AcceptLowerShare,
		})
	}
	steps := listSteps(s.Broadcasters.Count, 0, 1)
	for _, channel := range s.Channels {
		start := scenario.Seconds(channel.LiveFromS)
		addBroadcaster(channel.Name, session{start: start, end: s.Duration()})
		steps = append(steps, step{at: start, change: -1})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	sessions := followSteps(steps, s.Duration(), random, func(now time.Duration) session {
		if s.Broadcasters.MeanSessionS == 0 {
			return session{start: now, end: s.Duration()}
		}
		return newSession(now, random.ExpFloat64()*s.Broadcasters.MeanSessionS)
	})
	for _, span := range sessions {
		addBroadcaster(fmt.Sprintf("%s%d", scenario.UnnamedPrefix, len(p.Broadcasters)), span)
	}
	p.drawBroadcasterPaths()
	exponent := 0.0
	if s.LongTail != nil {
		exponent = s.LongTail.Zipf
	}
	p.ranking = newRanking(p.Broadcasters[len(s.Channels):], exponent, random)
}

// drawBroadcasterPaths leaves the named channels in the first class.
func (p *Plan) drawBroadcasterPaths() {
	shares := accumulatePathShares(p.scenario, scenario.TierBroadcaster)
	if len(shares) == 0 {
		return
	}
	random := newRandom(p.scenario.Seed, domainBroadcasters, 2)
	for id := len(p.scenario.Channels); id < len(p.Broadcasters); id++ {
		p.Broadcasters[id].PathClass = drawIndex(random, shares)
	}
}

// maxRedraws bounds the Zipf draws of Resolve before it scans all ranks.
const maxRedraws = 64

// Resolve returns the session to start at now for a planned viewer, given which
// broadcasters are really on air. The long tail watches live channels only, but
// the plan cannot know which broadcasters the system has queued.
//
// A viewer of a named or live channel is returned unchanged, except for Arrival.
// Any other gets a channel from a Zipf draw over the live ones, which depends
// only on its ID, and leaves when that channel ends at the latest. If it leaves
// before planned.Departure, call Resolve again at that instant for its
// replacement. If no channel is live, ok is false; call again shortly.
//
// Resolve is safe for concurrent use. It calls isLive with a Broadcaster.ID.
func (p *Plan) Resolve(planned Viewer, now time.Duration, isLive func(broadcasterID int) bool) (viewer Viewer, ok bool) {
	viewer = planned
	viewer.Arrival = now
	if int(planned.Channel) < len(p.scenario.Channels) || isLive(int(planned.Channel)) {
		return viewer, true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ranking.seek(now)
	random := newRandom(p.scenario.Seed, domainRedraw, uint64(planned.ID))
	for attempt := 0; p.ranking.liveCount > 0 && attempt < maxRedraws+p.ranking.liveCount; attempt++ {
		rank := attempt - maxRedraws
		if rank < 0 {
			rank = p.ranking.drawRank(random)
		}
		if id := p.ranking.findChannel(rank); isLive(id) {
			viewer.Channel, viewer.Departure = int32(id), min(planned.Departure, p.Broadcasters[id].End)
			return viewer, true
		}
	}
	return viewer, false
}
