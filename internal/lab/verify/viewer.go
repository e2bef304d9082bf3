package verify

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// ViewerInfo describes one viewer session.
type ViewerInfo struct {
	// ID appears in examples. It should be the session's ID in the demand plan.
	ID int64
	// Stream is the stream name. Any name that is not a named channel is long tail.
	Stream string
	// Region, Rendition (the requested one) and Class index the scenario's lists.
	Region, Rendition, Class int
	AcceptLower              bool
	Player                   scenario.Player
	// PathClass and BroadcasterPathClass index the scenario's paths, and are 0 without any.
	PathClass, BroadcasterPathClass int
}

// Segment is a segment record whose last byte a viewer has read.
type Segment struct {
	Sequence  uint64
	Rendition int
	// CapturedAt is the record's capture time (of the first frame) in run time.
	// Judge compares it with the broadcaster's anchor.
	CapturedAt time.Duration
	// Correct is true if the checksum matches and the payload is the broadcaster's.
	Correct bool
}

// Viewer records one viewer session across all its connections. Report records
// in the order read, unfiltered. Redirects, failed dials and bytes left unread
// after a followed handoff are not reported.
type Viewer struct {
	client
	arrival time.Duration
	// groups are the indexes of the viewer's region and channel in secondTally.Arrivals.
	groups                             [2]int
	isExempt, isAnswered, isServed     bool
	acceptsLower, hasCursor, hasOnTime bool
	requestedRendition                 int
	rendition                          renditionState
	omittedRenditions                  int // see RecordLadder
	// cursor is the highest sequence received or marked as a gap.
	cursor uint64
	// lastOnTime is the highest on-time sequence, captured at lastOnTimeCapture.
	lastOnTime        uint64
	lastOnTimeCapture time.Duration
	// holes lists the sequences below lastOnTime that were not on time.
	holes []hole
	// firstMissDue is when the first segment that was not on time was due, or 0.
	firstMissDue time.Duration
	// pendingCause is why the sequences above lastOnTime were not on time.
	pendingCause missCause
	// sighting describes the current broadcast; its Stream is empty before the first.
	sighting sighting
	// nextReceivingSecond is the first second not yet counted in secondTally.Receiving.
	nextReceivingSecond int
	parts               partState
	paths               pathPair
	due                 dueCounter
	// hasPicture is true once first_picture_p50_s has the viewer's sample.
	hasPicture bool
	estimates  []waitEstimate
}

// NewViewer starts a session whose first attempt is now. Call Finish when it leaves.
func (r *Recorder) NewViewer(now time.Duration, info ViewerInfo) *Viewer {
	channel := r.scenario.FindChannel(info.Stream)
	if channel < 0 {
		channel = len(r.scenario.Channels)
	}
	shard := &r.shards[hashValues(uint64(info.ID))%shardCount]
	viewer := &Viewer{
		client:             client{shard: shard, history: history{Name: clientName{ID: info.ID, Stream: info.Stream}, Player: info.Player}},
		arrival:            now,
		groups:             [2]int{info.Region, len(r.scenario.Topology.Edges.PerRegion) + channel},
		isExempt:           r.scenario.Viewers.Classes[info.Class].Exempt,
		acceptsLower:       info.AcceptLower,
		requestedRendition: info.Rendition,
		paths:              pathPair{info.PathClass, info.BroadcasterPathClass},
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.unfinished[viewer] = struct{}{}
	shard.tally.Counters.ViewerSessions++
	second := shard.getSecond(now)
	second.QueuedChange++
	for _, group := range viewer.groups {
		*growToIndex(&second.Arrivals, group)++
	}
	return viewer
}

// RecordLadder records, before RecordAccept, that the broadcast has only the lowest count renditions. Where the
// scenario permits that, the viewer is owed at most the highest of them.
func (v *Viewer) RecordLadder(count int) {
	if v.lockIfRunning() {
		defer v.unlock()
		if s := v.shard.recorder.scenario; s.Broadcasters.AcceptLowerShare > 0 {
			v.omittedRenditions = len(s.Renditions) - count
		}
	}
}

// RecordAccept records that relay accepted a join, resume or handoff at the given
// rendition, and that the viewer now reads that connection. Do not call it for
// a refreshed session record or for the loser of a race between fallbacks.
func (v *Viewer) RecordAccept(now time.Duration, relay string, rendition int) {
	if !v.lockIfRunning() {
		return
	}
	defer v.unlock()
	v.recordAcceptedRendition(now, rendition)
	if !v.history.Player.IsHLS() {
		v.countNativeAccept(now)
	}
	if !v.history.isAdmitted() {
		v.recordAnswer(now)
		v.judgeEstimates(now)
		v.shard.tally.Counters.ViewersAdmitted++
		second := v.shard.getSecond(now)
		second.QueuedChange--
		second.AdmittedChange++
		if now-v.arrival <= fairnessDeadline {
			for _, group := range v.groups {
				*growToIndex(&v.shard.getSecond(v.arrival).PromptAdmissions, group)++
			}
		}
	}
	v.attach(now, relay)
}

// countNativeAccept counts an accept at now toward early_handoff_share, before it is added to the history.
func (v *Viewer) countNativeAccept(now time.Duration) {
	counters, attachments := &v.shard.tally.Counters, v.history.Attachments
	if !v.history.isAdmitted() {
		counters.NativeViewersAdmitted++
	} else if v.history.isAttached() && now-attachments[len(attachments)-1].Span.From <= earlyHandoffAge {
		counters.EarlyHandoffs++
	}
}

// RecordRefusal records that relay answered a join or resume with anything but an
// accept or a redirect. For an admitted viewer that is a dropped session.
func (v *Viewer) RecordRefusal(now time.Duration, relay string, hasHint bool) {
	if !v.lockIfRunning() {
		return
	}
	defer v.unlock()
	v.shard.tally.Counters.ViewerRefusals++
	if hasHint {
		v.recordAnswer(now)
	}
	v.refuse(now, relay, hasHint)
}

// RecordUnanswered records a connection that a relay closed before the TLS handshake. That is no refusal.
func (v *Viewer) RecordUnanswered() {
	if v.lockIfRunning() {
		defer v.unlock()
		v.shard.tally.Counters.UnansweredJoins++
	}
}

// RecordEnd records an end record. It is a dropped session if the stream is live.
func (v *Viewer) RecordEnd(now time.Duration) {
	if v.lockIfRunning() {
		defer v.unlock()
		v.endSession(now, dropEnded)
	}
}

// RecordMalformed records bytes on an accepted connection that are no valid record.
func (v *Viewer) RecordMalformed(now time.Duration, cause error) {
	if v.lockIfRunning() {
		defer v.unlock()
		v.addViolation(ContentMismatch, now, "malformed record: %v", cause)
	}
}

// RecordGap records a gap record for the sequences from first to last, both included.
func (v *Viewer) RecordGap(now time.Duration, first, last uint64) {
	if !v.lockIfRunning() {
		return
	}
	defer v.unlock()
	v.shard.tally.Counters.GapRecords++
	if last < first {
		v.addViolation(OutOfOrder, now, "gap from %s to %s is reversed", formatSequence(first), formatSequence(last))
		return
	}
	v.advanceCursor(now, "gap", first, last)
	v.abandonParts(now, first, last)
	v.pendingCause |= causeGap
}

// RecordSegment records a segment whose last byte was read now.
func (v *Viewer) RecordSegment(now time.Duration, segment Segment) {
	if !v.lockIfRunning() {
		return
	}
	defer v.unlock()
	isNew := v.advanceCursor(now, "segment", segment.Sequence, segment.Sequence)
	if !segment.Correct || segment.Rendition < 0 || segment.Rendition >= len(v.shard.recorder.scenario.Renditions) {
		v.addViolation(ContentMismatch, now, "segment %s in rendition %d differs from the broadcaster's", formatSequence(segment.Sequence), segment.Rendition)
		v.pendingCause |= causeCorrupt
		return
	}
	if !isNew {
		return
	}
	v.checkRendition(now, segment)
	v.completeParts(now, segment)
	v.recordSighting(segment)
	v.recordDelivery(now, segment.CapturedAt+SegmentDuration)
	if now-segment.CapturedAt > DeliveryDeadline {
		v.shard.tally.Counters.SegmentsLate++
		v.pendingCause |= causeLate
		return
	}
	if recorder := v.shard.recorder; recorder.siteWindow.contains(now) {
		v.shard.tally.SitePayloadSize += int64(recorder.scenario.GetSegmentBytes(segment.Rendition))
	}
	v.recordOnTime(segment)
}

// Finish records the departure. Call it before closing the connection. For a
// viewer that gives up, pass the planned departure, even if it is in the future.
func (v *Viewer) Finish(departure time.Duration) {
	if !v.lockIfRunning() {
		return
	}
	defer v.unlock()
	v.isFinished = true
	delete(v.shard.unfinished, v)
	departure = max(v.arrival, min(departure, v.shard.recorder.duration))
	v.detach(departure, false)
	v.setDependencies(departure, nil)
	v.recordFirstPart(departure)
	v.recordAnswer(departure)
	v.recordService(departure)
	v.flushSighting()
	if !v.history.isAdmitted() {
		v.shard.getSecond(departure).QueuedChange--
		return
	}
	v.shard.getSecond(departure).AdmittedChange--
	v.shard.tally.addClassCounts(v.paths, classCounts{OnTime: v.due.countDue(departure)})
	v.saveAnomaly(departure)
}

// advanceCursor checks the order of a record and reports whether it starts above the cursor.
func (v *Viewer) advanceCursor(now time.Duration, kind string, first, last uint64) bool {
	isNew := !v.hasCursor || first > v.cursor
	if !isNew {
		v.addViolation(OutOfOrder, now, "%s %s is not above %s", kind, formatSequence(first), formatSequence(v.cursor))
	} else if v.hasCursor && first != v.cursor+1 {
		v.addViolation(UnmarkedGap, now, "%s %s follows %s", kind, formatSequence(first), formatSequence(v.cursor))
	}
	v.hasCursor, v.cursor = true, max(v.cursor, last)
	return isNew
}

func (v *Viewer) recordAnswer(now time.Duration) {
	if !v.isAnswered && !v.isExempt {
		v.shard.tally.JoinAnswer.addMilliseconds(now - v.arrival)
	}
	v.isAnswered = true
}

// recordService ends the wait for the first segment, at its arrival or at departure.
func (v *Viewer) recordService(now time.Duration) {
	v.recordFirstPicture(now)
	if !v.isServed && !v.isExempt {
		v.shard.tally.Wait.addMilliseconds(now - v.arrival)
		if v.history.isAdmitted() {
			v.shard.tally.FirstSegment.addMilliseconds(now - v.history.Attachments[0].Span.From)
		}
	}
	v.isServed = true
}

// recordFirstPicture ends the wait for a keyframe, which starts every synthetic segment.
func (v *Viewer) recordFirstPicture(now time.Duration) {
	if !v.hasPicture && !v.isExempt {
		v.shard.tally.FirstPicture.addMilliseconds(now - v.arrival)
	}
	v.hasPicture = true
}

func (v *Viewer) recordDelivery(now, captureEnd time.Duration) {
	v.recordService(now)
	if second := int(now / time.Second); second >= v.nextReceivingSecond && now < v.shard.recorder.duration {
		v.nextReceivingSecond = second + 1
		v.shard.getSecond(now).Receiving++
	}
	if !v.isExempt {
		v.shard.tally.Delivery.addMilliseconds(now - captureEnd)
		v.shard.getSecond(captureEnd).Delivery.addValue(countUnits(now-captureEnd, plotDelayUnit))
	}
}

func (v *Viewer) recordOnTime(segment Segment) {
	tally := &v.shard.tally
	tally.Counters.SegmentsOnTime++
	if captureEnd := segment.CapturedAt + SegmentDuration; captureEnd >= v.arrival {
		*growToIndex(&v.shard.getSecond(captureEnd).OnTime, segment.Rendition)++
		for index, window := range v.shard.recorder.windows {
			if window.contains(v.history.Name.Stream, captureEnd) {
				*growToIndex(growToIndex(&tally.Windows, index), segment.Rendition)++
			}
		}
	}
	canMiss := v.history.isAdmitted() && !v.isExempt
	if canMiss && segment.CapturedAt > getOwedFrom(v.history.Attachments[0].Span.From, v.history.Player) {
		v.due.addSegment(segment.CapturedAt)
	}
	// The predecessor's capture ended at segment.CapturedAt, so nothing that
	// precedes the first on-time segment is owed if that is before the admission.
	if v.hasOnTime && segment.Sequence != v.lastOnTime+1 {
		v.addHole(v.lastOnTime+1, segment.Sequence-1)
		v.countInterruption(v.getNextCapture(), segment.CapturedAt-SegmentDuration/2)
	} else if !v.hasOnTime && segment.Sequence > 0 && v.history.isAdmitted() && segment.CapturedAt > v.history.Attachments[0].Span.From {
		v.addHole(0, segment.Sequence-1)
		v.countInterruption(0, segment.CapturedAt-SegmentDuration/2)
	}
	v.hasOnTime, v.lastOnTime, v.lastOnTimeCapture, v.pendingCause = true, segment.Sequence, segment.CapturedAt, 0
}

func (v *Viewer) addHole(first, last uint64) {
	if !v.isExempt {
		v.holes = append(v.holes, hole{SequenceRange{first, last}, v.pendingCause})
	}
}

func (v *Viewer) recordSighting(segment Segment) {
	index := getIndex(segment.Sequence)
	anchorMs := int64(math.Round((segment.CapturedAt - time.Duration(index)*SegmentDuration).Seconds() * 1000))
	if epoch := getEpoch(segment.Sequence); v.sighting.Stream == "" || v.sighting.Epoch != epoch || v.sighting.AnchorMs != anchorMs {
		v.flushSighting()
		v.sighting = sighting{Stream: v.history.Name.Stream, Epoch: epoch, AnchorMs: anchorMs}
	}
	v.sighting.LastIndex = index
}

func (v *Viewer) flushSighting() {
	if key := v.sighting; key.Stream != "" {
		key.LastIndex = 0
		v.shard.lastIndexes[key] = max(v.shard.lastIndexes[key], v.sighting.LastIndex)
	}
}

// hashValues mixes its arguments into 64 uniform bits (the SplitMix64 finalizer).
func hashValues(values ...uint64) (hash uint64) {
	for _, value := range values {
		hash += value + 0x9e3779b97f4a7c15
		hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
		hash = (hash ^ hash>>27) * 0x94d049bb133111eb
		hash ^= hash >> 31
	}
	return hash
}
