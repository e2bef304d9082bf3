package publishing

import (
	"slices"
	"testing"
)

func TestReconnectSendsNoEarlierSegmentLive(t *testing.T) {
	m := newAttachedModel(t)
	m.writeShortChunk(true)
	if !m.HasLiveBacklog() {
		t.Error("expected a live backlog while no hall has the segment")
	}
	first := m.open[0]
	m.Reconnect(m.now)
	m.writeShortChunk(true)
	m.Advance(m.now)
	second := m.open[0]
	m.serve(second)
	chunks, pending := m.current.buffer.collect(&second.cursor, m.now, nil)
	if skipped := slices.Collect(pending.Skipped.All); !first.isClosed || second.Request.Ticket != "resume" || len(chunks) != 1 || !slices.Equal(skipped, []uint32{0}) {
		t.Errorf("got %d chunks and the skipped segments %v, expected a resume that sends segment 1 and skips 0", len(chunks), skipped)
	}
}
