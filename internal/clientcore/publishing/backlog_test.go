package publishing

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestBackfillCompletesTheSegmentThatATakeoverInterrupted(t *testing.T) {
	m := newAttachedModel(t)
	m.config.StoresAfterTakeover = true
	m.writeShortChunk(false)
	m.HandleFrame(m.now, m.open[0], wire.Frame{Type: wire.TypeIngestError, Body: []byte(`{"code":"superseded"}`)})
	m.writeShortChunk(true)
	m.Suspend(m.now)
	whole := newAttachedModel(t)
	whole.writeShortChunk(false)
	whole.writeShortChunk(true)
	expected := whole.current.buffer.segments[0].chunks
	actual := m.current.buffer.segments
	if len(m.backfills) != 1 || len(actual) != 1 || !actual[0].isComplete ||
		!slices.EqualFunc(actual[0].chunks, expected, func(a, b bufferedChunk) bool { return slices.Equal(a.encoded, b.encoded) }) {
		t.Errorf("the backfill has %+v, expected one segment of the chunks %+v", actual, expected)
	}
}

// newAttachedModel returns a show of one rendition that a gateway has accepted.
func newAttachedModel(t *testing.T) *showModel {
	request := wire.IngestRequest{Broadcast: segment.Broadcast{Renditions: []segment.Rendition{{Name: "low", Bitrate: 8000}}}}
	m := &showModel{t: t, unacked: map[*Connection]wire.IndexRanges{}}
	m.Show = NewShow(Config{Entries: []string{"http://a"}, Request: request, ResendBuffer: time.Minute}, m, finishIgnorer{m})
	m.Advance(m.now)
	m.serve(m.open[0]) // the grant
	m.serve(m.open[0]) // the session
	return m
}

type finishIgnorer struct{ *showModel }

func (finishIgnorer) OnFinish(string, *wire.Refusal) {}

func (m *showModel) writeShortChunk(isLast bool) {
	m.now += showChunkDuration
	chunk := segment.Chunk{Anchor: segment.Anchor{CaptureTime: time.Unix(1, 0).Add(m.now)}, Duration: showChunkDuration, Last: isLast, Parts: [][]byte{{1}}}
	if err := m.Write(m.now, m.now, chunk); err != nil {
		m.t.Fatal(err)
	}
}
