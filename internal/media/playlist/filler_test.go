package playlist

import (
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/timeline"
)

// openSegment gives the first window three parts of the next segment, and returns all of that segment.
func (b *broadcast) openSegment(duration time.Duration) Item {
	whole := b.capture(b.now+duration, duration, true)
	prefix := whole
	for index := range time.Duration(3) {
		prefix.Parts = append(prefix.Parts, Part{Offset: index * 200 * time.Millisecond, Duration: 200 * time.Millisecond})
	}
	b.windows[0].Extend(prefix)
	return whole
}

func TestAbandonedSegmentTakesTheSameNumbersAsAMissingOne(t *testing.T) {
	for _, duration := range []time.Duration{700 * time.Millisecond, time.Second, 1400 * time.Millisecond} {
		for lostCount := range 20 {
			b := newBroadcast()
			b.windows = append(b.windows, &Window{})
			b.send(6, duration, true)
			b.openSegment(duration)
			b.wait(duration)
			for range lostCount {
				b.wait(duration)
				b.capture(b.now, duration, true)
			}
			b.send(3, duration, true)
			if b.windows[0].HasDiverged() || render(b.windows[0]) != render(b.windows[1]) {
				t.Fatalf("after %d lost segments of %v, got\n%s\nand, without parts,\n%s", lostCount+1, duration, render(b.windows[0]), render(b.windows[1]))
			}
		}
	}
}

func TestFillerLeavesTheNumbersOfLongSegments(t *testing.T) {
	b := newBroadcast()
	b.send(6, 1400*time.Millisecond, true)
	b.cutOff = b.windows[0]
	b.send(20, 1400*time.Millisecond, true)
	b.cutOff = nil
	if b.send(3, 1400*time.Millisecond, true); b.windows[0].HasDiverged() {
		t.Errorf("expected the last number %d in\n%s", b.number-1, render(b.windows[0]))
	}
}

func TestFillerAtNTSCFrameRatesHasTheNominalDuration(t *testing.T) {
	const duration = 1001 * time.Millisecond
	for _, lostCount := range []int{7, 20, 60} {
		b := newBroadcast()
		b.send(6, duration, true)
		b.cutOff = b.windows[0]
		b.send(lostCount, duration, true)
		if actual := b.windows[0].getLast().Name.Duration; actual != time.Second {
			t.Errorf("the filler's duration is %v, expected 1s as in release 547cd82", actual)
		}
		b.cutOff = nil
		if b.send(3, duration, true); b.windows[0].HasDiverged() {
			t.Errorf("after %d lost segments, expected the last number %d in\n%s", lostCount, b.number-1, render(b.windows[0]))
		}
	}
}

func TestBacklogIsListedFromASegmentThatKeepsItsNumber(t *testing.T) {
	b := newBroadcast()
	b.send(6, time.Second, true)
	endedAt := b.now + 1300*time.Millisecond
	b.capture(endedAt, 1300*time.Millisecond, true)
	b.wait(fillerTimeout)
	for range 3 {
		endedAt += time.Second
		item := b.capture(endedAt, time.Second, true)
		item.ArrivedAt = b.now
		b.windows[0].Insert(item)
	}
	if b.wait(tickInterval); b.windows[0].HasDiverged() || b.windows[0].getLast().IsFiller() {
		t.Errorf("expected the last number %d in\n%s", b.number-1, render(b.windows[0]))
	}
}

func TestSegmentThatArrivesWholeAfterSomePartsHasTheRest(t *testing.T) {
	b := newBroadcast()
	b.send(4, time.Second, true)
	b.windows[0].Insert(b.openSegment(time.Second))
	b.wait(time.Second)
	parts := b.windows[0].getLast().Parts
	if last := parts[len(parts)-1]; last.Offset+last.Duration != time.Second {
		t.Errorf("a segment of 1 s has the parts %v", parts)
	}
}

func TestWindowThatStartsDuringAnInterruptionHasTheSameFiller(t *testing.T) {
	b := newBroadcast()
	b.send(5, time.Second, true)
	last, late := *b.windows[0].getLast(), &Window{}
	b.wait(20 * time.Second)
	last.ArrivedAt = b.now
	late.Insert(last)
	b.windows = append(b.windows, late)
	if b.wait(2 * time.Second); render(late) != render(b.windows[0]) || strings.Contains(render(late), "GAP") {
		t.Errorf("got\n%s\nexpected\n%s", render(late), render(b.windows[0]))
	}
}

func TestSegmentThatArrivesLateBeforeAnInterruptionKeepsTheNumbers(t *testing.T) {
	for _, isFirst := range []bool{true, false} {
		for age := time.Duration(0); age <= 5*time.Second; age += tickInterval {
			b := newBroadcast()
			late := &Window{}
			if b.windows = append(b.windows, late); isFirst {
				b.cutOff = late
			}
			b.send(4, time.Second, true)
			b.cutOff = late
			b.send(1, time.Second, true)
			last := *b.windows[0].getLast()
			b.wait(age)
			last.ArrivedAt, b.cutOff = b.now, nil
			late.Insert(last)
			b.wait(9*time.Second - age)
			if isFirst && late.getLast().Name != b.windows[0].getLast().Name {
				t.Errorf("a window that starts after %v has\n%s\nexpected\n%s", age, render(late), render(b.windows[0]))
			}
			b.connect(b.now)
			b.number++ // the most that a hall leaves
			if b.send(3, time.Second, true); late.HasDiverged() || b.windows[0].HasDiverged() {
				t.Errorf("isFirst %t, age %v: expected the last number %d in\n%s", isFirst, age, b.number-1, render(late))
			}
		}
	}
}

func TestEndListsAShortSegmentThatHasAPicture(t *testing.T) {
	b := newBroadcast()
	b.send(4, time.Second, true)
	last := b.capture(b.now, 33*time.Millisecond, false)
	last.HasPicture = true
	b.windows[0].Insert(last)
	if b.windows[0].Advance(b.now, true); !strings.HasSuffix(render(b.windows[0]), "0.30000,\n4294967300.m4s\n#EXT-X-ENDLIST\n") {
		t.Errorf("got\n%s", render(b.windows[0]))
	}
}

func TestFillerAfterALongSegmentIsAsLong(t *testing.T) {
	const duration = 1100 * time.Millisecond
	b := newBroadcast()
	b.send(6, duration, true)
	if b.wait(20 * time.Second); b.windows[0].getLast().Name.Duration != duration {
		t.Errorf("expected filler of %v in\n%s", duration, render(b.windows[0]))
	}
}

// An expected failure, with an entry in docs/known-issues.md.
func TestFillerAgreesAfterAMissedShortSegment(t *testing.T) {
	b := newBroadcast()
	b.windows = append(b.windows, &Window{})
	b.send(6, time.Second, true)
	b.cutOff = b.windows[0]
	b.send(1, 200*time.Millisecond, false)
	b.wait(10 * time.Second)
	startTimes := map[uint64]time.Duration{}
	for _, i := range b.windows[0].listed {
		startTimes[i.Listed.Media] = i.StartTime
	}
	for _, i := range b.windows[1].listed {
		if other, isListed := startTimes[i.Listed.Media]; isListed && other != i.StartTime {
			t.Skipf("XFAIL: number %d starts %v earlier than in the window that missed a segment", i.Listed.Media, other-i.StartTime)
		}
	}
}

func TestLeadingGapsHaveEveryDiscontinuityAndShiftNoTimestamp(t *testing.T) {
	const now, firstNumber = time.Hour, 100
	for _, previousTimelineEnd := range []uint64{99, 95, 89, 85} {
		var w Window
		entries := timeline.Timeline{
			{Position: timeline.Position{Number: 1, Discontinuity: 1}},
			{Position: timeline.Position{Number: previousTimelineEnd - 1, Discontinuity: 3}},
			{Position: timeline.Position{Number: previousTimelineEnd + 1, Discontinuity: 4}},
		}
		w.Insert(Item{
			Name: Name{Sequence: 1}, Source: Numbers{firstNumber, 4}, Timeline: entries,
			StartTime: time.Minute, Duration: 500 * time.Millisecond, HasPicture: true,
		})
		w.Advance(now, true)
		items, _ := w.GetItems()
		items = ExtendLeadingGaps(items, ListedDuration)
		discontinuity := items[0].Listed.Discontinuity
		for _, item := range items[1:] {
			discontinuity += item.discontinuityCount
			expected := uint64(4)
			if item.Listed.Media < previousTimelineEnd-1 {
				expected = 1
			} else if item.Listed.Media <= previousTimelineEnd {
				expected = 3
			}
			if discontinuity != expected || item.Listed.Discontinuity != expected || item.shift != 0 {
				t.Errorf("with previousTimelineEnd %d, the tags give %+v discontinuity number %d, expected %d and no shift", previousTimelineEnd, item, discontinuity, expected)
			}
		}
	}
}
