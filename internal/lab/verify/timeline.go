package verify

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// payloadShare is the share of a link that capacity figures assume for payload.
const payloadShare = 0.92

// Timeline holds one value per second of the run. Counts of clients and nodes
// are taken at the end of each second.
type Timeline struct {
	Demand   []float64 `json:"demand"`
	Admitted []float64 `json:"admitted"`
	// Queued counts the viewers that have arrived and were never admitted.
	Queued []float64 `json:"queued"`
	// Capacity has a series per relay tier: the viewers at the requested mix that
	// the links of its running nodes can carry.
	Capacity []Series `json:"capacity"`
	// Renditions has a series per rendition: the on-time segments whose capture
	// ended in that second.
	Renditions []Series `json:"renditions"`
	// The delivery delays are by the second in which capture ended, rounded up to 20 ms. They are 0 if nothing was delivered.
	DeliveryMedianS     []float64 `json:"delivery_median_s"`
	DeliveryP99S        []float64 `json:"delivery_p99_s"`
	DeliveryWorstS      []float64 `json:"delivery_worst_s"`
	BroadcasterDemand   []float64 `json:"broadcaster_demand"`
	BroadcastersSending []float64 `json:"broadcasters_sending"`
	CloudBooting        []float64 `json:"cloud_booting"`
	CloudRunning        []float64 `json:"cloud_running"`
}

// Series is a named value per second.
type Series struct {
	Name   string    `json:"name"`
	Values []float64 `json:"values"`
}

// FaultMark is a fault as it happened.
type FaultMark struct {
	// Index is the fault's index in the scenario.
	Index  int             `json:"index"`
	Action scenario.Action `json:"action"`
	// Targets lists node names, or the tier of a fault on clients.
	Targets []string `json:"targets"`
	StartS  float64  `json:"start_s"`
	EndS    float64  `json:"end_s"`
}

func (r *run) buildTimeline() Timeline {
	s := r.scenario
	growToIndex(&r.clients.Seconds, countSeconds(s))
	// sample evaluates getValue for each second, with the last instant of that second.
	sample := func(getValue func(second *secondTally, end time.Duration) float64) []float64 {
		values := make([]float64, countSeconds(s))
		for index := range values {
			values[index] = getValue(&r.clients.Seconds[index], time.Duration(index+1)*time.Second-1)
		}
		return values
	}
	sampleDelivery := func(percent int64) []float64 {
		return sample(func(second *secondTally, _ time.Duration) float64 {
			return (time.Duration(second.Delivery.getPercentile(percent)) * plotDelayUnit).Seconds()
		})
	}
	sampleLedger := func(isRunning bool) []float64 {
		return sample(func(_ *secondTally, end time.Duration) (count float64) {
			for _, instance := range r.ledger {
				if instance.isBilled(end) && instance.isRunning(end) == isRunning {
					count++
				}
			}
			return count
		})
	}
	var admitted, queued int64
	sending := r.countSendingBroadcasters()
	timeline := Timeline{
		Demand: sample(func(_ *secondTally, end time.Duration) float64 { return math.Round(s.CountViewers(end.Seconds())) }),
		Admitted: sample(func(second *secondTally, _ time.Duration) float64 {
			admitted += second.AdmittedChange
			return float64(admitted)
		}),
		Queued: sample(func(second *secondTally, _ time.Duration) float64 {
			queued += second.QueuedChange
			return float64(queued)
		}),
		DeliveryMedianS: sampleDelivery(50), DeliveryP99S: sampleDelivery(99), DeliveryWorstS: sampleDelivery(100),
		BroadcasterDemand: sample(func(_ *secondTally, end time.Duration) float64 {
			return math.Round(s.Broadcasters.Count.Evaluate(end.Seconds()))
		}),
		BroadcastersSending: sample(func(_ *secondTally, end time.Duration) float64 { return float64(sending[end/time.Second]) }),
		CloudBooting:        sampleLedger(false),
		CloudRunning:        sampleLedger(true),
	}
	for index, rendition := range s.Renditions {
		timeline.Renditions = append(timeline.Renditions, Series{rendition.Name, sample(func(second *secondTally, _ time.Duration) float64 {
			return float64(getCount(second.OnTime, index))
		})})
	}
	for _, tier := range []scenario.Tier{scenario.TierEdge, scenario.TierCentral, scenario.TierCloud} {
		timeline.Capacity = append(timeline.Capacity, Series{string(tier), sample(func(_ *secondTally, end time.Duration) float64 {
			return math.Round(r.sumLinkMbps(tier, end) * 1000 * payloadShare / s.GetMeanKbps())
		})})
	}
	return timeline
}

func (i Instance) isBilled(instant time.Duration) bool {
	return i.LaunchedAt <= instant && (!i.Terminated || instant < i.TerminatedAt)
}

func (i Instance) isRunning(instant time.Duration) bool {
	return i.isBilled(instant) && i.Booted && i.BootedAt <= instant
}

// sumLinkMbps returns the nominal rate that a tier's nodes can send to viewers.
func (r *run) sumLinkMbps(tier scenario.Tier, instant time.Duration) (mbps float64) {
	addNode := func(node Node) {
		if node.Tier == tier {
			mbps += node.Mbps * r.getLinkFactor(node.Name, instant)
		}
	}
	for _, host := range r.hosts {
		for _, node := range host.Nodes {
			addNode(node)
		}
	}
	for _, instance := range r.ledger {
		if instance.isRunning(instant) {
			addNode(instance.Node)
		}
	}
	return mbps
}

// getLinkFactor returns the share of a node's link that the faults leave usable.
func (r *run) getLinkFactor(name string, instant time.Duration) float64 {
	factor := 1.0
	for _, entry := range r.faults {
		span := entry.span
		if entry.fault.Action == scenario.ActionDrain {
			span = interval{span.To, cmp.Or(entry.event.RejoinedAt, never)}
		}
		switch {
		case entry.node.Name != name || !span.contains(instant):
		case entry.fault.Action == scenario.ActionDrain || stopsNode(entry.fault):
			return 0
		case entry.fault.Action == scenario.ActionThrottle && entry.fault.Direction != scenario.DirectionInbound:
			factor *= entry.fault.Factor
		}
	}
	return factor
}

func (r *run) listFaultMarks() []FaultMark {
	marks := []FaultMark{}
	for index, fault := range r.scenario.Faults {
		mark, span := FaultMark{Index: index, Action: fault.Action}, interval{never, 0}
		if start, found := r.clients.ClientFaults[index]; found {
			mark.Targets, span = []string{string(r.scenario.ResolveTarget(index).Tier)}, interval{start, start + getNominalLength(fault)}
		}
		for _, entry := range r.faults {
			if entry.event.FaultIndex == index {
				mark.Targets = append(mark.Targets, entry.node.Name)
				span = span.unite(entry.span)
			}
		}
		if mark.Targets != nil {
			slices.Sort(mark.Targets)
			mark.Targets = slices.Compact(mark.Targets)
			mark.StartS, mark.EndS = span.From.Seconds(), min(span.To, r.scenario.Duration()).Seconds()
			marks = append(marks, mark)
		}
	}
	return marks
}
