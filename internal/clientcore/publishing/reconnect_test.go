package publishing

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestReconnectSendsNoEarlierSegmentLive(t *testing.T) {
	request := wire.IngestRequest{Broadcast: segment.Broadcast{Renditions: []segment.Rendition{{Name: "low", Bitrate: 8000}}}}
	m := &showModel{t: t, unacked: map[*Connection]wire.IndexRanges{}}
	m.Show = NewShow(Config{Entries: []string{"http://a"}, Request: request, ResendBuffer: time.Minute}, m, m)
	m.Advance(m.now)
	m.serve(m.open[0]) // the grant
	m.serve(m.open[0]) // the session
	writeSegment := func() {
		m.now += segment.FullDuration / 4
		chunk := segment.Chunk{Anchor: segment.Anchor{CaptureTime: time.Unix(1, 0)}, Duration: segment.FullDuration / 4, Last: true, Parts: [][]byte{{1}}}
		if err := m.Write(m.now, m.now, chunk); err != nil {
			t.Fatal(err)
		}
	}
	writeSegment()
	if !m.HasLiveBacklog() {
		t.Error("expected a live backlog while no hall has the segment")
	}
	first := m.open[0]
	m.Reconnect(m.now)
	writeSegment()
	m.Advance(m.now)
	second := m.open[0]
	m.serve(second)
	chunks, pending := m.current.buffer.collect(&second.cursor, m.now, nil)
	if skipped := slices.Collect(pending.Skipped.All); !first.isClosed || second.Request.Ticket != "resume" || len(chunks) != 1 || !slices.Equal(skipped, []uint32{0}) {
		t.Errorf("got %d chunks and the skipped segments %v, expected a resume that sends segment 1 and skips 0", len(chunks), skipped)
	}
}
