package load

import (
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// viewerObserver implements playback.Observer. It compares every payload byte with
// the broadcaster's, and passes what was read to the session's record.
type viewerObserver struct {
	*viewer
	// key, capturedAt and isPayloadCorrect describe the segment being read.
	key              synthetic.Key
	capturedAt       time.Time
	isPayloadCorrect bool
}

func (o *viewerObserver) OnAccept(relay string, session *wire.Session) {
	o.isAdmitted = true
	o.closeIdleSockets(0)
	o.record.RecordLadder(len(session.Broadcast.Renditions))
	o.record.RecordAccept(o.now, getAddress(relay), session.Rendition)
}

func (o *viewerObserver) OnSession(*wire.Session)    {}
func (o *viewerObserver) OnHeartbeat(wire.Heartbeat) {}

// OnRefusal leaves out a hinted refusal of a resume, since that viewer is in the
// queue only if no other relay accepts it: see OnWait.
func (o *viewerObserver) OnRefusal(relay string, refusal *wire.Refusal) {
	if hasHint := refusal.RetryAfterMillis > 0; !o.isAdmitted || !hasHint {
		o.record.RecordRefusal(o.now, getAddress(relay), hasHint)
	}
}

func (o *viewerObserver) OnWait(_ time.Duration, relay string, refusal *wire.Refusal, _ error) {
	if o.isAdmitted && refusal != nil && refusal.RetryAfterMillis > 0 {
		o.record.RecordRefusal(o.now, getAddress(relay), true)
	}
}

func (o *viewerObserver) OnPayload(header *segment.Segment, offset int, data []byte) {
	if offset == 0 {
		o.key, o.capturedAt, o.isPayloadCorrect = synthetic.NewKey(o.streamHash, header.Sequence, header.Rendition), header.CaptureTime, true
	}
	o.isPayloadCorrect = o.isPayloadCorrect && o.key.Matches(data, offset)
}

// OnPart implements playback.PartObserver. A relay may merge short chunks into one part.
func (o *viewerObserver) OnPart(header *segment.Part, _ int) {
	if header.Last {
		return
	}
	start, chunkDuration := header.CaptureTime.Sub(o.capturedAt), o.loop.scenario.Broadcasters.GetShape().ChunkDuration
	o.record.RecordParts(o.now, verify.Parts{
		Segment:    verify.Segment{Sequence: uint64(header.Sequence), Rendition: int(header.Rendition), CapturedAt: o.loop.convertWallTime(o.capturedAt), Correct: o.isPayloadCorrect},
		FirstIndex: int(start / chunkDuration), LastIndex: int((start+header.Duration)/chunkDuration) - 1,
	})
}

func (o *viewerObserver) OnSegment(header *segment.Segment, size int) {
	rendition, s := int(header.Rendition), o.loop.scenario
	o.record.RecordSegment(o.now, verify.Segment{
		Sequence: uint64(header.Sequence), Rendition: rendition, CapturedAt: o.loop.convertWallTime(header.CaptureTime),
		Correct: o.isPayloadCorrect && rendition < len(s.Renditions) && size == s.GetSegmentBytes(rendition),
	})
}

func (o *viewerObserver) OnGap(gap segment.Gap) {
	o.record.RecordGap(o.now, uint64(gap.First), uint64(gap.Last))
}

func (o *viewerObserver) OnHandoffDeclined() { o.record.RecordDeclinedHandoff() }

func (o *viewerObserver) OnDisconnect(cause error) {
	if errors.Is(cause, playback.ErrMalformed) {
		o.record.RecordMalformed(o.now, cause)
	}
	o.record.RecordDisconnect(o.now)
}

// OnFinish leaves a viewer that was refused for good waiting until its departure.
func (o *viewerObserver) OnFinish(err error) {
	if o.hasEnded = err == nil; o.hasEnded {
		o.record.RecordEnd(o.now)
	}
}
