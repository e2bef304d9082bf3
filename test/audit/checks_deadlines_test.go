package audit

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

// owedSegments lists, by stream and in order, rendition 0 of the segments that viewers are owed.
type owedSegments map[string][]event

// indexOwedSegments leaves out the segments that were sent after an operator's end or deletion of their epoch, or were
// not acked when the takeover of their epoch began, or when the audit stopped their publisher.
func indexOwedSegments(history []event) owedSegments {
	cutoffs, endTimes, grants := map[epochKey]time.Duration{}, map[epochKey]time.Duration{}, map[string][]event{}
	for _, e := range history {
		switch {
		case e.Kind == kindGranted:
			grants[e.Stream] = append(grants[e.Stream], e)
		case e.Kind == kindEndSent && e.Detail == "operator":
			endTimes[e.getEpochKey()] = e.At
		case e.Kind == kindFinished && e.Detail == outcomeStopped:
			cutoffs[e.getEpochKey()] = e.At
		case e.Kind == kindFinished && e.Detail == "superseded":
			isLater := func(grant event) bool { return grant.Sequence > e.Sequence>>32 }
			if index := slices.IndexFunc(grants[e.Stream], isLater); index >= 0 {
				cutoffs[e.getEpochKey()] = grants[e.Stream][index].At
			}
		}
	}
	owed, ackTimes, deletions := owedSegments{}, indexAckTimes(history), indexDeletions(history)
	for key, e := range indexSentSegments(history) {
		ackTime, isAcked := ackTimes[key]
		cutoff, hasCutoff := cutoffs[e.getEpochKey()]
		endTime, isEnded := endTimes[e.getEpochKey()]
		isAfterEnd := isEnded && e.At >= endTime || deletions.precedes(e)
		if key.rendition == 0 && (!hasCutoff || isAcked && ackTime <= cutoff) && !isAfterEnd {
			owed[e.Stream] = append(owed[e.Stream], e)
		}
	}
	for _, segments := range owed {
		slices.SortFunc(segments, func(a, b event) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	return owed
}

// listBetween excludes both sequences.
func (o owedSegments) listBetween(stream string, cursor, next uint64) []event {
	compare := func(e event, sequence uint64) int { return cmp.Compare(e.Sequence, sequence) }
	start, _ := slices.BinarySearchFunc(o[stream], cursor+1, compare)
	end, _ := slices.BinarySearchFunc(o[stream], next, compare)
	return o[stream][start:max(start, end)]
}

// viewing is the session of a native viewer that reads at full speed.
type viewing struct {
	admission             event
	leaveTime             time.Duration
	firstEpoch            uint64
	firstSequence, cursor uint64
	arrivals              map[uint64]time.Duration
}

func indexViewings(history []event) map[string]*viewing {
	viewings := map[string]*viewing{}
	for _, e := range history {
		if e.Class != classNormal && e.Class != classFlexible {
			continue
		}
		if viewings[e.Client] == nil && e.Kind == kindAccepted {
			viewings[e.Client] = &viewing{
				admission: e, leaveTime: history[len(history)-1].At, firstSequence: math.MaxUint64,
				arrivals: map[uint64]time.Duration{},
			}
		}
		switch v := viewings[e.Client]; {
		case v == nil:
		case e.Kind == kindJoined:
			v.firstEpoch = e.Sequence >> 32
		case e.Kind == kindSegment:
			v.arrivals[e.Sequence], v.cursor = e.At, max(v.cursor, e.Sequence)
			v.firstSequence = min(v.firstSequence, e.Sequence)
		case e.Kind == kindGap:
			v.cursor = max(v.cursor, e.Last)
		case e.Kind == kindEnded || e.Kind == kindStopped:
			v.leaveTime = e.At
		}
	}
	return viewings
}

// listMisses returns an event, at its deadline, for each owed segment from the viewer's first one or its admission that
// came late or never, even if a gap marks it.
func (v *viewing) listMisses(owed []event) (misses []event) {
	for _, sent := range owed {
		miss := event{
			At: sent.Since + maxDelay, Client: v.admission.Client, Stream: sent.Stream, Sequence: sent.Sequence,
		}
		arrival, hasArrived := v.arrivals[sent.Sequence]
		isEarlier := sent.At < v.admission.At || sent.Sequence>>32 < v.firstEpoch
		isBeforeSession := sent.Sequence < v.firstSequence && isEarlier
		isAfterSession := sent.Sequence > v.cursor && miss.At > v.leaveTime
		if hasArrived {
			miss.Duration = arrival - sent.Since
		}
		if miss.Duration > maxDelay || !hasArrived && !isBeforeSession && !isAfterSession {
			misses = append(misses, miss)
		}
	}
	return misses
}

// checkDeadlines requires that a viewer that reads at full speed has every segment within maxDelay of the start of its
// capture, also while it has no connection. A miss belongs to the window of its deadline.
func checkDeadlines(history []event, report reportFunc) {
	owed, viewings := indexOwedSegments(history), indexViewings(history)
	windows, displaced := indexWindows(history), indexDisplacedViewers(history)
	missCounts := map[viewerWindow]int{}
	for _, client := range slices.Sorted(maps.Keys(viewings)) {
		for _, miss := range viewings[client].listMisses(owed[viewings[client].admission.Stream]) {
			window := windows.find(miss.At)
			key, allowance, allowedCount := viewerWindow{client, window.At}, window.Allowance, 0
			switch {
			case allowance.ProtectedStream == miss.Stream:
			case displaced[key]:
				allowedCount = allowance.MissCount
			case allowance.exempts(miss.Stream):
				allowedCount = cmp.Or(allowance.MissCount, math.MaxInt)
			}
			if missCounts[key]++; missCounts[key] > allowedCount {
				report(miss, "%s is missing or late, beyond %d such segments", formatSequence(miss.Sequence),
					allowedCount)
			}
		}
	}
}

// checkDisplacements refuses that an admitted viewer is queued, unless its own stream's new bitrates may not fit.
func checkDisplacements(history []event, report reportFunc) {
	windows, changes := indexWindows(history), newBitrateChanges()
	for _, e := range history {
		raise := changes.applyEvent(e)
		if e.Kind != kindDisplaced || e.Class != classNormal && e.Class != classFlexible || raise == raiseAny {
			continue
		}
		allowance := windows.findAllowance(e.At)
		if !allowance.exempts(e.Stream) || allowance.ProtectedStream == e.Stream {
			report(e, "an admitted viewer was queued")
		}
	}
}

// checkContinuity is for runs without windows. It refuses every gap but that of a takeover, and a takeover that skips
// a segment which is late already. A half-shown segment that was incomplete at an operator's end is not owed.
func checkContinuity(history []event, report reportFunc) {
	sent, lastSent, nextOwed := indexSentSegments(history), map[string]uint64{}, map[string]uint64{}
	lastParts, firstAfterEnd := map[string]uint64{}, map[string]uint64{}
	for _, e := range history {
		if e.Kind == kindSent {
			lastSent[e.Stream] = max(lastSent[e.Stream], e.Sequence)
		} else if e.Kind == kindEndSent && e.Detail == "operator" {
			firstAfterEnd[e.Stream] = lastSent[e.Stream] + 1
		}
		if e.Class != classNormal && e.Class != classFlexible {
			continue
		}
		switch e.Kind {
		case kindAccepted:
			if nextOwed[e.Client] == 0 {
				nextOwed[e.Client] = lastSent[e.Stream] + 1
			}
		case kindSegment:
			next, isSent := sent[segmentKey{e.Stream, nextOwed[e.Client], 0}]
			if isSent && next.Sequence < e.Sequence && e.At-next.Since > maxDelay {
				report(e, "no segment for %v", e.At-next.Since)
			}
			nextOwed[e.Client] = e.Sequence + 1
		case kindPart:
			lastParts[e.Client] = e.Sequence
		case kindGap:
			first, isEnded := firstAfterEnd[e.Stream]
			if isEnded && e.Sequence >= first && e.Last == e.Sequence && lastParts[e.Client] == e.Sequence {
				continue
			}
			if e.Detail != "restart" || e.Sequence>>32 == (e.Last+1)>>32 || e.Last&math.MaxUint32 != math.MaxUint32 {
				report(e, "missed segments")
			}
		case kindLeft, kindStopped:
			if next, isSent := sent[segmentKey{e.Stream, nextOwed[e.Client], 0}]; isSent && e.At-next.Since > maxDelay {
				report(e, "no segment for %v", e.At-next.Since)
			}
		}
	}
}
