package leader

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The parts of a load sample. Their sum bounds a reply, so the leader's traffic is linear in the size of the fleet.
const (
	uniformSampleSize = 32
	regionSampleSize  = 16
	centralSampleSize = 8
	cloudSampleSize   = 8 // of the cloud relays with free capacity, so that a new one fills quickly
	// MaxSampleSize is also the largest cluster in which every relay is listed.
	MaxSampleSize = uniformSampleSize + regionSampleSize + centralSampleSize + cloudSampleSize
)

// minUpgradeAge is the age below which an HLS session is not upgraded: a surge that began then has not shown its size.
const minUpgradeAge = 12 * time.Second

// loadIndex lists the usable relays as of the last PlanMaintenance. Their reports stay current through the pointers.
type loadIndex struct {
	all, central, freeCloud         []*Session
	cdn                             topology.CDNHint
	siteLink                        topology.SiteLinkHint
	regions                         map[string][]*Session
	queuedRate, reserveUsed, refill float64
	upgradedBefore                  int64         // see protocol.Loads
	clockOffset                     time.Duration // from the term's time to the Unix time of the relays' ticket clocks; 0 if unknown
	domainReserve                   float64
	upgradeFree                     float64
	free, reserve                   float64 // summed over all; reserve excludes free
}

func (t *Tracker) indexLoads(nodes []*state.Node, now time.Duration) {
	index, deficit := loadIndex{regions: map[string][]*Session{}, upgradedBefore: t.loads.upgradedBefore}, 0.0
	var upgradeSteps []int64
	clockOffsets := map[bool][]time.Duration{} // by Report.IsClockSynchronized
	for _, node := range nodes {
		session := t.sessions[node.ID]
		if node.Role != topology.RoleRelay || session.IsOverdue(now) {
			continue
		}
		if report := &session.Report; report.ClusterTime != 0 {
			offset := time.Duration(report.ClusterTime)*time.Millisecond - session.HeardAt
			clockOffsets[report.IsClockSynchronized] = append(clockOffsets[report.IsClockSynchronized], offset)
		}
		index.queuedRate += session.Report.QueuedRate
		index.upgradedBefore = max(index.upgradedBefore, session.Report.UpgradedBefore)
		deficit += session.Report.Deficit
		if step := session.Report.UpgradeStep; step != 0 {
			upgradeSteps = append(upgradeSteps, step)
		}
		if node.State != topology.StateActive || session.Report.Sealed {
			continue
		}
		index.all = append(index.all, session)
		index.reserveUsed += session.Report.ReserveUsed + session.Report.DisplacedRate
		index.refill += session.Report.Refill
		index.domainReserve += session.Report.DomainReserve
		index.upgradeFree += session.Report.UpgradeFree
		index.free += session.Report.Free
		index.reserve += max(session.Report.ReserveFree-session.Report.Free, 0)
		index.regions[node.Region] = append(index.regions[node.Region], session)
		if node.Tier == topology.TierCentral {
			index.central = append(index.central, session)
		} else if node.Tier == topology.TierCloud && session.Report.Free > 0 {
			index.freeCloud = append(index.freeCloud, session)
		}
	}
	// The wall clocks of new processes count only in a new cluster, so the time outlives any leader and any relay.
	for _, isSynchronized := range [...]bool{false, true} {
		if offsets := clockOffsets[isSynchronized]; len(offsets) > 0 {
			slices.Sort(offsets)
			index.clockOffset = offsets[len(offsets)/2]
		}
	}
	index.siteLink = t.sumSiteLink(nodes, now)
	index.cdn = computeCDNHint(index.all)
	t.loads = index
	latest, committed := t.GetClusterTime(now)-minUpgradeAge.Milliseconds(), index.queuedRate+index.reserveUsed
	switch {
	case deficit == 0:
	case index.refill >= deficit+committed+index.domainReserve:
		t.loads.upgradedBefore = max(index.upgradedBefore, latest)
	case len(upgradeSteps) > 0 && index.upgradeFree >= deficit/topology.UpgradeStepCount+committed:
		// A relay counts a session in its step until it is upgraded, so no capacity is granted twice. The median
		// keeps a full relay, whose few sessions must move first, from holding up the others.
		slices.Sort(upgradeSteps)
		t.loads.upgradedBefore = max(index.upgradedBefore, min(upgradeSteps[(len(upgradeSteps)-1)/2], latest))
	}
}

// GetClusterTime returns protocol.Loads.ClusterTime.
func (t *Tracker) GetClusterTime(now time.Duration) int64 {
	if t.loads.clockOffset == 0 {
		return 0
	}
	return (now + t.loads.clockOffset).Milliseconds()
}

// SampleLoads returns a fresh sample for a relay of region, without NextCapacityIn.
func (t *Tracker) SampleLoads(region string) *protocol.Loads {
	sample := t.loads.all
	if len(sample) > MaxSampleSize {
		sample = t.appendSample(make([]*Session, 0, MaxSampleSize), t.loads.all, uniformSampleSize)
		sample = t.appendSample(sample, t.loads.regions[region], regionSampleSize)
		sample = t.appendSample(sample, t.loads.central, centralSampleSize)
		sample = t.appendSample(sample, t.loads.freeCloud, cloudSampleSize)
	}
	loads := &protocol.Loads{
		NodeIDs: make([]string, len(sample)), Rates: make([][4]int64, len(sample)), QueuedRate: int64(t.loads.queuedRate),
		FreeCloudCount: len(t.loads.freeCloud), ReserveUsed: int64(t.loads.reserveUsed), Refill: int64(t.loads.refill),
		UpgradedBefore: t.loads.upgradedBefore, CDN: t.loads.cdn, SiteLink: t.loads.siteLink,
	}
	for index, session := range sample {
		loads.NodeIDs[index] = session.node.ID
		loads.Rates[index] = [4]int64{int64(session.Report.Free), int64(session.Report.ReserveFree), int64(session.Report.Spare), int64(session.Report.Refill)}
		if wait := session.Report.ServedWait; wait > 0 {
			if loads.ServedWaits == nil {
				loads.ServedWaits = make([]int, len(sample))
			}
			loads.ServedWaits[index] = int((wait + time.Second - 1) / time.Second)
		}
	}
	return loads
}

// appendSample draws count members of population by a partial shuffle, and appends those that sample lacks.
func (t *Tracker) appendSample(sample, population []*Session, count int) []*Session {
	for index := range min(count, len(population)) {
		drawn := index + t.random.IntN(len(population)-index)
		population[index], population[drawn] = population[drawn], population[index]
		if !slices.Contains(sample, population[index]) {
			sample = append(sample, population[index])
		}
	}
	return sample
}
