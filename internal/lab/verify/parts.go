package verify

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// Parts is a run of chunks of one segment, whose last byte a parts player has read.
type Parts struct {
	// Segment describes the segment that they belong to. Correct covers only their bytes.
	Segment
	// FirstIndex and LastIndex count the segment's chunks from 0, and are both included.
	FirstIndex, LastIndex int
}

// partState is a viewer's position inside a segment.
type partState struct {
	// count is the number of chunks received of sequence, and 0 between segments.
	count     int
	sequence  uint64
	rendition int
	// hasFirstPart is true once first_part_p99_s has the viewer's sample.
	hasFirstPart bool
}

// RecordParts records parts that do not complete their segment. Call RecordSegment for the record that does,
// whether it is a last part or a whole segment.
func (v *Viewer) RecordParts(now time.Duration, parts Parts) {
	if !v.lockIfRunning() {
		return
	}
	defer v.unlock()
	name := formatSequence(parts.Sequence)
	if !parts.Correct {
		v.addViolation(ContentMismatch, now, "part %d of segment %s differs from the broadcaster's", parts.FirstIndex, name)
	}
	expectedIndex := v.checkPartialSegment(now, parts.Segment)
	switch {
	case v.hasCursor && parts.Sequence <= v.cursor || parts.FirstIndex < expectedIndex:
		v.addViolation(OutOfOrder, now, "part %d of segment %s was received before", parts.FirstIndex, name)
		return
	case v.hasCursor && parts.Sequence != v.cursor+1 && expectedIndex == 0:
		v.addViolation(UnmarkedGap, now, "a part of segment %s follows %s", name, formatSequence(v.cursor))
	case parts.FirstIndex > expectedIndex:
		v.addViolation(UnmarkedGap, now, "part %d of segment %s arrived in place of part %d", parts.FirstIndex, name, expectedIndex)
	}
	v.recordPartDelays(now, parts.CapturedAt, parts.FirstIndex, parts.LastIndex)
	v.parts.count, v.parts.sequence, v.parts.rendition = parts.LastIndex+1, parts.Sequence, parts.Rendition
}

// RestartSegment forgets the parts received of sequence, which an HLS player has chosen to load again from its start.
func (v *Viewer) RestartSegment(sequence uint64) {
	if !v.lockIfRunning() {
		return
	}
	defer v.unlock()
	if v.parts.sequence == sequence {
		v.parts.count = 0
	}
}

// checkPartialSegment checks that a record continues the half-received segment, if there is one,
// and returns the number of its chunks that have arrived.
func (v *Viewer) checkPartialSegment(now time.Duration, next Segment) int {
	switch {
	case v.parts.count == 0:
	case next.Sequence != v.parts.sequence:
		v.addViolation(UnmarkedGap, now, "segment %s follows %d parts of %s with no gap", formatSequence(next.Sequence), v.parts.count, formatSequence(v.parts.sequence))
		v.parts.count = 0
	case next.Rendition != v.parts.rendition:
		v.addViolation(ContentMismatch, now, "segment %s changes from rendition %d to %d after %d parts", formatSequence(next.Sequence), v.parts.rendition, next.Rendition, v.parts.count)
	}
	return v.parts.count
}

// completeParts accounts for the chunks that arrive with a segment's last byte.
func (v *Viewer) completeParts(now time.Duration, completed Segment) {
	if v.history.Player.ReadsParts() {
		v.recordPartDelays(now, completed.CapturedAt, v.checkPartialSegment(now, completed), v.shard.recorder.scenario.Broadcasters.GetShape().CountChunks()-1)
		v.parts.count = 0
	}
}

// abandonParts ends the half-received segment, which the gap from first to last must cover.
func (v *Viewer) abandonParts(now time.Duration, first, last uint64) {
	if v.parts.count > 0 && (v.parts.sequence < first || v.parts.sequence > last) {
		v.addViolation(UnmarkedGap, now, "gap from %s leaves out %s, of which %d parts arrived", formatSequence(first), formatSequence(v.parts.sequence), v.parts.count)
	}
	v.parts.count = 0
}

// recordPartDelays derives each chunk's capture time from the scenario, and not from what a relay states.
func (v *Viewer) recordPartDelays(now, segmentCapturedAt time.Duration, firstIndex, lastIndex int) {
	if v.isExempt || !v.history.isAdmitted() {
		return
	}
	if firstIndex == 0 {
		v.recordFirstPart(now)
		v.recordFirstPicture(now)
	}
	delays := &v.shard.tally.PartDelay
	if v.history.Player.IsHLS() {
		delays = &v.shard.tally.HLSPartDelay
	}
	for index := firstIndex; index <= lastIndex; index++ {
		capturedAt := segmentCapturedAt + v.shard.recorder.scenario.Broadcasters.GetShape().GetStart(index)
		if capturedAt > v.history.Attachments[0].Span.From {
			delays.addMilliseconds(now - capturedAt)
		}
	}
}

// recordFirstPart ends the wait for a keyframe, which starts every synthetic segment, at its arrival or at departure.
func (v *Viewer) recordFirstPart(now time.Duration) {
	if v.history.Player == scenario.PlayerParts && !v.parts.hasFirstPart && !v.isExempt && v.history.isAdmitted() {
		v.parts.hasFirstPart = true
		v.shard.tally.FirstPart.addMilliseconds(now - v.history.Attachments[0].Span.From)
	}
}
