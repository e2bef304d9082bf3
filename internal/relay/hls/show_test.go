package hls

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const endTag = "#EXT-X-ENDLIST\n"

func (c *testCluster) setState(state wire.StreamState) {
	status := wire.Status{State: state, Broadcast: c.stream.GetStatus().Broadcast, Show: c.show}
	if !state.IsOnAir() {
		status.Show, status.LastSequence = 0, segment.NewSequence(c.epoch, c.index-1)
	}
	c.stream.SetStatus(status)
}

func (c *testCluster) startNextShow() {
	c.show, c.discontinuity = c.epoch+1, c.discontinuity+1
	c.setBroadcast(8*testSegmentSize, 16*testSegmentSize)
	c.publish(4)
}

// advanceFeeds runs the feeds' tick that would be due after elapsed. No session expires.
func (r *testRelay) advanceFeeds(elapsed time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, f := range r.feeds {
		f.tick(r.getInstant() + elapsed)
	}
}

// requireEpoch requires that the playlist at address lists only epoch, and that it has ended if and only if isEnded.
func (c *testCluster) requireEpoch(address string, epoch uint32, isEnded bool) {
	c.t.Helper()
	_, text := c.fetch(address, http.StatusOK)
	uris := uriPattern.FindAllString(text, -1)
	isExpected := len(uris) > 0 && strings.HasSuffix(text, endTag) == isEnded
	for _, uri := range uris {
		name, err := playlist.ParseName(uri)
		isExpected = isExpected && err == nil && name.Sequence.Epoch() == epoch
	}
	if !isExpected {
		c.t.Errorf("expected only epoch %d, and isEnded %t, in\n%s", epoch, isEnded, text)
	}
}

func TestShowThatFollowsAtOnceHasItsOwnPlaylist(t *testing.T) {
	for name, isEndSeen := range map[string]bool{"after the end": true, "without the end": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, "", "edge-0", "edge-1")
			variants := c.join("edge-0", "?rendition=low")
			c.play(variants[0], "edge-0", 0)
			if isEndSeen {
				c.setState(wire.StateEnded)
			}
			c.startNextShow()
			c.requireEpoch(c.join("edge-0", "?rendition=low")[0], 2, false)
			c.relays["edge-0"].advanceFeeds(endDelay)
			c.requireEpoch(variants[0], 1, true)
			if isEndSeen {
				c.beginRequest("edge-1", variants[1])
				c.relays["edge-1"].advanceFeeds(endDelay)
				c.requireEpoch(variants[1], 1, true)
			} else if _, text := c.fetch(variants[1], http.StatusOK); text != playlist.Header+endTag {
				t.Errorf("the first show's redundant variant is\n%s", text)
			}
		})
	}
}

func TestNextShowAtTheCDNHasNothingOfThePreviousOne(t *testing.T) {
	c, _ := startFullCluster(t)
	variant := c.join("edge-1", "")[1]
	c.play(variant, "edge-0", 1)
	c.setState(wire.StateEnded)
	c.relays["edge-0"].advanceFeeds(endDelay)
	c.requireEpoch(variant, 1, true)
	// Another relay may learn of the next show first.
	c.requireHint(c.relays["edge-1"].Overflow.FormatURL("shop", &wire.Status{Show: 2}) + listingName)
	c.startNextShow()
	c.requireEpoch(c.join("edge-1", "")[1], 2, false)
}

func TestEndedShowIsNotServedForAsLongAsItIsRequested(t *testing.T) {
	c, release := startFullCluster(t)
	cdnURI := c.listURIs(c.join("edge-1", "")[0])[0]
	release()
	sessionURI := c.listURIs(c.join("edge-1", "")[0])[0]
	c.setState(wire.StateEnded)
	for _, r := range c.relays {
		r.advanceFeeds(storeTimeout / 2)
		r.advanceFeeds(storedDuration + time.Millisecond)
	}
	c.fetch(cdnURI, http.StatusGone)
	c.fetch(sessionURI, http.StatusGone)
}

func TestFailoverAfterTheEndListsTheLastSegments(t *testing.T) {
	for name, age := range map[string]time.Duration{"at once": 0, "after a timeout": 6 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := startEmptyCluster(t, "", "edge-0")
			r := c.relays["edge-0"]
			c.setState(wire.StateEnded)
			r.mutex.Lock()
			f := r.openFeed("shop", r.getInstant())
			f.startStore(0, live.OldestCursor, r.getInstant())
			r.mutex.Unlock()
			status := c.stream.GetStatus()
			f.status, f.ladder, f.offAirAt = wire.Status{}, nil, 0 // the segments overtake the status
			for range 4 {
				now := time.Now()
				f.HandleSegment(&live.Entry{Prefix: segment.NewSingleParts(c.buildSet(true))[0], EndedAt: now.Add(-age), ArrivedAt: now})
			}
			status.LastSequence = segment.NewSequence(c.epoch, c.index-1)
			f.HandleStatus(status)
			r.advanceFeeds(playlist.RewindTimeout)
			r.advanceFeeds(endDelay)
			version := f.current.Load()
			if count := len(version.items); !version.isEnded || count == 0 || version.items[count-1].Name != (playlist.Name{Sequence: status.LastSequence}) {
				t.Errorf("the playlist has %d items, and does not end with the last segment", count)
			}
		})
	}
}

func TestFailoverToARelayWithoutTheShowListsItsEndAsGaps(t *testing.T) {
	endShow := func(c *testCluster) {
		c.stream.RecordShowEnd(wire.ShowEnd{
			Show: c.epoch, LastSequence: segment.NewSequence(c.epoch, c.index-1), Number: c.number - 1, Discontinuity: c.discontinuity, EndTime: time.Now(),
		})
		c.setState(wire.StateEnded)
	}
	for name, proceed := range map[string]func(*testCluster){
		"next show on air": (*testCluster).startNextShow,
		"next show ended":  func(c *testCluster) { c.startNextShow(); endShow(c) },
		"segments expired": func(*testCluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			c := startEmptyCluster(t, "", "edge-0", "edge-1")
			r, variant := c.relays["edge-1"], c.join("edge-0", "?rendition=low")[1]
			c.index, c.number = 4, firstNumber+4 // segments that no cache has
			endShow(c)
			proceed(c)
			c.beginRequest("edge-1", variant)
			r.advanceFeeds(endDelay)
			_, text := c.fetch(variant, http.StatusOK)
			count := len(uriPattern.FindAllString(text, -1))
			hasLastNumber := strings.Contains(text, fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", firstNumber+4-count))
			if count < 4 || !hasLastNumber || strings.Count(text, "#EXT-X-GAP") != count || !strings.HasSuffix(text, endTag) {
				t.Errorf("expected only gaps, up to number %d, and the end in\n%s", firstNumber+3, text)
			}
		})
	}
}

// A ticket has only the low 16 bits of its epoch, and each grant raises the epoch by a range.
func TestNewcomerLongAfterEndedShowsGetsThePresentOne(t *testing.T) {
	for _, grantCount := range []uint32{1, 130, 200} {
		t.Run(fmt.Sprint(grantCount), func(t *testing.T) {
			c := startEmptyCluster(t, "", "edge-0")
			for show := uint32(1); show <= 2; show++ {
				c.stream.RecordShowEnd(wire.ShowEnd{Show: show, LastSequence: segment.NewSequence(show, 3), Number: 50})
			}
			c.epoch = 2 + grantCount*auth.EpochRangeSize
			c.startNextShow()
			c.requireEpoch(c.join("edge-0", "?rendition=low")[0], c.epoch, false)
		})
	}
}
