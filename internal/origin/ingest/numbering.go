package ingest

import (
	"cmp"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxInterruption is the longest for which a show stays open. A hall that has run for longer has had the last segment
// of any playlist in its live cache.
const maxInterruption = time.Hour

// maxDiscontinuityStep is the most by which a reconnect raises the discontinuity number, which costs a playlist one tag
// for each step. A range of epochs or a restore raises the epoch by more.
const maxDiscontinuityStep = 16

// confirmationDelay is the expected maximum from the acceptance of a takeover until its gateway puts it on air.
const confirmationDelay = timing.RetransmissionDelay

// numberedSegment is a segment whose HLS numbers the next input continues.
type numberedSegment struct {
	epoch   uint32
	header  media.Payload // without its bytes
	endedAt time.Time
}

// newNumberedSegment returns nil for a format other than fMP4.
func newNumberedSegment(last *segment.Segment, endedAt time.Time) *numberedSegment {
	payload, err := media.ParsePayload(last.Payload)
	if err != nil {
		return nil
	}
	return &numberedSegment{last.Sequence.Epoch(), media.Payload{Numbers: payload.Numbers, Pause: payload.Pause}, endedAt}
}

// readLastSegment returns the last stored segment of a show that may have been open when the hall started, or else nil.
// So too if it cannot be read: the other hall also answers.
func (h *Hall) readLastSegment(index Index, stream store.StreamID, summary storedSummary) *numberedSegment {
	now, sequence := h.options.Now(), summary.last
	if now.Sub(h.startedAt) > maxInterruption || sequence.Epoch() <= summary.endedEpoch {
		return nil
	}
	entries, err := index.List(store.Key{Stream: stream, Sequence: uint64(sequence)}.Range(), 1)
	if err != nil || len(entries) == 0 {
		return nil
	}
	record, err := h.options.Store.Read(entries[0])
	if err != nil {
		return nil
	}
	set, err := history.DecodeSegment(record)
	if err != nil || now.Sub(set[0].CaptureTime) > maxInterruption {
		return nil
	}
	return newNumberedSegment(&set[0], set[0].CaptureTime.Add(set[0].Duration))
}

// findFirstNumber returns wire.IngestSession.FirstNumber and FirstDiscontinuity.
// Earlier epochs are fenced, at the latest after confirmationDelay, so this hall shows no later segment of theirs.
func (a *attachment) findFirstNumber(now time.Time) (number, discontinuity uint64) {
	last := a.stream.lastBeforeStart
	if newest := a.stream.live.GetNewestEntry(0); newest != nil {
		last = newNumberedSegment(&newest.Segment, newest.EndedAt)
	}
	if last == nil || last.epoch >= a.broadcast.Epoch {
		return 0, 0
	}
	if previous := last.header.Numbers.Discontinuity; uint64(a.broadcast.Epoch) > previous+maxDiscontinuityStep {
		discontinuity = previous + 1
	}
	return last.header.ComputeNextSequenceNumber(now.Sub(last.endedAt) + a.getTakeoverMargin()), discontinuity
}

// findStoredNumber returns wire.OpenResult.StoredNumber and StoredEndTime.
func (a *attachment) findStoredNumber() (number uint64, endTime time.Time) {
	last := a.stream.lastBeforeStart
	if last == nil || last.epoch >= a.broadcast.Epoch || a.stream.live.GetNewestEntry(0) != nil {
		return 0, endTime
	}
	return last.header.GetListedNumber(), last.endedAt.Add(-a.getTakeoverMargin())
}

// getTakeoverMargin leaves a number for a segment that may end until the takeover is on air.
func (a *attachment) getTakeoverMargin() time.Duration {
	if a.state == attachmentStandby && a.ladder.Continues == 0 && a.stream.State == wire.StateLive {
		return timing.NominalSegmentDuration + confirmationDelay
	}
	return 0
}

// recordShowEnd states the numbers at which the playlists of the show end that status has taken off air.
func recordShowEnd(stream *live.Stream, status *wire.Status) {
	show, newest := cmp.Or(status.Show, status.Broadcast.Epoch), stream.GetNewestEntry(0)
	if newest == nil || newest.Sequence.Epoch() < show {
		return
	}
	last := newNumberedSegment(&newest.Segment, newest.CaptureTime.Add(newest.Duration))
	if last == nil {
		return
	}
	end := wire.ShowEnd{
		Show: show, LastSequence: newest.Sequence, EndTime: last.endedAt,
		Number: last.header.GetListedNumber(), Discontinuity: last.header.Numbers.Discontinuity,
	}
	if status.LastSequence > newest.Sequence { // one filler stands for the segments that were never shown
		end.LastSequence, end.Number, end.EndTime = end.LastSequence+1, end.Number+1, end.EndTime.Add(timing.NominalSegmentDuration)
	}
	stream.RecordShowEnd(end)
}
