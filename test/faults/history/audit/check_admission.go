package main

import (
	"slices"
	"strings"
)

const (
	maxJoinRedirects  = 3    // AD9.
	minStayMillis     = 5000 // AD10.
	maxExtraMissCount = 6    // SL1: segments beyond the duration of a site cut.
	// A ticket is overtaken by one that is overtakeMarginMillis younger and is admitted that much earlier. The order is
	// only statistical, so AD3 is violated if over maxOvertakingShare of a stream's admissions from the queue overtake.
	overtakeMarginMillis = 10000
	maxOvertakingShare   = 0.2
)

// checkAdmission judges the events of one client against AD2, AD9, AD10 and VW14.
func (c *checker) checkAdmission(events []Event) {
	var refusal, connect Event
	awaitsFirstSegment := false
	for _, event := range events {
		switch {
		case isQueuedJoin(event):
			if event.EstimateMillis <= 0 {
				c.addViolation("AD2 refusal without an estimate", event, "at %s", event.Relay)
			} else if event.Time < refusal.Time+int64(refusal.HintMillis)/2 { // A hedge, which sent the same ticket as that attempt.
				event.EstimateMillis = max(event.EstimateMillis, refusal.EstimateMillis)
			} else if refusal.EstimateMillis > 0 && event.EstimateMillis > refusal.EstimateMillis*13/10+2*event.HintMillis+toleranceMillis {
				c.addViolation("AD2 estimate rose", event, "from %d to %d ms", refusal.EstimateMillis, event.EstimateMillis)
			}
			refusal = event
		case event.Kind == kindConnect:
			refusal, connect, awaitsFirstSegment = Event{}, event, event.Reason == "join"
			if event.Reason == "join" && event.RedirectCount > maxJoinRedirects {
				c.addViolation("AD9 too many redirects", event, "%d before %s", event.RedirectCount, event.Relay)
			}
		case event.Kind == kindDisconnect && event.Detail == "rebalance" && event.Time-connect.Time < minStayMillis:
			c.addViolation("AD10 early move for balance", event, "%d ms after the accept at %s", event.Time-connect.Time, event.Relay)
		case event.Kind == kindSegment && awaitsFirstSegment:
			if awaitsFirstSegment = false; connect.Time-event.CaptureTime > deadlineMillis {
				c.addViolation("VW14 stale first segment", event, "captured %d ms before the join", connect.Time-event.CaptureTime)
			}
		}
	}
}

func isQueuedJoin(event Event) bool {
	return event.Kind == kindRefusal && event.Reason == "queued" && strings.HasPrefix(event.Detail, "join")
}

// checkQueueOrder judges AD3 among the native viewers of each stream.
func (c *checker) checkQueueOrder(events []Event) {
	arrivalTimes := map[string]map[string]int64{} // By stream and waiting client.
	type wait struct {
		arrivalTime int64
		end         Event // A connect or a stop.
	}
	waitsByStream := map[string][]wait{}
	for _, event := range events {
		arrivalTime, isWaiting := arrivalTimes[event.Stream][event.Client]
		if isQueuedJoin(event) && !isWaiting {
			if arrivalTimes[event.Stream] == nil {
				arrivalTimes[event.Stream] = map[string]int64{}
			}
			arrivalTimes[event.Stream][event.Client] = event.Time
		} else if isWaiting && (event.Kind == kindConnect || event.Kind == kindStop) {
			waitsByStream[event.Stream] = append(waitsByStream[event.Stream], wait{arrivalTime, event})
			delete(arrivalTimes[event.Stream], event.Client)
		}
	}
	for _, waits := range waitsByStream {
		var overtaking []Event
		admissionCount := 0
		for _, admitted := range waits {
			if admitted.end.Kind != kindConnect {
				continue
			}
			admissionCount++
			if slices.ContainsFunc(waits, func(older wait) bool {
				return older.arrivalTime < admitted.arrivalTime-overtakeMarginMillis && older.end.Time > admitted.end.Time+overtakeMarginMillis
			}) {
				overtaking = append(overtaking, admitted.end)
				c.findWindow(admitted.end.Time).counts["overtaking"]++
			}
		}
		if float64(len(overtaking)) > maxOvertakingShare*float64(admissionCount) {
			c.addViolation("AD3 queue out of order", overtaking[0], "%d of %d admissions overtook an older ticket", len(overtaking), admissionCount)
		}
	}
}

// checkSharedLink judges an event that the exempt fault of window has counted in column against SL1 and SL3.
func (c *checker) checkSharedLink(window *window, column string, event Event) {
	fault, isMiss := window.fault, column == "late" || column == "skipped"
	if event.Stream == fault.ProtectedStream && (isMiss || column == "displaced") {
		c.addViolation("SL3 most watched stream affected", event, "%s", column)
	}
	if fault.SiteCutMillis > 0 && isMiss {
		window.missCounts[event.Client]++
		if limit := int((fault.SiteCutMillis+999)/1000) + maxExtraMissCount; window.missCounts[event.Client] == limit+1 {
			c.addViolation("SL1 too many misses", event, "over %d segments", limit)
		}
	}
}

// excludeSupersededCaptures removes the deadlines of the segments that were not acked when a takeover of their epoch began.
func (c *checker) excludeSupersededCaptures(grants []Event) {
	for _, grant := range grants {
		c.streamCaptures[grant.Stream] = slices.DeleteFunc(c.streamCaptures[grant.Stream], func(capture Event) bool {
			if capture.Sequence >= grant.Sequence || c.finishes[segmentKey{capture.Stream, capture.Sequence >> 32 << 32}].Reason != "superseded" {
				return false
			}
			ackTime, isAcked := c.ackTimes[segmentKey{capture.Stream, capture.Sequence}]
			return !isAcked || ackTime > grant.Time
		})
	}
}
