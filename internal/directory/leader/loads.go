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

// loadIndex lists the usable relays as of the last PlanMaintenance. Their reports stay current through the pointers.
type loadIndex struct {
	all, central, freeCloud         []*Session
	cdn                             topology.CDNHint
	queue                           topology.QueueHint
	siteLink                        topology.SiteLinkHint
	regions                         map[string][]*Session
	queuedRate, reserveUsed, refill float64
	upgradedBefore                  int64         // see protocol.Loads
	clockOffset                     time.Duration // from the term's time to the Unix time of the relays' ticket clocks; 0 if unknown
	domainReserve                   float64
	free, reserve                   float64 // summed over all; reserve excludes free
}

func (t *Tracker) indexLoads(nodes []*state.Node, now time.Duration) {
	index := loadIndex{regions: map[string][]*Session{}, upgradedBefore: t.loads.upgradedBefore}
	var upgrades upgradeDemand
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
		index.queue.Add(&session.Report)
		upgrades.add(&session.Report)
		if node.State != topology.StateActive || session.Report.Sealed {
			continue
		}
		index.all = append(index.all, session)
		index.reserveUsed += session.Report.ReserveUsed + session.Report.DisplacedRate
		index.refill += session.Report.Refill
		index.domainReserve += session.Report.DomainReserve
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
	t.loads.upgradedBefore = upgrades.advanceUpgradeTime(&index, t.GetClusterTime(now))
}

// GetClusterTime returns protocol.Loads.ClusterTime.
func (t *Tracker) GetClusterTime(now time.Duration) int64 {
	if t.loads.clockOffset == 0 {
		return 0
	}
	return (now + t.loads.clockOffset).Milliseconds()
}

// relayLoad is what a sample has of a session's report.
type relayLoad struct {
	nodeID      string
	rates       [4]int64 // see protocol.Loads
	waitSeconds int
	// sampleNumber is Tracker.sampleCount as of the latest sample that has the relay.
	sampleNumber uint64
}

func newRelayLoad(nodeID string, report *topology.Report) relayLoad {
	return relayLoad{
		nodeID: nodeID, waitSeconds: int((report.ServedWait + time.Second - 1) / time.Second),
		rates: [4]int64{int64(report.Free), int64(report.ReserveFree), int64(report.Spare), int64(report.Refill)},
	}
}

// SampleLoads returns a fresh sample for a relay of region, without the boots.
func (t *Tracker) SampleLoads(region string) *protocol.Loads {
	sample := t.loads.all
	if len(sample) > MaxSampleSize {
		t.sampleCount++
		sample = t.appendSample(make([]*Session, 0, MaxSampleSize), t.loads.all, uniformSampleSize)
		sample = t.appendSample(sample, t.loads.regions[region], regionSampleSize)
		sample = t.appendSample(sample, t.loads.central, centralSampleSize)
		sample = t.appendSample(sample, t.loads.freeCloud, cloudSampleSize)
	}
	loads := &protocol.Loads{
		NodeIDs: make([]string, len(sample)), Rates: make([][4]int64, len(sample)), QueuedRate: int64(t.loads.queuedRate),
		FreeCloudCount: len(t.loads.freeCloud), ReserveUsed: int64(t.loads.reserveUsed), Refill: int64(t.loads.refill),
		UpgradedBefore: t.loads.upgradedBefore, CDN: t.loads.cdn, SiteLink: t.loads.siteLink, Queue: t.loads.queue,
	}
	for index, session := range sample {
		loads.NodeIDs[index], loads.Rates[index] = session.load.nodeID, session.load.rates
		if session.load.waitSeconds > 0 {
			if loads.ServedWaits == nil {
				loads.ServedWaits = make([]int, len(sample))
			}
			loads.ServedWaits[index] = session.load.waitSeconds
		}
	}
	return loads
}

// appendSample draws count members of population by a partial shuffle, and appends those that sample lacks.
func (t *Tracker) appendSample(sample, population []*Session, count int) []*Session {
	for index := range min(count, len(population)) {
		drawn := index + t.random.IntN(len(population)-index)
		population[index], population[drawn] = population[drawn], population[index]
	}
	for _, session := range population[:min(count, len(population))] {
		if session.load.sampleNumber != t.sampleCount {
			session.load.sampleNumber, sample = t.sampleCount, append(sample, session)
		}
	}
	return sample
}
