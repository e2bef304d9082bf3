package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A gateway's stall delays every viewer of its sellers, and a second stall before they have caught up costs all of them
// a segment. So sellers avoid a demoted gateway, and the seller of a hot stream any that has had a recent fault.

// declinesSeller reports whether a seller that still has a connection should try its next fallback. A redirect could
// name a relay that has just failed.
func (c *Controller) declinesSeller(client *Client) bool {
	hasHealthyGateway := c.cluster.gateways[0].getTotal() > 0
	switch client.Handoff {
	case "", wire.HandoffDrain:
		return false
	case wire.HandoffRebalance:
		return c.isHot(client.Stream) && c.health.monitor.HasRecentFault()
	}
	return hasHealthyGateway && c.health.monitor.GetFactor() < healthscore.DemotionFactor
}

func (c *Controller) isHot(stream string) bool { return len(c.cluster.hotStreams[stream]) > 0 }

// appendHotSellerMoves offers the sellers of hot streams to other central relays, if this one has had a recent fault.
func (c *Controller) appendHotSellerMoves(moves []Move, now time.Time) []Move {
	if len(c.cluster.hotStreams) == 0 || !c.health.monitor.HasRecentFault() {
		return moves
	}
	d := demand{reason: wire.HandoffRebalance}
	isHealthy := func(p *peer) bool { return p.penaltyShare == 0 }
	for entry := range c.ledger.ListSellers() {
		if !c.isHot(entry.GetStream()) || !d.mayMove(now, entry) {
			continue
		}
		if target := c.cluster.gateways[0].drawMatching(c.random, isHealthy); target != nil {
			moves = append(moves, c.beginMove(now, entry, target, d.reason))
		}
	}
	return moves
}
