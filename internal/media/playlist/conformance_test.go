package playlist

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media/playlist/conformance"
	"github.com/vokalo-live/vokalo/internal/segment"
)

func drawMilliseconds(t *rapid.T, low, high int) time.Duration {
	return time.Duration(rapid.IntRange(low, high).Draw(t, "milliseconds")) * time.Millisecond
}

// newConformanceCheck returns a function that requires each changed playlist to conform.
func newConformanceCheck(t *rapid.T) func(address string, body []byte) {
	checker, latest := conformance.NewChecker(), map[string]string{}
	return func(address string, body []byte) {
		if latest[address] == string(body) {
			return
		}
		latest[address] = string(body)
		if err := checker.Add(address, body); err != nil {
			t.Fatal(err)
		}
	}
}

// Relays that start at different times and lose different segments are pathways of one presentation.
func TestPathwaysConformWhateverTheirHistory(t *testing.T) {
	const relayCount = 3
	rapid.Check(t, func(t *rapid.T) {
		b, requireConforming, multivariant := newBroadcast(), newConformanceCheck(t), "#EXTM3U\n"
		formatURL := func(index int) string { return fmt.Sprintf("http://relay-%d/0/live.m3u8", index) }
		for index := range relayCount {
			multivariant += "#EXT-X-STREAM-INF:BANDWIDTH=1\n" + formatURL(index) + "\n"
		}
		requireConforming("http://relay-0/index.m3u8", []byte(multivariant))
		b.check = func() {
			for index, w := range b.windows {
				if items, _ := w.GetItems(); len(items) > 0 {
					requireConforming(formatURL(index), Media{Items: items, Legs: []Leg{{}}}.Append(nil))
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				count := rapid.IntRange(1, 5).Draw(t, "count")
				b.send(count, drawMilliseconds(t, 300, 1400), rapid.Bool().Draw(t, "keyframe"))
			},
			"start a relay": func(*rapid.T) {
				if len(b.windows) < relayCount {
					b.windows = append(b.windows, &Window{})
				}
			},
			"cut a relay off": func(t *rapid.T) {
				b.cutOff = rapid.SampledFrom(b.windows).Draw(t, "relay")
				b.send(rapid.IntRange(1, 12).Draw(t, "count"), drawMilliseconds(t, 300, 1400), true)
				b.cutOff = nil
			},
			"pause": func(t *rapid.T) {
				duration := drawMilliseconds(t, 4000, 14_000)
				b.send(1, time.Second, true)
				b.wait(duration)
				if duration > fillerTimeout+time.Second { // the next segment is still dated before the pause
					b.dateError = duration
					b.send(1, time.Second, true)
					b.dateError = 0
				}
				b.pause += (duration - time.Second).Round(time.Second)
				b.send(1, time.Second, true)
			},
			"reconnect": func(t *rapid.T) {
				b.wait(drawMilliseconds(t, 0, 12_000))
				b.epoch += uint32(rapid.IntRange(0, 3).Draw(t, "skipped epochs"))
				b.connect(b.now)
			},
		})
	})
}

func TestPartsMeetTheirTargetForAnyChunks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var prefix segment.Prefix
		var parts []Part
		for !prefix.IsComplete {
			prefix.Duration += drawMilliseconds(t, 80, 410)
			prefix.Boundaries = append(prefix.Boundaries, segment.Boundary{Duration: prefix.Duration})
			prefix.IsComplete = prefix.Duration >= segment.FullDuration
			earlier, end := parts, time.Duration(0)
			parts = DivideIntoParts(&prefix)
			if len(parts) < len(earlier) || !slices.Equal(parts[:len(earlier)], earlier) {
				t.Fatalf("the parts changed from %v to %v", earlier, parts)
			}
			for index, part := range parts {
				mayBeShort := prefix.IsComplete && index == len(parts)-1
				isTooShort := part.Duration < PartTarget*85/100 && !mayBeShort
				if part.Offset != end || part.Duration > PartTarget || isTooShort {
					t.Fatalf("got the parts %v of %v", parts, prefix.Boundaries)
				}
				end += part.Duration
			}
			if rest := prefix.Duration - end; rest >= minPartDuration || prefix.IsComplete && rest != 0 {
				t.Fatalf("the parts %v leave %v", parts, rest)
			}
		}
	})
}

// A stream of another format is numbered by its capture time, which a player that fails over relies on.
func TestOpaqueSegmentHasOneNumberAtEveryRelay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBroadcast()
		b.isOpaque = true
		b.check = func() {
			items, _ := b.windows[0].GetItems()
			for _, i := range items {
				if !i.IsFiller() && i.Listed.Media != i.Source.Media {
					t.Fatalf("segment %v is listed as %d, expected %d", i.Name.Sequence, i.Listed.Media, i.Source.Media)
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send":                func(t *rapid.T) { b.send(rapid.IntRange(1, 5).Draw(t, "count"), time.Second, true) },
			"send short segments": func(t *rapid.T) { b.send(3, drawMilliseconds(t, 500, 999), true) },
			"pause":               func(t *rapid.T) { b.wait(drawMilliseconds(t, 0, 12_000)) },
			"lose": func(*rapid.T) {
				b.wait(time.Second)
				b.capture(b.now, time.Second, true)
			},
			"reconnect": func(*rapid.T) { b.connect(b.now) },
		})
	})
}
