package fanout

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
)

var start = time.Unix(1000, 0)

func getTime(seconds float64) time.Time {
	return start.Add(time.Duration(seconds * float64(time.Second)))
}

// newWindow returns the given segments of epoch 1, where segment i ends and arrives at second i.
func newWindow(indexes ...uint32) (window live.Window) {
	for _, index := range indexes {
		at := getTime(float64(index))
		window = append(window, &live.Entry{Prefix: segment.NewSinglePart(segment.Segment{Sequence: segment.NewSequence(1, index)}), EndedAt: at, ArrivedAt: at})
	}
	return window
}

func TestSelectNext(t *testing.T) {
	const nothing, wait = -1, -2
	at := func(index uint32) cursor { return cursor{sequence: segment.NewSequence(1, index), isStarted: true} }
	slow := at(1)
	slow.isSlow = true
	skipped := at(1)
	skipped.advance(newWindow(3)[0], 1)
	overloaded := slow
	overloaded.advance(newWindow(3)[0], 1)
	recovered := overloaded
	overloaded.hasBacklog = true
	distant := at(3)
	distant.transferTime = 2 * time.Second
	keyframes := newWindow(4, 5, 6)
	keyframes[0].Independent, keyframes[1].Independent = true, true
	for name, test := range map[string]struct {
		cursor         cursor
		window         live.Window
		now            float64
		expectedIndex  int
		expectedReason segment.GapReason
	}{
		"continues":                           {at(4), newWindow(4, 5, 6), 6, 5, 0},
		"is up to date":                       {at(6), newWindow(5, 6), 6.5, nothing, 0},
		"newcomer starts at the newest":       {cursor{joinedAt: getTime(6.5)}, newWindow(4, 5, 6), 6.5, 6, 0},
		"newcomer is owed later arrivals":     {cursor{joinedAt: getTime(4.5)}, newWindow(4, 5, 6), 6, 4, 0},
		"newcomer skips a stale segment":      {cursor{joinedAt: getTime(9)}, newWindow(4), 9, nothing, 0},
		"resume without a cursor rewinds":     {cursor{joinedAt: getTime(6), isResumed: true}, newWindow(3, 4, 5, 6), 6.3, 4, 0},
		"waits for a hole":                    {at(4), newWindow(4, 6), 6.1, wait, 0},
		"marks a lasting hole":                {at(4), newWindow(4, 6), 6.9, 6, segment.GapSource},
		"skips only what is too old":          {at(1), newWindow(2, 3, 4, 5), 5.5, 3, segment.GapUnavailable},
		"skips to live at a second expiry":    {skipped, newWindow(4, 5, 6, 7), 7.5, 7, segment.GapUnavailable},
		"skips a slow viewer to live":         {slow, newWindow(2, 3, 4, 5), 5.5, 5, segment.GapSlowConsumer},
		"keeps an overloaded viewer on time":  {overloaded, keyframes, 6, 5, segment.GapSlowConsumer},
		"skips it only to a keyframe":         {overloaded, newWindow(4, 5, 6), 6, 4, 0},
		"skips nothing once it has recovered": {recovered, keyframes, 6, 4, 0},
		"skips what is forecast to be late":   {distant, keyframes, 5, 5, segment.GapSlowConsumer},
		"sends what may still be on time":     {distant, keyframes, 4.8, 4, 0},
		"marks a restart without waiting":     {cursor{sequence: 7, isStarted: true}, newWindow(0), 0, 0, segment.GapRestart},
		"sends the newest even if it is old":  {at(1), newWindow(2), 9, 2, 0},
	} {
		next, index := test.cursor.selectNext(test.window, getTime(test.now)), nothing
		if next.entry != nil {
			index = int(next.entry.Sequence.Index())
		} else if !next.retryAt.IsZero() {
			index = wait
		}
		if index != test.expectedIndex || next.gap.Reason != test.expectedReason {
			t.Errorf("%s: got index %d and gap %v, expected %d and %v", name, index, next.gap.Reason, test.expectedIndex, test.expectedReason)
		}
	}
}

// Whatever upstream loses, repeats, reorders or restarts, a viewer's sequences rise and every skip is marked exactly.
func TestCursorOrdersAndMarksAnyArrivals(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var window live.Window
		c, now := cursor{joinedAt: start}, start
		epoch, head, sentCount := uint32(1), 3, 0
		for range 200 {
			now = now.Add(time.Duration(random.IntN(700)) * time.Millisecond)
			if head += random.IntN(2); random.IntN(60) == 0 {
				epoch, head = epoch+1, 3
			}
			sequence := segment.NewSequence(epoch-uint32(random.IntN(20)/19), uint32(head-random.IntN(4)))
			window.Insert(&live.Entry{Prefix: segment.NewSinglePart(segment.Segment{Sequence: sequence}), EndedAt: now, ArrivedAt: now}, now)
			c.isSlow = random.IntN(10) == 0
			for next := c.selectNext(window, now); next.entry != nil && random.IntN(4) > 0; next = c.selectNext(window, now) {
				expected := segment.Gap{}
				if c.sequence != 0 && next.entry.Sequence != c.sequence+1 {
					expected = segment.Gap{First: c.sequence + 1, Last: next.entry.Sequence - 1, Reason: max(next.gap.Reason, 1)}
				}
				if next.entry.Sequence <= c.sequence || next.gap != expected {
					t.Fatalf("seed %d: after %v came gap %+v and segment %v", seed, c.sequence, next.gap, next.entry.Sequence)
				}
				c.advance(next.entry, 1)
				sentCount++
			}
		}
		if sentCount < 10 {
			t.Fatalf("seed %d: only %d segments were sent", seed, sentCount)
		}
	}
}

func TestNewcomerStartsInItsOwnEpoch(t *testing.T) {
	const nextEpoch = 1 << 32 // added to an index of epoch 1
	previous, first := newEntry(7, 0, 100), newEntry(nextEpoch, 0, 100)
	now := previous.EndedAt
	first.ArrivedAt = now.Add(time.Second)
	for _, hasParts := range []bool{false, true} {
		newcomer := cursor{firstEpoch: 2, hasParts: hasParts, joinedAt: now}
		if next := newcomer.selectNext(live.Window{previous}, now); next.entry != nil {
			t.Errorf("a newcomer to epoch 2 gets %v, expected nothing", next.entry.Sequence)
		}
		if next := newcomer.selectNext(live.Window{previous, first}, now); next.entry != first || next.gap.Reason != 0 {
			t.Errorf("a newcomer to epoch 2 gets %+v, expected its first segment without a gap", next)
		}
	}
}

func TestCursorOfAnEarlierEpochGetsNoneOfItsSegments(t *testing.T) {
	previous, first := newEntry(7, 0, 100), newEntry(1<<32, 0, 100)
	rejoined := cursor{sequence: getSequence(6), firstEpoch: 2, joinedAt: previous.EndedAt}
	expected := segment.Gap{First: previous.Sequence, Last: first.Sequence - 1, Reason: segment.GapRestart}
	if next := rejoined.selectNext(live.Window{previous, first}, previous.EndedAt); next.entry != first || next.gap != expected {
		t.Errorf("a viewer of epoch 2 gets %v after gap %+v, expected %v after %+v", next.entry.Sequence, next.gap, first.Sequence, expected)
	}
}
