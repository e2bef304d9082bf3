package admission

import (
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// AdmitClaim decides whether another relay may add a rendition for viewers that it has not admitted yet. The long tail
// leaves the reserve for a failed parent's subscribers. A popular copy may take that until the directory has added
// holders. As with viewers, the last claim may extend beyond its limit.
func (c *Controller) AdmitClaim(claim live.Claim, load live.Load) wire.ReservationAnswer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAdmissionDisabled {
		return wire.AnswerGranted
	}
	share := c.cluster.parentShare
	if live.IsPopular(claim.ViewerCount) || share == 0 {
		share = ledger.GetParentShare(topology.TierEdge, ledger.Fleet{})
	}
	linkRate, promisedRate := c.ledger.GetLinkRate(), load.LeasedRate+claim.HeldRate
	isBelowLimit := promisedRate < share*linkRate
	// Viewers yield to cached segments, and sellers do not.
	burstRate := claim.BurstRate + c.ledger.GetTotal(ledger.KindSeller, ledger.KindEncoder).Rate
	fitsLink := promisedRate+max(claim.Rate, burstRate) <= ledger.FillShare*linkRate
	fitsSiteLink := !claim.IsOutsideSite || c.site.HasCapacityForCopy(load.OutsideRate+claim.HeldRate, claim.ViewerCount)
	switch {
	case !fitsSiteLink:
		return wire.AnswerUpstreamFull
	case !isBelowLimit, !fitsLink:
		return wire.AnswerSourceFull
	}
	return wire.AnswerGranted
}
