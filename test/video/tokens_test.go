//go:build video

package video

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
)

// signExpiringToken returns a play token, and the time from which relays refuse it.
func (c *testCluster) signExpiringToken(t *testing.T, stream string) (token string, refusedAt time.Time) {
	const lifetime, clockTolerance, remaining = 5 * time.Minute, time.Minute, 8 * time.Second
	token, err := c.GetKeys().SignToken(auth.ScopePlay, stream, time.Now().Add(remaining-lifetime-clockTolerance), lifetime)
	requireNoError(t, err)
	return token, time.Now().Add(remaining + time.Second)
}

// offlinePreamble fails every request, also those that are running, after setOffline(true).
const offlinePreamble = `{
	const originalFetch = fetch;
	let controller = new AbortController();
	window.setOffline = (isOffline) => (isOffline ? controller.abort() : (controller = new AbortController()), true);
	window.fetch = (url, options) =>
		originalFetch(url, { ...options, signal: AbortSignal.any([options.signal, controller.signal]) });
}`

func TestViewerOutlivesItsToken(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, requirePlaybackToken)
	for _, kind := range []string{"native", "hls"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			stream, options, browser := kind, playerKinds[kind], openShopPage(t, offlinePreamble)
			var refusedAt time.Time
			options.Token, refusedAt = c.signExpiringToken(t, stream)
			browser.startPlayer(t, c, stream, options).waitForState(t, "offline")
			time.Sleep(time.Until(refusedAt) + 2*time.Second)
			startProcess(t, c.newPublishCommand(t, stream, "--clip"))
			browser.waitForPlayback(t, 2)

			evaluateScript[bool](t, browser, "setOffline(true)")
			browser.waitForState(t, "connecting")
			time.Sleep(17 * time.Second) // the relay forgets the session
			evaluateScript[bool](t, browser, "setOffline(false)")
			browser.resetMeasurement(t)
			browser.waitForPlayback(t, 4)
			browser.acceptFatalError(t)

			_, err := c.Admin.EndStream(t.Context(), stream, false)
			requireNoError(t, err)
			browser.waitForState(t, "ended")
			time.Sleep(5 * time.Second) // the player asks for the next show, and is refused
			browser.waitForCondition(t, `player.status.state === "ended" && !observed.states.includes("error")`)
		})
	}
}

func TestQueuedViewerOutlivesItsToken(t *testing.T) {
	t.Parallel()
	const stream = "crowded"
	c, closeViewers := startFullCluster(t, stream)
	c.requireTokens(t, stream, map[string]string{})
	var browsers []*page
	var refusedAt time.Time
	for _, kind := range []string{"native", "hls"} {
		options, browser := playerKinds[kind], openShopPage(t, "")
		options.Token, refusedAt = c.signExpiringToken(t, stream)
		browser.startPlayer(t, c, stream, options).waitForState(t, "queued")
		browsers = append(browsers, browser)
	}
	time.Sleep(time.Until(refusedAt))
	closeViewers()
	for _, browser := range browsers {
		browser.waitForPlayback(t, 1)
	}
}

// requireTokens changes the policy, with further settings, and waits until the first edge applies it.
func (c *testCluster) requireTokens(t *testing.T, stream string, settings map[string]string) {
	settings["playback"] = "token"
	_, err := c.Admin.ChangePolicy(t.Context(), settings)
	requireNoError(t, err)
	waitUntil(t, "the edge has the policy", func() bool {
		status, _ := fetchURL(t, fmt.Sprintf("%s/v1/streams/%s/index.m3u8?pin=1", c.edgeURLs[0], stream))
		return status == http.StatusUnauthorized
	})
}
