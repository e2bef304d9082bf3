package experience

import (
	"cmp"
	"hash/maphash"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A relay sends the summary of its last Window every SummaryInterval.
	Window          = time.Minute
	SummaryInterval = 5 * time.Second
	periodCount     = int(Window / SummaryInterval)
	// maxStreamCount streams are told apart. The others count only in the total.
	maxStreamCount = 1024

	// minReportInterval is that of one session's reports.
	minReportInterval = 2 * time.Second
	// The CMCD of a session becomes a report after firstCMCDInterval, and then every cmcdInterval.
	firstCMCDInterval = 5 * time.Second
	cmcdInterval      = 20 * time.Second
	// maxAddressReportCount reports and new sessions for one stream are taken from an address in each period.
	maxAddressReportCount = 32
	addressBucketCount    = 1 << 14
	ipv6PrefixBytes       = 8

	sessionShardCount    = 64
	maxShardSessionCount = 2048
)

// Viewer is the sender of a report. Stream may alias a request.
type Viewer struct {
	Stream  string
	Address netip.Addr
}

// session is what a relay remembers of a viewer, for up to two Windows after its last request.
type session struct {
	reportedAt    time.Time
	hasFirstFrame bool
	// The rest is for CMCD.
	interval   time.Duration
	starvedAt  time.Time
	stallCount int64
	latest     CMCD
}

type sessionShard struct {
	mutex sync.Mutex
	// A session moves from previous to current at each use.
	current, previous map[uint64]*session
}

// Collector counts the reports that one relay receives. It keeps hashes of session IDs and of addresses, and neither
// leaves it. It is safe for concurrent use.
type Collector struct {
	isCarried     func(stream string) bool
	seed          maphash.Seed
	shards        [sessionShardCount]sessionShard
	addressCounts [addressBucketCount]atomic.Int32
	droppedCount  atomic.Uint64

	mutex       sync.Mutex
	periods     [periodCount]map[string]*sparseHistogram // by stream, and under "" the total
	periodIndex int                                      // rises for ever
	usedCount   uint64
}

// NewCollector returns a collector that takes reports only for the streams for which isCarried returns true.
func NewCollector(isCarried func(stream string) bool) *Collector {
	c := &Collector{isCarried: isCarried, seed: maphash.MakeSeed()}
	for index := range c.periods {
		c.periods[index] = map[string]*sparseHistogram{}
	}
	return c
}

// CountReports returns how many reports were used, and how many exceeded a limit or named no stream of the relay.
func (c *Collector) CountReports() (usedCount, droppedCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedCount, c.droppedCount.Load()
}

// DropReport counts a report that is not used.
func (c *Collector) DropReport() { c.droppedCount.Add(1) }

// AddReport counts report, unless it exceeds a limit.
func (c *Collector) AddReport(now time.Time, viewer Viewer, report Report) {
	isDue := false
	c.updateSession(viewer, report.SessionID, func(s *session) {
		if isDue = s.reportedAt.IsZero() || now.Sub(s.reportedAt) >= minReportInterval; isDue {
			s.finishReport(now, &report)
		}
	})
	if !isDue {
		c.DropReport()
		return
	}
	c.countReport(viewer, &report)
}

// AddCMCD takes the data of one request.
func (c *Collector) AddCMCD(now time.Time, viewer Viewer, data *CMCD) {
	var report Report
	isDue := false
	c.updateSession(viewer, data.SessionID, func(s *session) {
		if s.addCMCD(now, data); now.Sub(s.reportedAt) >= s.interval {
			report, isDue = s.takeCMCDReport(now), true
		}
	})
	if isDue {
		c.countReport(viewer, &report)
	}
}

// finishReport lets a session's first frame count once.
func (s *session) finishReport(now time.Time, report *Report) {
	if s.hasFirstFrame {
		report.FirstFrameMillis = unknown
	}
	s.reportedAt, s.hasFirstFrame = now, s.hasFirstFrame || report.FirstFrameMillis != unknown
}

func (s *session) addCMCD(now time.Time, data *CMCD) {
	if s.interval == 0 {
		s.reportedAt, s.interval = now, firstCMCDInterval
	}
	if data.isStarved && now.Sub(s.starvedAt) >= time.Second { // several requests may report one stall
		s.starvedAt, s.stallCount = now, s.stallCount+1
	}
	if !data.isAudio {
		s.latest.bitrateKbps = cmp.Or(data.bitrateKbps, s.latest.bitrateKbps)
	}
	s.latest.startDelayMillis = cmp.Or(data.startDelayMillis, s.latest.startDelayMillis)
	s.latest.latencyMillis = cmp.Or(data.latencyMillis, s.latest.latencyMillis)
}

func (s *session) takeCMCDReport(now time.Time) Report {
	report := Report{
		FirstFrameMillis: cmp.Or(s.latest.startDelayMillis, unknown),
		DelayMillis:      cmp.Or(s.latest.latencyMillis, unknown),
		WatchedMillis:    now.Sub(s.reportedAt).Milliseconds(), StalledMillis: unknown, StallCount: s.stallCount,
		Bitrate: cmp.Or(1000*s.latest.bitrateKbps, unknown),
	}
	s.finishReport(now, &report)
	s.interval, s.stallCount, s.latest = cmcdInterval, 0, CMCD{}
	return report
}

// updateSession calls update, unless the session is new and exceeds a limit.
func (c *Collector) updateSession(viewer Viewer, id string, update func(*session)) {
	key := maphash.Comparable(c.seed, [2]string{viewer.Stream, id})
	shard := &c.shards[key%sessionShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	s := shard.current[key]
	if s == nil {
		s = shard.previous[key]
		if len(shard.current) >= maxShardSessionCount || s == nil && !c.chargeViewer(viewer) {
			return
		} else if s == nil {
			s = &session{}
		}
		if shard.current == nil {
			shard.current = map[uint64]*session{}
		}
		shard.current[key] = s
	}
	update(s)
}

// chargeViewer reports whether the viewer's address is within its limit, and the relay has its stream.
func (c *Collector) chargeViewer(viewer Viewer) bool {
	address := viewer.Address.As16()
	if viewer.Address.Unmap().Is6() {
		clear(address[ipv6PrefixBytes:])
	}
	hash := maphash.String(c.seed, viewer.Stream) ^ maphash.Bytes(c.seed, address[:])
	count := &c.addressCounts[hash%addressBucketCount]
	return count.Load() < maxAddressReportCount && c.isCarried(viewer.Stream) && count.Add(1) <= maxAddressReportCount
}

func (c *Collector) countReport(viewer Viewer, report *Report) {
	if !c.chargeViewer(viewer) {
		c.DropReport()
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usedCount++
	period := c.periods[c.periodIndex%periodCount]
	for _, name := range [...]string{"", viewer.Stream} {
		counts := period[name]
		if counts == nil && len(period) <= maxStreamCount {
			counts = newSparseHistogram()
			period[strings.Clone(name)] = counts
		}
		if counts != nil {
			counts.addReport(report)
		}
	}
}

// FinishPeriod returns the summary of the last Window for Table.SetSummary, or nil if that had no report. One
// goroutine must call it every SummaryInterval.
func (c *Collector) FinishPeriod(region string) []byte {
	c.mutex.Lock()
	periods := c.periods // none of these changes again
	c.periodIndex++
	c.periods[c.periodIndex%periodCount] = map[string]*sparseHistogram{}
	expiresSessions := c.periodIndex%periodCount == 0
	c.mutex.Unlock()
	for index := range c.addressCounts {
		c.addressCounts[index].Store(0)
	}
	for index := 0; expiresSessions && index < len(c.shards); index++ {
		shard := &c.shards[index]
		shard.mutex.Lock()
		shard.current, shard.previous = nil, shard.current
		shard.mutex.Unlock()
	}
	sums := map[string]*sparseHistogram{}
	for _, period := range periods {
		for name, counts := range period {
			if sums[name] == nil {
				sums[name] = newSparseHistogram()
			}
			sums[name].addHistogram(counts)
		}
	}
	if len(sums) == 0 {
		return nil
	}
	names := slices.SortedFunc(maps.Keys(sums), func(a, b string) int { // the total comes first
		return cmp.Or(cmp.Compare(sums[b].reportCount, sums[a].reportCount), cmp.Compare(a, b))
	})
	summary := appendField(nil, []byte(region))
	for _, name := range names[:min(len(names), maxStreamCount+1)] {
		longer := appendEntry(summary, name, sums[name])
		if len(longer) > MaxSummarySize {
			break
		}
		summary = longer
	}
	return summary
}
