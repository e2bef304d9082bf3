package verify

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// faultLogDelay is how long before a fault's logged start a client may notice it.
// The start is logged only after the fault is in effect.
const faultLogDelay = time.Second

// nodeFault is a fault that took effect on one node.
type nodeFault struct {
	event FaultEvent
	fault *scenario.Fault
	node  *Node
	// span.To is never if the fault was not lifted.
	span interval
}

// resolveFaults fills r.faults, and reports the faults that failed or had no target.
func (r *run) resolveFaults() error {
	hasTarget := make([]bool, len(r.scenario.Faults))
	indexes := []int{}
	for index := range r.clients.ClientFaults {
		indexes = append(indexes, index)
	}
	for _, host := range r.hosts {
		for _, event := range host.Faults {
			indexes = append(indexes, event.FaultIndex)
		}
	}
	for _, index := range indexes {
		if index < 0 || index >= len(hasTarget) {
			return fmt.Errorf("the records name fault %d, but the scenario has %d faults", index, len(hasTarget))
		}
		hasTarget[index] = true
	}
	for index, fault := range r.scenario.Faults {
		if !hasTarget[index] {
			r.addProblem("faults[%d] (%s at %g s) had no target", index, fault.Action, fault.AtS)
		}
	}
	for _, host := range r.hosts {
		for _, event := range host.Faults {
			r.addFaultEvent(event)
		}
		r.checkRepetitions(host.Faults)
	}
	return nil
}

// checkRepetitions reports each series of a fault with repeat that lacks a firing.
func (r *run) checkRepetitions(events []FaultEvent) {
	type series struct {
		faultIndex int
		node       string
	}
	var listed []series
	counts := map[series]int{}
	for _, event := range events {
		key := series{event.FaultIndex, event.Node}
		if counts[key]++; counts[key] == 1 && r.scenario.Faults[event.FaultIndex].Repeat != nil {
			listed = append(listed, key)
		}
	}
	mayBeCutOff := func(instant time.Duration) bool { return instant+faultLogDelay > r.scenario.Duration() }
	for _, key := range listed {
		expected := slices.DeleteFunc(r.scenario.ListRepetitions(key.faultIndex, key.node), mayBeCutOff)
		if counts[key] < len(expected) {
			r.addProblem("faults[%d] fired %d times on %s, expected %d",
				key.faultIndex, counts[key], key.node, len(expected))
		}
	}
}

func (r *run) addFaultEvent(event FaultEvent) {
	fault, node := &r.scenario.Faults[event.FaultIndex], r.nodes[event.Node]
	_, hasHitClients := r.clients.ClientFaults[event.FaultIndex]
	lacksNode := event.Skipped || node == nil
	switch {
	case event.Error != "":
		r.addProblem("faults[%d] (%s at %g s) failed: %s", event.FaultIndex, fault.Action, fault.AtS, event.Error)
	case event.Skipped && (fault.Target.SameAs != "" || event.RepetitionIndex > 0), lacksNode && hasHitClients:
	case lacksNode:
		r.addProblem("faults[%d] (%s at %g s) had no target: %q is skipped or not a node", event.FaultIndex, fault.Action, fault.AtS, event.Node)
	default:
		span := interval{event.Start, event.End}
		if event.End == 0 {
			span.To = never
		}
		r.faults = append(r.faults, nodeFault{event, fault, node, span})
	}
}

// contact is a fault that touches a client.
type contact struct {
	faultIndex int
	fault      *scenario.Fault
	span       interval
	// releasedAt is when the fault stopped affecting the client: the end of span,
	// or earlier if the client left the target relay.
	releasedAt time.Duration
	// isRepetition is true for every firing of a fault with repeat but the first.
	isRepetition bool
}

// getMaxMissed returns the number of segments that the contact allows a viewer with the given player to miss.
func (c contact) getMaxMissed(player scenario.Player) int {
	if c.isRepetition {
		return 0
	}
	return c.fault.GetMaxMissed(player)
}

// getAllowanceWindow returns the capture times that the fault's allowance covers.
func (c contact) getAllowanceWindow() interval {
	return interval{c.span.From - allowanceBefore, c.span.To + allowanceAfter}
}

// listOwnContacts returns the faults that targeted the client itself.
func (r *run) listOwnContacts(h *history) []contact {
	var contacts []contact
	for _, entry := range h.Faults {
		fault := &r.scenario.Faults[entry.Index]
		end := entry.At + getNominalLength(*fault)
		contacts = append(contacts, contact{entry.Index, fault, interval{entry.At, end}, end, entry.RepetitionIndex > 0})
	}
	return contacts
}

// listContacts returns the faults that touch a client: those that target it, a
// relay that it is attached to, an origin or broadcaster of its stream, or the site.
func (r *run) listContacts(h *history) []contact { return r.listContactsAmong(h, r.faults) }

// listContactsAmong is listContacts with nodeFaults as the faults on nodes.
func (r *run) listContactsAmong(h *history, nodeFaults []nodeFault) []contact {
	contacts := r.listOwnContacts(h)
	if !h.Name.IsBroadcaster {
		for _, record := range r.broadcasters[h.Name.Stream] {
			contacts = append(contacts, r.listOwnContacts(&record.History)...)
		}
	}
	for _, entry := range nodeFaults {
		event := entry.event
		touched := contact{event.FaultIndex, entry.fault, entry.span, entry.span.To, event.RepetitionIndex > 0}
		if entry.node.Tier == scenario.TierSite || r.isOriginOf(entry.node, h.Name.Stream) {
			contacts = append(contacts, touched)
		}
		for _, connection := range slices.Concat(h.Attachments, h.Dependencies) {
			span := connection.Span
			if connection.Lost {
				span.To += faultLogDelay
			}
			if span.overlaps(entry.span) && slices.Contains(entry.node.listIdentifiers(), connection.Relay) {
				touched.releasedAt = min(entry.span.To, span.To)
				contacts = append(contacts, touched)
			}
		}
	}
	return contacts
}

func (r *run) isOriginOf(node *Node, stream string) bool {
	if node.Tier != scenario.TierOrigin {
		return false
	}
	shard, isKnown := r.shards[stream]
	return r.scenario.Topology.Origins.Shards == 1 || isKnown && shard == node.Shard
}

// isOffered reports whether viewers are owed a segment captured at the given
// instant. They are not while a fault targets its broadcaster. A kill or a
// takeover ends the broadcast for good.
func (r *run) isOffered(record *broadcasterRecord, b *broadcast, capturedAt time.Duration) bool {
	for _, own := range r.listOwnContacts(&record.History) {
		window := own.getAllowanceWindow()
		if own.fault.Action == scenario.ActionKill || own.fault.Action == scenario.ActionTakeover {
			window.To = never
		}
		if window.contains(capturedAt) && (window.To < never || b.Anchor < own.span.From) {
			return false
		}
	}
	return true
}
