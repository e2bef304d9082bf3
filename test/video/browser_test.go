//go:build video

package video

import (
	"context"
	_ "embed"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/test/internal/browser"
)

//go:embed probe.js
var probeScript string

// page is a headless Chromium of its own with one tab, since browsers throttle video in background tabs.
type page struct{ ctx context.Context }

// measurement is what probe.js has seen of the page's video element since the last reset.
type measurement struct {
	PlayedSeconds float64 // of media, from one presented frame to the next
	FrameCount    int     // presented
	// LongestFreezeSeconds is the longest time between two presented frames, of which the later follows the reset.
	LongestFreezeSeconds float64
	FrozenSeconds        float64 // the sum of such times over 0.3 s
	StallCount           int     // "waiting" events, which seeks cause too
	LatencySeconds       float64 // the worst, from the stamp in the picture; meaningful only with newCamera
	Heights              []int   // of the picture, in order of appearance
	Error                string
}

// openPage loads url, which must have a video element, and starts the probe. An uncaught exception fails the test.
func openPage(t *testing.T, url string) *page {
	t.Helper()
	p := newPage(t, "")
	p.navigate(t, url)
	return p
}

// newPage starts a browser that accepts the relays' certificate. preamble runs before the scripts of every page.
func newPage(t *testing.T, preamble string, options ...chromedp.ExecAllocatorOption) *page {
	t.Helper()
	p := &page{ctx: browser.OpenTab(t, append(options, chromedp.Flag("ignore-certificate-errors", true))...)}
	script := cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: playlistHookScript + preamble}
	_, err := chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, script)
	requireNoError(t, err)
	p.auditPlaylists(t)
	return p
}

// navigate loads url, which must have a video element, and starts the probe.
func (p *page) navigate(t *testing.T, url string) {
	t.Helper()
	requireNoError(t, chromedp.Do(p.ctx, chromedp.Navigate(url), chromedp.Evaluate[chromedp.Void](probeScript)))
}

// serveHTML serves html from an origin of its own, as a shop would, and returns its URL.
func serveHTML(t *testing.T, html string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		io.WriteString(w, html)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// evaluateScript returns the value of a JavaScript expression, awaited if it is a promise.
func evaluateScript[T any](t *testing.T, p *page, expression string) T {
	t.Helper()
	return browser.EvaluateScript[T](t, p.ctx, expression)
}

func (p *page) getMeasurement(t *testing.T) measurement {
	t.Helper()
	m := evaluateScript[measurement](t, p, "getMeasurement()")
	if m.Error != "" {
		t.Fatalf("the video element failed: %s", m.Error)
	}
	return m
}

func (p *page) resetMeasurement(t *testing.T) {
	evaluateScript[chromedp.Void](t, p, "resetMeasurement()")
}

// waitForPlayback returns the measurement once it covers seconds of playback.
func (p *page) waitForPlayback(t *testing.T, seconds float64) (m measurement) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Logf("measurement: %+v", m)
		}
	}()
	waitUntil(t, fmt.Sprintf("%g s have played", seconds), func() bool {
		m = p.getMeasurement(t)
		return m.PlayedSeconds >= seconds
	})
	return m
}
