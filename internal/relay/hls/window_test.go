package hls

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func newItem(epoch, index uint32, number uint64, now instant) *item {
	return &item{
		sequence: segment.NewSequence(epoch, index), number: number, discontinuityNumber: uint64(epoch), duration: time.Second,
		captureTime: time.Unix(int64(number), 0), endedAt: now, arrivedAt: now,
	}
}

// addItems inserts count consecutive items, one a second from *now.
func addItems(w *window, now *instant, epoch, index uint32, number uint64, count int) {
	for offset := range count {
		*now += time.Second
		w.insert(newItem(epoch, index+uint32(offset), number+uint64(offset), *now))
		w.advance(*now, false)
	}
}

func checkListed(t *testing.T, w *window, first, last uint64) {
	t.Helper()
	if len(w.listed) == 0 || w.listed[0].number != first || w.listed[len(w.listed)-1].number != last {
		t.Fatalf("expected the numbers %d to %d, got %d items:\n%s", first, last, len(w.listed), renderMediaPlaylist(w.listed, false))
	}
}

func TestNewEpochOfOneInputContinuesThePlaylist(t *testing.T) {
	var w window
	var now instant
	addItems(&w, &now, 7, 40, 100, 3)
	addItems(&w, &now, 8, 0, 103, 1)
	const expected = `#EXT-X-MEDIA-SEQUENCE:100
#EXT-X-DISCONTINUITY-SEQUENCE:7
#EXT-X-MAP:URI="7.mp4"
`
	const expectedEnd = `102.m4s
#EXT-X-DISCONTINUITY
#EXT-X-MAP:URI="8.mp4"
#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:01:43.000Z
#EXTINF:1.00000,
103.m4s
`
	if text := string(renderMediaPlaylist(w.listed, false)); !strings.Contains(text, expected) || !strings.HasSuffix(text, expectedEnd) {
		t.Fatalf("got the playlist\n%s", text)
	}
}

func TestHoleIsFilledOrSlidPast(t *testing.T) {
	var w window
	var now instant
	addItems(&w, &now, 1, 0, 100, 3)
	addItems(&w, &now, 1, 4, 104, 1)
	checkListed(t, &w, 100, 102)
	addItems(&w, &now, 1, 3, 103, 1)
	checkListed(t, &w, 100, 104)

	addItems(&w, &now, 1, 9, 109, 2)
	checkListed(t, &w, 100, 104)
	addItems(&w, &now, 1, 11, 111, 1)
	checkListed(t, &w, 109, 111)
}

func TestVeryShortSegmentIsNeverLast(t *testing.T) {
	var w window
	var now instant
	addShortItem := func(index uint32) {
		short := newItem(1, index, 100+uint64(index), now)
		short.duration = 20 * time.Millisecond
		w.insert(short)
	}
	addItems(&w, &now, 1, 0, 100, 3)
	addShortItem(3)
	addItems(&w, &now, 1, 4, 104, 1)
	addShortItem(5)
	w.advance(now, true)
	checkListed(t, &w, 100, 104)
}

func TestFallingNumberEndsThePlaylist(t *testing.T) {
	var w window
	var now instant
	addItems(&w, &now, 1, 0, 100, 3)
	addItems(&w, &now, 2, 0, 50, 4)
	if checkListed(t, &w, 100, 102); !w.isEnded {
		t.Fatal("the playlist has not ended")
	}
}

// generateBroadcasts returns what a source publishes, with holes, new epochs and restarts.
func generateBroadcasts(random *rand.Rand, count int) (items []item) {
	next := *newItem(1, 0, 1000, 0)
	for range count {
		next.duration = time.Duration(500+random.IntN(900)) * time.Millisecond
		if next.endedAt += next.duration; random.IntN(25) > 0 {
			items = append(items, next)
		}
		next.sequence, next.number, next.captureTime = next.sequence+1, next.number+1, next.captureTime.Add(next.duration)
		if event := random.IntN(40); event < 3 {
			next.sequence = segment.NewSequence(next.sequence.Epoch()+1+uint32(event/2), 0)
			next.discontinuityNumber += uint64(random.IntN(2))
			if event == 1 {
				next.number, next.discontinuityNumber = next.number+uint64(random.IntN(100)), next.discontinuityNumber+uint64(random.IntN(100))
			}
		}
	}
	return items
}

// Relays that start at any time and receive segments in any order give each segment the same
// numbers, as an independent parser reads them, and change their playlists only as RFC 8216 allows.
func TestPlaylistsAgreeAndOnlySlide(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		published := generateBroadcasts(random, 120)
		discontinuityByNumber := map[int]int{}
		for _, i := range published {
			discontinuityByNumber[int(i.number)] = int(i.discontinuityNumber)
		}
		published = published[random.IntN(60):]
		for index := range published {
			published[index].arrivedAt = published[index].endedAt + time.Duration(random.ExpFloat64()*float64(300*time.Millisecond))
		}
		var w window
		var previous playlist.Media
		removalDeadlines, versionCount := map[uint64]instant{}, 0
		const step = 100 * time.Millisecond
		for now := published[0].endedAt; now < published[len(published)-1].endedAt; now += step {
			for _, i := range published {
				if i.arrivedAt >= now-step && i.arrivedAt < now {
					w.insert(&i)
				}
			}
			changed := w.advance(now, false)
			downloadable := map[uint64]bool{}
			for _, i := range w.retired {
				downloadable[i.number] = true
			}
			for _, i := range w.listed {
				downloadable[i.number], removalDeadlines[i.number] = true, now+i.duration+sumDurations(w.listed)
			}
			for number, deadline := range removalDeadlines {
				if now < deadline && !downloadable[number] {
					t.Fatalf("seed %d: segment %d was dropped %v early", seed, number, deadline-now)
				}
			}
			if !changed {
				continue
			}
			text := renderMediaPlaylist(w.listed, false)
			var current playlist.Media
			if err := current.Unmarshal(text); err != nil {
				t.Fatalf("seed %d: %v in\n%s", seed, err, text)
			}
			isSlid := current.MediaSequence > previous.MediaSequence && versionCount > 0
			if current.MediaSequence < previous.MediaSequence || current.MediaSequence+len(current.Segments) <= previous.MediaSequence+len(previous.Segments) ||
				isSlid && sumDurations(w.listed) < minListedDuration {
				t.Fatalf("seed %d: %d segments from %d became\n%s", seed, len(previous.Segments), previous.MediaSequence, text)
			}
			discontinuityNumber := *current.DiscontinuitySequence
			for index, listed := range current.Segments {
				if listed.Discontinuity {
					discontinuityNumber++
				}
				if number := current.MediaSequence + index; discontinuityByNumber[number] != discontinuityNumber || uint64(number) != w.listed[index].number {
					t.Fatalf("seed %d: segment %d has the wrong numbers in\n%s", seed, index, text)
				}
			}
			previous = current
			versionCount++
		}
		if versionCount < 20 {
			t.Fatalf("seed %d: only %d versions for %d segments", seed, versionCount, len(published))
		}
	}
}
