package timeline

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

var testStart = time.Unix(1_800_000_000, 0)

// testInput sends segments of one chunk and 1 s to a Writer.
type testInput struct {
	Writer
	now        time.Time
	clockError time.Duration
	lateness   time.Duration // from the end of a capture until its arrival
	next       Header
	last       Header
}

func newTestInput(now time.Time, epoch uint32, numbers media.Numbers) *testInput {
	return &testInput{now: now, next: Header{Sequence: segment.NewSequence(epoch, 0), Numbers: numbers}}
}

func (i *testInput) getClock() Clock { return Clock{Local: i.now, Cluster: i.now} }

// sendSegments returns the position of the last one.
func (i *testInput) sendSegments(t *testing.T, count int) Position {
	for range count {
		sent := segment.Segment{
			Sequence: i.next.Sequence, CaptureTime: i.now.Add(i.clockError - i.lateness), Duration: time.Second,
			Payload: media.AppendPayloadHeader(nil, media.AppendInit(nil, nil), i.next.StartTime, i.next.Numbers),
		}
		if err := media.SetPause(sent.Payload, i.next.Pause); err != nil {
			t.Fatal(err)
		}
		i.now = i.now.Add(time.Second)
		broadcast := segment.Broadcast{Epoch: sent.Sequence.Epoch(), Format: segment.FormatFMP4}
		i.AddChunk(i.getClock(), &broadcast, &segment.Chunk{
			Anchor:   segment.Anchor{Index: sent.Sequence.Index(), CaptureTime: sent.CaptureTime},
			Duration: sent.Duration, Keyframe: true, Parts: [][]byte{sent.Payload},
		}, i.lateness)
		var err error
		if i.last, _, err = ParseHeader(&sent, segment.FormatFMP4); err != nil {
			t.Fatal(err)
		}
		i.next.Sequence++
		i.next.Numbers.Sequence++
		i.next.StartTime += time.Second
	}
	return i.entries.Locate(&i.last)
}

func TestFirstNumberDoesNotDependOnTheClockOfThePreviousRelay(t *testing.T) {
	const age, expected = 5 * time.Second, 505
	for _, clockError := range []time.Duration{0, -30 * time.Second, 30 * time.Second} {
		previous := newTestInput(testStart, 1, media.Numbers{Sequence: 491, Discontinuity: 1})
		previous.clockError = clockError
		previous.sendSegments(t, 10)
		var next Writer
		now := Clock{Local: time.Unix(1000, 0), Cluster: previous.now.Add(age)}
		next.Inform(now, previous.entries, previous.entries.NewStoredTail(previous.last))
		if number, _ := next.GetFirstNumbers(now.Local, 2); number != expected {
			t.Errorf("with a clock error of %v, the first number is %d, expected %d", clockError, number, expected)
		}
	}
}

func TestNewestAndMeasuredTailDecidesTheFirstNumber(t *testing.T) {
	makeTail := func(index uint32, age time.Duration) *Tail {
		numbers := media.Numbers{Sequence: 400 + uint64(index), Discontinuity: 3}
		return &Tail{Header: Header{Sequence: segment.NewSequence(3, index), Numbers: numbers}, Age: age}
	}
	stored := &Tail{Header: makeTail(100, 0).Header, ClusterEndTime: testStart.Add(-5 * time.Second)}
	live := makeTail(101, 900*time.Millisecond)
	live.IsLive = true
	for other, expected := range map[*Tail]uint64{
		nil: 505, makeTail(0, time.Minute): 505, makeTail(100, 3*time.Second): 503, makeTail(104, 3*time.Second): 507,
		live: 503,
	} {
		for _, tails := range [][]*Tail{{stored, other}, {other, stored}} {
			var w Writer
			for _, tail := range tails {
				w.Inform(Clock{testStart, testStart}, nil, tail)
			}
			if number, discontinuity := w.GetFirstNumbers(testStart, 101_001); number != expected || discontinuity != 4 {
				t.Errorf("with %+v, got %d and %d, expected %d and 4", other, number, discontinuity, expected)
			}
		}
	}
}

func TestPayloadNumbersStandOnlyIfEveryRelayCanListThem(t *testing.T) {
	for proposed, expected := range map[media.Numbers]Position{
		{Sequence: 510, Discontinuity: 2}:     {Number: 510, Discontinuity: 2},
		{Sequence: 512, Discontinuity: 5}:     {Number: 512, Discontinuity: 5},
		{Sequence: 501, Discontinuity: 1}:     {Number: 510, Discontinuity: 2},
		{Sequence: 9000, Discontinuity: 9000}: {Number: 510, Discontinuity: 2},
		{}:                                    {Number: 510, Discontinuity: 2},
	} {
		previous := newTestInput(testStart, 1, media.Numbers{Sequence: 491, Discontinuity: 1})
		previous.sendSegments(t, 10)
		next := newTestInput(previous.now.Add(10*time.Second), 257, proposed)
		next.Inform(next.getClock(), previous.entries, &Tail{Header: previous.last, Age: 10 * time.Second})
		if actual := next.sendSegments(t, 1); actual != expected {
			t.Errorf("a payload with %+v gets %+v, expected %+v", proposed, actual, expected)
		}
	}
}

// The segment arrives 7 s after the previous one, by when relays have listed up to four fillers.
func TestLateSegmentOfANewTimelineFollowsTheFillerUntilItsArrival(t *testing.T) {
	for proposed, expected := range map[uint64]uint64{503: 505, 506: 506} {
		previous := newTestInput(testStart, 1, media.Numbers{Sequence: 491, Discontinuity: 1})
		previous.sendSegments(t, 10)
		next := newTestInput(previous.now.Add(6*time.Second), 2, media.Numbers{Sequence: proposed, Discontinuity: 2})
		next.lateness = 3 * time.Second
		next.Inform(next.getClock(), previous.entries, &Tail{Header: previous.last, Age: 6 * time.Second})
		if actual := next.sendSegments(t, 1).Number; actual != expected {
			t.Errorf("a payload with the number %d gets %d, expected %d", proposed, actual, expected)
		}
	}
}

func TestStatedPauseStandsIfTheInputWasSilent(t *testing.T) {
	for pause, expected := range map[time.Duration]time.Duration{9: 9, 7: 7, 2: 8, 3600: 8} {
		input := newTestInput(testStart, 1, media.Numbers{Sequence: 100, Discontinuity: 1})
		input.sendSegments(t, 5)
		input.now, input.next.Pause = input.now.Add(9*time.Second), pause*time.Second
		actual := input.sendSegments(t, 3)
		if actual != (Position{Number: 107 + uint64(expected), Discontinuity: 1, TimeShift: expected * time.Second}) {
			t.Errorf("a pause of 9 s that is stated as %d s gives %+v, expected a shift of %d s", pause, actual, expected)
		}
	}
}

func TestNextEpochOfAnInputKeepsItsShifts(t *testing.T) {
	previous := newTestInput(testStart, 1, media.Numbers{Sequence: 100, Discontinuity: 1})
	previous.sendSegments(t, 5)
	previous.now = previous.now.Add(9 * time.Second)
	previous.sendSegments(t, 1)
	next := &testInput{}
	next.Inform(previous.getClock(), previous.entries, &Tail{Header: previous.last})
	previous.sendSegments(t, 1) // the next gateway does not learn of this one
	next.now, next.next = previous.now, previous.next
	next.next.Sequence = segment.NewSequence(2, 0)
	if actual, expected := next.sendSegments(t, 1), (Position{115, 1, 8 * time.Second, 0}); actual != expected {
		t.Errorf("the next epoch starts at %+v, expected %+v", actual, expected)
	}
}

func TestEpochOfAnEarlierReleaseKeepsItsNumbers(t *testing.T) {
	resumed := newTestInput(testStart, 7, media.Numbers{Sequence: 540, Discontinuity: 7})
	resumed.next.Sequence += 40
	resumed.next.StartTime = 40 * time.Second
	stored := Header{
		Sequence: resumed.next.Sequence - 1, CaptureTime: testStart.Add(-time.Second), Duration: time.Second,
		StartTime: 39 * time.Second, Numbers: media.Numbers{Sequence: 539, Discontinuity: 7},
	}
	resumed.Inform(resumed.getClock(), nil, &Tail{Header: stored})
	if actual := resumed.sendSegments(t, 1); actual != (Position{Number: 540, Discontinuity: 7}) {
		t.Errorf("the resume is at %+v, expected the payload's numbers", actual)
	}
	if actual := resumed.entries.Locate(&stored); actual != (Position{Number: 539, Discontinuity: 7}) {
		t.Errorf("the stored segment is at %+v, expected the payload's numbers", actual)
	}
}

func TestSteadyInputWritesOneEntryAMinute(t *testing.T) {
	input := newTestInput(testStart, 1, media.Numbers{Sequence: 100, Discontinuity: 1})
	if input.sendSegments(t, 181); len(input.entries) != 4 {
		t.Errorf("181 segments have the entries %+v, expected 4", input.entries)
	}
}

func TestMergeDoesNotDependOnTheOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Entry {
			return Entry{
				FirstSequence: segment.NewSequence(1, rapid.Uint32Range(0, 2*MaxEntryCount).Draw(t, "index")),
				Position:      Position{Number: rapid.Uint64Range(0, 3).Draw(t, "number")},
			}
		})).Draw(t, "entries")
		first, _ := Timeline(nil).Merge(entries...)
		second, _ := Timeline(nil).Merge(rapid.Permutation(entries).Draw(t, "permutation")...)
		if _, added := first.Merge(entries...); !slices.Equal(first, second) || len(added) > 0 {
			t.Fatalf("the merges give %+v and %+v, and a repeat adds %+v", first, second, added)
		}
	})
}

func TestEntryThatLowersTheNumbersIsVoidUnlessItSkips(t *testing.T) {
	header := Header{Sequence: segment.NewSequence(1, 20)}
	for skippedCount, expected := range map[uint32]uint64{0: 125, 4: 122} {
		entries, _ := Timeline(nil).Merge(
			Entry{FirstSequence: segment.NewSequence(1, 10), Position: Position{Number: 115}},
			Entry{FirstSequence: header.Sequence, Position: Position{Number: 122}, SkippedCount: skippedCount},
		)
		isSkipped := entries.IsSkipped(header.Sequence-4) && !entries.IsSkipped(header.Sequence-5)
		if number := entries.Locate(&header).Number; number != expected || isSkipped != (skippedCount > 0) {
			t.Errorf("with %d skipped, got %d, expected %d; isSkipped is %t", skippedCount, number, expected, isSkipped)
		}
	}
}
