package hls

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist/conformance"
	"github.com/vokalo-live/vokalo/internal/segment"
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
