//go:build video

package app

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/test/internal/browser"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const phoneWidth, phoneHeight = 390, 780

// page is a Chromium of its own, with a phone's screen and a fake camera.
type page struct {
	t   *testing.T
	tab context.Context
}

func openPage(t *testing.T, url string) page {
	tab := browser.OpenTab(t, chromedp.Flag("use-fake-device-for-media-stream", true),
		chromedp.Flag("use-fake-ui-for-media-stream", true), chromedp.Flag("allow-loopback-in-peer-connection", true),
		chromedp.Flag("hide-scrollbars", true))
	requireNoError(t, chromedp.Do(tab, chromedp.EmulateViewport(phoneWidth, phoneHeight)))
	requireNoError(t, chromedp.Do(tab, chromedp.Navigate(url)))
	return page{t, tab}
}

// runScript runs the body of an async function, in which $ is querySelector and $$ lists querySelectorAll.
func runScript[T any](p page, format string, arguments ...any) T {
	p.t.Helper()
	const wrapper = `(async ($, $$) => { %s })` +
		`((s) => document.querySelector(s), (s) => [...document.querySelectorAll(s)])`
	return browser.EvaluateScript[T](p.t, p.tab, fmt.Sprintf(wrapper, fmt.Sprintf(format, arguments...)))
}

// waitUntil polls a JavaScript expression as in runScript.
func (p page) waitUntil(format string, arguments ...any) {
	p.t.Helper()
	condition, isMet := fmt.Sprintf(format, arguments...), false
	defer func() {
		if !isMet {
			p.t.Logf("the page shows: %q", runScript[string](p, "return document.body.innerText"))
		}
	}()
	harness.WaitUntil(p.t, condition, func() bool { return runScript[bool](p, "return Boolean(%s)", condition) })
	isMet = true
}

// clickElement waits until the element of expression is visible and enabled.
func (p page) clickElement(expression string) {
	p.t.Helper()
	p.waitUntil("[%s].some((e) => e?.checkVisibility() && !e.disabled && (e.click(), true))", expression)
}

func (p page) saveScreenshot(name string) {
	p.t.Helper()
	image, err := chromedp.Run(p.tab, chromedp.CaptureScreenshot())
	requireNoError(p.t, err)
	requireNoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o644))
	if !runScript[bool](p, "return document.documentElement.scrollWidth <= innerWidth") {
		p.t.Errorf("%s is wider than the screen", name)
	}
}
