package hls

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist/conformance"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// reconnectEncoder publishes four segments of an input whose numbers begin two below the next one.
func (c *testCluster) reconnectEncoder() {
	c.show = 1
	c.setBroadcast(8*testSegmentSize, 16*testSegmentSize)
	c.number, c.discontinuity, c.start = c.number-2, c.discontinuity+1, c.start.Add(2*time.Second)
	c.publish(3)
	time.Sleep(timing.NominalSegmentDuration) // exceeds timing.HoleTimeout
	c.publish(1)
}

// requireSourceNumbers requires that the playlist at address ends with the newest segment, under the number in its payload.
func (c *testCluster) requireSourceNumbers(address string) {
	c.t.Helper()
	_, text := c.fetch(address, http.StatusOK)
	firstTag := fmt.Sprintf("#EXT-X-MEDIA-SEQUENCE:%d\n", c.number-uint64(strings.Count(text, "#EXTINF")))
	lastURI := fmt.Sprintf("%d.m4s\n", uint64(segment.NewSequence(c.epoch, c.index-1)))
	if !strings.Contains(text, firstTag) || !strings.HasSuffix(text, lastURI) {
		c.t.Errorf("expected %q and %q in\n%s", firstTag, lastURI, text)
	}
}

func TestPlayerWithOtherPathwaysSeesOnlyTheSourceNumbers(t *testing.T) {
	c := startCluster(t, "", "edge-0", "edge-1")
	c.userAgent = "Lavf/60"
	basicVariant := c.join("edge-0", "?rendition=low")[0]
	c.userAgent = ""
	variants := c.join("edge-0", "?rendition=low")
	c.play(basicVariant, "edge-0", 0)
	c.play(variants[0], "edge-0", 0)
	c.reconnectEncoder()
	c.fetch(variants[0], http.StatusGone)
	c.checker = conformance.NewChecker() // the variant has ended
	c.requireSourceNumbers(variants[1])
	c.requireSourceNumbers(variants[0])
	c.requireSourceNumbers(c.join("edge-0", "?rendition=low")[0])
	c.play(basicVariant, "edge-0", 0)
}

func TestCDNSeesOnlyTheSourceNumbers(t *testing.T) {
	c, _ := startFullCluster(t)
	variant := c.join("edge-0", "")[1]
	c.play(variant, "edge-0", 1)
	c.reconnectEncoder()
	c.requireHint(variant)
	c.checker = conformance.NewChecker() // the source's numbers have fallen
	c.requireSourceNumbers(variant)
}

// listDiscontinuityNumbers returns the discontinuity numbers in a media playlist, by media sequence number.
func listDiscontinuityNumbers(text string) map[uint64]uint64 {
	var media, discontinuity uint64
	numbers := map[uint64]uint64{}
	for line := range strings.Lines(text) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); name {
		case "#EXT-X-MEDIA-SEQUENCE":
			media, _ = strconv.ParseUint(value, 10, 64)
		case "#EXT-X-DISCONTINUITY-SEQUENCE":
			discontinuity, _ = strconv.ParseUint(value, 10, 64)
		case "#EXT-X-DISCONTINUITY":
			discontinuity++
		case "#EXTINF":
			numbers[media] = discontinuity
			media++
		}
	}
	return numbers
}

func TestLeadingGapsHaveTheDiscontinuityNumbersOfTheirEpochs(t *testing.T) {
	for _, test := range []struct {
		name                                         string
		epoch, show, previousEpoch, firstCachedIndex uint32
		previousName                                 string // of the previous epoch's rendition
		previousDiscontinuity, discontinuity         uint64
	}{
		{"reconnect, with the epoch's first segment", 2, 1, 1, 0, "low", 1, 2},
		{"reconnect, without the first segment", 2, 1, 1, 1, "low", 1, 2},
		{"reconnect that the status does not name", 2, 1, 0, 3, "", 1, 2},
		{"change of ladder after a reopening", 3, 1, 2, 2, "source", 1, 2},
		{"reopening on the same timeline", 2, 1, 1, 2, "low", 1, 1},
		{"upgrade from the lowest rendition", 3, 2, 2, 2, "low", 2, 2},
		{"first epoch of a show", 2, 2, 0, 2, "", 2, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := startEmptyCluster(t, "", "edge-0")
			status := c.stream.GetStatus()
			status.Broadcast.Epoch, status.Show = test.epoch, test.show
			if test.previousEpoch != 0 {
				status.Previous = status.Broadcast
				status.Previous.Epoch, status.Previous.Renditions = test.previousEpoch, slices.Clone(status.Broadcast.Renditions)
				status.Previous.Renditions[0].Name = test.previousName
				if strings.HasPrefix(test.name, "upgrade") {
					status.Previous.Renditions = status.Previous.Renditions[:1]
				}
			}
			c.stream.SetStatus(status)
			c.epoch, c.index, c.discontinuity = test.epoch, test.firstCachedIndex, test.discontinuity
			epochStart := c.number - uint64(c.index)
			storedDiscontinuity := test.previousDiscontinuity
			if test.show == test.epoch { // that of an earlier show
				storedDiscontinuity--
			}
			c.stream.MergeTimeline([]timeline.Entry{{
				FirstSequence: segment.NewSequence(test.epoch-1, 0),
				Position:      timeline.Position{Number: 1, Discontinuity: storedDiscontinuity},
			}, {
				FirstSequence: segment.NewSequence(test.epoch, 0),
				Position:      timeline.Position{Number: epochStart, Discontinuity: test.discontinuity},
			}})
			c.publish(4)
			ticket := claim{canFailOver: true, issuedAt: time.Now().Add(-time.Minute)}.signTicket(c.keys, "shop")
			_, text := c.fetch(formatPlaylistURL(c.relays["edge-0"].url, "shop", sessionName{ticket: ticket}, 0), http.StatusOK)
			numbers := listDiscontinuityNumbers(text)
			if _, isListed := numbers[epochStart-1]; !isListed {
				t.Fatalf("expected a gap with number %d in\n%s", epochStart-1, text)
			}
			for media, actual := range numbers {
				expected := test.discontinuity
				if media < epochStart {
					expected = test.previousDiscontinuity
				}
				if actual != expected {
					t.Fatalf("segment %d has discontinuity number %d, expected %d, in\n%s", media, actual, expected, text)
				}
			}
			if initURI := fmt.Sprintf(`"%d.mp4"`, test.discontinuity); strings.Count(text, initURI) != strings.Count(text, "#EXT-X-MAP") {
				t.Errorf("expected no initialization segment but %s in\n%s", initURI, text)
			}
		})
	}
}
