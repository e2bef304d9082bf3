package audit

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// buildCorrectHistory returns a short history that every check accepts.
func buildCorrectHistory() (history []event) {
	const first = 1 << 32
	addEvents := func(events ...event) {
		for _, e := range events {
			e.At, e.Stream = time.Duration(len(history))*100*time.Millisecond, "star"
			history = append(history, e)
		}
	}
	addViewerEvents := func(events ...event) {
		for _, e := range events {
			e.Client, e.Class, e.Rendition = "viewer", classNormal, 2
			addEvents(e)
		}
	}
	addSegment := func(kind eventKind, readName string, sequence uint64) {
		for rendition := range renditionNames {
			addEvents(event{Kind: kind, Client: readName, Ladder: defaultLadder, Sequence: sequence,
				Rendition: rendition, Digest: sequence + uint64(rendition),
				PayloadDigest: sequence + uint64(rendition), PrefixDigests: []uint64{7},
				Since: time.Duration(len(history)) * 100 * time.Millisecond})
		}
	}
	addEvents(event{Kind: kindGranted, Sequence: 1}, event{Kind: kindExpectation, Detail: "401", Expected: "401"})
	addViewerEvents(event{Kind: kindRefused, Detail: "queued", Duration: time.Second, Estimate: time.Minute},
		event{Kind: kindAccepted, Node: "edge-0", Detail: "join"})
	addEvents(event{Kind: kindHallDown, Node: "origin-0"})
	addSegment(kindSent, "", first)
	addEvents(event{Kind: kindHallUp, Node: "origin-0"}, event{Kind: kindAcked, Sequence: first}, event{Kind: kindKilling, Node: "edge-0"})
	addEvents(event{Kind: kindChunkSent, Sequence: first, Rendition: 2, Digest: 7}, event{Kind: kindChunkSent, Sequence: first, Rendition: 2, Digest: 8})
	addViewerEvents(event{Kind: kindPart, Sequence: first, Digest: 7})
	addViewerEvents(event{Kind: kindSegment, Sequence: first, Digest: first + 2, Detail: "parts"}, event{Kind: kindClosedByNode, Node: "edge-0"}, event{Kind: kindAccepted, Node: "edge-1", Detail: "resume"})
	addEvents(event{Kind: kindGranted, Sequence: 2, Since: time.Second})
	addSegment(kindSent, "", 2*first)
	addViewerEvents(event{Kind: kindGap, Sequence: first + 1, Last: 2*first - 1, Detail: "restart"}, event{Kind: kindLeft, Node: "edge-1"})
	addEvents(event{Kind: kindSilent, Client: "publisher", Node: "edge-1", Since: -maxPublisherSilence}, event{Kind: kindRemovable, Node: "edge-1"})
	addViewerEvents(event{Kind: kindAccepted, Node: "edge-2", Detail: "drain"}, event{Kind: kindSegment, Sequence: 2 * first, Digest: 2*first + 2})
	addEvents(event{Kind: kindEndSent, Sequence: 2 * first})
	addViewerEvents(event{Kind: kindEnded})
	addEvents(event{Kind: kindPlaylist, Index: 3, Last: 5}, event{Kind: kindPlaylist, Index: 4, Last: 6}, event{Kind: kindHLSError, Detail: "503"})
	addEvents(event{Kind: kindHLSSegment, PayloadDigest: first}, event{Kind: kindHLSSegment, PayloadDigest: 2 * first, Detail: "marked"})
	addEvents(event{Kind: kindRaised, Sequence: 3 * first, Detail: string(raiseAny)})
	for _, hall := range []string{"a", "b"} {
		addEvents(event{Kind: kindHallRead, Client: hall, Detail: hall})
		addSegment(kindStored, hall, first)
	}
	return history
}

// corruption changes the last event of one kind in a correct history.
type corruption struct {
	checkName, description string
	kind                   eventKind
	corrupt                func(*event)
}

func deleteEvent(e *event) { *e = event{At: e.At} }

var tourCorruptions = []corruption{
	{"durability", "one rendition is missing in one hall", kindStored, deleteEvent},
	{"durability", "both copies are in one hall", kindStored, func(e *event) { e.Client = "a" }},
	{"ack_timing", "a hall is still down", kindHallUp, deleteEvent},
	{"ack_timing", "the segment was not sent", kindAcked, func(e *event) { e.Sequence++ }},
	{"content", "a hall has other bytes", kindStored, func(e *event) { e.Digest++ }},
	{"content", "a viewer has other bytes", kindSegment, func(e *event) { e.Digest++ }},
	{"order", "unmarked gap", kindGap, deleteEvent},
	{"order", "gap is too short", kindGap, func(e *event) { e.Last-- }},
	{"order", "duplicate", kindSegment, func(e *event) { e.Sequence = 1 << 32 }},
	{"end", "the broadcast is on air", kindEndSent, deleteEvent},
	{"end", "the last segment is missing", kindSegment, deleteEvent},
	{"rendition", "lowered", kindSegment, func(e *event) { e.Rendition, e.Class = 1, classFlexible }},
	{"session", "the relay was not killed", kindKilling, deleteEvent},
	{"hint", "no hint", kindRefused, func(e *event) { e.Duration = 0 }},
	{"removal", "the viewer is attached", kindLeft, deleteEvent},
	{"removal", "a sealed relay accepts", kindAccepted, func(e *event) { e.Node = "edge-1" }},
	{"removal", "a publisher is silent for under 16 s", kindSilent, func(e *event) { e.Since = 0 }},
	{"epoch", "repeated", kindGranted, func(e *event) { e.Sequence = 1 }},
	{"epoch", "decreasing", kindGranted, func(e *event) { e.Sequence = 0 }},
	{"protocol", "a probe is accepted", kindExpectation, func(e *event) { e.Detail = "200" }},
	{"protocol", "a node crashes", kindKilling, func(e *event) { e.Kind = kindNodeFailed }},
	{"coverage", "nobody was queued", kindRefused, deleteEvent},
	{"part_order", "the first part is missing", kindPart, func(e *event) { e.Index++ }},
	{"part_content", "bytes that nobody sent", kindPart, func(e *event) { e.Digest = 9 }},
	{"part_content", "other bytes were acked", kindPart, func(e *event) { e.Digest = 8 }},
	{"playlist", "the numbers jump", kindPlaylist, func(e *event) { e.Index, e.Last = 7, 9 }},
	{"playlist", "the numbers fall", kindPlaylist, func(e *event) { e.Index, e.Last = 3, 4 }},
	{"playlist", "404", kindHLSError, func(e *event) { e.Detail = "404" }},
	{"hls_content", "bytes that nobody sent", kindHLSSegment, func(e *event) { e.PayloadDigest = 9 }},
	{"hls_content", "duplicate", kindHLSSegment, func(e *event) { e.PayloadDigest = 1 << 32 }},
	{"hls_content", "unmarked gap", kindHLSSegment, func(e *event) { e.Detail = "" }},
	{"hls_session", "no variant is left", kindHLSError, func(e *event) { e.Kind = kindHLSLost }},
	{"deadline", "late segment", kindSegment, func(e *event) { e.At += maxDelay }},
	{"continuity", "missed segment", kindGap, func(e *event) { e.Detail = "source" }},
	{"durability", "one hall is not read", kindHallRead, deleteEvent},
}

func TestChecksDetectCorruption(t *testing.T) {
	checks := maps.Clone(safetyChecks)
	maps.Copy(checks, singleFaultChecks)
	isTested := map[string]bool{"queue_order": true} // by TestQueueOrderToleratesItsMargin
	for name, check := range checks {
		if violations := listViolations(check, addVideoCaptures(buildScenarioHistory())); len(violations) > 0 {
			t.Errorf("check %s refuses the correct history of a scenario: %v", name, violations)
		}
	}
	checks["continuity"], checks["coverage"] = checkContinuity, requireEvents(tourCoverage)
	verify := func(c corruption, history []event) {
		if violations := listViolations(checks[c.checkName], addVideoCaptures(history)); len(violations) > 0 {
			t.Errorf("check %s refuses the correct history: %v", c.checkName, violations)
		}
		for index, e := range slices.Backward(history) {
			if e.Kind == c.kind {
				c.corrupt(&history[index])
				break
			}
		}
		if len(listViolations(checks[c.checkName], addVideoCaptures(history))) == 0 {
			t.Errorf("check %s accepts the corruption %q", c.checkName, c.description)
		}
		isTested[c.checkName] = true
	}
	for _, c := range tourCorruptions {
		verify(c, buildCorrectHistory())
	}
	for _, c := range scenarioCorruptions {
		verify(c, buildScenarioHistory())
	}
	for _, c := range videoCorruptions {
		verify(c, buildVideoHistory())
	}
	if len(isTested) != len(checks) {
		t.Errorf("corruptions cover %d checks, expected %d", len(isTested), len(checks))
	}
}

// TestChecksLimitTheirExceptions appends a history that a check accepts, or a similar one that it must refuse, to a common start.
func TestChecksLimitTheirExceptions(t *testing.T) {
	const first, second = 1 << 32, 2 << 32
	start := []event{
		{Kind: kindAccepted, Class: classFlexible, Rendition: 2}, {Kind: kindSent, Sequence: first},
		{Kind: kindSent, Sequence: first, Rendition: 2, Ladder: defaultLadder},
		{Kind: kindSegment, Class: classFlexible, Sequence: first, Rendition: 2},
		{Kind: kindSent, Sequence: first + 1}, {Kind: kindAcked, Sequence: first + 1},
	}
	raised := event{Kind: kindRaised, Sequence: second, Detail: string(raiseAny)}
	otherRaised := event{Kind: kindRaised, Sequence: second, Detail: string(raiseAny), Stream: "other"}
	fittingRaise := event{Kind: kindRaised, Sequence: second, Detail: string(raiseFitting)}
	highSent := event{Kind: kindSent, Sequence: second, Rendition: 2, Ladder: raisedLadder}
	lowSent := event{Kind: kindSent, Sequence: second + 1, Ladder: raisedLadder}
	high, low := event{Kind: kindSegment, Class: classFlexible, Sequence: second, Rendition: 2}, event{Kind: kindSegment, Class: classFlexible, Sequence: second + 1}
	closed, gone := event{Kind: kindClosedByNode, Class: classNormal}, event{Kind: kindEnded, Detail: "410"}
	gap := event{Kind: kindGap, Sequence: first + 1, Last: first + 1}
	end := event{Kind: kindEndSent, Sequence: first}
	operatorEnd := event{Kind: kindEndSent, Sequence: first, Detail: "operator"}
	stopped, lateStopped := event{Kind: kindStopped, Class: classNormal}, event{Kind: kindStopped, Class: classNormal, At: 2 * maxDelay}
	lateSent, lateSegment := event{Kind: kindSent, Sequence: second, Since: 2 * maxDelay}, event{Kind: kindSegment, Class: classNormal, Sequence: second, At: 2 * maxDelay}
	newcomer := event{Kind: kindAccepted, Class: classNormal, Client: "newcomer"}
	lateNewcomer := event{Kind: kindStopped, Class: classNormal, Client: "newcomer", At: 2 * maxDelay}
	part0, part1 := event{Kind: kindPart, Sequence: first + 1, Digest: 7}, event{Kind: kindPart, Sequence: first + 1, Index: 1}
	lastPart, lastGap := event{Kind: kindPart, Class: classNormal, Sequence: first + 2}, event{Kind: kindGap, Class: classNormal, Sequence: first + 2, Last: first + 2}
	whole, chunkSent := event{Kind: kindSegment, Sequence: first + 1}, event{Kind: kindChunkSent, Sequence: first + 1, Digest: 7}
	for _, c := range []struct {
		name              string
		check             check
		accepted, refused []event
	}{
		{"410 without a gap", checkEnd, []event{end, gap, gone}, []event{end, gone}},
		{"operator's end without a gap", checkEnd, []event{operatorEnd, gap, gone}, []event{operatorEnd, gone}},
		{"lowered for another stream", checkRendition, []event{raised, lowSent, low},
			[]event{otherRaised, lowSent, low}},
		{"lowered further than a fitting rise needs", checkRendition, []event{raised, lowSent, low},
			[]event{fittingRaise, lowSent, low}},
		{"lowered after the change", checkRendition, []event{raised, lowSent, low},
			[]event{raised, highSent, lowSent, high, low}},
		{"closed for another stream", checkSession, []event{raised, closed}, []event{otherRaised, closed}},
		{"closed after the change", checkSession, []event{raised, closed}, []event{raised, high, closed}},
		{"closed after joining the raised epoch", checkSession,
			[]event{raised, {Kind: kindJoined, Sequence: first}, closed}, []event{raised, {Kind: kindJoined, Sequence: second}, closed}},
		{"repeated part", checkPartOrder, []event{part0, part1}, []event{part0, part0}},
		{"whole segment after its parts", checkPartOrder, []event{whole}, []event{part0, whole}},
		{"end within a segment", checkPartOrder, []event{part0, gap, gone}, []event{part0, gone}},
		{"rendition changes within a segment", checkPartOrder, []event{part0, part1}, []event{part0, {Kind: kindPart, Sequence: first + 1, Index: 1, Rendition: 1}}},
		{"other bytes acked after both halls restarted", checkPartContent, []event{chunkSent, part0, {Kind: kindRecordLost, Sequence: first + 1}}, []event{chunkSent, part0}},
		{"half-shown segment without an operator's end", checkContinuity, []event{lastPart, operatorEnd, lastGap},
			[]event{lastPart, lastGap}},
		{"unshown segment at an operator's end", checkContinuity, []event{operatorEnd, lastPart, lastGap},
			[]event{operatorEnd, lastGap}},
		{"complete segment at an operator's end", checkContinuity, []event{lastPart, operatorEnd, lastGap},
			[]event{lastPart, {Kind: kindSent, Sequence: first + 2}, operatorEnd, lastGap}},
		{"never resumed", checkContinuity, []event{stopped}, []event{lateStopped}},
		{"no first segment", checkContinuity, []event{newcomer, lateNewcomer},
			[]event{newcomer, {Kind: kindSent, Sequence: first + 2}, lateNewcomer}},
		{"stalled before a takeover", checkContinuity, []event{{Kind: kindSent, Sequence: second}, high},
			[]event{lateSent, lateSegment}},
	} {
		if violations := listViolations(c.check, slices.Concat(start, c.accepted)); len(violations) > 0 {
			t.Errorf("%s: the correct history has violations: %v", c.name, violations)
		}
		if len(listViolations(c.check, slices.Concat(start, c.refused))) == 0 {
			t.Errorf("%s: the incorrect history has no violation", c.name)
		}
	}
}
