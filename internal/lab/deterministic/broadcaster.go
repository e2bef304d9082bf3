package deterministic

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// finalAckTimeout is how long the run continues after the scenario's end, for the last acks.
const finalAckTimeout = 3 * time.Second

// broadcaster is one publishing.Show, from its first attempt to its end. It is the machine's driver and observer.
type broadcaster struct {
	client
	planned *demand.Broadcaster
	record  *verify.Broadcaster
	machine *publishing.Show
	encoder *stockEncoder // nil for a native broadcaster
	input   *encoderInput // likewise

	gatewayService, encoderService service

	relay                  *node          // nil while it is not attached
	relayProcess           *model.Process // that accepted it
	isAdmitted, hasStopped bool
	admittedAt, heardAt    time.Duration
	writable               []*broadcasterConnection // whose output has been requested

	captureTimer        *model.Timer
	captureStart        time.Duration // of the next chunk's segment
	chunkIndex          int
	parts               [][]byte
	isClosing, isOffAir bool
	backfill            *publishing.Connection // the latest that followBackfill has seen

	peakUnackedCount int
}

type broadcasterConnection struct {
	broadcaster *broadcaster
	exchange    *publishing.Connection
	socket      *model.Socket
	frames      frameBuffer
}

func removeItem[T comparable](items []T, removed T) []T {
	return slices.DeleteFunc(items, func(item T) bool { return item == removed })
}

func (sim *simulation) scheduleBroadcasters() {
	sim.isOnAir = make([]bool, len(sim.demand.Broadcasters))
	for id := range sim.demand.Broadcasters {
		planned := &sim.demand.Broadcasters[id]
		sim.scheduleBroadcast(planned, planned.Start)
		sim.Schedule(planned.End, func() { sim.isOnAir[id] = false })
	}
}

// scheduleBroadcast runs a new session of planned from start.
func (sim *simulation) scheduleBroadcast(planned *demand.Broadcaster, start time.Duration) {
	if start >= planned.End {
		return
	}
	sim.Schedule(start, func() {
		s := sim.scenario
		var encoder *stockEncoder
		if sim.usesStockEncoder(planned) {
			if encoder = sim.connectEncoder(planned); encoder == nil {
				sim.scheduleBroadcast(planned, sim.Now()+rejoinDelay)
				return
			}
		}
		b := &broadcaster{encoder: encoder, planned: planned, record: sim.recorder.NewBroadcaster(sim.Now(), int64(planned.ID), planned.Name), parts: make([][]byte, len(s.Renditions))}
		sim.initializeClient(&b.client, scenario.TierBroadcaster, int64(planned.ID), planned.Region)
		b.applyPath(planned.PathClass)
		b.record.RecordPath(planned.PathClass, planned.AcceptLower)
		b.applyEffects()
		request := wire.IngestRequest{Stream: planned.Name, Token: sim.keys.publishToken, Broadcast: segment.Broadcast{Format: segment.FormatSynthetic}}
		request.Ladder.AcceptLower = planned.AcceptLower
		for index, rendition := range s.Renditions {
			request.Broadcast.Renditions = append(request.Broadcast.Renditions, segment.Rendition{Name: rendition.Name, Bitrate: uint64(s.GetBitrate(index))})
		}
		entries, backupEntries := sim.listEntries(planned.Entries), sim.listBackupEntries(planned.Entries)
		if encoder == nil {
			b.process = b.host.Start()
		} else {
			b.process = encoder.startPublisher(b)
			entries, backupEntries, request.Pinned = []string{encoder.relay.description.PublicURL}, nil, true
		}
		b.machine = publishing.NewShow(publishing.Config{
			Entries: entries, Request: request, ResendBuffer: scenario.Seconds(s.Broadcasters.ResendBufferS), Seed: sim.Random.Uint64(),
			AckTimeout: publishing.DefaultAckTimeout, Discovered: backupEntries,
			IgnoresUplink: encoder != nil || planned.KeepsLadder(s),
		}, b, b)
		sim.broadcasters = append(sim.broadcasters, b)
		b.process.AfterEvent, b.captureTimer = b.finishEvent, b.process.NewTimer(b.captureChunk)
		b.timer = b.process.NewTimer(func() { b.machine.Advance(sim.Now()) })
		b.timer.Set(sim.Now())
		if encoder != nil {
			b.input = startEncoderInput(b, request.Broadcast.Renditions)
		}
		b.process.After(planned.End-sim.Now(), b.startClosing)
	})
}

// getByteRate returns the payload bytes per second of all renditions.
func (b *broadcaster) getByteRate() (rate int) {
	for index := range b.sim.scenario.Renditions {
		rate += b.sim.scenario.GetSegmentBytes(index)
	}
	return rate
}

func (b *broadcaster) applyEffects() {
	factor := b.effects.getThrottleFactor(scenario.DirectionBoth)
	b.host.Egress.Rate = b.limitRate(factor * b.sim.scenario.Broadcasters.UplinkXBitrate * float64(b.getByteRate()))
}

func (b *broadcaster) captureChunk() {
	if b.input != nil {
		b.input.addDueChunks()
		return
	}
	if err := b.writeChunk(0); err != nil {
		b.sim.addError(b.planned.Name, err)
	}
	b.captureTimer.Set(b.captureStart + b.sim.scenario.Broadcasters.GetShape().GetStart(b.chunkIndex+1))
}

// writeChunk writes the next chunk of the scenario's shape, as one whose capture ended at least minAge ago.
func (b *broadcaster) writeChunk(minAge time.Duration) error {
	s := b.sim.scenario
	shape, position := s.Broadcasters.GetShape(), b.chunkIndex
	sequence, _ := b.machine.GetPosition()
	for index := range b.parts {
		size := s.GetSegmentBytes(index)
		from, to := shape.GetOffset(size, position), shape.GetOffset(size, position+1)
		b.parts[index] = slices.Grow(b.parts[index][:0], to-from)[:to-from]
		synthetic.NewKey(topology.HashString(b.planned.Name), sequence, uint8(index)).Fill(b.parts[index], from)
	}
	captureEnd, endsSegment := b.captureStart+shape.GetStart(position+1), position == shape.CountChunks()-1
	chunk := segment.Chunk{
		Anchor: segment.Anchor{CaptureTime: model.Epoch.Add(b.captureStart)}, Duration: shape.GetStart(position+1) - shape.GetStart(position),
		Keyframe: position == 0, BeforeKeyframe: endsSegment, Parts: b.parts,
	}
	b.chunkIndex++
	if endsSegment {
		b.record.RecordCapture(uint64(sequence), b.captureStart)
		b.record.RecordRenditionCount(b.sim.Now(), len(b.machine.GetRenditions()))
		b.captureStart, b.chunkIndex, b.sim.isOnAir[b.planned.ID] = captureEnd, 0, captureEnd < b.planned.End
	}
	return b.machine.Write(b.sim.Now(), min(captureEnd, b.sim.Now()-minAge), chunk)
}

func (b *broadcaster) startClosing() {
	b.isClosing, b.hasStopped = true, !b.isAdmitted
	b.captureTimer.Set(model.Never)
	if b.isAdmitted && b.input != nil {
		b.input.endInput()
	} else if b.isAdmitted {
		b.machine.End(b.sim.Now())
	}
}

func (b *broadcaster) finishEvent() {
	if b.hasStopped || b.machine.IsDone() {
		b.stop()
		return
	}
	if b.isOffAir {
		b.followBackfill()
	} else if b.input != nil {
		b.input.advance()
	}
	b.writable = slices.DeleteFunc(b.writable, (*broadcasterConnection).writeOutput)
	b.timer.Set(b.machine.GetDeadline())
}

// followBackfill keeps a broadcaster that still stores its backlog attached in the record, so that a removal of its relay is judged.
func (b *broadcaster) followBackfill() {
	connection := b.machine.GetBackfillConnection()
	if connection == nil && b.relay != nil {
		b.OnDisconnect(b.machine.GetRelay(), nil)
	} else if connection != nil && connection != b.backfill {
		b.recordAccept(connection.Relay)
	}
	b.backfill = connection
}

// writeOutput reports whether all output is written. The socket takes a second of media.
func (c *broadcasterConnection) writeOutput() (isDone bool) {
	b := c.broadcaster
	for c.socket.GetUnackedSize() < b.getByteRate() {
		output := b.machine.AppendOutput(b.sim.Now(), c.exchange, nil)
		if len(output) == 0 {
			return true
		}
		c.socket.Write(output)
	}
	c.socket.OnDrain = func() {}
	return false
}

func (b *broadcaster) stop() {
	b.trace("session ended")
	b.record.Finish(b.sim.Now())
	b.process.Kill(false)
	b.sim.broadcasters = removeItem(b.sim.broadcasters, b)
}

func (b *broadcaster) Open(exchange *publishing.Connection) {
	c := &broadcasterConnection{broadcaster: b, exchange: exchange}
	c.socket, exchange.Handle = b.requestIngest(exchange.Relay, exchange.Target, &exchange.Request, c), c
	b.measureConnect(c.socket, func(connectTime time.Duration) { exchange.ConnectTime = connectTime })
}

func (b *broadcaster) Close(exchange *publishing.Connection) {
	c := exchange.Handle.(*broadcasterConnection)
	if exchange.IsAbandoned {
		c.socket.Reset()
	} else {
		c.socket.Close()
	}
	b.writable = removeItem(b.writable, c)
}

func (b *broadcaster) RequestOutput(exchange *publishing.Connection) {
	if c := exchange.Handle.(*broadcasterConnection); !slices.Contains(b.writable, c) {
		b.writable = append(b.writable, c)
	}
}

func (c *broadcasterConnection) Receive(message model.Message) {
	machine, now := c.broadcaster.machine, c.broadcaster.sim.Now()
	c.broadcaster.heardAt = now
	if response, isResponse := message.Value.(*race.Response); isResponse {
		machine.HandleResponse(now, c.exchange, *response)
		return
	}
	c.frames.visitFrames(message.Data, func(_ []byte, frame wire.Frame) bool {
		machine.HandleFrame(now, c.exchange, frame)
		return true
	})
}

func (c *broadcasterConnection) HandleClose(err error) {
	c.broadcaster.machine.HandleFailure(c.broadcaster.sim.Now(), c.exchange, err)
}

func (b *broadcaster) recordAccept(url string) {
	b.relay = b.sim.nodesByName[url]
	b.relayProcess = b.relay.process
	b.record.RecordAccept(b.sim.Now(), b.relay.getName())
}

func (b *broadcaster) OnConnect(relay, cause string) {
	now := b.sim.Now()
	b.trace("accepted stream=%s epoch=%d relay=%s cause=%s", b.planned.Name, b.machine.GetEpoch(), relay, cause)
	b.gatewayService, b.encoderService = service{}, service{}
	if b.relay != nil {
		b.sim.statistics.BroadcasterHandoffCount++
	}
	b.recordAccept(relay)
	if !b.isAdmitted {
		b.isAdmitted, b.admittedAt, b.captureStart = true, now, now.Truncate(time.Microsecond)
		if b.input == nil {
			b.captureTimer.Set(b.captureStart + b.sim.scenario.Broadcasters.GetShape().GetStart(1))
		}
	}
}

func (b *broadcaster) OnDisconnect(relay string, cause error) {
	b.trace("disconnected relay=%s cause=%v", relay, cause)
	b.record.RecordDisconnect(b.sim.Now())
	b.relay = nil
}

// OnWait records no refusal while the broadcaster only looks for a better gateway, and keeps its connection.
func (b *broadcaster) OnWait(delay time.Duration, outcome race.Outcome) {
	b.trace("no relay accepted delay=%v relay=%s refusal=%v failure=%v", delay, outcome.Relay, outcome.Refusal, outcome.Failure)
	if hasHint := outcome.GetHint() > 0; outcome.Refusal != nil && (b.relay == nil || !hasHint) {
		b.record.RecordRefusal(b.sim.Now(), b.sim.IdentifyRelay(outcome.Relay), hasHint)
	}
}

func (b *broadcaster) OnHandoffDeclined(_ string, reason wire.HandoffReason, outcome race.Outcome) {
	b.trace("handoff declined reason=%s refusal=%v failure=%v", reason, outcome.Refusal, outcome.Failure)
	b.record.RecordDeclinedHandoff()
}

func (b *broadcaster) OnAck(_ string, epoch uint32, indexes wire.IndexRanges) {
	b.recordAckService()
	for index := range indexes.All {
		sequence := segment.NewSequence(epoch, index)
		b.record.RecordAck(b.sim.Now(), uint64(sequence), uint64(sequence))
		b.sim.checkAck(b.planned.Name, sequence)
		if open, _ := b.machine.GetPosition(); open.Epoch() == epoch {
			b.sim.recordAckDelay(b.sim.Now() - b.captureStart + time.Duration(open.Index()-index-1)*verify.SegmentDuration)
		}
	}
}

func (b *broadcaster) OnLoss(_ string, epoch uint32, indexes wire.IndexRanges) {
	b.trace("segments lost epoch=%d indexes=%v", epoch, indexes)
	b.checkLoss(epoch, indexes)
}

// OnLadderReady and OnLadderLost need no action: a stock encoder's machine reads the status.
func (b *broadcaster) OnLadderReady()             {}
func (b *broadcaster) OnLadderLost(*wire.Refusal) {}

func (b *broadcaster) OnLadderChange(relay string, epoch uint32, renditions []segment.Rendition) {
	b.trace("ladder changed stream=%s epoch=%d relay=%s renditions=%d", b.planned.Name, epoch, relay, len(renditions))
	b.recordAccept(relay)
}

func (b *broadcaster) OnFinish(_ string, refusal *wire.Refusal) {
	if refusal == nil {
		b.isOffAir = true
		return
	}
	b.hasStopped = true
	b.trace("stopped refusal=%v", refusal)
	now, isSuperseded := b.sim.Now(), refusal.Code == wire.CodeSuperseded
	switch {
	case b.isAdmitted:
		b.record.RecordEnd(now, isSuperseded)
		if !isSuperseded {
			b.sim.scheduleBroadcast(b.planned, now+rejoinDelay)
		}
	case !isSuperseded:
		b.record.RecordRefusal(now, b.sim.edges[b.planned.Entries[0]].getName(), false)
	}
}
