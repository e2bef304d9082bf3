package hls

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/media/playlist/conformance"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
)

// timelineSimulation connects a broadcaster that follows no advice, its gateway's writer, and the windows of relays.
type timelineSimulation struct {
	t        *rapid.T
	now      time.Duration
	writer   *timeline.Writer
	windows  []*playlist.Window
	checker  *conformance.Checker
	tail     timeline.Header
	tailAt   time.Duration
	follower timeline.Follower        // the hall's
	numbered map[uint64]playlist.Item // the first item that any window has listed under each number

	sequence               segment.Sequence
	numbers                media.Numbers
	startTime, captureTime time.Duration
	duration               time.Duration // of each segment
	groupSize              uint32        // segments from one keyframe to the next
}

func (s *timelineSimulation) getClock() timeline.Clock {
	return timeline.Clock{Local: time.Unix(0, int64(s.now)), Cluster: time.Unix(0, int64(s.now))}
}

func (s *timelineSimulation) wait(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.advanceWindows() {
		s.now = min(s.now+250*time.Millisecond, end)
	}
}

func (s *timelineSimulation) advanceWindows() {
	for index, window := range s.windows {
		if !window.Advance(s.now, false) {
			continue
		}
		items, _ := window.GetItems()
		text := playlist.Media{Items: items, Legs: []playlist.Leg{{}}}.Append(nil)
		err := s.checker.Add(fmt.Sprintf("http://relay-%d/0/live.m3u8", index), text)
		if err != nil || window.HasDiverged() {
			s.t.Fatalf("window %d: %v; entries %+v; playlist:\n%s", index, err, s.writer.GetEntries(), text)
		}
		for _, item := range items {
			first, isKnown := s.numbered[item.Listed.Media]
			if !isKnown {
				s.numbered[item.Listed.Media] = *item
			} else if first.Listed != item.Listed || !first.IsFiller() && !item.IsFiller() && first.Name != item.Name {
				s.t.Fatalf("window %d lists %+v, and another %+v, in\n%s", index, item, first, text)
			}
		}
	}
}

// changeGateway starts a writer that knows only what a hall tells it.
func (s *timelineSimulation) changeGateway() {
	previous := s.writer
	s.writer = &timeline.Writer{}
	if previous != nil {
		tail := timeline.Tail{Header: s.tail, Age: s.now - s.tailAt}
		tail.Base = s.follower.GetBase(&s.tail, s.getClock().Local)
		s.writer.Inform(s.getClock(), previous.GetEntries(), &tail)
	}
}

func (s *timelineSimulation) connect() {
	s.changeGateway()
	s.sequence, s.startTime = segment.NewSequence(s.sequence.Epoch()+256, 0), 0
	s.numbers.Sequence = rapid.Uint64Range(100, 200).Draw(s.t, "number")
	s.numbers.Discontinuity = rapid.Uint64Range(0, 300).Draw(s.t, "discontinuity")
	s.captureTime = s.now + time.Duration(rapid.IntRange(-30, 30).Draw(s.t, "clock error"))*time.Second
	s.duration = rapid.SampledFrom([]time.Duration{500, 1000, 1000, 1400}).Draw(s.t, "duration") * time.Millisecond
	s.groupSize = rapid.Uint32Range(1, 3).Draw(s.t, "group size")
}

func (s *timelineSimulation) skipSegment() {
	s.sequence++
	s.numbers.Sequence++
	s.startTime += s.duration
}

// sendSegment sends two chunks with stall between them, and reports whether it began with a keyframe.
func (s *timelineSimulation) sendSegment(stall time.Duration) (isKeyframe bool) {
	sent := segment.Segment{
		Sequence: s.sequence, Independent: s.sequence.Index()%s.groupSize == 0, Duration: s.duration,
		CaptureTime: time.Unix(1_800_000_000, 0).Add(s.captureTime),
		Payload:     media.AppendPayloadHeader(nil, media.AppendInit(nil, nil), s.startTime, s.numbers),
	}
	broadcast := segment.Broadcast{Epoch: s.sequence.Epoch(), Format: segment.FormatFMP4}
	chunk := segment.Chunk{
		Anchor:   segment.Anchor{Index: s.sequence.Index(), CaptureTime: sent.CaptureTime},
		Duration: 200 * time.Millisecond, Keyframe: sent.Independent, Parts: [][]byte{sent.Payload},
	}
	s.wait(chunk.Duration)
	s.writer.AddChunk(s.getClock(), &broadcast, &chunk, 0)
	chunk.Offset, chunk.Duration, chunk.Last = chunk.Duration, s.duration-chunk.Duration, true
	s.wait(stall + chunk.Duration)
	s.writer.AddChunk(s.getClock(), &broadcast, &chunk, 0)

	prefix := segment.NewSinglePart(sent)
	item, _, err := describePrefix(&prefix, broadcast.Format, s.writer.GetEntries())
	if err != nil {
		s.t.Fatal(err)
	}
	item.Ladder, item.EndedAt, item.ArrivedAt = playlist.Ladder{0}, s.now, s.now
	for _, window := range s.windows {
		window.Insert(item)
	}
	s.advanceWindows()
	s.tail, _, _ = timeline.ParseHeader(&sent, broadcast.Format)
	s.follower.AddSegment(s.writer.GetEntries(), s.tail, s.getClock().Local, 0)
	s.tailAt, s.captureTime = s.now, s.captureTime+s.duration
	s.skipSegment()
	return sent.Independent
}

// recoverStream requires every window to list the stream again within three keyframes and 3 s.
func (s *timelineSimulation) recoverStream() {
	for keyframeCount, start := 0, s.now; keyframeCount < 3 || s.now-start < 3*time.Second; {
		if s.sendSegment(0) {
			keyframeCount++
		}
	}
	for index, window := range s.windows {
		if items, _ := window.GetItems(); len(items) > 0 && items[len(items)-1].Name.Sequence != s.sequence-1 {
			s.t.Fatalf("window %d ends with %+v, expected segment %v", index, items[len(items)-1], s.sequence-1)
		}
	}
}

func TestRelaysAgreeWhateverTheBroadcasterStates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &timelineSimulation{
			t: t, now: time.Hour, windows: []*playlist.Window{{}}, checker: conformance.NewChecker(),
			numbered: map[uint64]playlist.Item{},
		}
		s.connect()
		s.recoverStream()
		for range rapid.IntRange(1, 8).Draw(t, "event count") {
			silence := time.Duration(rapid.IntRange(0, 200).Draw(t, "silence")) * 100 * time.Millisecond
			events := []string{"reconnect", "pause", "stall", "skip", "resume", "relay"}
			switch rapid.SampledFrom(events).Draw(t, "event") {
			case "reconnect":
				s.wait(silence)
				s.connect()
			case "pause":
				if s.wait(silence); rapid.Bool().Draw(t, "is dated") {
					s.captureTime += silence
				}
			case "stall":
				if s.sendSegment(silence); rapid.Bool().Draw(t, "ends in a new epoch") {
					s.connect()
				}
			case "skip":
				for range rapid.IntRange(1, 8).Draw(t, "skipped count") {
					s.skipSegment()
				}
			case "resume":
				s.changeGateway()
			case "relay":
				s.windows = append(s.windows, &playlist.Window{})
			}
			s.recoverStream()
		}
	})
}
