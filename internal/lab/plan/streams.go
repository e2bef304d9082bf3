package plan

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// stream is one broadcaster's channel.
type stream struct {
	name string
	hash uint64
	// onAir is true from the broadcaster's first admission until its end.
	onAir bool
}

// route is one relay's upstream subscriptions of one stream.
type route struct {
	viewerCount     int
	renditionCounts [segment.MaxRenditions]int32
}

// countRoute adds (sign 1) or removes (sign -1) viewer c from its stream's route.
func (r *relay) countRoute(c *client, sign int) {
	streamRoute := r.routes[c.stream]
	if streamRoute == nil {
		streamRoute = &route{}
		r.routes[c.stream] = streamRoute
	}
	streamRoute.renditionCounts[c.rendition] += int32(sign)
	if streamRoute.viewerCount += sign; streamRoute.viewerCount == 0 {
		delete(r.routes, c.stream)
	}
}

// findParent returns the relay that feeds a stream to the relay with the given hash, or nil.
// All relays agree on one holder of an ordinary stream, and spread over those of a hot one.
func (sim *simulation) findParent(s *stream, relayHash uint64) *relay {
	slots, seed := sim.state.Groups[s.hash%topology.GroupCount][:], s.hash
	if extra := sim.state.HotStreams[s.name]; len(extra) > 0 {
		slots, seed = slices.Concat(slots, extra), seed^relayHash
	}
	first := int(topology.MixHash(seed) % uint64(len(slots)))
	for offset := range slots {
		if holder := sim.relaysByID[slots[(first+offset)%len(slots)].Holder]; holder != nil && holder.isUp() {
			return holder
		}
	}
	return nil
}

// updateParentRates charges every subscription to its parent. The costs are whole
// numbers, so the sums do not depend on the order of map iteration.
func (sim *simulation) updateParentRates() {
	for _, r := range sim.relays {
		r.parentRate = 0
		clear(r.namedParentRates)
	}
	for _, r := range sim.relays {
		relayHash := topology.HashString(r.node.ID)
		for streamIndex, streamRoute := range r.routes {
			parent := sim.findParent(&sim.streams[streamIndex], relayHash)
			if parent == nil || parent == r {
				continue
			}
			for rendition, cost := range sim.viewerCosts {
				if streamRoute.renditionCounts[rendition] == 0 {
					continue
				}
				parent.parentRate += cost
				if int(streamIndex) < len(parent.namedParentRates) {
					parent.namedParentRates[streamIndex] += cost
				}
			}
		}
	}
	for _, r := range sim.relays {
		if r.isUp() {
			r.admission.SetParentRate(r.parentRate)
		}
	}
}
