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
	// minExpiryTime is the 30 s for which viewers wait for a publisher, less the time in which it notes that it has
	// left.
	minExpiryTime = 30*time.Second - 500*time.Millisecond
	// maxPublisherSilence is the time after which a silent publisher no longer keeps its relay from being removed.
	maxPublisherSilence = 16 * time.Second
)

// A check is a pure function of the history. It calls report once per violation.
type check func(history []event, report reportFunc)

type reportFunc func(e event, format string, arguments ...any)

var safetyChecks = map[string]check{
	"durability": checkDurability, "ack_timing": checkAckTiming, "acks": checkAcks, "content": checkContent,
	"order": checkOrder, "end": checkEnd, "rendition": checkRendition, "session": checkSession, "hint": checkHint,
	"removal": checkRemoval, "epoch": checkEpoch, "protocol": checkProtocol,
	"part_order": checkPartOrder, "part_content": checkPartContent,
	"playlist": checkPlaylists, "hls_content": checkHLSContent, "hls_numbers": checkHLSNumbers,
	"hls_rendition": checkHLSRendition, "estimate": checkEstimates, "queue_order": checkQueueOrder, "join": checkJoins,
	"listing": checkListings, "deletion": checkDeletions, "input": checkInputs, "replay": checkReplays,
}

// singleFaultChecks hold only while one node fails at a time, or as far as the windows' allowances say.
var singleFaultChecks = map[string]check{
	"deadline": checkDeadlines, "displacement": checkDisplacements,
	"hls_deadline": checkHLSDeadlines, "hls_session": checkHLSSession,
}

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

type epochKey struct {
	stream string
	epoch  uint64
}

func (e event) getEpochKey() epochKey { return epochKey{e.Stream, e.Sequence >> 32} }

func formatSequence(sequence uint64) string {
	return fmt.Sprintf("%d:%d", sequence>>32, uint32(sequence))
}

// indexAckTimes has the first ack of each segment, under the key of its rendition 0.
func indexAckTimes(history []event) map[segmentKey]time.Duration {
	ackTimes := map[segmentKey]time.Duration{}
	for _, e := range slices.Backward(history) {
		if e.Kind == kindAcked {
			ackTimes[e.getKey()] = e.At
		}
	}
	return ackTimes
}

func indexSentSegments(history []event) map[segmentKey]event {
	sent := map[segmentKey]event{}
	for _, e := range history {
		if e.Kind == kindSent {
			sent[e.getKey()] = e
		}
	}
	return sent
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

// checkOrder requires each segment and gap to start at the viewer's cursor plus one, across connections, and each
// segment to be of the epoch of the latest session record.
func checkOrder(history []event, report reportFunc) {
	cursors, epochs := map[string]uint64{}, map[string]uint64{}
	for _, e := range history {
		if e.Kind == kindJoined || e.Kind == kindSession {
			epochs[e.Client] = e.Sequence >> 32
		}
		if e.Kind != kindSegment && e.Kind != kindGap {
			continue
		}
		if cursor, hasCursor := cursors[e.Client]; hasCursor && e.Sequence != cursor+1 || e.Kind == kindGap && e.Last < e.Sequence {
			report(e, "duplicate, reordering or unmarked gap after cursor %d", cursor)
		}
		if epoch, hasSession := epochs[e.Client]; hasSession && e.Kind == kindSegment && e.Sequence>>32 != epoch {
			report(e, "the session record has the ladder of epoch %d", epoch)
		}
		cursors[e.Client] = max(e.Sequence, e.Last)
	}
}

// broadcastEnd is an end record, an operator's end, a deletion, or the expiry of a broadcast whose publisher has left.
type broadcastEnd struct {
	at              time.Duration
	epoch, lastOwed uint64
}

// indexEnds lists each stream's ends. Viewers are owed the last segment that was sent before an end record that
// follows every ack, and otherwise the last one that was acked.
func indexEnds(history []event) map[string][]broadcastEnd {
	ends, lastSent, lastAcked := map[string][]broadcastEnd{}, map[string]uint64{}, map[string]uint64{}
	for _, e := range history {
		switch {
		case e.Kind == kindSent:
			lastSent[e.Stream] = max(lastSent[e.Stream], e.Sequence)
			// Only an expiry lies ahead, and a later epoch cancels it.
			ends[e.Stream] = slices.DeleteFunc(ends[e.Stream], func(end broadcastEnd) bool {
				return end.at > e.At && end.epoch < e.Sequence>>32
			})
		case e.Kind == kindAcked:
			lastAcked[e.Stream] = max(lastAcked[e.Stream], e.Sequence)
		case e.Kind == kindEndSent && e.Detail == "":
			ends[e.Stream] = append(ends[e.Stream], broadcastEnd{e.At, e.Sequence >> 32, lastSent[e.Stream]})
		case e.Kind == kindEndSent:
			ends[e.Stream] = append(ends[e.Stream], broadcastEnd{e.At, e.Sequence >> 32, lastAcked[e.Stream]})
		case e.Kind == kindFinished && e.Detail == outcomeLeft:
			ends[e.Stream] = append(ends[e.Stream],
				broadcastEnd{e.At + minExpiryTime, e.Sequence >> 32, lastAcked[e.Stream]})
		case e.Kind == kindDeleted:
			ends[e.Stream] = append(ends[e.Stream], broadcastEnd{at: e.Since, epoch: e.Sequence >> 32})
		}
	}
	return ends
}

// checkEnd allows an end only once the viewer's epoch or a later one was ended, or an exempt fault has outlasted the
// time of an expiry. The end record or the 410 must follow a segment or a gap that covers what the viewer is owed, and
// every segment up to that epoch that is ever acked.
func checkEnd(history []event, report reportFunc) {
	ends, windows := indexEnds(history), indexWindows(history)
	ackTimes, sent := indexAckTimes(history), indexSentSegments(history)
	progressTimes := map[string]time.Duration{} // of each viewer's join or latest segment
	cursors, joins, epochs := map[string]uint64{}, map[string]event{}, map[string]uint64{}
	for _, e := range history {
		if e.Kind == kindJoined || e.Kind == kindSegment {
			progressTimes[e.Client] = e.At
		}
		switch e.Kind {
		case kindJoined:
			joins[e.Client], epochs[e.Client] = e, e.Sequence>>32
		case kindSession:
			epochs[e.Client] = e.Sequence >> 32
		case kindSegment, kindGap:
			cursors[e.Client] = max(e.Sequence, e.Last)
		case kindEnded:
			cursor, hasCursor := cursors[e.Client]
			next := segmentKey{e.Stream, cursor + 1, 0}
			_, isNextStored := ackTimes[next]
			if isVideoStream(e.Stream) { // its encoders record no end
				if _, isNextStored = sent[next]; isNextStored && uint32(next.sequence) != 0 {
					report(e, "the end conceals the stored sequence %s", formatSequence(next.sequence))
				}
				continue
			}
			endIndex := slices.IndexFunc(ends[e.Stream], func(end broadcastEnd) bool {
				return end.at <= e.At && end.epoch >= epochs[e.Client]
			})
			end := broadcastEnd{epoch: math.MaxUint32}
			isExempt := windows.findAllowance(e.At).exempts(e.Stream)
			mayHaveExpired := isExempt && e.At-progressTimes[e.Client] > minExpiryTime
			if endIndex >= 0 {
				end = ends[e.Stream][endIndex]
			} else if !mayHaveExpired {
				report(e, "end of a broadcast that is on air")
			}
			hasJoinedLater := !hasCursor && joins[e.Client].At > sent[segmentKey{e.Stream, end.lastOwed, 0}].At
			if cursor < end.lastOwed && !hasJoinedLater || isNextStored && next.sequence>>32 <= end.epoch {
				report(e, "unmarked gap after the cursor %s", formatSequence(cursor))
			}
		}
	}
}

// bitrateChanges tracks which viewers are between their stream's rise in bitrates and their first segment of that epoch.
// A viewer that joined that epoch is not among them.
type bitrateChanges struct {
	raises       map[string]event
	lastSegments map[string]uint64
}

func newBitrateChanges() bitrateChanges {
	return bitrateChanges{map[string]event{}, map[string]uint64{}}
}

// applyEvent takes every event in order. It returns the kind of the rise if e happened to such a viewer, or else "".
func (b bitrateChanges) applyEvent(e event) (raise raiseKind) {
	if e.Class != "" && b.lastSegments[e.Client] < b.raises[e.Stream].Sequence {
		raise = raiseKind(b.raises[e.Stream].Detail)
	}
	switch e.Kind {
	case kindRaised:
		b.raises[e.Stream] = e
	case kindJoined, kindSegment:
		b.lastSegments[e.Client] = e.Sequence
	}
	return raise
}

// checkRendition allows a lower rendition than requested only with lower=1, or on a stream whose ladder changes.
// It allows a step down only to the highest rendition that costs no more than the previous one, where the viewer's own
// stream changes to bitrates that may not fit, or for a viewer with lower=1 whose relay is among those of a large loss.
func checkRendition(history []event, report reportFunc) {
	sent, windows, displaced := indexSentSegments(history), indexWindows(history), indexDisplacedViewers(history)
	hasOtherLadder := map[string]bool{}
	for _, e := range sent {
		hasOtherLadder[e.Stream] = hasOtherLadder[e.Stream] || len(e.Ladder) != len(renditionNames)
	}
	requested, bitrates, changes := map[string]int{}, map[string]int{}, newBitrateChanges()
	for _, e := range history {
		raise := changes.applyEvent(e)
		if e.Kind == kindAccepted {
			requested[e.Client] = e.Rendition
		}
		if e.Kind != kindSegment {
			continue
		}
		mayBeLower := e.Class == classFlexible || hasOtherLadder[e.Stream]
		if e.Rendition > requested[e.Client] || e.Rendition < requested[e.Client] && !mayBeLower {
			report(e, "requested rendition %d", requested[e.Client])
		}
		renditions := sent[e.getKey()].Ladder
		if e.Rendition >= len(renditions) {
			continue // checkContent reports it
		}
		isLowered := e.Rendition+1 < len(renditions) && renditions[e.Rendition+1].Bitrate <= bitrates[e.Client]
		if isLowered {
			window := windows.find(e.At)
			isDisplaced := e.Class == classFlexible && displaced[viewerWindow{e.Client, window.At}]
			if raise != raiseAny && !isDisplaced && !window.Allowance.exempts(e.Stream) {
				report(e, "lowered from %d bit/s", bitrates[e.Client])
			}
		}
		bitrates[e.Client] = renditions[e.Rendition].Bitrate
	}
}

// checkSession refuses a connection that a relay closed, unless the relay was killed, the client made another request
// there (a relay keeps one connection per session), a publisher exceeded the gateway's 6 s timeout, or the viewer's
// own stream changes to higher bitrates and it accepts no lower rendition, or the lowest is above its present bitrate.
func checkSession(history []event, report reportFunc) {
	explanations := map[string][]int{} // indexes in history, by node
	for index, e := range history {
		if e.Kind == kindKilling || e.Kind == kindAbandoned || e.Kind == kindAccepted {
			explanations[e.Node] = append(explanations[e.Node], index)
		}
	}
	acceptTimes, changes, windows := map[string]time.Duration{}, newBitrateChanges(), indexWindows(history)
	sent, bitrates := indexSentSegments(history), map[string]int{}
	for index, e := range history {
		isChanging := changes.applyEvent(e) != ""
		switch e.Kind {
		case kindAccepted:
			acceptTimes[e.Client] = e.At
		case kindSegment:
			if renditions := sent[e.getKey()].Ladder; e.Rendition < len(renditions) {
				bitrates[e.Client] = renditions[e.Rendition].Bitrate
			}
		}
		bitrate, hasBitrate := bitrates[e.Client]
		raised := changes.raises[e.Stream].Ladder
		isBelowLadder := hasBitrate && len(raised) > 0 && bitrate < raised[0].Bitrate
		mustMove := isChanging && (e.Class != classFlexible || isBelowLadder)
		if e.Kind != kindClosedByNode || e.Since != 0 && e.At-e.Since > 5*time.Second || mustMove {
			continue
		}
		isExplained := windows.findAllowance(e.At).exempts(e.Stream)
		for _, otherIndex := range explanations[e.Node] {
			other := &history[otherIndex]
			if other.At < acceptTimes[e.Client]-attemptTimeout || other.At > e.At+attemptTimeout {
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
		if e.Kind == kindAccepted || e.Kind == kindRefused || e.Kind == kindGap || e.Kind == kindRecording {
			counts[string(e.Kind)+":"+e.Detail]++
		}
		if isVideoStream(e.Stream) && (e.Kind == kindSegment || e.Kind == kindHLSSegment) {
			counts[string(e.Kind)+":"+e.Stream]++
		}
	}
	return counts
}

// requireEvents returns a check that fails a run in which the other checks had nothing to judge. names are keys of
// countEvents, separated by spaces.
func requireEvents(names string) check {
	return func(history []event, report reportFunc) {
		counts := countEvents(history)
		for name := range strings.FieldsSeq(names) {
			if counts[name] == 0 {
				report(event{}, "the history has no %s event", name)
			}
		}
	}
}
