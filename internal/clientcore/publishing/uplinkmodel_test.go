package publishing

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	modelTick, modelChunkDuration = 10 * time.Millisecond, 200 * time.Millisecond
	modelStatusInterval           = 200 * time.Millisecond
	// maxOnTimeAge leaves the tree 300 ms of the delivery deadline.
	maxOnTimeAge = timing.DeliveryDeadline - timing.NominalSegmentDuration - 300*time.Millisecond
)

var phoneLadder = []segment.Rendition{
	{Name: "low", Bitrate: 400_000}, {Name: "mid", Bitrate: 1_200_000}, {Name: "high", Bitrate: 2_560_000},
}

type delayedStatus struct {
	arrivesAt time.Duration
	status    wire.IngestStatus
}

// modelConnection is a connection's socket, and its gateway.
type modelConnection struct {
	unsent    []wire.Frame
	sentSize  int // of unsent[0]
	next      wire.IngestStatus
	statusAt  time.Duration
	statuses  []delayedStatus
	skipped   []uint32
	resendsAt time.Duration // the earliest time of the next request
}

// uplinkModel is a Show behind an uplink of bitrate, which its connections share evenly, and a cluster that admits all.
type uplinkModel struct {
	*showModel
	bitrate   float64
	roundTrip time.Duration
	// encoderShare of each rendition's declared bitrate is written.
	encoderShare float64
	connections  map[*Connection]*modelConnection
	// capturedAt has the segments that have not arrived on time.
	capturedAt map[segment.Sequence]time.Duration

	moveCount, paddingSize int
}

func newUplinkModel(t *testing.T, ladder []segment.Rendition, bitrate float64, roundTrip time.Duration) *uplinkModel {
	m := &uplinkModel{
		showModel: &showModel{
			t: t, random: rand.New(rand.NewPCG(1, 0)),
			written: map[segment.Sequence]bool{}, settled: map[segment.Sequence]bool{},
		},
		bitrate: bitrate, roundTrip: roundTrip, encoderShare: 1,
		connections: map[*Connection]*modelConnection{}, capturedAt: map[segment.Sequence]time.Duration{},
	}
	config := Config{Entries: []string{"http://a", "http://b"}, ResendBuffer: 90 * time.Second}
	config.Request.Broadcast.Renditions, config.Request.Ladder.AcceptLower = ladder, true
	m.Show = NewShow(config, m, m)
	for m.GetRelay() == "" {
		m.tick()
	}
	return m
}

func (m *uplinkModel) OnDisconnect(string, error) { m.moveCount++ }

// run writes a chunk every modelChunkDuration, and returns the number of segments that did not arrive on time.
func (m *uplinkModel) run(duration time.Duration) (lateCount int) {
	countLate := func() (count int) {
		for _, capturedAt := range m.capturedAt {
			if m.now-capturedAt > maxOnTimeAge {
				count++
			}
		}
		return count
	}
	earlierCount := countLate()
	for range duration / modelChunkDuration {
		for range modelChunkDuration / modelTick {
			m.tick()
		}
		m.writeChunk()
	}
	return countLate() - earlierCount
}

func (m *uplinkModel) writeChunk() {
	position := m.chunkCount % int(time.Second/modelChunkDuration)
	chunk := segment.Chunk{
		Anchor: segment.Anchor{CaptureTime: time.Unix(1, 0)}, Duration: modelChunkDuration,
		Keyframe: position == 0, BeforeKeyframe: time.Duration(position+1)*modelChunkDuration == time.Second,
	}
	for _, rendition := range m.config.Request.Broadcast.Renditions {
		size := m.encoderShare * float64(rendition.Bitrate) / 8 * modelChunkDuration.Seconds()
		chunk.Parts = append(chunk.Parts, make([]byte, int(size)))
	}
	if sequence, _ := m.GetPosition(); chunk.BeforeKeyframe {
		m.written[sequence], m.capturedAt[sequence] = true, m.now
	}
	if m.chunkCount++; m.Write(m.now, m.now, chunk) != nil {
		m.t.Fatalf("chunk %d was refused", m.chunkCount)
	}
}

func (m *uplinkModel) tick() {
	m.now += modelTick
	m.Advance(m.now)
	var sending []*Connection
	for _, c := range slices.Clone(m.open) {
		if socket := m.connections[c]; socket == nil {
			m.answer(c)
		} else if m.exchangeRecords(c, socket); len(socket.unsent) > 0 {
			sending = append(sending, c)
		}
	}
	for _, c := range sending {
		socket := m.connections[c]
		socket.sentSize += int(m.bitrate / 8 * modelTick.Seconds() / float64(len(sending)))
		for len(socket.unsent) > 0 && socket.sentSize >= len(socket.unsent[0].Body) {
			socket.sentSize -= len(socket.unsent[0].Body)
			m.receive(c, socket, socket.unsent[0])
			socket.unsent = socket.unsent[1:]
		}
	}
}

// answer responds to c's request after the round trips of TCP, TLS and HTTP.
func (m *uplinkModel) answer(c *Connection) {
	c.ConnectTime = m.roundTrip
	switch {
	case c.isClosed || m.now-c.OpenedAt < 3*m.roundTrip:
	case c.Request.Grant == "":
		m.respond(c, http.StatusOK, wire.IngestGrant{Epoch: 1, LastEpoch: 256, Grant: "grant"})
	default:
		m.connections[c] = &modelConnection{}
		m.HandleFrame(m.now, c, toFrame(wire.IngestSession{Ticket: "resume"}))
	}
}

func (m *uplinkModel) exchangeRecords(c *Connection, socket *modelConnection) {
	if len(socket.unsent) == 0 {
		socket.sentSize = 0
	}
	for output := m.AppendOutput(m.now, c, nil); len(output) > 0; {
		frameType, size, _ := wire.ParseFrameHeader(output)
		socket.unsent = append(socket.unsent, wire.Frame{Type: frameType, Body: output[wire.FrameHeaderSize:][:size]})
		output = output[wire.FrameHeaderSize+size:]
	}
	if m.now >= socket.statusAt {
		if len(socket.skipped) > 0 && len(socket.unsent) <= 1 && m.now >= socket.resendsAt {
			socket.next.Resend.Add(socket.skipped[0])
			socket.resendsAt = m.now + 2*time.Second
		}
		socket.statuses = append(socket.statuses, delayedStatus{m.now + m.roundTrip, socket.next})
		socket.next = wire.IngestStatus{ReceivedCount: socket.next.ReceivedCount}
		socket.statusAt = m.now + modelStatusInterval
	}
	for len(socket.statuses) > 0 && socket.statuses[0].arrivesAt <= m.now {
		m.HandleFrame(m.now, c, toFrame(socket.statuses[0].status))
		socket.statuses = socket.statuses[1:]
	}
}

func (m *uplinkModel) receive(c *Connection, socket *modelConnection, frame wire.Frame) {
	switch frame.Type {
	case wire.TypeIngestPadding:
		m.paddingSize += len(frame.Body)
	case wire.TypeIngestPending:
		pending, _ := wire.ParseIngestPending(frame)
		socket.skipped = slices.AppendSeq(socket.skipped, pending.Skipped.All)
	case wire.TypeIngestChunk:
		var chunk segment.Chunk
		wire.ParseIngestChunk(frame, &chunk)
		socket.next.ReceivedCount++
		if !chunk.EndsSegment() {
			return
		}
		socket.next.Acked.Add(chunk.Anchor.Index)
		isStored := func(index uint32) bool { return index == chunk.Anchor.Index }
		socket.skipped = slices.DeleteFunc(socket.skipped, isStored)
		sequence := segment.NewSequence(c.machine.GetEpoch(), chunk.Anchor.Index)
		if m.now+m.roundTrip/2-m.capturedAt[sequence] <= maxOnTimeAge {
			delete(m.capturedAt, sequence)
		}
	}
}

// expectAllStored waits on a fast uplink until every segment is acknowledged.
func (m *uplinkModel) expectAllStored() {
	m.t.Helper()
	m.bitrate = 100e6
	m.run(2 * time.Minute)
	if unackedCount := len(m.written) - len(m.settled); unackedCount > 1 || m.lossCount > 0 {
		m.t.Errorf("%d segments are unacknowledged and %d lost, expected only the newest and 0",
			unackedCount, m.lossCount)
	}
}
