package audit

import (
	"slices"
	"time"
)

const (
	maxJoinRedirectCount = 3
	minStayBeforeBalance = 5 * time.Second
	// A ticket is overtaken by one that is overtakeMargin younger and is admitted that much earlier. The order is only
	// statistical, so maxOvertakingShare of a stream's admissions from the queue may overtake.
	overtakeMargin     = 10 * time.Second
	maxOvertakingShare = 0.2
)

// isQueuedJoin reports whether e queues a native viewer that has not been admitted.
func isQueuedJoin(e event) bool {
	return e.Kind == kindRefused && e.Detail == "queued" && e.Class != ""
}

// checkEstimates requires an estimated wait in each queued answer, at most 30% and two hints above that of its ticket.
func checkEstimates(history []event, report reportFunc) {
	const rounding = 500 * time.Millisecond
	estimates := map[uint64]time.Duration{} // by ticket
	for _, e := range history {
		if !isQueuedJoin(e) {
			continue
		}
		if previous, isKnown := estimates[e.SentTicket]; e.Estimate <= 0 {
			report(e, "refusal without an estimated wait")
		} else if isKnown && e.Estimate > previous*13/10+2*e.Duration+rounding {
			report(e, "the estimate rose from %v", previous)
		}
		estimates[e.Ticket] = max(estimates[e.Ticket], e.Estimate) // an early retry gets the same ticket
	}
}

// checkJoins bounds a newcomer's redirects, the age of its first segment, and how soon a viewer is moved for balance.
func checkJoins(history []event, report reportFunc) {
	sent, accepts, awaitsFirstSegment := indexSentSegments(history), map[string]event{}, map[string]bool{}
	for _, e := range history {
		if e.Class != classNormal && e.Class != classFlexible {
			continue
		}
		switch stay := e.At - accepts[e.Client].At; {
		case e.Kind == kindAccepted:
			accepts[e.Client], awaitsFirstSegment[e.Client] = e, e.Detail == "join"
			if e.Detail == "join" && e.Index > maxJoinRedirectCount {
				report(e, "expected at most %d redirects", maxJoinRedirectCount)
			}
		case e.Kind == kindLeft && e.Detail == "rebalance" && stay < minStayBeforeBalance:
			report(e, "moved for balance after %v", stay)
		case e.Kind == kindSegment && awaitsFirstSegment[e.Client]:
			awaitsFirstSegment[e.Client] = false
			if original, isSent := sent[e.getKey()]; isSent && accepts[e.Client].At-original.Since > maxDelay {
				report(e, "the first segment was captured %v before the join", accepts[e.Client].At-original.Since)
			}
		}
	}
}

// queueWait lasts from a viewer's first refusal until it is accepted or stopped.
type queueWait struct {
	start time.Duration
	end   event
}

// checkQueueOrder limits the share of each stream's admissions from the queue that overtake an older ticket.
func checkQueueOrder(history []event, report reportFunc) {
	startTimes, waitsByStream := map[string]time.Duration{}, map[string][]queueWait{}
	for _, e := range history {
		if start, isWaiting := startTimes[e.Client]; !isWaiting && isQueuedJoin(e) {
			startTimes[e.Client] = e.At
		} else if isWaiting && (e.Kind == kindAccepted || e.Kind == kindStopped) {
			waitsByStream[e.Stream] = append(waitsByStream[e.Stream], queueWait{start, e})
			delete(startTimes, e.Client)
		}
	}
	for _, waits := range waitsByStream {
		var overtaking []event
		admissionCount := 0
		for _, admitted := range waits {
			if admitted.end.Kind != kindAccepted {
				continue
			}
			admissionCount++
			if slices.ContainsFunc(waits, func(older queueWait) bool {
				return older.start < admitted.start-overtakeMargin && older.end.At > admitted.end.At+overtakeMargin
			}) {
				overtaking = append(overtaking, admitted.end)
			}
		}
		if float64(len(overtaking)) > maxOvertakingShare*float64(admissionCount) {
			report(overtaking[0], "%d of %d admissions overtook an older ticket", len(overtaking), admissionCount)
		}
	}
}
