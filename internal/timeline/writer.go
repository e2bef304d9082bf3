package timeline

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// checkpointInterval segments after an entry, the next is written anyway. That bounds what retention takes from a
	// long epoch, and what a lost entry misplaces.
	checkpointInterval = 60
	// MaxInterruption is the longest for which a show stays open. No playlist continues after it.
	MaxInterruption = time.Hour

	// arrivalMargin is how much longer the time between two segments may be at a relay than at the gateway.
	arrivalMargin = 500 * time.Millisecond
	// minPause is the shortest time between two segments' captures in which a relay may have begun to list filler.
	minPause = 3 * time.Second
	// fillerLag is less than the time by which a playlist's filler stays behind the clock.
	fillerLag = time.Second
	// After minSilence without a chunk, a backlog arrives within backlogWindow. It needs no pause. A stock encoder's
	// relay states a pause within that time.
	minSilence    = 2 * time.Second
	backlogWindow = 1200 * time.Millisecond
	// dateTolerance is below the second by which HLS lets a date precede the end of the previous segment.
	dateTolerance = 500 * time.Millisecond
	// takeoverMargin leaves a number for a segment that may end until a takeover is on air.
	takeoverMargin = timing.NominalSegmentDuration + timing.RetransmissionDelay
	// maxSpareCount is how many more numbers than its own choice a Writer lets a payload leave before it.
	maxSpareCount = 2
	// maxProposedStep is the most by which a payload may raise the discontinuity number. Each step costs a tag.
	maxProposedStep = 16
	// maxFirstDiscontinuity keeps discontinuity numbers small, because hls.js walks an array of that length.
	maxFirstDiscontinuity = 4093
)

// Clock is one instant on a gateway's monotonic clock and on the cluster's.
type Clock struct{ Local, Cluster time.Time }

// Writer writes the entries of one broadcaster's connection. It follows a payload's own numbers wherever every relay
// can list those, since relays of release 0001eadc know no others. In doubt it raises a number: filler can cover a
// rise, and nothing a fall. The zero value knows no segment.
type Writer struct {
	// IsContinuation: the epoch continues the input of an earlier one.
	IsContinuation bool

	Follower
	last *mark // the newest segment
	// needsEntry: the latest entry has replaced another, which a hall's disk keeps.
	needsEntry              bool
	chunkAt, silenceEndedAt time.Time
}

// GetEntries returns all that w knows.
func (w *Writer) GetEntries() Timeline { return w.entries }

// Inform adds what a hall knows. tail may be nil. It must precede the first AddChunk.
func (w *Writer) Inform(now Clock, entries []Entry, tail *Tail) {
	w.entries, _ = w.entries.Merge(entries...)
	if tail == nil {
		return
	}
	age, isEstimated := tail.Age, !tail.ClusterEndTime.IsZero()
	if isEstimated {
		age = max(now.Cluster.Sub(tail.ClusterEndTime), 0)
	}
	isNewer := w.last == nil || tail.Sequence > w.last.Sequence
	isBetter := !isNewer && tail.Sequence == w.last.Sequence && !isEstimated &&
		(w.last.isEstimated || tail.Duration > w.last.Duration)
	if age <= MaxInterruption && (isNewer || isBetter) {
		endedAt := now.Local.Add(-age)
		w.last = &mark{tail.Header, endedAt, endedAt, isEstimated, tail.IsLive}
		if w.setBase(w.last); tail.Base != nil {
			endedAt = now.Local.Add(-tail.Base.Age)
			w.setBase(&mark{Header: tail.Base.Header, endedAt: endedAt, arrivedAt: endedAt})
		}
	}
}

// GetFirstNumbers returns the numbers that the payloads of epoch should begin with. number is 0 if any will do, and
// discontinuity is 0 if the epoch can serve as that.
func (w *Writer) GetFirstNumbers(now time.Time, epoch uint32) (number, discontinuity uint64) {
	switch {
	case w.last == nil:
		discontinuity = getFirstDiscontinuity(epoch)
	case w.last.Sequence.Epoch() >= epoch:
		return 0, 0
	default:
		number, discontinuity = w.chooseFirstNumber(now), w.locate(w.last).Discontinuity+1
	}
	if discontinuity == uint64(epoch) {
		discontinuity = 0
	}
	return number, discontinuity
}

// getFirstDiscontinuity is for an epoch whose predecessor is not known. It is above that one's unless it wraps around.
func getFirstDiscontinuity(epoch uint32) uint64 { return uint64((epoch-1)%maxFirstDiscontinuity + 1) }

// AddChunk must precede each chunk of broadcast that is forwarded live, age after the end of its capture. It returns
// the entry that must reach the halls first, or nil.
func (w *Writer) AddChunk(now Clock, broadcast *segment.Broadcast, chunk *segment.Chunk, age time.Duration) *Entry {
	if now.Local.Sub(w.chunkAt) >= minSilence {
		w.silenceEndedAt = now.Local
	}
	w.chunkAt = now.Local
	sequence, endedAt := segment.NewSequence(broadcast.Epoch, chunk.Anchor.Index), now.Local.Add(-age)
	var written *Entry
	if isNew := w.last == nil || sequence > w.last.Sequence; isNew && chunk.Offset == 0 {
		header, _, err := ParseHeader(&segment.Segment{
			Sequence: sequence, CaptureTime: chunk.Anchor.CaptureTime, Independent: chunk.Keyframe,
			Payload: chunk.Parts[0],
		}, broadcast.Format)
		if err != nil { // no playlist lists it
			return nil
		}
		written = w.startSegment(now, &header, endedAt.Add(-chunk.Duration))
		w.last = &mark{Header: header}
	}
	if end := chunk.Offset + chunk.Duration; w.last != nil && w.last.Sequence == sequence && end > w.last.Duration {
		w.last = &mark{Header: w.last.Header, endedAt: endedAt, arrivedAt: now.Local}
		w.last.Duration = end
		if w.base == nil || chunk.EndsSegment() {
			w.addComplete(w.last)
		}
	}
	return written
}

// startSegment returns the entry of the segment whose capture began at startedAt, or nil if it needs none.
func (w *Writer) startSegment(now Clock, header *Header, startedAt time.Time) *Entry {
	entry := Entry{
		FirstSequence: header.Sequence, CaptureTime: header.CaptureTime,
		ClusterTime: time.UnixMicro(now.Cluster.Add(startedAt.Sub(now.Local)).UnixMicro()),
	}
	entry.Position, entry.SkippedCount = w.choosePosition(header, startedAt)
	current := w.entries.FindEntry(header.Sequence)
	isImplied := current != nil && entry.Position == w.entries.Locate(header) && entry.SkippedCount == 0
	if isImplied && !w.needsEntry && !w.isCheckpointDue(header.Sequence) {
		return nil
	}
	w.needsEntry = current != nil && current.FirstSequence == header.Sequence
	w.entries, _ = w.entries.Merge(entry)
	return &entry
}

func (w *Writer) isCheckpointDue(sequence segment.Sequence) bool {
	return sequence >= w.entries[len(w.entries)-1].FirstSequence+checkpointInterval
}
