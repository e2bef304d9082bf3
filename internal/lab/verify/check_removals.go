package verify

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// removalLogDelay is how long before its logged time a removal may take effect.
const removalLogDelay = 100 * time.Millisecond

// checkRemovals counts drain_incomplete: once for each ordered drain that was late
// or left a client attached, and once for each other terminated instance that did.
func (r *run) checkRemovals() {
	hasFailed := map[string]bool{}
	addFailure := func(node *Node, at time.Duration, format string, arguments ...any) {
		hasFailed[node.Name] = true
		r.clients.Findings.addViolation(DrainIncomplete, 1, at, func() Example { return newExample(node.Name, "", nil, format, arguments...) })
	}
	checkEmpty := func(node *Node, removedAt time.Duration) {
		if entry, found := r.findOccupancy(node, removedAt); found {
			addFailure(node, removedAt, "removed while clients were attached; the last was %s of stream %q, until %s",
				entry.LastClient, entry.LastClient.Stream, formatTime(entry.Span.To))
		}
	}
	for _, drain := range r.faults {
		if drain.fault.Action != scenario.ActionDrain {
			continue
		}
		deadline, removableAt := drain.span.From+scenario.Seconds(drain.fault.WithinS), drain.event.RemovableAt
		if removableAt == 0 {
			removableAt = never
		}
		// The outcome is unknown if the run ends before both the deadline and the drain.
		if removableAt > deadline && deadline < r.scenario.Duration() {
			addFailure(drain.node, deadline, "drain ordered at %s was due at %s; removable: %s", formatTime(drain.span.From), formatTime(deadline), formatTime(removableAt))
		} else {
			checkEmpty(drain.node, drain.span.To)
		}
	}
	for _, instance := range r.ledger {
		// The provider also terminates an instance that a kill fault left dead.
		isDead := slices.ContainsFunc(r.faults, func(entry nodeFault) bool {
			return entry.node.Name == instance.Node.Name && entry.fault.Action == scenario.ActionKill &&
				interval{entry.span.From - faultLogDelay, entry.span.To}.contains(instance.TerminatedAt)
		})
		if instance.Terminated && !isDead && !hasFailed[instance.Node.Name] {
			checkEmpty(&instance.Node, instance.TerminatedAt)
		}
	}
}

// isOfKilledProcess reports whether all connections of entry were to a process of node that a fault had killed and
// replaced by instant. After a power loss, a client that does not read notices that only later.
func (r *run) isOfKilledProcess(node *Node, entry occupancy, instant time.Duration) bool {
	return entry.Lost && slices.ContainsFunc(r.faults, func(kill nodeFault) bool {
		isKill := kill.node.Name == node.Name && kill.fault.Action == scenario.ActionKill
		return isKill && entry.LastAttachedAt < kill.span.From && kill.span.To <= instant
	})
}

// findOccupancy returns an interval in which a client was attached to the node at
// the given instant of the run, or lost its connection just before it.
func (r *run) findOccupancy(node *Node, instant time.Duration) (occupancy, bool) {
	for _, identifier := range node.listIdentifiers() {
		usage := r.clients.Relays[identifier]
		if usage == nil || instant >= r.scenario.Duration() {
			continue
		}
		for _, entry := range usage.Occupied {
			if r.isOfKilledProcess(node, entry, instant) {
				continue
			}
			if entry.Span.From < instant && (instant < entry.Span.To || entry.Lost && instant <= entry.Span.To+removalLogDelay) {
				return entry, true
			}
		}
	}
	return occupancy{}, false
}
