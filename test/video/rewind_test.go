//go:build video

package video

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
)

const (
	rewoundVideo = `document.querySelector("video.rewound")`
	cardTitle    = `document.getElementById("card-title").textContent`
)

// clickSeekBar taps the seek bar at share of its length.
func (p *page) clickSeekBar(t *testing.T, share float64) {
	t.Helper()
	p.waitForCondition(t,
		`(document.querySelector("main").click(), document.getElementById("track").checkVisibility())`)
	box := evaluateScript[struct{ X, Y, Width, Height float64 }](t, p,
		`document.querySelector(".marks").getBoundingClientRect().toJSON()`)
	requireNoError(t, chromedp.Do(p.ctx, chromedp.MouseClickXY(box.X+share*box.Width, box.Y+box.Height/2)))
}

func TestViewerRewindsAShowAndReturnsToLive(t *testing.T) {
	t.Parallel()
	const stream = "spring-sale"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4",
		testPicture+testTone+"-t 4 -s 360x640 -aspect 9:16 "+encodeVideo+encodeAudio+lowLatency)
	startProcess(t, newFFmpeg("-stream_loop -1 "+formatCopy(path)+fmp4Output, c.formatPostURL(t, stream)))
	token, err := c.SignToken(auth.ScopeReplay, stream)
	requireNoError(t, err)
	p := openShopperPage(t, c.edgeURLs[0]+"/watch/"+stream+"?rewind="+url.QueryEscape(token), "")
	for _, title := range []string{"Linen shirt", "Stoneware mug"} {
		p.resetMeasurement(t)
		p.waitForPlayback(t, 3)
		_, err := c.Admin.PostCue(t.Context(), stream,
			fmt.Appendf(nil, `{"type":"product","title":%q,"price":"$12.00"}`, title))
		requireNoError(t, err)
		p.waitForCondition(t, fmt.Sprintf("%s === %q", cardTitle, title))
	}
	p.waitForCondition(t,
		`(document.querySelector("main").click(), document.querySelectorAll(".marks i").length === 2)`)
	p.saveScreenshot(t, "rewind-live")

	// Every card that the recording shows is collected, since each lasts only a few seconds.
	evaluateScript[bool](t, p,
		`window.titles = new Set(), setInterval(() => `+rewoundVideo+` && titles.add(`+cardTitle+`), 20) > 0`)
	seekedAt := time.Now()
	p.clickSeekBar(t, 0)
	p.waitForCondition(t, rewoundVideo+"?.readyState >= 2")
	t.Logf("the first seek showed a picture within %v", time.Since(seekedAt))
	p.waitForCondition(t, `titles.has("Linen shirt")`)
	p.saveScreenshot(t, "rewind-behind")
	p.setScreen(t, 320, 568)
	p.saveScreenshot(t, "rewind-small")
	p.setScreen(t, phoneHeight, phoneWidth)
	p.saveScreenshot(t, "rewind-landscape")
	p.waitForCondition(t, `[...titles].join() === ",Linen shirt,Stoneware mug"`)
	p.clickControl(t, "go-live")
	p.waitForCondition(t,
		"!"+rewoundVideo+` && document.getElementById("live").checkVisibility() && `+cardTitle+` === "Stoneware mug"`)
	p.resetMeasurement(t)
	p.waitForPlayback(t, 1)

	stock := openShopPage(t, "")
	address := c.edgeURLs[0] + replay.FormatListPath(stream) + "/latest/" + replay.RewindName + "?token=" + token
	evaluateScript[bool](t, stock, fmt.Sprintf(`window.element = document.querySelector("video"), element.muted = true,
		window.stock = new Hls(), stock.loadSource(%q), stock.attachMedia(element), element.play().then(() => true)`, address))
	seekTime := evaluateScript[float64](t, stock, `new Promise((resolve) => {
		const start = performance.now();
		element.currentTime = 1;
		element.addEventListener("seeked", () => resolve(performance.now() - start));
	})`)
	t.Logf("a seek in hls.js showed a picture within %.0f ms", seekTime)
	duration := evaluateScript[float64](t, stock, "element.duration")
	stock.waitForCondition(t, fmt.Sprint("element.currentTime > 2 && element.duration > ", duration))
}
