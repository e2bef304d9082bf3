package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const testChunkDuration = 200 * time.Millisecond

var testStart = time.Unix(1000, 0)

// newAdmittedShard returns a shard with sessionCount upgraded sessions, and no link to a hall.
func newAdmittedShard(sessionCount int) *Shard {
	g := New(Options{}, Environment{}, testStart)
	shard := newShard(g, 0, testStart, 1)
	g.shards = []*Shard{shard}
	for range sessionCount {
		s := &Session{shard: shard, wake: func() {}, broadcast: segment.Broadcast{Epoch: 1, Renditions: []segment.Rendition{{Bitrate: 8000}}}}
		s.receiver = newReceiver(s, testStart)
		shard.sessions = append(shard.sessions, s)
	}
	return shard
}

func newTestChunk(number int, payload string) *segment.Chunk {
	start := time.Duration(number) * testChunkDuration
	return &segment.Chunk{
		Anchor: segment.Anchor{Index: uint32(start / time.Second), CaptureTime: testStart.Add(start.Truncate(time.Second))},
		Offset: start % time.Second, Duration: testChunkDuration, Keyframe: start%time.Second == 0, Parts: [][]byte{[]byte(payload)},
	}
}

func (s *Session) receiveRecord(t *testing.T, now time.Time, record []byte) {
	t.Helper()
	if s.HandleFrame(now, wire.Frame{Type: wire.Type(record[0]), Body: record[wire.FrameHeaderSize:]}); s.failure != nil {
		t.Fatal(s.failure)
	}
}

func TestSendersOwnTimingIsNoEvidenceAboutTheLink(t *testing.T) {
	for name, sender := range map[string]struct {
		burstInterval, pendingDelay time.Duration
		statesAge, isStopped        bool
		pending                     wire.IngestPending
	}{
		"fragments, reported at once":   {burstInterval: 2 * time.Second, pendingDelay: 300 * time.Millisecond},
		"fragments, with keepalives":    {burstInterval: 2 * time.Second, pendingDelay: wire.IngestKeepaliveInterval},
		"whole segments with their age": {burstInterval: time.Second, pendingDelay: wire.IngestKeepaliveInterval, statesAge: true},
		"only keepalives":               {burstInterval: testChunkDuration, pendingDelay: time.Second, isStopped: true},
		"only skipped segments":         {burstInterval: testChunkDuration, pendingDelay: time.Second, isStopped: true, pending: wire.IngestPending{Skipped: wire.IndexRanges{{Count: 1}}}},
	} {
		const warmUp = 8 * time.Second
		shard, sentCount, sentAt := newAdmittedShard(minLateCount), 0, time.Duration(0)
		for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += 100 * time.Millisecond {
			now := testStart.Add(elapsed)
			var records [][]byte
			for ; time.Duration(sentCount+1)*testChunkDuration <= elapsed.Truncate(sender.burstInterval) && (!sender.isStopped || sentCount == 0); sentCount++ {
				var prefix wire.IngestChunkPrefix
				if sender.statesAge {
					prefix.Age = elapsed - time.Duration(sentCount+1)*testChunkDuration
				}
				records = append(records, prefix.AppendChunk(nil, wire.EncodeChunk(newTestChunk(sentCount, "x"))))
			}
			if records == nil && elapsed-sentAt >= sender.pendingDelay {
				records = append(records, sender.pending.AppendFrame(nil))
			}
			for _, record := range records {
				for _, s := range shard.sessions {
					s.receiveRecord(t, now, record)
				}
				sentAt = elapsed
			}
			if isLate := shard.gateway.JudgeInput(now) || !shard.gateway.acceptsMove(now, wire.HandoffUpstreamLost); isLate && elapsed > warmUp {
				t.Errorf("%s: the link counts as late or silent after %v", name, elapsed)
				break
			}
		}
	}
}

func TestSegmentIsAckedOnlyIfTheHallsStoreTheReceivedBytes(t *testing.T) {
	for received, expectsAck := range map[string]bool{"stored": true, "STORED": false} {
		s := newAdmittedShard(1).sessions[0]
		cutter := segment.NewCutter(s.broadcast)
		var prefixes segment.PrefixSet
		for number := range int(time.Second / testChunkDuration) {
			prefixes, _ = cutter.Cut(newTestChunk(number, "stored"))
			s.receiveRecord(t, testStart, wire.IngestChunkPrefix{}.AppendChunk(nil, wire.EncodeChunk(newTestChunk(number, received))))
		}
		for hall := range hallCount {
			s.handleStoredLocked(testStart, hall, wire.Stored{Digest: prefixes.GetSet().ComputeDigest()})
		}
		if isAcked := len(s.tracker.acked) > 0; isAcked != expectsAck || (s.failure == nil) != expectsAck {
			t.Errorf("received %q: isAcked is %v and the failure %v, expected an ack: %v", received, isAcked, s.failure, expectsAck)
		}
	}
}

func TestFloodOfRecordsWithoutMediaEndsTheBroadcast(t *testing.T) {
	for name, record := range map[string][]byte{
		"pending":     wire.IngestPending{Abandoned: wire.IndexRanges{{Count: 1}}}.AppendFrame(nil),
		"unknown":     wire.AppendFrameHeader(nil, 99, 0),
		"unrequested": wire.IngestChunkPrefix{Requested: true}.AppendChunk(nil, wire.EncodeChunk(newTestChunk(0, "x"))),
	} {
		s, now := newAdmittedShard(1).sessions[0], testStart
		for range 10_000 {
			now = now.Add(10 * time.Millisecond)
			s.receiveRecord(t, now, record)
		}
		for range 10_000 {
			s.HandleFrame(now, wire.Frame{Type: wire.Type(record[0]), Body: record[wire.FrameHeaderSize:]})
		}
		if s.failure == nil {
			t.Errorf("10,000 %s records at once were accepted", name)
		}
	}
}

func TestGatewayReportsACueThatItsBroadcasterHasReplaced(t *testing.T) {
	shard := newAdmittedShard(1)
	s := shard.sessions[0]
	s.queueCues([]cue.Cue{{ID: 8, Data: "{}"}})
	for number, step := range []struct{ writtenID, expected uint32 }{{5, 0}, {8, 0}, {9, 8}} {
		part := media.AppendCue(nil, media.TimedCue{Cue: cue.Cue{ID: step.writtenID, Data: "{}"}})
		s.receiveRecord(t, testStart, wire.IngestChunkPrefix{}.AppendChunk(nil, wire.EncodeChunk(newTestChunk(number, string(part)))))
		if actual := shard.gateway.ListIngests(testStart)[s.stream].ReplacedCueID; actual != step.expected {
			t.Errorf("after cue %d the replaced one is %d, expected %d", step.writtenID, actual, step.expected)
		}
	}
}
