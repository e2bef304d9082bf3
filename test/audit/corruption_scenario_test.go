package audit

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"
)

const (
	testEpoch        = 1 << 32
	testSegmentCount = 10
)

func sortByTime(history []event) []event {
	slices.SortStableFunc(history, func(a, b event) int { return cmp.Compare(a.At, b.At) })
	return history
}

// buildScenarioHistory returns one broadcast, a viewer that waits in the queue and is handed off during a drain, an HLS
// player, a listing, the deletion of another stream, and a read of each hall.
func buildScenarioHistory() []event {
	const second = time.Second
	viewerEvents := []event{
		{At: -3 * second, Kind: kindRefused, Detail: "queued", Duration: second, Estimate: 5 * second, Ticket: 1},
		{At: -2 * second, Kind: kindRefused, Detail: "queued", Duration: second, Estimate: 6 * second, SentTicket: 1},
		{At: 1, Kind: kindAccepted, Node: "edge-0", Detail: "join", Rendition: 2},
		{At: 2, Kind: kindJoined, Sequence: testEpoch},
		{At: 4 * second, Kind: kindLeft, Node: "edge-0", Detail: "drain"},
		{At: 4 * second, Kind: kindAccepted, Node: "edge-1", Detail: "drain", Rendition: 2},
		{At: 21 * second, Kind: kindEnded},
	}
	history := []event{
		{At: 3 * second, Kind: kindHLSError, Client: "player", Class: classLiveHLS, Node: "edge-0", Detail: "410"},
		{At: 5 * second, Kind: kindRemovable, Node: "edge-0"},
		{At: 20 * second, Kind: kindEndSent, Sequence: testEpoch},
		{At: 21 * second, Kind: kindHLSEnded, Client: "player", Class: classLiveHLS},
		{At: 21 * second, Kind: kindRejected, Stream: "other", Sequence: testEpoch, Detail: "ended"},
		{At: 22 * second, Kind: kindDeleted, Stream: "other", Sequence: 2*testEpoch - 1},
		{At: 23 * second, Kind: kindListing, SegmentCounts: map[uint64]int{1: testSegmentCount}},
		{At: 29 * second, Kind: kindOnDisk, Sequence: testEpoch},
		{At: 30 * second, Kind: kindHallRead, Client: "a", Detail: "a"},
		{At: 30 * second, Kind: kindHallRead, Client: "b", Detail: "b"},
	}
	for index := range uint64(testSegmentCount) {
		sequence, start := testEpoch+index, time.Duration(index)*second
		for rendition := range defaultLadder {
			digest := 3*sequence + uint64(rendition)
			e := event{Sequence: sequence, Rendition: rendition, Digest: digest, PayloadDigest: digest, Since: start}
			e.At, e.Kind, e.Ladder = start+second, kindSent, defaultLadder
			history = append(history, e)
			for _, hall := range []string{"a", "b"} {
				e.At, e.Kind, e.Client = 31*second, kindStored, hall
				history = append(history, e)
			}
		}
		at, digest := start+second+time.Millisecond, 3*sequence+2
		history = append(history, event{At: at, Kind: kindAcked, Sequence: sequence},
			event{At: at, Kind: kindHLSSegment, Client: "player", Class: classLiveHLS, PayloadDigest: digest})
		viewerEvents = append(viewerEvents,
			event{At: at, Kind: kindSegment, Sequence: sequence, Rendition: 2, Digest: digest})
	}
	for _, e := range viewerEvents {
		e.Client, e.Class = "viewer", classFlexible
		history = append(history, e)
	}
	for index := range history {
		history[index].Stream = cmp.Or(history[index].Stream, "star")
	}
	return sortByTime(history)
}

var scenarioCorruptions = []corruption{
	{"acks", "a publisher is rejected", kindRejected, func(e *event) { e.Detail = "bad_request" }},
	{"acks", "an epoch is ended that was not deleted", kindRejected, func(e *event) { e.Sequence += testEpoch }},
	{"acks", "a backfill gives up", kindAcked, func(e *event) { e.Kind = kindUnacked }},
	{"order", "the session record has another epoch", kindJoined, func(e *event) { e.Sequence += testEpoch }},
	{"end", "the end conceals an acked segment", kindSegment, deleteEvent},
	{"end", "only an earlier epoch has ended", kindEndSent, func(e *event) { e.Sequence = 0 }},
	{"deadline", "a segment is late", kindSegment, func(e *event) { e.At += 3 * time.Second }},
	{"deadline", "a gap marks a segment", kindSegment, func(e *event) { e.Kind, e.Last = kindGap, e.Sequence }},
	{"displacement", "an admitted viewer is queued", kindLeft, func(e *event) { e.Kind = kindDisplaced }},
	{"rendition", "lowered", kindSegment, func(e *event) { e.Rendition = 1 }},
	{"deletion", "a deleted segment is exported", kindDeleted, func(e *event) { e.Stream = "star" }},
	{"deletion", "a deleted segment is on disk", kindOnDisk, func(e *event) { e.Stream = "other" }},
	{"listing", "a deleted epoch is listed", kindListing, func(e *event) { e.Stream = "other" }},
	{"listing", "an acked segment is not counted", kindListing, func(e *event) { e.SegmentCounts[1]-- }},
	{"estimate", "there is none", kindRefused, func(e *event) { e.Estimate = 0 }},
	{"estimate", "it doubles", kindRefused, func(e *event) { e.Estimate = 10 * time.Second }},
	{"join", "four redirects", kindAccepted, func(e *event) { e.Detail, e.Index = "join", 4 }},
	{"join", "an early move for balance", kindLeft, func(e *event) { e.Detail = "rebalance" }},
	{"join", "a stale first segment", kindAccepted, func(e *event) { e.Detail, e.At = "join", e.At+4*time.Second }},
	{"hls_session", "a request fails at a removed relay", kindHLSEnded,
		func(e *event) { e.Kind, e.Node = kindHLSError, "edge-0" }},
	{"hls_deadline", "a segment is late", kindHLSSegment, func(e *event) { e.At += 3 * time.Second }},
	{"hls_deadline", "the playlist ends early", kindHLSSegment, deleteEvent},
	{"hls_rendition", "lowered", kindHLSSegment, func(e *event) { e.PayloadDigest-- }},
	{"hls_content", "duplicate", kindHLSSegment, func(e *event) { e.PayloadDigest -= 3 }},
}

func TestQueueOrderToleratesItsMargin(t *testing.T) {
	buildHistory := func(youngerArrival time.Duration) []event {
		queued := event{Kind: kindRefused, Detail: "queued", Class: classNormal}
		older, younger := queued, queued
		older.Client, younger.Client, younger.At = "older", "younger", youngerArrival
		return []event{
			older, younger, {At: 13 * time.Second, Kind: kindAccepted, Client: "younger"},
			{At: 25 * time.Second, Kind: kindStopped, Client: "older"},
		}
	}
	if violations := listViolations(checkQueueOrder, buildHistory(9*time.Second)); len(violations) > 0 {
		t.Errorf("a ticket that is 9 s younger has violations: %v", violations)
	}
	if len(listViolations(checkQueueOrder, buildHistory(11*time.Second))) == 0 {
		t.Error("a ticket that is 11 s younger overtakes without a violation")
	}
}

func TestDeletionExcusesOnlyLaterSegmentsOfItsEpochs(t *testing.T) {
	const sentAt = testSegmentCount * time.Second // of the last segment
	for _, c := range []struct {
		name          string
		deletion      event
		expectedCount int
	}{
		{"before the segment", event{Stream: "star", Sequence: 2*testEpoch - 1, Since: sentAt - 1}, 0},
		{"after the segment", event{Stream: "star", Sequence: 2*testEpoch - 1, Since: sentAt + 1}, 1},
		{"of an earlier epoch", event{Stream: "star", Sequence: testEpoch - 1}, 1},
		{"of another stream", event{Stream: "other", Sequence: 2*testEpoch - 1}, 1},
	} {
		history := slices.DeleteFunc(buildScenarioHistory(), func(e event) bool {
			return e.Kind == kindSegment && e.Sequence == testEpoch+testSegmentCount-1
		})
		c.deletion.Kind, c.deletion.At = kindDeleted, sentAt+time.Second
		violations := listViolations(checkDeadlines, sortByTime(append(history, c.deletion)))
		if len(violations) != c.expectedCount {
			t.Errorf("with a deletion %s the violations are %v, expected %d", c.name, violations, c.expectedCount)
		}
	}
}

// TestAllowancesLimitTheirExceptions has the viewer of edge-1 miss two segments, or be lowered, in one window.
func TestAllowancesLimitTheirExceptions(t *testing.T) {
	missTwo := func(e *event) {
		if e.Kind == kindSegment && e.Sequence >= testEpoch+testSegmentCount-2 {
			e.Kind, e.Last = kindGap, e.Sequence
		}
	}
	lower := func(e *event) {
		if e.Kind == kindSegment && e.Sequence == testEpoch+testSegmentCount-1 {
			e.Rendition = 0
		}
	}
	own, other := []string{"edge-1"}, []string{"edge-2"}
	for _, c := range []struct {
		name              string
		check             check
		corrupt           func(*event)
		accepted, refused allowance
	}{
		{"a fault that exempts only HLS", checkDeadlines, missTwo, allowance{IsExempt: true},
			allowance{ExemptsHLS: true}},
		{"a fault that exempts only video", checkDeadlines, missTwo, allowance{IsExempt: true},
			allowance{ExemptsVideo: true}},
		{"more misses than a cut allows", checkDeadlines, missTwo,
			allowance{IsExempt: true, MissCount: 2}, allowance{IsExempt: true, MissCount: 1}},
		{"misses of the most watched stream", checkDeadlines, missTwo,
			allowance{IsExempt: true, ProtectedStream: "other"}, allowance{IsExempt: true, ProtectedStream: "star"}},
		{"misses at a relay that is not lost", checkDeadlines, missTwo,
			allowance{LostRelays: own, MissCount: 2}, allowance{LostRelays: other, MissCount: 2}},
		{"misses at a killed relay", checkDeadlines, missTwo, allowance{LostRelays: own, MissCount: 2},
			allowance{LostRelays: own}},
		{"lowered at a relay that is not lost", checkRendition, lower, allowance{LostRelays: own},
			allowance{LostRelays: other}},
	} {
		for allowed, expectsViolation := range map[*allowance]bool{&c.accepted: false, &c.refused: true} {
			history := sortByTime(append(buildScenarioHistory(),
				event{At: 6 * time.Second, Kind: kindWindow, Allowance: allowed}))
			for index := range history {
				c.corrupt(&history[index])
			}
			if violations := listViolations(c.check, history); (len(violations) > 0) != expectsViolation {
				t.Errorf("%s: with %+v the violations are %v", c.name, *allowed, violations)
			}
		}
	}
}

// TestFinalGapMayReachTheNextEpochOnlyAfterAnEnd ends a viewer whose cursor is followed by an acked segment.
func TestFinalGapMayReachTheNextEpochOnlyAfterAnEnd(t *testing.T) {
	const before, after = 20 * time.Second, 22 * time.Second
	for _, c := range []struct {
		name             string
		cause            event
		expectsViolation bool
	}{
		{"ended", event{At: before, Kind: kindEndSent, Sequence: testEpoch}, false},
		{"deleted", event{At: after, Kind: kindDeleted, Sequence: 2*testEpoch - 1, Since: before}, false},
		{"expired", event{At: -10 * time.Second, Kind: kindFinished, Sequence: testEpoch, Detail: outcomeLeft}, false},
		{"left", event{Kind: kindFinished, Sequence: testEpoch, Detail: outcomeLeft}, true},
		{"ended later", event{At: after, Kind: kindEndSent, Sequence: testEpoch}, true},
		{"deleted later", event{At: after, Kind: kindDeleted, Sequence: 2*testEpoch - 1, Since: after}, true},
		{"taken over in an exempt window", event{At: before, Kind: kindWindow, Allowance: &allowance{IsExempt: true}},
			true},
	} {
		c.cause.Stream = "star"
		history := slices.DeleteFunc(buildScenarioHistory(), func(e event) bool { return e.Kind == kindEndSent })
		gap := event{At: before, Kind: kindGap, Client: "viewer", Sequence: testEpoch + testSegmentCount,
			Last: testEpoch | math.MaxUint32}
		history = append(history, c.cause, gap,
			event{At: time.Minute, Kind: kindAcked, Stream: "star", Sequence: 2 * testEpoch})
		if violations := listViolations(checkEnd, sortByTime(history)); (len(violations) > 0) != c.expectsViolation {
			t.Errorf("%s: the violations are %v", c.name, violations)
		}
	}
}

func TestEndWithoutAnEndRecordNeedsAnExpiry(t *testing.T) {
	const second = time.Second
	left := event{At: second, Kind: kindFinished, Sequence: testEpoch, Detail: outcomeLeft}
	exempt := event{At: second, Kind: kindWindow, Allowance: &allowance{IsExempt: true}}
	for _, c := range []struct {
		name             string
		causes           []event
		expectsViolation bool
	}{
		{"the publisher has left", []event{left}, false},
		{"another has continued", []event{left, {At: 4 * second, Kind: kindSent, Sequence: 2 * testEpoch}}, true},
		{"a long exempt fault", []event{exempt}, false},
		{"a short exempt fault", []event{exempt, {At: 20 * second, Kind: kindSegment, Sequence: testEpoch}}, true},
	} {
		history := slices.Concat([]event{{Kind: kindJoined, Sequence: testEpoch}}, c.causes,
			[]event{{At: 35 * second, Kind: kindEnded}})
		if violations := listViolations(checkEnd, history); (len(violations) > 0) != c.expectsViolation {
			t.Errorf("%s: the violations are %v", c.name, violations)
		}
	}
}

func TestHLSPlayerMayFailAtARelayOnlyByAPlaylistFromAfterItsReturn(t *testing.T) {
	for playlistTime, expectsViolation := range map[time.Duration]bool{6 * time.Second: true, 8 * time.Second: false} {
		history := append(buildScenarioHistory(),
			event{At: 7 * time.Second, Kind: kindActive, Node: "edge-0"},
			event{At: playlistTime, Kind: kindPlaylist, Client: "player"},
			event{At: 9 * time.Second, Kind: kindHLSError, Client: "player", Class: classLiveHLS, Node: "edge-0"})
		violations := listViolations(checkHLSSession, sortByTime(history))
		if (len(violations) > 0) != expectsViolation {
			t.Errorf("with a playlist at %v, the violations are %v", playlistTime, violations)
		}
	}
}

func TestAckNeedsOnlyTheHallsOfItsShard(t *testing.T) {
	for shard, expectsViolation := range []bool{true, false} {
		history := append(buildScenarioHistory(),
			event{Kind: kindHallUp, Node: "origin-b1", Index: 1},
			event{Kind: kindHallDown, Node: "origin", Index: uint64(shard)})
		if violations := listViolations(checkAckTiming, sortByTime(history)); (len(violations) > 0) != expectsViolation {
			t.Errorf("with a hall of shard %d down, the violations are %v", shard, violations)
		}
	}
}

func TestRiseMayMoveAFlexibleViewerOnlyIfTheLowestRenditionCostsMore(t *testing.T) {
	for _, c := range []struct {
		rendition     int
		raised        ladder
		expectedCount int
	}{{0, raisedLadder, 0}, {1, raisedLadder, 1}, {0, oversizedLadder, 1}} {
		history := []event{
			{Kind: kindSent, Sequence: testEpoch, Rendition: c.rendition, Ladder: defaultLadder},
			{Kind: kindSegment, Client: "viewer", Class: classFlexible, Sequence: testEpoch, Rendition: c.rendition},
			{Kind: kindRaised, Sequence: 2 * testEpoch, Detail: string(raiseAny), Ladder: c.raised},
			{Kind: kindClosedByNode, Client: "viewer", Class: classFlexible},
		}
		if violations := listViolations(checkSession, history); len(violations) != c.expectedCount {
			t.Errorf("%+v: the violations are %v", c, violations)
		}
	}
}

func TestHLSEndMustBeOfTheSessionsShow(t *testing.T) {
	for endedAt, isAllowed := range map[time.Duration]bool{3: true, 10: false, 21: true} {
		history := sortByTime([]event{
			{At: time.Second, Kind: kindEndSent, Sequence: testEpoch},
			{At: 2 * time.Second, Kind: kindAcked, Sequence: 2 * testEpoch},
			{At: 20 * time.Second, Kind: kindEndSent, Sequence: 2 * testEpoch},
			{At: endedAt * time.Second, Kind: kindHLSEnded, Client: "player"},
		})
		if violations := listViolations(checkHLSEnds, history); (len(violations) == 0) != isAllowed {
			t.Errorf("an end at %v has the violations %v, expected isAllowed %t",
				endedAt*time.Second, violations, isAllowed)
		}
	}
}
