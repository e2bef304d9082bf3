package admission

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// WaitingUpgrade is an HLS session that is below its requested rendition.
type WaitingUpgrade struct {
	StartedAt time.Time // by the ticket clock
	Rate      float64   // that its upgrade would add
}

// SetWaitingUpgrades sets topology.Report.UpgradeBacklog. It may modify sessions.
func (c *Controller) SetWaitingUpgrades(sessions []WaitingUpgrade) {
	_, upgradedBefore := c.GetUpgradeTimes()
	backlog := computeUpgradeBacklog(sessions, upgradedBefore)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.upgradeBacklog = backlog
}

func computeUpgradeBacklog(sessions []WaitingUpgrade, upgradedBefore time.Time) *topology.UpgradeBacklog {
	if len(sessions) == 0 {
		return nil
	}
	var backlog topology.UpgradeBacklog
	waiting := sessions[:0]
	for _, session := range sessions {
		if session.StartedAt.Before(upgradedBefore) {
			backlog.GrantedRate += int64(session.Rate)
		} else {
			backlog.WaitingRate += int64(session.Rate)
			waiting = append(waiting, session)
		}
	}
	slices.SortFunc(waiting, func(a, b WaitingUpgrade) int { return a.StartedAt.Compare(b.StartedAt) })
	const lastIndex = int64(len(backlog.StartTimes) - 1)
	var index, olderRate int64
	for _, session := range waiting {
		olderRate += int64(session.Rate)
		for ; index <= lastIndex && olderRate*lastIndex >= index*backlog.WaitingRate; index++ {
			backlog.StartTimes[index] = session.StartedAt.UnixMilli()
		}
	}
	return &backlog
}

// GetUpgradeTimes returns two readings of the ticket clock. An HLS session that began before upgradable may be upgraded
// now. One that began after upgraded has been upgraded by no relay.
func (c *Controller) GetUpgradeTimes() (upgradable, upgraded time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cluster.upgradableBefore, c.cluster.upgradedBefore
}

// getUpgradeFree returns topology.Report.UpgradeFree. It is negative by the expected demand that other relays must
// take. A central relay has none beside other relays, since its viewers move to those.
func (c *Controller) getUpgradeFree() float64 {
	if isCentral(&c.self) && c.loss.hasOutsideRelay {
		return 0
	}
	return max(c.getFree(ledger.PriorityUpgrade), -c.ledger.SumHolds(ledger.HoldExpectedDemand))
}
