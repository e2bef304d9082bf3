//go:build video && slow

package video

import (
	"testing"
	"time"
)

// A show of 2.7 Mbit/s has one viewer, on a link of 1.8 Mbit/s.
func TestLadderForASlowViewer(t *testing.T) {
	path := encodeFile(t, "input.mp4", sellerVideo)
	c := startCluster(t, 1, withTranscoder("ffmpeg", 1000))
	for _, kind := range []string{"hls", "native"} {
		c.startSeller(t, kind, path)
		link := startViewerLink(t, 1.8e6, 0)
		browser := openShopPage(t, "", link.listBrowserOptions()...)
		startedAt := time.Now()
		player := browser.startPlayer(t, c, kind, playerKinds[kind])
		waitUntil(t, "the show has a ladder", func() bool {
			epochs := c.readFirstHall(t, kind)
			return len(epochs[len(epochs)-1].broadcast.Renditions) > 1
		})
		t.Logf("%s: the ladder is stored after %v", kind, time.Since(startedAt))
		player.waitForCondition(t, "getMeasurement().heights.at(-1) < 1280")
		t.Logf("%s: a lower rendition plays after %v", kind, time.Since(startedAt))
	}
}
