package audit

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	maxDelay = 4 * time.Second
	// maxPublisherSilence is the time after which a silent publisher no longer keeps its relay from being removed.
	maxPublisherSilence = 16 * time.Second
)

// A check is a pure function of the history. It calls report once per violation.
type check func(history []event, report reportFunc)

type reportFunc func(e event, format string, arguments ...any)

var safetyChecks = map[string]check{
	"durability": checkDurability, "ack_timing": checkAckTiming, "content": checkContent, "order": checkOrder,
	"end": checkEnd, "rendition": checkRendition, "session": checkSession, "hint": checkHint, "removal": checkRemoval,
	"epoch": checkEpoch, "protocol": checkProtocol, "coverage": checkCoverage,
	"part_order": checkPartOrder, "part_content": checkPartContent, "playlist": checkPlaylists, "hls_content": checkHLSContent,
}

// singleFaultChecks hold only while one node fails at a time.
var singleFaultChecks = map[string]check{"timeliness": checkTimeliness, "hls_session": checkHLSSession}

func listViolations(c check, history []event) (violations []string) {
	c(history, func(e event, format string, arguments ...any) {
		violations = append(violations, fmt.Sprintf(format, arguments...)+": "+e.String())
	})
	return violations
}

type segmentKey struct {
	stream    string
	sequence  uint64
	rendition int
}

func (e event) getKey() segmentKey { return segmentKey{e.Stream, e.Sequence, e.Rendition} }

func indexSentSegments(history []event) map[segmentKey]event {
	sent := map[segmentKey]event{}
	for _, e := range history {
		if e.Kind == kindSent {
			sent[e.getKey()] = e
		}
	}
	return sent
}

// checkDurability requires every rendition of every acked segment in each hall.
func checkDurability(history []event, report reportFunc) {
	halls := map[segmentKey][]string{}
	for _, e := range history {
		if e.Kind == kindStored && !slices.Contains(halls[e.getKey()], e.Node) {
			halls[e.getKey()] = append(halls[e.getKey()], e.Node)
		}
	}
	for _, e := range history {
		for rendition := range renditionNames {
			if holders := halls[segmentKey{e.Stream, e.Sequence, rendition}]; e.Kind == kindAcked && len(holders) != 2 {
				report(e, "rendition %d of an acked segment is stored only in %v", rendition, holders)
			}
		}
	}
}

// checkAckTiming refuses an ack if the segment was incomplete, or if a hall was down from before it was sent.
func checkAckTiming(history []event, report reportFunc) {
	sendTimes, downTimes := map[segmentKey]time.Duration{}, map[string]time.Duration{}
	for _, e := range history {
		switch e.Kind {
		case kindSent:
			sendTimes[e.getKey()] = e.At
		case kindHallDown:
			downTimes[e.Node] = e.At
		case kindHallUp:
			delete(downTimes, e.Node)
		case kindAcked:
			sendTime, isSent := sendTimes[e.getKey()]
			if !isSent {
				report(e, "ack of a segment that was not sent completely")
			}
			for hall, downTime := range downTimes {
				if downTime < sendTime {
					report(e, "ack of a segment sent at %v, although %s is down since %v", sendTime, hall, downTime)
				}
			}
		}
	}
}

// checkContent compares the bytes and times of each received or stored segment with what was sent.
func checkContent(history []event, report reportFunc) {
	sent := indexSentSegments(history)
	for _, e := range history {
		if original, isSent := sent[e.getKey()]; (e.Kind == kindSegment || e.Kind == kindStored) && (!isSent || original.Digest != e.Digest) {
			report(e, "expected digest %d", original.Digest)
		}
	}
}

// checkOrder requires each segment and gap to start at the viewer's cursor plus one, across connections.
func checkOrder(history []event, report reportFunc) {
	cursors := map[string]uint64{}
	for _, e := range history {
		if e.Kind != kindSegment && e.Kind != kindGap {
			continue
		}
		if cursor, hasCursor := cursors[e.Client]; hasCursor && e.Sequence != cursor+1 || e.Kind == kindGap && e.Last < e.Sequence {
			report(e, "duplicate, reordering or unmarked gap after cursor %d", cursor)
		}
		cursors[e.Client] = max(e.Sequence, e.Last)
	}
}

// checkEnd allows an end only once the broadcast was ended. The end record or the 410 must follow a segment or a gap that
// covers the last segment sent or, after an operator's end, the last one acked before it.
func checkEnd(history []event, report reportFunc) {
	cursors, lastSent, lastAcked, lastOwed := map[string]uint64{}, map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
	for _, e := range history {
		switch e.Kind {
		case kindSegment, kindGap:
			cursors[e.Client] = max(e.Sequence, e.Last)
		case kindSent:
			lastSent[e.Stream] = max(lastSent[e.Stream], e.Sequence)
		case kindAcked:
			lastAcked[e.Stream] = max(lastAcked[e.Stream], e.Sequence)
		case kindEndSent:
			if lastOwed[e.Stream] = lastSent[e.Stream]; e.Detail != "" {
				lastOwed[e.Stream] = lastAcked[e.Stream]
			}
		case kindEnded:
			if last, isEnded := lastOwed[e.Stream]; !isEnded {
				report(e, "end of a broadcast that is on air")
			} else if cursors[e.Client] < last {
				report(e, "unmarked gap from cursor %d to the last sequence %d", cursors[e.Client], last)
			}
		}
	}
}

// bitrateChanges tracks which viewers are between their stream's rise in bitrates and their first segment of that epoch.
// A viewer that joined that epoch is not among them.
type bitrateChanges struct{ firstSequences, lastSegments map[string]uint64 }

func newBitrateChanges() bitrateChanges {
	return bitrateChanges{map[string]uint64{}, map[string]uint64{}}
}

// applyEvent takes every event in order, and reports whether e happened to such a viewer.
func (b bitrateChanges) applyEvent(e event) (isChanging bool) {
	isChanging = e.Class != "" && b.lastSegments[e.Client] < b.firstSequences[e.Stream]
	switch e.Kind {
	case kindRaised:
		b.firstSequences[e.Stream] = e.Sequence
	case kindJoined, kindSegment:
		b.lastSegments[e.Client] = e.Sequence
	}
	return isChanging
}

// checkRendition allows a lower rendition than requested only with lower=1, and a step down only where the viewer's
// own stream changes to higher bitrates.
func checkRendition(history []event, report reportFunc) {
	requested, current, changes := map[string]int{}, map[string]int{}, newBitrateChanges()
	for _, e := range history {
		isChanging := changes.applyEvent(e)
		switch e.Kind {
		case kindAccepted:
			requested[e.Client] = e.Rendition
		case kindSegment:
			if e.Rendition < current[e.Client] && !isChanging || e.Rendition > requested[e.Client] || e.Class != classFlexible && e.Rendition != requested[e.Client] {
				report(e, "requested rendition %d, and had %d", requested[e.Client], current[e.Client])
			}
			current[e.Client] = e.Rendition
		}
	}
}

// checkSession refuses a connection that a relay closed, unless the relay was killed, the client made another request
// there (a relay keeps one connection per session), a publisher exceeded the gateway's 6 s timeout, or the viewer's
// own stream changes to higher bitrates and it accepts no lower rendition.
func checkSession(history []event, report reportFunc) {
	acceptTimes, changes := map[string]time.Duration{}, newBitrateChanges()
	for index, e := range history {
		isChanging := changes.applyEvent(e)
		if e.Kind == kindAccepted {
			acceptTimes[e.Client] = e.At
		}
		if e.Kind != kindClosedByNode || e.Since != 0 && e.At-e.Since > 5*time.Second || isChanging && e.Class != classFlexible {
			continue
		}
		isExplained := false
		for otherIndex, other := range history {
			if other.Node != e.Node || other.At < acceptTimes[e.Client]-attemptTimeout || other.At > e.At+attemptTimeout {
				continue
			}
			isReplaced := other.Kind == kindAbandoned || other.Kind == kindAccepted && otherIndex > index && e.Class == ""
			isExplained = isExplained || other.Kind == kindKilling && otherIndex < index || other.Client == e.Client && isReplaced
		}
		if !isExplained {
			report(e, "a running relay closed a session that it accepted at %v", acceptTimes[e.Client])
		}
	}
}

// checkHint requires a retry hint with every 503.
func checkHint(history []event, report reportFunc) {
	for _, e := range history {
		if e.Kind == kindRefused && (e.Detail == "queued" || e.Detail == "unavailable") && e.Duration <= 0 {
			report(e, "refusal without a retry hint")
		}
	}
}

// checkRemoval requires that a removable relay has no client, and accepts none until it restarts. Clients record
// that they leave before they close, so the order of the history decides.
func checkRemoval(history []event, report reportFunc) {
	attachments, isRemovable := map[string]event{}, map[string]bool{}
	for index, e := range history {
		switch e.Kind {
		case kindAccepted:
			if attachments[e.Client] = e; isRemovable[e.Node] {
				report(e, "a removable relay accepted a client")
			}
		case kindLeft, kindClosedByNode, kindEnded:
			delete(attachments, e.Client)
		case kindSilent:
			attachments[e.Client] = e
		case kindStarted:
			isRemovable[e.Node] = false
		case kindKilling: // a slow viewer still reads buffered bytes of the previous process
			for client, attachment := range attachments {
				if attachment.Node == e.Node {
					delete(attachments, client)
				}
			}
		case kindRemovable:
			isRemovable[e.Node] = true
			for client, attachment := range attachments {
				isGone := attachment.Kind == kindSilent && e.At-attachment.Since >= maxPublisherSilence
				if attachment.Node == e.Node && !isGone && !wasSentEnd(history[index:], client) {
					report(e, "%s is attached since %v", client, attachment.At)
				}
			}
		}
	}
}

// wasSentEnd reports whether the client's connection finishes with an end record, which it had only not read yet.
func wasSentEnd(rest []event, client string) bool {
	for _, e := range rest {
		if e.Client == client && slices.Contains([]eventKind{kindAccepted, kindLeft, kindClosedByNode, kindEnded}, e.Kind) {
			return e.Kind == kindEnded
		}
	}
	return false
}

// checkEpoch requires that no epoch is granted twice, and that a grant exceeds all that were answered before its request.
func checkEpoch(history []event, report reportFunc) {
	grants := map[string][]event{}
	for _, e := range history {
		if e.Kind != kindGranted {
			continue
		}
		for _, earlier := range grants[e.Stream] {
			if earlier.Sequence == e.Sequence || earlier.At < e.Since && earlier.Sequence > e.Sequence {
				report(e, "epoch %d was granted at %v", earlier.Sequence, earlier.At)
			}
		}
		grants[e.Stream] = append(grants[e.Stream], e)
	}
}

// checkProtocol reports malformed answers, wrong answers to probes, and crashes.
func checkProtocol(history []event, report reportFunc) {
	for _, e := range history {
		if e.Kind == kindMalformed || e.Kind == kindNodeFailed || e.Kind == kindExpectation && e.Detail != e.Expected {
			report(e, "unexpected behaviour")
		}
	}
}

// countEvents counts by kind, and by kind and detail where the detail is a code or a reason.
func countEvents(history []event) map[string]int {
	counts := map[string]int{}
	for _, e := range history {
		counts[string(e.Kind)]++
		if e.Kind == kindAccepted || e.Kind == kindRefused || e.Kind == kindGap {
			counts[string(e.Kind)+":"+e.Detail]++
		}
	}
	return counts
}

// checkCoverage fails a run in which the other checks had nothing to judge.
func checkCoverage(history []event, report reportFunc) {
	counts := countEvents(history)
	for name := range strings.FieldsSeq("acked stored segment gap ended granted expectation hall_down removable silent raised refused:queued accepted:resume part playlist hls_segment") {
		if counts[name] == 0 {
			report(event{}, "the history has no %s event", name)
		}
	}
}

// checkTimeliness requires that a viewer that reads at full speed has every segment within maxDelay of the start of its
// capture, from its admission until it leaves, also while it has no connection. Only a takeover may skip segments,
// and only those that are not late yet. A half-shown segment that was incomplete at an operator's end is not owed.
func checkTimeliness(history []event, report reportFunc) {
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
			if delay := e.At - sent[e.getKey()].Since; delay > maxDelay {
				report(e, "segment after %v", delay)
			}
			if next, isSent := sent[segmentKey{e.Stream, nextOwed[e.Client], 0}]; isSent && next.Sequence < e.Sequence && e.At-next.Since > maxDelay {
				report(e, "no segment for %v", e.At-next.Since)
			}
			nextOwed[e.Client] = e.Sequence + 1
		case kindPart:
			lastParts[e.Client] = e.Sequence
		case kindGap:
			if first, isEnded := firstAfterEnd[e.Stream]; isEnded && e.Sequence >= first && e.Last == e.Sequence && lastParts[e.Client] == e.Sequence {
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
