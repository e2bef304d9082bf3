//go:build video

package video

import (
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// Every kind of the product's player overflows instead of queueing, fires cues there, and returns.
func testPlayersOverflowToACDNAndReturn(t *testing.T) {
	const stream = "crowded"
	c := startCluster(t, 1, withSmallLinks)
	startProcess(t, newCamera(t, lowLatency+"-b:v 100k -f flv", c.formatRTMPURL(t, stream)+"&bitrate=600k"))
	closeViewers := c.fillWithViewers(t, stream)
	cdnURL := harness.StartCDN(t, c.edgeURLs).URL
	c.requireTokens(t, stream, map[string]string{"cdn_url": cdnURL})

	browsers := map[string]*page{}
	for kind, options := range playerKinds {
		options.Token = c.signPlayToken(t, stream)
		browsers[kind] = openPlayer(t, c, stream, options)
	}
	for _, browser := range browsers {
		browser.waitForPlayback(t, 3)
	}
	for _, browser := range browsers {
		browser.resetMeasurement(t)
	}
	ids := c.postCues(t, stream, 3)
	for kind, browser := range browsers {
		browser.waitForCue(t, ids[len(ids)-1])
		m := browser.getMeasurement(t)
		t.Logf("%s at the CDN: %+v", kind, m)
		if relay := browser.getObservation(t).Relay; relay != cdnURL || m.LongestFreezeSeconds > maxFailureFreeze {
			t.Errorf("%s plays from %s, expected the CDN and no freeze", kind, relay)
		}
	}

	closeViewers()
	for _, browser := range browsers {
		waitUntil(t, "the player has left the CDN", func() bool { return browser.getObservation(t).Relay != cdnURL })
	}
	ids = append(ids, c.postCue(t, stream, `{"hasReturned":true}`))
	for _, browser := range browsers {
		browser.waitForCue(t, ids[len(ids)-1])
	}
	stamps := c.findCueStamps(t, stream)
	for kind, browser := range browsers {
		t.Run(kind, func(t *testing.T) {
			m, observed := browser.getMeasurement(t), browser.getObservation(t)
			t.Logf("through the return: %+v", m)
			hasReturned := observed.Causes[0] == "overflow" && slices.Contains(observed.Causes, "return")
			if !hasReturned || slices.Contains(observed.States, "queued") || m.LongestFreezeSeconds > maxFailureFreeze {
				t.Errorf("expected an overflow and a return, with no queue and no freeze")
			}
			checkCues(t, observed.Cues, ids, stamps)
		})
	}
}
