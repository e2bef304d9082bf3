//go:build video

package dashboard

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/test/internal/browser"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const pageWidth = 1440

func TestMain(m *testing.M) { harness.RunTests(m) }

type page struct {
	t   *testing.T
	tab context.Context
}

func openPage(t *testing.T, url string) page {
	tab := browser.OpenTab(t, chromedp.WindowSize(pageWidth, 900), chromedp.Flag("hide-scrollbars", true))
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

func (p page) saveScreenshot(name string) {
	image, err := chromedp.Run(p.tab, chromedp.FullScreenshot(100))
	harness.RequireNoError(p.t, err)
	harness.RequireNoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o644))
}
