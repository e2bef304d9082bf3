//go:build video

package dashboard

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/test/internal/browser"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const (
	pageWidth, pageHeight   = 1440, 900
	phoneWidth, phoneHeight = 375, 667
)

func TestMain(m *testing.M) { harness.RunTests(m) }

type page struct {
	t   *testing.T
	tab context.Context
}

func openPage(t *testing.T, url string) page {
	tab := browser.OpenTab(t, chromedp.WindowSize(pageWidth, pageHeight), chromedp.Flag("hide-scrollbars", true))
	harness.RequireNoError(t, chromedp.Do(tab, chromedp.Navigate(url)))
	return page{t, tab}
}

// waitForText waits until the visible text of the element id matches pattern.
func (p page) waitForText(id, pattern string) {
	p.t.Helper()
	var text string
	defer func() {
		if p.t.Failed() {
			p.t.Logf("text of #%s: %q", id, text)
		}
	}()
	harness.WaitUntil(p.t, fmt.Sprintf("#%s matches %s", id, pattern), func() bool {
		text = browser.EvaluateScript[string](p.t, p.tab, fmt.Sprintf("[document.getElementById(%q)].map((e) => e?.checkVisibility() ? e.innerText : '')[0]", id))
		return regexp.MustCompile(pattern).MatchString(text)
	})
}

// requireTrue fails the test unless the JavaScript expression is true.
func (p page) requireTrue(expression string) {
	p.t.Helper()
	if !browser.EvaluateScript[bool](p.t, p.tab, expression) {
		p.t.Errorf("%s is false", expression)
	}
}

func (p page) submitInput(id, value string) {
	browser.EvaluateScript[chromedp.Void](p.t, p.tab, fmt.Sprintf("{ const input = document.getElementById(%q); input.value = %q; input.form.requestSubmit(); }", id, value))
}

func (p page) setInput(id, value string) {
	browser.EvaluateScript[chromedp.Void](p.t, p.tab, fmt.Sprintf(
		"{ const input = document.getElementById(%q); input.value = %q; input.dispatchEvent(new Event('input', {bubbles: true})); }", id, value))
}

// clickElement clicks with the mouse on the element that expression gives, once it exists. A poll's answer can move
// the element between the measurement and the click. The page does not see such a click, and the element is measured again.
func (p page) clickElement(expression string) {
	p.t.Helper()
	harness.WaitUntil(p.t, expression+" is visible and receives a click", func() bool {
		point := browser.EvaluateScript[[]float64](p.t, p.tab, fmt.Sprintf(`[%[1]s].filter((e) => e?.checkVisibility()).flatMap((e) => {
			globalThis.isClicked = Boolean(e.disabled); // a disabled control has no click event
			globalThis.clickFilter = new AbortController();
			addEventListener("click", (event) => {
				globalThis.isClicked ||= Boolean((%[1]s)?.contains(event.target));
				if (!isClicked) {
					event.preventDefault();
					event.stopImmediatePropagation();
				}
			}, {capture: true, signal: clickFilter.signal});
			e.scrollIntoView({block: "center"});
			const box = e.getBoundingClientRect();
			return [box.x + box.width / 2, box.y + box.height / 2];
		})`, expression))
		if len(point) != 2 {
			return false
		}
		harness.RequireNoError(p.t, chromedp.Do(p.tab, chromedp.MouseClickXY(point[0], point[1])))
		isClicked := browser.EvaluateScript[bool](p.t, p.tab, "clickFilter.abort(), isClicked")
		if !isClicked {
			p.t.Logf("the click at %v missed %s", point, expression)
		}
		return isClicked
	})
}

func (p page) clickButton(parentID, label string) {
	p.t.Helper()
	p.clickElement(fmt.Sprintf("[...document.querySelectorAll('#%s button')].find((button) => button.textContent === %q)", parentID, label))
}

func (p page) setViewport(width, height int64) {
	harness.RequireNoError(p.t, chromedp.Do(p.tab, chromedp.EmulateViewport(width, height)))
}

func (p page) setTimeZone(name string) {
	_, err := chromedp.Call(p.tab, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: name})
	harness.RequireNoError(p.t, err)
}

// requireNoOverflow fails the test if the page or a panel is wider than its box.
func (p page) requireNoOverflow() {
	p.t.Helper()
	p.requireTrue("[document.documentElement, ...document.querySelectorAll('.panel, .problem, #sales')].every((e) => e.scrollWidth <= e.clientWidth)")
}

func (p page) saveScreenshot(name string) {
	image, err := chromedp.Run(p.tab, chromedp.FullScreenshot(100))
	harness.RequireNoError(p.t, err)
	harness.RequireNoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o644))
}
