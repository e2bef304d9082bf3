// Package recording passes what a viewer reads to the judge. The load generator and the deterministic
// simulator both use it, so that they are judged alike.
package recording

import (
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/lab/useragent"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Environment is the run in which a viewer takes part.
type Environment interface {
	// GetNow returns the run time of the event being handled.
	GetNow() time.Duration
	// ConvertWallTime returns the run time of a broadcaster's capture time.
	ConvertWallTime(time.Time) time.Duration
	// IdentifyRelay returns the name under which the judge knows the relay at a base URL.
	IdentifyRelay(url string) string
}

// Viewer implements playback.Observer and playback.PartObserver for one session. It compares every payload byte
// with the broadcaster's.
type Viewer struct {
	Environment Environment
	Scenario    *scenario.Scenario
	Record      *verify.Viewer
	StreamHash  uint64

	// IsAdmitted is set by the first accept, and HasEnded by the end of the broadcast. A viewer that is refused
	// for good has not ended: it waits until its departure.
	IsAdmitted, HasEnded bool

	// key, capturedAt and isPayloadCorrect describe the segment being read.
	key              synthetic.Key
	capturedAt       time.Time
	isPayloadCorrect bool
}

// DescribeSession returns what the judge knows of a session that plan has resolved.
func DescribeSession(plan *demand.Plan, session demand.Viewer) verify.ViewerInfo {
	broadcaster := &plan.Broadcasters[session.Channel]
	return verify.ViewerInfo{
		ID: session.ID, Stream: broadcaster.Name, AcceptLower: session.AcceptLower, Player: session.Player,
		Region: int(session.Region), Rendition: int(session.Rendition), Class: int(session.Class),
		PathClass: int(session.PathClass), BroadcasterPathClass: broadcaster.PathClass,
	}
}

// NewAdaptation returns how the player of session reacts to its path. v.Record must be set.
func (v *Viewer) NewAdaptation(session demand.Viewer) useragent.Adaptation {
	adaptation := useragent.Adaptation{MeasuresPath: v.Scenario.Paths != nil}
	if v.Scenario.MayChooseRendition(int(session.PathClass), session.Player, session.AcceptLower) {
		adaptation.OnChoice = func(rendition int) { v.Record.RecordChoice(v.Environment.GetNow(), rendition) }
	}
	return adaptation
}

// OnAccept implements playback.Observer.
func (v *Viewer) OnAccept(relay string, session *wire.Session) {
	v.IsAdmitted = true
	v.Record.RecordLadder(len(session.Broadcast.Renditions))
	v.Record.RecordAccept(v.Environment.GetNow(), v.Environment.IdentifyRelay(relay), session.Rendition)
}

// OnSession implements playback.Observer.
func (v *Viewer) OnSession(*wire.Session) {}

// OnHeartbeat implements playback.Observer.
func (v *Viewer) OnHeartbeat(wire.Heartbeat) {}

// OnRefusal leaves out a hinted refusal of a resume, since that viewer is in the
// queue only if no other relay accepts it: see OnWait.
func (v *Viewer) OnRefusal(relay string, refusal *wire.Refusal) {
	if !v.IsAdmitted && refusal.EstimatedWaitMillis > 0 {
		v.Record.RecordEstimate(v.Environment.GetNow(), time.Duration(refusal.EstimatedWaitMillis)*time.Millisecond)
	}
	if hasHint := refusal.RetryAfterMillis > 0; !v.IsAdmitted || !hasHint {
		v.Record.RecordRefusal(v.Environment.GetNow(), v.Environment.IdentifyRelay(relay), hasHint)
	}
}

// OnWait implements playback.Observer.
func (v *Viewer) OnWait(_ time.Duration, relay string, refusal *wire.Refusal, _ error) {
	if v.IsAdmitted && refusal != nil && refusal.RetryAfterMillis > 0 {
		v.Record.RecordRefusal(v.Environment.GetNow(), v.Environment.IdentifyRelay(relay), true)
	}
}

// OnPayload implements playback.Observer.
func (v *Viewer) OnPayload(header *segment.Segment, offset int, data []byte) {
	if offset == 0 {
		v.key, v.capturedAt, v.isPayloadCorrect = synthetic.NewKey(v.StreamHash, header.Sequence, header.Rendition), header.CaptureTime, true
	}
	v.isPayloadCorrect = v.isPayloadCorrect && v.key.Matches(data, offset)
}

// OnPart implements playback.PartObserver. A relay may merge short chunks into one part.
func (v *Viewer) OnPart(header *segment.Part, _ int) {
	if header.Last {
		return
	}
	start, chunkDuration := header.CaptureTime.Sub(v.capturedAt), v.Scenario.Broadcasters.GetShape().ChunkDuration
	v.Record.RecordParts(v.Environment.GetNow(), verify.Parts{
		Segment: verify.Segment{
			Sequence: uint64(header.Sequence), Rendition: int(header.Rendition), CapturedAt: v.Environment.ConvertWallTime(v.capturedAt), Correct: v.isPayloadCorrect,
		},
		FirstIndex: int(start / chunkDuration), LastIndex: int((start+header.Duration)/chunkDuration) - 1,
	})
}

// OnSegment implements playback.Observer.
func (v *Viewer) OnSegment(header *segment.Segment, size int) {
	rendition := int(header.Rendition)
	v.Record.RecordSegment(v.Environment.GetNow(), verify.Segment{
		Sequence: uint64(header.Sequence), Rendition: rendition, CapturedAt: v.Environment.ConvertWallTime(header.CaptureTime),
		Correct: v.isPayloadCorrect && rendition < len(v.Scenario.Renditions) && size == v.Scenario.GetSegmentBytes(rendition),
	})
}

// OnGap implements playback.Observer.
func (v *Viewer) OnGap(gap segment.Gap) {
	v.Record.RecordGap(v.Environment.GetNow(), uint64(gap.First), uint64(gap.Last))
}

// OnHandoffDeclined implements playback.Observer.
func (v *Viewer) OnHandoffDeclined() { v.Record.RecordDeclinedHandoff() }

// OnDisconnect implements playback.Observer.
func (v *Viewer) OnDisconnect(cause error) {
	if errors.Is(cause, playback.ErrMalformed) {
		v.Record.RecordMalformed(v.Environment.GetNow(), cause)
	}
	v.Record.RecordDisconnect(v.Environment.GetNow())
}

// OnFinish implements playback.Observer.
func (v *Viewer) OnFinish(err error) {
	if v.HasEnded = err == nil; v.HasEnded {
		v.Record.RecordEnd(v.Environment.GetNow())
	}
}
