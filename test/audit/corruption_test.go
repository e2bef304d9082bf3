package audit

import (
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
	addSegment := func(kind eventKind, node string, sequence uint64) {
		for rendition := range renditionNames {
			addEvents(event{Kind: kind, Node: node, Sequence: sequence, Rendition: rendition, Digest: sequence + uint64(rendition), Since: time.Duration(len(history)) * 100 * time.Millisecond})
		}
	}
	addEvents(event{Kind: kindGranted, Sequence: 1}, event{Kind: kindExpectation, Detail: "401", Expected: "401"})
	addViewerEvents(event{Kind: kindRefused, Detail: "queued", Duration: time.Second}, event{Kind: kindAccepted, Node: "edge-0", Detail: "join"})
	addEvents(event{Kind: kindHallDown, Node: "origin-0"})
	addSegment(kindSent, "", first)
	addEvents(event{Kind: kindHallUp, Node: "origin-0"}, event{Kind: kindAcked, Sequence: first}, event{Kind: kindKilling, Node: "edge-0"})
	addViewerEvents(event{Kind: kindSegment, Sequence: first, Digest: first + 2}, event{Kind: kindClosedByNode, Node: "edge-0"}, event{Kind: kindAccepted, Node: "edge-1", Detail: "resume"})
	addEvents(event{Kind: kindGranted, Sequence: 2, Since: time.Second})
	addSegment(kindSent, "", 2*first)
	addViewerEvents(event{Kind: kindGap, Sequence: first + 1, Last: 2*first - 1, Detail: "restart"}, event{Kind: kindLeft, Node: "edge-1"})
	addEvents(event{Kind: kindRemovable, Node: "edge-1"})
	addViewerEvents(event{Kind: kindAccepted, Node: "edge-2", Detail: "drain"}, event{Kind: kindSegment, Sequence: 2 * first, Digest: 2*first + 2})
	addEvents(event{Kind: kindEndSent, Sequence: 2 * first})
	addViewerEvents(event{Kind: kindEnded})
	addSegment(kindStored, "origin-0", first)
	addSegment(kindStored, "origin-1", first)
	return history
}

// TestChecksDetectCorruption changes the last event of one kind in a correct history, and expects a violation.
func TestChecksDetectCorruption(t *testing.T) {
	checks := map[string]check{"timeliness": checkTimeliness}
	for name, c := range safetyChecks {
		checks[name] = c
	}
	deleteEvent := func(e *event) { *e = event{} }
	isTested := map[string]bool{}
	for _, c := range []struct {
		checkName, corruption string
		kind                  eventKind
		corrupt               func(*event)
	}{
		{"durability", "one rendition is missing in one hall", kindStored, deleteEvent},
		{"durability", "both copies are in one hall", kindStored, func(e *event) { e.Node = "origin-0" }},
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
		{"epoch", "repeated", kindGranted, func(e *event) { e.Sequence = 1 }},
		{"epoch", "decreasing", kindGranted, func(e *event) { e.Sequence = 0 }},
		{"protocol", "a probe is accepted", kindExpectation, func(e *event) { e.Detail = "200" }},
		{"protocol", "a node crashes", kindKilling, func(e *event) { e.Kind = kindNodeFailed }},
		{"coverage", "nobody was queued", kindRefused, deleteEvent},
		{"timeliness", "late segment", kindSegment, func(e *event) { e.At += maxDelay }},
		{"timeliness", "missed segment", kindGap, func(e *event) { e.Detail = "source" }},
	} {
		history := buildCorrectHistory()
		if violations := listViolations(checks[c.checkName], history); len(violations) > 0 {
			t.Errorf("check %s refuses the correct history: %v", c.checkName, violations)
		}
		for index, e := range slices.Backward(history) {
			if e.Kind == c.kind {
				c.corrupt(&history[index])
				break
			}
		}
		if len(listViolations(checks[c.checkName], history)) == 0 {
			t.Errorf("check %s accepts the corruption %q", c.checkName, c.corruption)
		}
		isTested[c.checkName] = true
	}
	if len(isTested) != len(checks) {
		t.Errorf("corruptions cover %d checks, expected %d", len(isTested), len(checks))
	}
}
