package leader

import (
	"sort"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// surgeTime after its start, a surge has shown its size. Older HLS sessions may take capacity that is held for it.
	surgeTime = 12 * time.Second
	// By minUpgradeAge after that, the relays' reports leave out the capacity that they hold for it.
	minUpgradeAge = 3 * time.Second
	// A grant takes effect after about 3 s, and a native upgrade at once. So HLS sessions are granted grantFactor times
	// their share of the free capacity.
	grantFactor = 2
	// protocol.Loads.UpgradedBefore is searched in steps of upgradeTimeStep, at most maxUpgradeStepCount back.
	upgradeTimeStep     = 10 * time.Millisecond
	maxUpgradeStepCount = 1 << 22
)

// upgradeDemand sums the relays' reports of viewers below their requested rendition, and of the capacity for them.
type upgradeDemand struct {
	deficit, free float64
	backlogs      []*topology.UpgradeBacklog
}

func (d *upgradeDemand) add(report *topology.Report) {
	d.deficit += report.Deficit
	d.free += report.UpgradeFree
	if report.UpgradeBacklog != nil {
		d.backlogs = append(d.backlogs, report.UpgradeBacklog)
	} else if step := report.UpgradeStep; step != 0 {
		startTimes := [...]int64{0, step, step, step, step} // no later time is known to fit
		backlog := topology.UpgradeBacklog{WaitingRate: int64(report.Deficit), StartTimes: startTimes}
		d.backlogs = append(d.backlogs, &backlog)
	}
}

func (d *upgradeDemand) sumRateBefore(unixMillis int64) (rate float64) {
	for _, backlog := range d.backlogs {
		rate += backlog.SumRateBefore(unixMillis)
	}
	return rate
}

// advanceUpgradeTime returns the next protocol.Loads.UpgradedBefore. HLS sessions get their share of the capacity that
// is free for upgrades, oldest first. One counts until it is upgraded, so no capacity is granted twice.
func (d *upgradeDemand) advanceUpgradeTime(index *loadIndex, clusterTime int64) int64 {
	upgradedBefore, committed := index.upgradedBefore, index.queuedRate+index.reserveUsed
	if d.deficit == 0 {
		return upgradedBefore
	}
	if index.refill >= d.deficit+committed+index.domainReserve {
		upgradedBefore = max(upgradedBefore, clusterTime-surgeTime.Milliseconds())
	}
	grantedShare := min(grantFactor*d.sumRateBefore(clusterTime)/d.deficit, 1)
	grantedRate := grantedShare * (d.free - committed)
	if grantedRate <= d.sumRateBefore(upgradedBefore) {
		return upgradedBefore
	}
	latest, step := clusterTime-minUpgradeAge.Milliseconds(), upgradeTimeStep.Milliseconds()
	maxStepCount := int(min((latest-upgradedBefore)/step, maxUpgradeStepCount))
	stepCount := sort.Search(maxStepCount, func(stepCount int) bool {
		return d.sumRateBefore(latest-int64(stepCount)*step) <= grantedRate
	})
	if stepCount >= maxStepCount {
		return upgradedBefore
	}
	return latest - int64(stepCount)*step
}
