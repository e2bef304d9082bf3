//go:build video

package video

import (
	"fmt"
	"testing"
	"time"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

func TestWatchPageOnASmallPhone(t *testing.T) {
	t.Parallel()
	const stream = "small"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", testPicture+testTone+"-t 4 -map 0 -map 0 -map 1 -s:v:0 160x90 -s:v:1 320x180 "+encodeVideo+encodeAudio+lowLatency)
	startProcess(t, newFFmpeg("-stream_loop -1 "+formatCopy(path)+fmp4Output, c.formatPostURL(t, stream)))
	p := openShopperPage(t, c.edgeURLs[0]+"/watch/"+stream+"/", "")
	p.waitForPlayback(t, 1)
	p.setScreen(t, 320, 568)
	p.clickControl(t, "prompt")
	p.waitForCondition(t, `quality.offsetWidth >= 60 && fullscreen.getBoundingClientRect().right <= 320`)
	p.saveScreenshot(t, "small-phone")

	requireNoError(t, chromedp.Do(p.ctx, chromedp.KeyEvent(" ")))
	p.waitForCondition(t, videoElement+".paused")
	requireNoError(t, chromedp.Do(p.ctx, chromedp.MouseClickXY(160, 200)))
	p.waitForCondition(t, "!"+videoElement+".paused")

	p.setScreen(t, 568, 320)
	_, err := c.Admin.PostCue(t.Context(), stream, []byte(`{"type":"product","title":"A kettle with a title that needs two lines","price":"9"}`))
	requireNoError(t, err)
	p.waitForCondition(t, `!card.hidden && card.getBoundingClientRect().right < innerWidth / 3`)
	p.saveScreenshot(t, "small-landscape")

	_, err = c.Admin.EndStream(t.Context(), stream, true)
	requireNoError(t, err)
	p.waitForCondition(t, "!"+videoElement+".checkVisibility({ visibilityProperty: true })")
}

func TestPlayerWithSoundPlaysOnAfterItsPageWasSuspended(t *testing.T) {
	t.Parallel()
	const stream = "suspended"
	library, err := loadHLSLibrary()
	requireNoError(t, err)
	c := startCluster(t, 1)
	startProcess(t, c.newPublishCommand(t, stream, "--clip"))
	for name, preamble := range map[string]string{"hls.js": string(library), "native": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := openShopperPage(t, serveHTML(t, fmt.Sprintf(hlsEmbedding, c.edgeURLs[0], stream)), preamble)
			p.waitForPlayback(t, 1)
			requireNoError(t, chromedp.Do(p.ctx, chromedp.MouseClickXY(10, 10)))
			p.waitForCondition(t, videoElement+".muted = false, true")
			for _, state := range []cdppage.SetWebLifecycleStateState{"frozen", "active"} {
				_, err := chromedp.Call(p.ctx, cdppage.SetWebLifecycleState, cdppage.SetWebLifecycleStateParams{State: state})
				requireNoError(t, err)
				time.Sleep(2 * time.Second)
			}
			// The page stays hidden, and so decodes no pictures.
			position := evaluateScript[float64](t, p, videoElement+".currentTime")
			p.waitForCondition(t, fmt.Sprintf(`!%s.paused && %[1]s.currentTime > %f && player.status.state === "live"`, videoElement, position+2))
		})
	}
}
