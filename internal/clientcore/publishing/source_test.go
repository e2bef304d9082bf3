package publishing

import (
	"bytes"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// sourceRun is an attached show, and what its gateway has read.
type sourceRun struct {
	*showModel
	clock                                      wire.MediaClock
	liveCount, skippedCount, emptyPendingCount int
}

func newSourceRun(t *testing.T) *sourceRun {
	m := &showModel{t: t}
	request := wire.IngestRequest{Broadcast: segment.Broadcast{Renditions: []segment.Rendition{{Name: "low", Bitrate: 8000}}}}
	m.Show = NewShow(Config{Entries: []string{"http://a"}, Request: request, ResendBuffer: time.Minute}, m, m)
	for m.Advance(0); m.current.current == nil; {
		m.serve(m.open[0])
	}
	return &sourceRun{showModel: m, clock: wire.NewMediaClock(time.Time{})}
}

// writeChunks writes count chunks at once, and then lets pause pass.
func (r *sourceRun) writeChunks(count int, pause time.Duration) {
	for range count {
		chunk := segment.Chunk{Anchor: segment.Anchor{CaptureTime: time.Unix(1000, 0)}, Duration: showChunkDuration, Parts: [][]byte{{1}}}
		if err := r.Write(r.now, r.now, chunk); err != nil {
			r.t.Fatal(err)
		}
	}
	for end := r.now + pause; r.now < end; r.now += 10 * time.Millisecond {
		r.HandleFrame(r.now, r.open[0], toFrame(wire.IngestStatus{ReceivedCount: 1 << 30}))
		r.Advance(r.now)
		frames := wire.NewFrameReader(bytes.NewReader(r.AppendOutput(r.now, r.open[0], nil)))
		for frame, err := frames.ReadFrame(); err == nil; frame, err = frames.ReadFrame() {
			r.readRecord(frame)
		}
	}
}

func (r *sourceRun) readRecord(frame wire.Frame) {
	if frame.Type == wire.TypeIngestPending {
		pending, _ := wire.ParseIngestPending(frame)
		if len(pending.Skipped) == 0 {
			r.emptyPendingCount++
		}
		for range pending.Skipped.All {
			r.skippedCount++
		}
		return
	}
	var chunk segment.Chunk
	wire.ParseIngestChunk(frame, &chunk)
	if _, err := r.clock.Charge(&chunk, time.Time{}.Add(r.now)); err != nil {
		r.t.Fatal(err)
	} else if chunk.EndsSegment() {
		r.liveCount++
	}
}

func TestBurstAboveTheGatewaysLimitIsStoredInsteadOfSentLive(t *testing.T) {
	r := newSourceRun(t)
	r.writeChunks(40, time.Second)
	for range 40 {
		r.writeChunks(1, showChunkDuration)
	}
	if r.liveCount != 16 || r.skippedCount != 4 {
		t.Errorf("%d segments were sent live and %d skipped, expected 16 and 4", r.liveCount, r.skippedCount)
	}
}

func TestOnlyALateSourceSendsEmptyPendingRecords(t *testing.T) {
	for name, test := range map[string]struct {
		burstCount    int
		pause         time.Duration
		expectedCount int
	}{
		"steady": {1, showChunkDuration, 0}, "fragments": {4, time.Second, 10}, "slow": {1, showChunkDuration + 30*time.Millisecond, 3},
	} {
		r := newSourceRun(t)
		for range 10 {
			r.writeChunks(test.burstCount, test.pause)
		}
		if r.emptyPendingCount < test.expectedCount || r.emptyPendingCount > 2*test.expectedCount {
			t.Errorf("%s: got %d empty pending records, expected %d to %d", name, r.emptyPendingCount, test.expectedCount, 2*test.expectedCount)
		}
	}
}
