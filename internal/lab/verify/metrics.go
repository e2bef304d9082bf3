package verify

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	// minGroupShare is the share of arrivals below which group_fairness ignores a group.
	minGroupShare = 0.02
	// caughtUpDelay is the ack delay at which a stream has caught up after a fault.
	caughtUpDelay = time.Second
	// earlyHandoffAge is how long after an accept a handoff counts in early_handoff_share.
	earlyHandoffAge = 5 * time.Second
)

// Metrics holds the figures that docs/reference/scenarios.md defines. Latencies are in
// seconds, rounded up to the millisecond and to three significant digits.
type Metrics struct {
	// Goodput and Reach have one value per window in the scenario's expect section.
	Goodput               []float64 `json:"goodput"`
	Reach                 []float64 `json:"reach"`
	JoinAnswerP99S        float64   `json:"join_answer_p99_s"`
	UnansweredJoins       int64     `json:"unanswered_joins"`
	WaitP99S              float64   `json:"wait_p99_s"`
	AccurateEstimateShare float64   `json:"accurate_estimate_share"`
	FirstSegmentP99S      float64   `json:"first_segment_p99_s"`
	DeliveryP99S          float64   `json:"delivery_p99_s"`
	DeliveryWorstS        float64   `json:"delivery_worst_s"`
	PartDelayP50S         float64   `json:"part_delay_p50_s"`
	PartDelayP99S         float64   `json:"part_delay_p99_s"`
	PartDelayWorstS       float64   `json:"part_delay_worst_s"`
	HLSPartDelayP99S      float64   `json:"hls_part_delay_p99_s"`
	FirstPartP99S         float64   `json:"first_part_p99_s"`
	FirstPictureP50S      float64   `json:"first_picture_p50_s"`
	FirstPictureP95S      float64   `json:"first_picture_p95_s"`
	AckP99S               float64   `json:"ack_p99_s"`
	AckedShare            float64   `json:"acked_share"`
	FullLadderShareAtEnd  float64   `json:"full_ladder_share_at_end"`
	GroupFairness         float64   `json:"group_fairness"`
	EarlyHandoffShare     float64   `json:"early_handoff_share"`
	OriginReadsPerSegment int       `json:"origin_reads_per_segment"`
	SiteBitsRatio         float64   `json:"site_bits_ratio"`
	CloudNodeS            float64   `json:"cloud_node_s"`
	CloudNodesAtEnd       int       `json:"cloud_nodes_at_end"`
	PeakViewers           int64     `json:"peak_viewers"`
	PeakBroadcasters      int64     `json:"peak_broadcasters"`
	ExcusedShare          float64   `json:"excused_share"`

	MissedShareByClass ClassShares `json:"missed_share_by_class"`
	// Unmeasured names the metrics that had no sample, and are therefore 0.
	Unmeasured []string `json:"unmeasured,omitempty"`
}

// Scalar is a metric with a single value, under its name in report.json.
type Scalar struct {
	Name  string
	Value float64
}

// ListScalars returns every metric except goodput, reach and missed_share_by_class.
func (m Metrics) ListScalars() []Scalar {
	return []Scalar{
		{"join_answer_p99_s", m.JoinAnswerP99S},
		{"unanswered_joins", float64(m.UnansweredJoins)},
		{"wait_p99_s", m.WaitP99S},
		{"accurate_estimate_share", m.AccurateEstimateShare},
		{"first_segment_p99_s", m.FirstSegmentP99S},
		{"delivery_p99_s", m.DeliveryP99S},
		{"delivery_worst_s", m.DeliveryWorstS},
		{"part_delay_p50_s", m.PartDelayP50S},
		{"part_delay_p99_s", m.PartDelayP99S},
		{"part_delay_worst_s", m.PartDelayWorstS},
		{"hls_part_delay_p99_s", m.HLSPartDelayP99S},
		{"first_part_p99_s", m.FirstPartP99S},
		{"first_picture_p50_s", m.FirstPictureP50S},
		{"first_picture_p95_s", m.FirstPictureP95S},
		{"ack_p99_s", m.AckP99S},
		{"acked_share", m.AckedShare},
		{"full_ladder_share_at_end", m.FullLadderShareAtEnd},
		{"group_fairness", m.GroupFairness},
		{"early_handoff_share", m.EarlyHandoffShare},
		{"origin_reads_per_segment", float64(m.OriginReadsPerSegment)},
		{"site_bits_ratio", m.SiteBitsRatio},
		{"cloud_node_s", m.CloudNodeS},
		{"cloud_nodes_at_end", float64(m.CloudNodesAtEnd)},
		{"peak_viewers", float64(m.PeakViewers)},
		{"peak_broadcasters", float64(m.PeakBroadcasters)},
		{"excused_share", m.ExcusedShare},
	}
}

func (r *run) computeMetrics(details *Details) Metrics {
	getP99 := func(h *histogram) float64 { return float64(h.getPercentile(99)) / 1000 }
	ackDelays := r.measureAckDelays(details)
	metrics := Metrics{
		JoinAnswerP99S:        getP99(&r.clients.JoinAnswer),
		UnansweredJoins:       r.clients.Counters.UnansweredJoins,
		WaitP99S:              getP99(&r.clients.Wait),
		AccurateEstimateShare: r.clients.Counters.computeAccurateEstimateShare(),
		FirstSegmentP99S:      getP99(&r.clients.FirstSegment),
		DeliveryP99S:          getP99(&r.clients.Delivery),
		DeliveryWorstS:        float64(r.clients.Delivery.Max) / 1000,
		PartDelayP50S:         float64(r.clients.PartDelay.getPercentile(50)) / 1000,
		PartDelayP99S:         getP99(&r.clients.PartDelay),
		PartDelayWorstS:       float64(r.clients.PartDelay.Max) / 1000,
		HLSPartDelayP99S:      getP99(&r.clients.HLSPartDelay),
		FirstPartP99S:         getP99(&r.clients.FirstPart),
		FirstPictureP50S:      float64(r.clients.FirstPicture.getPercentile(50)) / 1000,
		FirstPictureP95S:      float64(r.clients.FirstPicture.getPercentile(95)) / 1000,
		ExcusedShare:          r.computeExcusedShare(),
		AckP99S:               getP99(ackDelays),
		FullLadderShareAtEnd:  r.computeFullLadderShare(),
		GroupFairness:         r.computeFairness(),
		OriginReadsPerSegment: r.countOriginReads(),
		SiteBitsRatio:         float64(r.countSiteBytes()) / float64(max(1, r.clients.SitePayloadSize)),
		PeakBroadcasters:      slices.Max(r.countSendingBroadcasters()),
	}
	metrics.Unmeasured = r.listUnmeasured(ackDelays)
	metrics.Goodput, metrics.Reach = r.computeWindows()
	metrics.MissedShareByClass = ClassShares{
		Viewers:      r.computeMissedShares(scenario.TierViewer),
		Broadcasters: r.computeMissedShares(scenario.TierBroadcaster),
	}
	counters := r.clients.Counters
	metrics.EarlyHandoffShare = float64(counters.EarlyHandoffs) / float64(max(1, counters.NativeViewersAdmitted))
	metrics.AckedShare = computeRatio(float64(details.SegmentsAcked), r.scenario.Broadcasters.Count.Integrate(0, r.scenario.DurationS))
	for _, second := range r.clients.Seconds {
		metrics.PeakViewers = max(metrics.PeakViewers, second.Receiving)
	}
	for _, instance := range r.ledger {
		end := r.scenario.Duration()
		if instance.Terminated && instance.TerminatedAt <= end {
			end = instance.TerminatedAt
		} else if instance.LaunchedAt <= end {
			metrics.CloudNodesAtEnd++
		}
		metrics.CloudNodeS += max(0, end-max(0, instance.LaunchedAt)).Seconds()
	}
	return metrics
}

// computeFullLadderShare judges each broadcaster that stayed until the end by its last captured segment.
func (r *run) computeFullLadderShare() float64 {
	var onAirCount, fullCount float64
	for _, record := range r.clients.Broadcasters {
		if count := len(record.Broadcasts); count > 0 && record.Span.To >= r.scenario.Duration() {
			onAirCount++
			if record.Broadcasts[count-1].OmittedRenditions == 0 {
				fullCount++
			}
		}
	}
	return computeRatio(fullCount, onAirCount)
}

// computeRatio returns 1 when nothing was demanded.
func computeRatio(achieved, demanded float64) float64 {
	if demanded == 0 {
		return 1
	}
	return achieved / demanded
}

func (r *run) computeWindows() (goodput, reach []float64) {
	s := r.scenario
	goodput, reach = []float64{}, []float64{}
	for index, window := range slices.Concat(s.Expect.Goodput, s.Expect.Reach) {
		onTime := *growToIndex(&r.clients.Windows, index)
		ceiling := s.GetCeiling(window)
		viewerShare := computeRatio(float64(sumCounts(onTime)), ceiling)
		if index >= len(s.Expect.Goodput) {
			reach = append(reach, viewerShare)
			continue
		}
		kilobits := 0.0
		for renditionIndex, rendition := range s.Renditions {
			kilobits += float64(getCount(onTime, renditionIndex)) * rendition.Kbps
		}
		goodput = append(goodput, min(viewerShare, computeRatio(kilobits, ceiling*s.GetMeanKbps())))
	}
	return goodput, reach
}

func (r *run) countSiteBytes() (byteCount int64) {
	for _, host := range r.hosts {
		byteCount += host.SiteBytes
	}
	return byteCount
}

// computeFairness compares each group's prompt admissions with those that it would
// have had at the overall admission rate of each second in which it arrived.
func (r *run) computeFairness() float64 {
	regionCount := len(r.scenario.Topology.Edges.PerRegion)
	// Each viewer is in exactly one region, so the regions add up to everyone.
	sumRegions := func(counts []int64) float64 { return float64(sumCounts(counts[:min(len(counts), regionCount)])) }
	worst := 1.0
	for group := range regionCount + len(r.scenario.Channels) + 1 {
		var arrivals, admitted, expected float64
		for _, second := range r.clients.Seconds {
			if count := float64(getCount(second.Arrivals, group)); count > 0 {
				arrivals += count
				admitted += float64(getCount(second.PromptAdmissions, group))
				expected += count * computeRatio(sumRegions(second.PromptAdmissions), sumRegions(second.Arrivals))
			}
		}
		if arrivals >= minGroupShare*float64(r.clients.Counters.ViewerSessions) {
			worst = min(worst, computeRatio(admitted, expected))
		}
	}
	return worst
}

// countOriginReads adds the two halls' maxima for each shard and returns the largest sum.
func (r *run) countOriginReads() (maxReads int) {
	type origin struct {
		hall  string
		shard int
	}
	reads := map[origin]int{}
	for _, host := range r.hosts {
		for _, sample := range host.OriginReads {
			reads[origin{sample.Hall, sample.Shard}] = max(reads[origin{sample.Hall, sample.Shard}], sample.MaxReads)
		}
	}
	for key := range reads {
		maxReads = max(maxReads, reads[origin{halls[0], key.shard}]+reads[origin{halls[1], key.shard}])
	}
	return maxReads
}

// measureAckDelays returns the ack delays in milliseconds, and counts the captured
// and acked segments. A segment that was never acked counts with the time that its
// broadcaster waited.
func (r *run) measureAckDelays(details *Details) *histogram {
	var delays histogram
	for _, record := range r.clients.Broadcasters {
		contacts := r.listContacts(&record.History)
		for _, b := range record.Broadcasts {
			var excluded []interval
			for _, touching := range contacts {
				excluded = append(excluded, interval{touching.span.From, findCatchUp(b, touching)})
			}
			for offset := range b.AckDelays {
				details.SegmentsCaptured++
				wait := interval{b.getCaptureTime(offset + 1), b.getAckTime(offset)}
				if wait.To <= r.scenario.Duration() {
					details.SegmentsAcked++
				} else if wait.To == never {
					wait.To = record.Span.To
				}
				if !slices.ContainsFunc(excluded, wait.overlaps) {
					delays.addMilliseconds(wait.To - wait.From)
				}
			}
		}
	}
	return &delays
}

// findCatchUp returns the first instant after the fault at which a fresh segment
// and all its predecessors were acked, or never.
func findCatchUp(b *broadcast, touching contact) time.Duration {
	latestAck := time.Duration(0)
	for offset := range b.AckDelays {
		latestAck = max(latestAck, b.getAckTime(offset))
		if captureEnd := b.getCaptureTime(offset + 1); captureEnd >= touching.releasedAt && latestAck <= captureEnd+caughtUpDelay {
			// A broadcast that began after the fault had nothing to catch up on.
			if offset == 0 && b.getCaptureTime(0) >= touching.releasedAt {
				return touching.releasedAt
			}
			return latestAck
		}
	}
	return never
}

// countSendingBroadcasters returns for each second the broadcasters that completed
// a segment in it while attached to a relay.
func (r *run) countSendingBroadcasters() []int64 {
	counts := make([]int64, countSeconds(r.scenario))
	for _, record := range r.clients.Broadcasters {
		for _, b := range record.Broadcasts {
			for offset := range b.AckDelays {
				captureEnd := b.getCaptureTime(offset + 1)
				isAttached := slices.ContainsFunc(record.History.Attachments, func(a attachment) bool { return a.Span.contains(captureEnd) })
				if second := int(captureEnd / time.Second); isAttached && second >= 0 && second < len(counts) {
					counts[second]++
				}
			}
		}
	}
	return counts
}

// countSeconds returns the number of whole seconds in the run, which is at least 1.
func countSeconds(s *scenario.Scenario) int { return int(s.DurationS) }
