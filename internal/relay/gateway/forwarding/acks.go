package forwarding

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const hallCount = len(topology.Halls)

const (
	firstQueryDelay = 500 * time.Millisecond // after forwarding; a Stored normally arrives long before
	queryInterval   = time.Second            // after a Missing
	queryTimeout    = 5 * time.Second        // without an answer; repeating sooner would add to a slow hall's backlog
	// A hall normally copies what it lacks from its peer. The broadcaster is asked
	// after unrepairableDelay if the hall cannot reach its peer, and else after repairTimeout.
	unrepairableDelay = 2 * time.Second
	repairTimeout     = time.Minute
	// resendTimeout is how long a request to the broadcaster stays unanswered before it is repeated.
	resendTimeout = 5 * time.Second
)

type reportState uint8

const (
	reportUnknown reportState = iota
	reportStored
	reportMissing
)

// hallReport is what one hall has said about a segment on its current connection.
type hallReport struct {
	state        reportState
	isRepairable bool
	digest       uint64
	payloadHash  uint64 // see wire.Stored
	missingSince time.Time
	queryAt      time.Time
}

// resendKind says whether and how the broadcaster was asked for a segment.
type resendKind uint8

const (
	resendNone resendKind = iota
	resendLive
	resendBackfill
)

type pendingSegment struct {
	index          uint32
	isLiveReported bool
	resend         resendKind
	resendAt       time.Time
	resendOffset   time.Duration // of the next requested chunk
	liveUntil      time.Time     // until when a resend can still reach viewers
	firstMissingAt time.Time     // when a hall first reported it missing
	reports        [hallCount]hallReport
}

func (s *pendingSegment) countStored() (count int) {
	for _, report := range s.reports {
		if report.state == reportStored {
			count++
		}
	}
	return count
}

// isAwaitedLive reports whether a resend would be the first copy of s, and still reach viewers.
func (s *pendingSegment) isAwaitedLive(now time.Time) bool {
	return s.countStored() == 0 && now.Before(s.liveUntil)
}

// ackTracker decides, for one broadcaster's connection, which segments are
// acknowledged, queried or resent. It performs no I/O and reads no clock.
//
// Invariant: a segment is acknowledged only when every hall has reported it
// stored, with one digest and payload hash, since that hall's last resetHall.
type ackTracker struct {
	segments []pendingSegment // ascending, at most wire.MaxPendingSegments
	acked    wire.IndexRanges // not yet told to the broadcaster
	resend   wire.IndexRanges // likewise
}

func (t *ackTracker) findPosition(index uint32) (position int, isFound bool) {
	return slices.BinarySearchFunc(t.segments, index, func(s pendingSegment, index uint32) int { return cmp.Compare(s.index, index) })
}

func (t *ackTracker) findSegment(index uint32) *pendingSegment {
	if position, isFound := t.findPosition(index); isFound {
		return &t.segments[position]
	}
	return nil
}

// addSkipped tracks a segment whose chunks did not pass through this connection. It is queried at once.
func (t *ackTracker) addSkipped(index uint32) *pendingSegment {
	position, isFound := t.findPosition(index)
	if !isFound {
		if len(t.segments) == wire.MaxPendingSegments {
			t.segments, position = slices.Delete(t.segments, 0, 1), max(position-1, 0)
		}
		t.segments = slices.Insert(t.segments, position, pendingSegment{index: index})
	}
	return &t.segments[position]
}

// addForwarded tracks a segment whose last chunk was just received. liveUntil is zero for a requested one.
func (t *ackTracker) addForwarded(index uint32, now, liveUntil time.Time) {
	s := t.addSkipped(index)
	s.resend, s.liveUntil = resendNone, liveUntil
	for hall := range s.reports {
		if s.reports[hall].state != reportStored {
			s.reports[hall] = hallReport{queryAt: now.Add(firstQueryDelay)}
		}
	}
}

func (t *ackTracker) removeSegment(index uint32) {
	if position, isFound := t.findPosition(index); isFound {
		t.segments = slices.Delete(t.segments, position, position+1)
	}
}

// resetHall voids what hall has reported: it may return with an old or empty disk.
func (t *ackTracker) resetHall(hall int) {
	for position := range t.segments {
		t.segments[position].reports[hall] = hallReport{}
	}
}

// recordStored applies a hall's report. It returns an error if the halls hold different bytes.
func (t *ackTracker) recordStored(hall int, stored wire.Stored) (isAcked bool, err error) {
	index := stored.Index
	s := t.findSegment(index)
	if s == nil {
		return false, nil
	}
	s.reports[hall] = hallReport{state: reportStored, digest: stored.Digest, payloadHash: stored.PayloadHash}
	if s.countStored() < hallCount {
		return false, nil
	}
	if a, b := s.reports[0].digest, s.reports[1].digest; a != b {
		return false, fmt.Errorf("segment %d has digest %016x in hall %s and %016x in hall %s; a resent segment must repeat the same bytes",
			index, a, topology.Halls[0], b, topology.Halls[1])
	}
	if a, b := s.reports[0].payloadHash, s.reports[1].payloadHash; a != b && a != 0 && b != 0 {
		return false, fmt.Errorf("segment %d has other payloads in each hall; a resent segment must repeat the same bytes", index)
	}
	t.removeSegment(index)
	t.acked.Add(index)
	return true, nil
}

// recordMissing applies a hall's report that it lacks a run of segments.
func (t *ackTracker) recordMissing(hall int, missing wire.Missing, now time.Time) {
	position, _ := t.findPosition(missing.First)
	for ; position < len(t.segments) && t.segments[position].index-missing.First < missing.Count; position++ {
		s := &t.segments[position]
		report := &s.reports[hall]
		if report.state != reportMissing {
			report.state, report.missingSince = reportMissing, now
		}
		s.firstMissingAt = cmp.Or(s.firstMissingAt, now)
		report.isRepairable, report.queryAt = missing.Repairable, now.Add(queryInterval)
	}
}

// takeQueries returns the segments to ask a reachable hall about now.
func (t *ackTracker) takeQueries(hall int, now time.Time) (queries wire.IndexRanges) {
	for position := range t.segments {
		if report := &t.segments[position].reports[hall]; report.state != reportStored && !now.Before(report.queryAt) {
			report.queryAt = now.Add(queryTimeout)
			queries.Add(t.segments[position].index)
		}
	}
	return queries
}

// takeReports returns what the broadcaster has not been told yet.
func (t *ackTracker) takeReports() (status wire.IngestStatus) {
	for position := range t.segments {
		if s := &t.segments[position]; !s.isLiveReported && s.countStored() > 0 {
			s.isLiveReported = true
			status.Live.Add(s.index)
		}
	}
	status.Acked, t.acked = t.acked, nil
	status.Resend, t.resend = t.resend, nil
	return status
}

// needsResend reports whether only the broadcaster can supply s to a reachable hall.
func (s *pendingSegment) needsResend(reachable [hallCount]bool, now time.Time) bool {
	isNeeded := false
	for hall, report := range s.reports {
		switch {
		case !reachable[hall] || report.state == reportStored:
		case report.state == reportUnknown:
			return false
		case s.countStored() == 0:
			isNeeded = true
		case report.isRepairable:
			isNeeded = now.Sub(report.missingSince) >= repairTimeout
		default:
			isNeeded = now.Sub(report.missingSince) >= unrepairableDelay
		}
	}
	return isNeeded
}

// findResend returns the segment to request from the broadcaster next: the oldest that viewers can still use, or else
// the oldest. It returns nil while a request is outstanding.
func (t *ackTracker) findResend(reachable [hallCount]bool, now time.Time) (chosen *pendingSegment) {
	for position := range t.segments {
		switch s := &t.segments[position]; {
		case s.resend != resendNone && now.Sub(s.resendAt) < resendTimeout:
			return nil
		case chosen != nil && (chosen.isAwaitedLive(now) || !s.isAwaitedLive(now)):
		case s.needsResend(reachable, now):
			chosen = s
		}
	}
	return chosen
}

// addResend makes the next status request s.
func (t *ackTracker) addResend(s *pendingSegment, now time.Time) {
	s.resend, s.resendAt, s.resendOffset = resendBackfill, now, 0
	if s.isAwaitedLive(now) {
		s.resend = resendLive
	}
	t.resend = wire.IndexRanges{{First: s.index, Count: 1}}
}
