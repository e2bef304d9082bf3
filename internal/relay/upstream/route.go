package upstream

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// lingerTime keeps a subscription after its last viewer, and so also caches an unknown name.
	lingerTime = 3 * time.Second
	// stallTimeout without a segment adds a second source, in case only the first lacks the stream.
	stallTimeout = 1500 * time.Millisecond
	// rejectionTime is how long a source that refused or did not answer is avoided for one stream.
	rejectionTime = 2 * time.Second
	answerTimeout = 600 * time.Millisecond
	// lostTimeout leaves time to connect to an origin before viewers are handed off.
	lostTimeout = 350 * time.Millisecond
	// unknownGrace is how long a stream that both halls have forgotten, by restarting, counts as interrupted.
	unknownGrace = 30 * time.Second
)

// route is how one stream reaches this relay. All fields are guarded by Manager.mutex.
type route struct {
	stream *live.Stream
	hash   uint64
	paths  []*path

	avoidUntil   map[*source]time.Time
	progressAt   time.Time // of the latest new segment, or when segments were first requested
	requesting   bool
	stalled      bool
	unsettled    bool      // review at every tick
	lostSince    time.Time // zero while some source serves the stream or vouches that there is none
	unknownSince time.Time
}

// path is one subscription at one source.
type path struct {
	target
	id        uint64
	route     *route
	openedAt  time.Time
	status    wire.Status
	requested [segment.MaxRenditions]bool
}

// target is a source and the lease to show it.
type target struct {
	source *source
	slot   string
	token  uint64
}

// review brings a route's paths in line with its demand and with the health of the sources.
func (m *Manager) review(r *route, now time.Time) {
	demand := r.stream.TakeDemand(now, lingerTime)
	if !demand.Active {
		m.removeRoute(r)
		return
	}
	requesting := slices.ContainsFunc(demand.Renditions[:], func(d live.RenditionDemand) bool { return d.Active })
	if !r.requesting || !requesting {
		r.progressAt = now
	}
	r.requesting, r.stalled = requesting, now.Sub(r.progressAt) > stallTimeout && r.stream.GetStatus().State.IsOnAir()
	for _, p := range r.paths {
		if p.status.State == wire.StatePending && now.Sub(p.openedAt) > answerTimeout && p.source.role == topology.RoleRelay {
			r.avoid(p.source, now)
			p.openedAt = now
		}
	}

	targets, preferred, reachable := m.selectTargets(r, demand.Lease, now)
	answered := false
	for _, t := range targets {
		index := slices.IndexFunc(r.paths, func(p *path) bool { return p.target == t })
		if index < 0 {
			m.openPath(r, t, demand.Urgent, now)
		} else if r.paths[index].status.State != wire.StatePending {
			answered = true
		}
	}
	// Make before break: an old path may still deliver until a new one answers.
	for _, p := range slices.Clone(r.paths) {
		if answered && !slices.Contains(targets, p.target) {
			m.closePath(p)
		} else {
			p.sendRequests(&demand)
		}
	}

	if reachable {
		r.lostSince = time.Time{}
	} else if r.lostSince.IsZero() {
		r.lostSince = now
	}
	r.updateStatus(now)
	r.unsettled = demand.Lingering || !answered || !preferred || !r.unknownSince.IsZero()
}

// selectTargets returns where the stream should be pulled from. preferred is
// false if that is a detour, and reachable is false if this relay is cut off
// while another might not be.
func (m *Manager) selectTargets(r *route, lease live.Lease, now time.Time) (targets []target, preferred, reachable bool) {
	if m.view == nil {
		return nil, false, false
	}
	shard := topology.GetShard(r.stream.Name, m.view.ShardCount)
	slots := m.rankSlots(r)
	for _, slot := range slots {
		if slot.Holder == m.self.ID && lease.Slot == "" {
			lease = live.Lease{Slot: slot.ID, Token: slot.Token}
		}
	}
	if lease.Slot != "" {
		// A parent takes the first copy from both halls, so a failed hall costs no time.
		for _, origin := range m.getOrigins(shard, now) {
			if origin.conn != nil && !r.isAvoided(origin, now) {
				targets = append(targets, target{origin, lease.Slot, lease.Token})
				reachable = reachable || origin.healthy
			}
		}
		if reachable {
			return targets, len(targets) == len(topology.Halls), true
		}
	}

	var candidates []target
	for _, slot := range slots {
		if parent := m.getSource(m.view.Nodes[slot.Holder], now); parent != nil && parent.healthy {
			if parent.unreachableShards&(1<<shard) != 0 {
				reachable = true // both halls seem to be down, so no other relay is better off
			} else if !r.isAvoided(parent, now) {
				candidates = append(candidates, target{parent, slot.ID, slot.Token})
			}
		}
	}
	preferred = len(candidates) > 0 && candidates[0].slot == slots[0].ID && lease.Slot == ""
	if len(candidates) == 0 && lease.Slot == "" {
		origins := m.getOrigins(shard, now)
		if topology.MixHash(r.hash^m.selfHash)&1 == 1 {
			slices.Reverse(origins)
		}
		for _, origin := range origins {
			if origin.healthy && !r.isAvoided(origin, now) {
				candidates = append(candidates, target{source: origin})
			}
		}
	}
	// Stay on a working path until the better source has been healthy for a while.
	if len(candidates) > 1 && now.Sub(candidates[0].source.healthySince) < failbackDelay && !r.hasPath(candidates[0]) && r.hasPath(candidates[1]) {
		candidates[0], candidates[1], preferred = candidates[1], candidates[0], false
	}
	count := 1
	if r.stalled {
		count = 2
	}
	return append(targets, candidates[:min(count, len(candidates))]...), preferred, reachable || len(candidates) > 0
}

// rankSlots returns the stream's slots, with the newest grants known here, in
// order of preference. All edges agree on one parent for an ordinary stream, so
// that it is pulled from the origins once; they spread over the slots of a hot one.
func (m *Manager) rankSlots(r *route) []topology.Slot {
	slots := slices.Clone(m.view.GetSlots(r.stream.Name))
	seed := r.hash
	if len(m.view.HotStreams[r.stream.Name]) > 0 {
		seed ^= m.selfHash
	}
	for index, slot := range slots {
		if newer := m.newerGrants[slot.ID]; newer.Token > slot.Token {
			slots[index] = newer
		}
	}
	slices.SortFunc(slots, func(a, b topology.Slot) int {
		return cmp.Compare(topology.MixHash(seed^topology.HashString(a.ID)), topology.MixHash(seed^topology.HashString(b.ID)))
	})
	return slots
}

func (r *route) hasPath(t target) bool {
	return slices.ContainsFunc(r.paths, func(p *path) bool { return p.target == t })
}

func (r *route) avoid(s *source, now time.Time) {
	if r.avoidUntil == nil {
		r.avoidUntil = map[*source]time.Time{}
	}
	r.avoidUntil[s] = now.Add(rejectionTime)
}

func (r *route) isAvoided(s *source, now time.Time) bool { return now.Before(r.avoidUntil[s]) }

func (r *route) isLost(now time.Time) bool {
	return !r.lostSince.IsZero() && now.Sub(r.lostSince) >= lostTimeout
}

// updateStatus publishes the best status among the paths.
func (r *route) updateStatus(now time.Time) {
	var best wire.Status
	awaited := false
	for _, p := range r.paths {
		awaited = awaited || p.status.State == wire.StatePending && p.source.healthy
		if cmp.Or(cmp.Compare(p.status.Broadcast.Epoch, best.Broadcast.Epoch), cmp.Compare(p.status.State, best.State)) > 0 {
			best = p.status
		}
	}
	// One hall's "not on air" is not final while the other has yet to answer.
	if best.State == wire.StatePending || awaited && !best.State.IsOnAir() {
		return
	}
	current := r.stream.GetStatus()
	if best.Broadcast.Epoch >= current.Broadcast.Epoch || !current.State.IsOnAir() {
		r.unknownSince = time.Time{}
		r.stream.SetStatus(best)
		return
	}
	if r.unknownSince.IsZero() {
		r.unknownSince = now
	}
	current.State = wire.StateInterrupted
	if now.Sub(r.unknownSince) > unknownGrace {
		// No hall names the last stored segment, so the viewers' final gap covers the rest of the epoch.
		current.State, current.LastSequence = wire.StateExpired, segment.NewSequence(current.Broadcast.Epoch, math.MaxUint32)
	}
	r.stream.SetStatus(current)
}

func (p *path) sendRequests(demand *live.Demand) {
	for index, rendition := range demand.Renditions {
		if rendition.Active != p.requested[index] || rendition.Rewind {
			p.requested[index] = rendition.Active
			p.source.conn.Send(wire.Request{ID: p.id, Rendition: uint8(index), After: rendition.Cursor, Cancel: !rendition.Active})
		}
	}
}

func (m *Manager) openPath(r *route, t target, urgent bool, now time.Time) {
	m.lastPathID++
	p := &path{target: t, id: m.lastPathID, route: r, openedAt: now}
	r.paths, t.source.paths[p.id] = append(r.paths, p), p
	t.source.conn.Send(wire.Subscribe{ID: p.id, Stream: r.stream.Name, Slot: t.slot, Token: t.token, Urgent: urgent})
}

func (m *Manager) closePath(p *path) {
	p.source.conn.Send(wire.Unsubscribe{ID: p.id})
	m.forgetPath(p)
}

func (m *Manager) forgetPath(p *path) {
	delete(p.source.paths, p.id)
	p.route.paths = slices.DeleteFunc(p.route.paths, func(other *path) bool { return other == p })
}

func (m *Manager) removeRoute(r *route) {
	for len(r.paths) > 0 {
		m.closePath(r.paths[0])
	}
	delete(m.routes, r.stream.Name)
	r.stream.Release()
}
