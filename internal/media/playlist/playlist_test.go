package playlist

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	reference "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
)

const tickInterval = 250 * time.Millisecond

// encoder produces segments as the packager numbers them, on the test's clock.
type encoder struct {
	epoch, index uint32
	number       uint64
	startTime    time.Duration
	dateError    time.Duration
	pause        time.Duration
}

func (e *encoder) connect(now time.Duration) {
	*e = encoder{epoch: e.epoch + 1, number: uint64(now / time.Second)}
}

// capture returns the segment whose capture ends at now.
func (e *encoder) capture(now, duration time.Duration, isIndependent bool) Item {
	sequence := segment.NewSequence(e.epoch, e.index)
	item := Item{
		Name: Name{Sequence: sequence}, PartSequence: sequence, Source: Numbers{Media: e.number, Discontinuity: uint64(e.epoch)},
		CaptureTime: time.Unix(0, int64(now-duration-e.dateError)), StartTime: e.startTime, Duration: duration,
		Independent: isIndependent || e.index == 0, EndedAt: now, ArrivedAt: now,
	}
	item.Name.Shift, item.StartTime = e.pause, item.StartTime+e.pause
	item.Source.Media += uint64(e.pause / time.Second)
	e.index, e.number, e.startTime = e.index+1, e.number+1, e.startTime+duration
	return item
}

// broadcast drives windows with one encoder, and calls check after every event.
type broadcast struct {
	encoder
	now      time.Duration
	windows  []*Window
	isOpaque bool
	entries  timeline.Timeline
	cutOff   *Window // gets no segment
	check    func()
}

func newBroadcast() *broadcast {
	b := &broadcast{now: time.Hour, windows: []*Window{{}}, check: func() {}}
	b.connect(b.now)
	return b
}

func (b *broadcast) wait(duration time.Duration) {
	for end := b.now + duration; b.now < end; b.check() {
		b.now = min(b.now+tickInterval, end)
		for _, w := range b.windows {
			w.Advance(b.now, false)
		}
	}
}

func (b *broadcast) send(count int, duration time.Duration, isIndependent bool) {
	for range count {
		b.wait(duration)
		item := b.capture(b.now, duration, isIndependent)
		item.Timeline = b.entries
		for _, w := range b.windows {
			if b.isOpaque {
				item.IsOpaque, item.Source.Media = true, uint64(item.CaptureTime.Unix())
			}
			if w != b.cutOff {
				w.Insert(item)
			}
			w.Advance(b.now, false)
		}
		b.check()
	}
}

func render(w *Window, legs ...Leg) string {
	items, open := w.GetItems()
	return string(Media{Items: items, Open: open, IsEnded: w.IsEnded(), Style: Style{Variant: 1}, Legs: append(legs, Leg{Destination: Destination{Ceiling: 1}, FirstNumber: 1 << 62})}.Append(nil))
}

// Whatever the encoder, the path and the handoffs do, a player sees a playlist that only grows at the end, in time.
func TestPlaylistOnlyAppendsAndNeverStandsStill(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBroadcast()
		var route Route
		var destination Destination
		var first, last uint64
		var changedAt time.Duration
		seen, requireConforming := map[uint64]string{}, newConformanceCheck(t)
		b.check = func() {
			items, _ := b.windows[0].GetItems()
			if len(items) == 0 {
				return
			}
			text := Media{Items: items, Style: Style{Variant: 1}, Legs: route.Commit(items, nil, destination)}.Append(nil)
			requireConforming("http://relay/1/live.m3u8", text)
			var parsed reference.Media
			if err := parsed.Unmarshal(text); err != nil {
				t.Fatalf("%v in\n%s", err, text)
			}
			number := uint64(parsed.MediaSequence)
			if number < first || last != 0 && number > last+1 {
				t.Fatalf("the playlist begins at %d, after one from %d to %d", number, first, last)
			}
			if number > first {
				first, changedAt = number, b.now
			}
			for _, listed := range parsed.Segments {
				entry := fmt.Sprint(listed.URI, listed.Duration)
				if previous, isSeen := seen[number]; isSeen && previous != entry || listed.Duration.Round(time.Second) > time.Second {
					t.Fatalf("segment %d is %s, and was %s", number, entry, previous)
				}
				seen[number] = entry
				number++
			}
			if number-1 > last {
				last, changedAt = number-1, b.now
			} else if number-1 < last || b.now-changedAt > 3500*time.Millisecond && sumDurations(items[1:]) >= minListedDuration || b.now-changedAt > fillerTimeout+tickInterval {
				t.Fatalf("the last segment is %d, and was %d %v ago", number-1, last, b.now-changedAt)
			}
		}
		drawDuration := func(low, high int) time.Duration {
			return time.Duration(rapid.IntRange(low, high).Draw(t, "milliseconds")) * time.Millisecond
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				b.send(rapid.IntRange(1, 5).Draw(t, "count"), drawDuration(300, 1400), rapid.Bool().Draw(t, "keyframe"))
			},
			"pause":     func(*rapid.T) { b.wait(drawDuration(0, 12_000)) },
			"lose":      func(*rapid.T) { b.wait(time.Second); b.capture(b.now, time.Second, true) },
			"reconnect": func(*rapid.T) { b.connect(b.now + drawDuration(-20_000, 20_000)) },
			"hand off": func(t *rapid.T) {
				destination = Destination{BaseURL: rapid.SampledFrom([]string{"", "http://a/", "http://b/"}).Draw(t, "relay"), Ceiling: rapid.IntRange(0, 1).Draw(t, "ceiling")}
			},
		})
	})
}

func TestRelayWithoutHistoryAgreesAfterReconnect(t *testing.T) {
	for absence := time.Duration(0); absence < 12*time.Second; absence += 350 * time.Millisecond {
		b := newBroadcast()
		b.send(5, time.Second, true)
		b.wait(absence)
		b.connect(b.now)
		b.send(12, time.Second, true)
		b.windows = append(b.windows, &Window{})
		if b.send(12, time.Second, true); render(b.windows[0]) != render(b.windows[1]) {
			t.Fatalf("after %v away, the playlists are\n%s\nand\n%s", absence, render(b.windows[0]), render(b.windows[1]))
		}
	}
}

// Segments that do not last a second take the numbers away from the clock.
func TestInputThatContinuesTheNumbersKeepsEveryWindowOnThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBroadcast()
		for range 3 {
			b.send(rapid.IntRange(1, 60).Draw(t, "count"), drawMilliseconds(t, 500, 1400), true)
			tail := timeline.Tail{Age: drawMilliseconds(t, 0, 29_000)}
			tail.Numbers.Sequence = b.number - 1
			var writer timeline.Writer
			writer.Inform(timeline.Clock{}, nil, &tail)
			b.wait(tail.Age)
			b.connect(b.now)
			b.number, _ = writer.GetFirstNumbers(time.Time{}, b.epoch)
			b.wait(drawMilliseconds(t, 0, 1000))
		}
		if b.send(3, time.Second, true); b.windows[0].HasDiverged() || b.windows[0].getLast().IsFiller() {
			t.Fatalf("expected the source's numbers, up to %d, in\n%s", b.number-1, render(b.windows[0]))
		}
	})
}

func TestWindowReportsNumbersThatAreNotTheSources(t *testing.T) {
	for step, expected := range map[time.Duration]bool{-time.Minute: true, -time.Second: true, 0: false, 6 * time.Second: false, 7 * time.Second: true} {
		b := newBroadcast()
		b.send(5, time.Second, true)
		b.connect(b.now + step)
		if b.send(3, time.Second, true); b.windows[0].HasDiverged() != expected {
			t.Errorf("after a step of %v, HasDiverged is not %t with\n%s", step, expected, render(b.windows[0]))
		}
	}
}

func TestNewTimelineIsListedFromAKeyframe(t *testing.T) {
	b := newBroadcast()
	b.send(5, time.Second, true)
	b.connect(b.now)
	dependent := b.capture(b.now, time.Second, false)
	dependent.Independent = false
	b.windows[0].Insert(dependent)
	b.send(2, time.Second, true)
	if text := render(b.windows[0]); strings.Contains(text, "8589934592.m4s") || b.windows[0].HasDiverged() {
		t.Errorf("expected filler for the first segment of the new timeline in\n%s", text)
	}
}

func TestHoleIsFilledOnTheSameTimeline(t *testing.T) {
	for isOpaque, expected := range map[bool]string{false: "\n#EXTINF:1.00000,\nf-4294967300-0-1000.m4s\n#EXTINF:1.00000,\n4294967302.m4s\n", true: "#EXT-X-GAP\n#D\n#EXTINF:1.00000,\nf-"} {
		b := newBroadcast()
		for index := range 10 {
			b.wait(time.Second)
			item := b.capture(b.now, time.Second, true)
			if item.IsOpaque = isOpaque; index != 5 {
				b.windows[0].Insert(item)
			}
		}
		b.wait(time.Second)
		if text := render(b.windows[0]); !strings.Contains(text, expected) || strings.Contains(text, "DISCONTINUITY\n") || strings.Contains(text, "MAP") == isOpaque {
			t.Errorf("with isOpaque %t, got\n%s", isOpaque, text)
		}
	}
}

func TestSegmentThatArrivesOutOfOrderLeavesNoFiller(t *testing.T) {
	b := newBroadcast()
	b.send(8, time.Second, true)
	late := b.capture(b.now, time.Second, true)
	b.send(1, time.Second, true)
	b.windows[0].Insert(late)
	b.wait(time.Second)
	if items, _ := b.windows[0].GetItems(); len(items) != 10 || slices.ContainsFunc(items, (*Item).IsFiller) {
		t.Errorf("got\n%s", render(b.windows[0]))
	}
}

func TestEndMarksSegmentOfOneAudioFrame(t *testing.T) {
	b := newBroadcast()
	b.send(4, time.Second, true)
	b.send(1, 21*time.Millisecond, false)
	b.windows[0].Advance(b.now, true)
	text := render(b.windows[0])
	if !strings.Contains(text, "4294967299.m4s\n#EXT-X-DATERANGE:") || !strings.HasSuffix(text, ",DURATION=0.02100\n#EXT-X-ENDLIST\n") {
		t.Errorf("got\n%s", render(b.windows[0]))
	}
}

func TestJoinStartsAtKeyframe(t *testing.T) {
	for pattern, expected := range map[string]int{"KKKKK": 0, "K.K.K": 2, ".K.K.": -1, "...K..": 3, "K.....": -1, ".KK..": 1, "K.": -1, ".K": -1} {
		var items []*Item
		for _, kind := range pattern {
			items = append(items, &Item{Independent: kind == 'K'})
		}
		if index, ok := FindJoinStart(items); ok != (expected >= 0) || ok && index != expected {
			t.Errorf("%s: got %d and %t, expected %d", pattern, index, ok, expected)
		}
	}
}

func TestPlayerThatFindsItsKeyframeWaitsOnlyIfNoneIsListed(t *testing.T) {
	for pattern, expected := range map[string]int{"KKKKK": 2, ".K.K.": 1, "...KK": 3, ".....": -1} {
		var items []*Item
		for _, kind := range pattern {
			items = append(items, &Item{Independent: kind == 'K'})
		}
		if index, ok := FindKeyframeStart(items); ok != (expected >= 0) || ok && index != expected {
			t.Errorf("%s: got %d and %t, expected %d", pattern, index, ok, expected)
		}
	}
}

func TestLimitedPlaylistGrowsByThreeSegmentsAtMost(t *testing.T) {
	b := newBroadcast()
	var route Route
	for _, step := range []struct{ sentCount, expectedCount int }{{4, 4}, {5, 7}, {0, 9}} {
		b.send(step.sentCount, time.Second, true)
		items, _ := b.windows[0].GetItems()
		items = items[slices.IndexFunc(items, func(i *Item) bool { return !i.IsLeadingGap }):]
		if items = route.LimitGrowth(items); len(items) != step.expectedCount {
			t.Fatalf("got %d items, expected %d", len(items), step.expectedCount)
		}
		route.Commit(items, nil, Destination{})
	}
}

func TestUpgradeWaitsForKeyframeAndHandoffDoesNot(t *testing.T) {
	b := newBroadcast()
	b.send(4, time.Second, false)
	var route Route
	commit := func(destination Destination) []Leg {
		items, _ := b.windows[0].GetItems()
		return route.Commit(items, nil, destination)
	}
	commit(Destination{})
	b.send(1, time.Second, false)
	b.send(1, time.Second, true)
	expected := "../0/4294967299.m4s\n#D\n#EXTINF:1.00000,\nhttp://cloud/0/4294967300.m4s\n#EXT-X-MAP:URI=\"1.mp4\"\n#EXTINF:1.00000,\nhttp://cloud/1/4294967301.m4s\n"
	if text := render(b.windows[0], commit(Destination{BaseURL: "http://cloud/", Ceiling: 1})...); !strings.HasSuffix(text, expected) || !strings.Contains(text, `"../0/1.mp4"`) {
		t.Errorf("got\n%s", text)
	}
}

func TestAbandonedSegmentKeepsItsParts(t *testing.T) {
	b := newBroadcast()
	b.send(4, time.Second, true)
	w, prefix := b.windows[0], b.capture(b.now, 400*time.Millisecond, true)
	prefix.Parts = []Part{{Duration: 200 * time.Millisecond, Independent: true}, {Offset: 200 * time.Millisecond, Duration: 200 * time.Millisecond}}
	renderParts := func() string {
		items, open := w.GetItems()
		text := Media{Items: items, Open: open, Style: Style{Reload: ReloadParts, Anchor: Anchor{Variant: 1}}, Legs: []Leg{{}}}.Append(nil)
		if err := new(reference.Media).Unmarshal(text); err != nil {
			t.Fatalf("%v in\n%s", err, text)
		}
		return string(text)
	}
	const parts = "#EXT-X-PART:DURATION=0.20000,URI=\"4294967300.0.m4s\",INDEPENDENT=YES\n#EXT-X-PART:DURATION=0.20000,URI=\"4294967300.1.m4s\"\n"
	if !w.Extend(prefix) || w.Extend(prefix) ||
		!strings.HasSuffix(renderParts(), parts+"#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"4294967300.2.m4s\"\n#EXT-X-RENDITION-REPORT:URI=\"../1/live.m3u8\",LAST-MSN=3604,LAST-PART=1\n") {
		t.Fatalf("got\n%s", renderParts())
	}
	const filler = "#EXTINF:1.00000,\nf-4294967299-0-1000.m4s\n"
	allParts := parts
	for _, part := range [][2]int{{400, 179}, {579, 179}, {758, 179}, {937, 63}} {
		allParts += fmt.Sprintf("#EXT-X-PART:DURATION=0.%03d00,URI=\"f-4294967299-%d-%[1]d.m4s\",INDEPENDENT=YES\n", part[1], part[0])
	}
	if b.wait(fillerTimeout); !strings.Contains(renderParts(), allParts+filler) || !strings.HasSuffix(render(w), filler) {
		t.Errorf("got\n%s\nand, without parts,\n%s", renderParts(), render(w))
	}
}

func TestNewBroadcastDoesNotTakeTheNumberOfAnOpenSegment(t *testing.T) {
	b := newBroadcast()
	b.send(4, time.Second, true)
	w, prefix := b.windows[0], b.capture(b.now, 200*time.Millisecond, true)
	prefix.Parts = []Part{{Duration: 200 * time.Millisecond}}
	w.Extend(prefix)
	b.connect(b.now)
	b.send(2, time.Second, true)
	items, _ := w.GetItems()
	if listed := items[prefix.Source.Media-items[0].Listed.Media]; listed.PartSequence != prefix.PartSequence {
		t.Errorf("the number of the open segment is listed with %v in\n%s", listed.PartSequence, render(w))
	}
}

func TestRelayWithoutHistoryListsEveryNumberOfOneWithIt(t *testing.T) {
	b := newBroadcast()
	b.send(15, time.Second, true)
	b.windows = append(b.windows, &Window{})
	b.send(2, time.Second, true)
	withHistory, _ := b.windows[0].GetItems()
	withoutHistory, _ := b.windows[1].GetItems()
	text := render(b.windows[1])
	if withoutHistory[0].Listed != withHistory[0].Listed || strings.Count(text, "#EXT-X-GAP") != 8 {
		t.Errorf("got\n%s\nexpected 8 gaps and the numbers of\n%s", text, render(b.windows[0]))
	}
}

func TestRelayWithoutHistoryMarksTheStartOfAnOpaqueEpoch(t *testing.T) {
	b := newBroadcast()
	b.isOpaque = true
	b.entries = timeline.Timeline{{}, {Position: timeline.Position{Number: b.number, Discontinuity: 1}}}
	b.send(3, time.Second, true)
	if text := render(b.windows[0]); strings.Count(text, "#EXT-X-DISCONTINUITY\n") != 1 {
		t.Errorf("expected one discontinuity in\n%s", text)
	}
}

func TestOpaqueStreamThatStaysLateKeepsItsNumbers(t *testing.T) {
	b := newBroadcast()
	b.isOpaque = true
	b.send(4, time.Second, true)
	b.dateError = 6 * time.Second
	b.wait(b.dateError)
	b.send(6, time.Second, true)
	if last := b.windows[0].getLast(); last.IsFiller() || last.Listed.Media != last.Source.Media {
		t.Errorf("expected segment %d at the end of\n%s", last.Source.Media, render(b.windows[0]))
	}
}

func TestQuirksChangeOnlyURIs(t *testing.T) {
	b := newBroadcast()
	b.send(4, time.Second, true)
	b.connect(b.now)
	b.send(2, time.Second, true)
	items, _ := b.windows[0].GetItems()
	for quirk, expected := range map[Quirk][]string{
		QuirkReloadsInit:   {`MAP:URI="http://cloud/0/2.mp4"`},
		QuirkForgetsInit:   {"/4294967299.m4s", "/w-8589934592.m4s", "/8589934593.m4s"},
		QuirkKeepsTimeline: {"/4294967299.m4s", "/t-4000_8589934592.m4s", "/t-4000_8589934593.m4s"},
	} {
		text := string(Media{Items: items, Style: Style{Quirk: quirk}, Legs: []Leg{{Destination: Destination{BaseURL: "http://cloud/"}}}}.Append(nil))
		if slices.ContainsFunc(expected, func(uri string) bool { return !strings.Contains(text, uri) }) {
			t.Errorf("expected %q in\n%s", expected, text)
		}
	}
}

func FuzzParseName(f *testing.F) {
	for _, seed := range []string{"1.m4s", "1.2.m4s", "p-1-2.m4s", "f-1-2000-1000.m4s", "3.mp4", "w-1.m4s", "t--5_1.m4s", "t-5_f-1-0-1000.m4s", "01.m4s", "f-1-0-99999.m4s"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		name, err := ParseName(text)
		if err == nil && (string(name.Append(nil)) != text || name.PartIndex < 0 || name.Offset < 0 || name.Duration < 0 || name.Duration > 1400*time.Millisecond) {
			t.Fatalf("%q gave %+v", text, name)
		}
	})
}
