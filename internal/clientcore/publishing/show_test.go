package publishing

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const showChunkDuration = 250 * time.Millisecond

// showModel is a Show's driver and observer, and a cluster that answers at random.
type showModel struct {
	*Show
	t      *testing.T
	seed   uint64
	random *rand.Rand
	now    time.Duration

	open            []*Connection
	lastEpoch       uint32
	laterEpochCount uint32 // of each grant
	isFaulty        bool
	onAirEpoch      uint32 // the highest of which a chunk has arrived

	written, settled map[segment.Sequence]bool
	unacked          map[*Connection]wire.IndexRanges
	lossCount        int
	chunkCount       int
}

func (m *showModel) Open(c *Connection) { m.open = append(m.open, c) }
func (m *showModel) Close(c *Connection) {
	m.open = slices.DeleteFunc(m.open, func(other *Connection) bool { return other == c })
}
func (*showModel) RequestOutput(*Connection)                                  {}
func (*showModel) OnConnect(string, string)                                   {}
func (*showModel) OnDisconnect(string, error)                                 {}
func (*showModel) OnWait(time.Duration, race.Outcome)                         {}
func (*showModel) OnHandoffDeclined(string, wire.HandoffReason, race.Outcome) {}
func (*showModel) OnLadderReady()                                             {}
func (*showModel) OnLadderLost(*wire.Refusal)                                 {}
func (*showModel) OnLadderChange(string, uint32, []segment.Rendition)         {}
func (m *showModel) OnFinish(_ string, refusal *wire.Refusal) {
	m.t.Fatalf("seed %d: the show finished with %v", m.seed, refusal)
}

func (m *showModel) OnAck(_ string, epoch uint32, indexes wire.IndexRanges) {
	for index := range indexes.All {
		sequence := segment.NewSequence(epoch, index)
		if !m.written[sequence] || m.settled[sequence] {
			m.t.Fatalf("seed %d: segment %v is reported twice, or was not written under that sequence", m.seed, sequence)
		}
		m.settled[sequence] = true
	}
}

func (m *showModel) OnLoss(relay string, epoch uint32, indexes wire.IndexRanges) {
	m.lossCount++
	m.OnAck(relay, epoch, indexes)
}

func (m *showModel) respond(c *Connection, status int, body any) {
	encoded, _ := json.Marshal(body)
	m.HandleResponse(m.now, c, race.Response{Status: status, Body: encoded})
}

// serve answers c's request, or reads its records and sends a status.
func (m *showModel) serve(c *Connection) {
	switch request := c.Request; {
	case request.Grant == "":
		firstEpoch := m.lastEpoch + 1
		m.lastEpoch = firstEpoch + m.laterEpochCount
		m.respond(c, http.StatusOK, wire.IngestGrant{Epoch: firstEpoch, LastEpoch: m.lastEpoch, Grant: "grant"})
	case request.Ladder.AcceptLower || m.isFaulty && request.Ticket == "" && request.Ladder.Continues != 0 && m.random.IntN(2) == 0:
		m.respond(c, http.StatusServiceUnavailable, wire.Refusal{Code: wire.CodeQueued, RetryAfterMillis: 60_000})
	case c != c.machine.current:
		m.HandleFrame(m.now, c, toFrame(wire.IngestSession{Ticket: "resume"}))
	case m.isFaulty && m.random.IntN(30) == 0:
		m.HandleFailure(m.now, c, io.EOF)
	default:
		status := wire.IngestStatus{ReceivedCount: 1 << 30, Acked: m.unacked[c]}
		m.unacked[c] = m.readRecords(c)
		if m.HandleFrame(m.now, c, toFrame(status)); request.Ladder.FullBitrate > 0 && m.random.IntN(10) == 0 {
			m.HandleFrame(m.now, c, wire.Frame{Type: wire.TypeIngestUpgrade})
		}
	}
}

// readRecords returns the segments that c has completed or skipped.
func (m *showModel) readRecords(c *Connection) (indexes wire.IndexRanges) {
	for output, epoch := m.AppendOutput(m.now, c, nil), c.machine.GetEpoch(); len(output) > 0; {
		frameType, size, _ := wire.ParseFrameHeader(output)
		frame := wire.Frame{Type: frameType, Body: output[wire.FrameHeaderSize:][:size]}
		if output = output[wire.FrameHeaderSize+size:]; frameType == wire.TypeIngestPending {
			pending, _ := wire.ParseIngestPending(frame)
			indexes = append(indexes, pending.Skipped...)
			continue
		}
		var chunk segment.Chunk
		wire.ParseIngestChunk(frame, &chunk)
		isFirst := chunk.Anchor.Index == 0 && chunk.Offset == 0
		if epoch < m.onAirEpoch || len(chunk.Parts) != len(c.Request.Broadcast.Renditions) || isFirst && !chunk.Keyframe {
			m.t.Fatalf("seed %d: epoch %d sent %+v with epoch %d on air", m.seed, epoch, chunk, m.onAirEpoch)
		}
		if m.onAirEpoch = epoch; chunk.EndsSegment() {
			indexes.Add(chunk.Anchor.Index)
		}
	}
	return indexes
}

// run writes chunks with a keyframe every 2 s if isWriting, and serves every connection five times for each.
func (m *showModel) run(duration time.Duration, isWriting bool) {
	var sequence segment.Sequence
	for end := m.now + duration; m.now < end; {
		for range 5 {
			m.now += showChunkDuration / 5
			m.Advance(m.now)
			for _, c := range slices.Clone(m.open) {
				if !c.isClosed {
					m.serve(c)
				}
			}
		}
		if !isWriting {
			continue
		}
		if m.chunkCount%4 == 0 {
			sequence, _ = m.GetPosition()
			m.written[sequence] = true
		}
		chunk := segment.Chunk{
			Anchor: segment.Anchor{CaptureTime: time.Unix(1, 0)}, Duration: showChunkDuration,
			Keyframe: m.chunkCount%8 == 0, BeforeKeyframe: m.chunkCount%8 == 7, Parts: [][]byte{{1}, {2}},
		}
		if m.chunkCount++; m.Write(m.now, m.now, chunk) != nil {
			m.t.Fatalf("seed %d: chunk %d was refused", m.seed, m.chunkCount)
		}
	}
}

func TestShowStartsLowAndIsUpgradedWithoutLoss(t *testing.T) {
	for seed := range uint64(300) {
		m := &showModel{
			t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)),
			written: map[segment.Sequence]bool{}, settled: map[segment.Sequence]bool{}, unacked: map[*Connection]wire.IndexRanges{},
		}
		request := wire.IngestRequest{Ladder: wire.LadderTerms{AcceptLower: true}, Broadcast: segment.Broadcast{Renditions: []segment.Rendition{{Bitrate: 1}, {Bitrate: 2}}}}
		m.Show = NewShow(Config{Entries: []string{"http://a", "http://b"}, Request: request, ResendBuffer: time.Minute, Seed: seed}, m, m)
		if m.run(time.Second, false); len(m.GetRenditions()) != 1 || m.GetRelay() == "" {
			t.Fatalf("seed %d: %d renditions at relay %q, expected 1 on air at once", seed, len(m.GetRenditions()), m.GetRelay())
		}
		m.isFaulty = true
		m.run(8*time.Second, true)
		m.isFaulty = false
		m.run(12*time.Second, true)
		m.run(time.Second, false)
		if len(m.GetRenditions()) != 2 || len(m.settled) != len(m.written) || m.lossCount > 0 || len(m.open) != 1 {
			t.Fatalf("seed %d: %d renditions, %d of %d segments settled, %d losses and %d connections; expected 2, all, 0 and 1",
				seed, len(m.GetRenditions()), len(m.settled), len(m.written), m.lossCount, len(m.open))
		}
	}
}
