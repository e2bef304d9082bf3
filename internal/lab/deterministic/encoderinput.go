package deterministic

import (
	"log/slog"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// encoderInput runs a stock encoder's broadcasting.Machine, and is its Publisher. The machine's chunks have only their
// payload headers. Write sends the scenario's synthetic bytes in their place, so every epoch has the scenario's ladder.
type encoderInput struct {
	broadcaster *broadcaster
	machine     *broadcasting.Machine
	renditions  []segment.Rendition

	layout                   *media.Layout
	startedAt                time.Duration // when decode time 0 was captured
	segmentIndex, chunkIndex int           // of the next chunk
	isOpen, isEnding         bool
}

// emptyInit is an initialization segment without tracks.
var emptyInit = media.AppendInit(nil, nil)

// startEncoderInput returns an input whose first segment has just arrived, which is when b asks for its grant.
func startEncoderInput(b *broadcaster, renditions []segment.Rendition) *encoderInput {
	in := &encoderInput{broadcaster: b, renditions: renditions, layout: &media.Layout{Renditions: renditions}}
	in.startedAt = b.sim.Now().Truncate(time.Microsecond) - verify.SegmentDuration
	in.machine = broadcasting.New(broadcasting.Config{
		Open: func([]segment.Rendition) {}, Logger: slog.New(slog.DiscardHandler),
	})
	b.captureTimer.Set(b.sim.Now())
	return in
}

func (in *encoderInput) getTime() time.Time { return model.Epoch.Add(in.broadcaster.sim.Now()) }

// makeChunk returns the next chunk, without advancing to its successor.
func (in *encoderInput) makeChunk() media.Chunk {
	shape := in.broadcaster.sim.scenario.Broadcasters.GetShape()
	chunk := media.Chunk{Layout: in.layout}
	chunk.Offset = shape.GetStart(in.chunkIndex)
	chunk.Duration = shape.GetStart(in.chunkIndex+1) - chunk.Offset
	chunk.StartTime = time.Duration(in.segmentIndex)*verify.SegmentDuration + chunk.Offset
	chunk.Keyframe, chunk.BeforeKeyframe = in.chunkIndex == 0, in.chunkIndex == shape.CountChunks()-1
	chunk.Parts = make([][]byte, len(in.renditions))
	for index := 0; index < len(chunk.Parts) && chunk.Keyframe; index++ {
		numbers := media.Numbers{Sequence: uint64(in.segmentIndex)}
		chunk.Parts[index] = media.AppendPayloadHeader(nil, emptyInit, chunk.StartTime, numbers)
	}
	return chunk
}

// addDueChunks gives the machine every chunk whose capture has ended, and sets the timer for the next.
func (in *encoderInput) addDueChunks() {
	b := in.broadcaster
	chunk := in.makeChunk()
	for ; in.startedAt+chunk.GetEndTime() <= b.sim.Now(); chunk = in.makeChunk() {
		input := broadcasting.Input{Chunk: chunk, PackagedAt: model.Epoch.Add(in.startedAt + chunk.GetEndTime())}
		in.reportError(in.machine.AddChunk(in.getTime(), input))
		in.machine.TrimBacklog()
		if in.chunkIndex++; chunk.EndsSegment() {
			in.startSegment()
		}
	}
	b.captureTimer.Set(in.startedAt + chunk.GetEndTime())
}

// startSegment changes the resolution when that is due, unless the next epoch would need a grant: a synthetic
// payload depends on its epoch, which would not be known yet.
func (in *encoderInput) startSegment() {
	in.segmentIndex, in.chunkIndex = in.segmentIndex+1, 0
	period, status := in.broadcaster.sim.options.Conditions.ResolutionSegmentCount, in.GetStatus()
	isSettled := in.isOpen && in.machine.GetLayout() == in.layout
	if period > 0 && in.segmentIndex%period == 0 && isSettled && status.Epoch < status.LastEpoch {
		in.layout = &media.Layout{Renditions: in.renditions}
		in.broadcaster.sim.statistics.ResolutionChangeCount++
	}
}

// advance follows every event of the broadcaster's process.
func (in *encoderInput) advance() {
	b := in.broadcaster
	if b.isAdmitted && !in.isOpen {
		in.isOpen = true
		in.machine.HandleOpened(in.getTime(), in)
	}
	if in.isOpen {
		in.reportError(in.machine.Advance(in.getTime()))
	}
	if in.isEnding && !in.machine.IsBlocked() {
		b.machine.End(b.sim.Now())
	}
}

// endInput ends the show once the machine has sent its backlog.
func (in *encoderInput) endInput() {
	in.machine.EndInput()
	in.isEnding = true
}

func (in *encoderInput) reportError(err error) {
	if b := in.broadcaster; err != nil && !b.hasStopped {
		b.sim.addError(b.planned.Name, err)
	}
}

func (in *encoderInput) GetStatus() publishing.Status {
	return in.broadcaster.machine.GetStatus(in.broadcaster.sim.Now())
}

func (in *encoderInput) Write(_ segment.Chunk, delay time.Duration) error {
	return in.broadcaster.writeChunk(delay)
}

func (in *encoderInput) RestartTimeline(captureTime time.Time) error {
	b := in.broadcaster
	b.captureStart = captureTime.Sub(model.Epoch)
	return b.machine.RestartTimeline(b.sim.Now(), captureTime)
}

func (in *encoderInput) RequestLadder(request publishing.LadderRequest) error {
	request.Renditions = in.renditions
	return in.broadcaster.machine.RequestLadder(request)
}

func (in *encoderInput) CancelLadder() { in.broadcaster.machine.CancelLadder() }

func (in *encoderInput) SwitchLadder() error {
	return in.broadcaster.machine.SwitchLadder(in.broadcaster.sim.Now())
}
