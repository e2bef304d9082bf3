//go:build video

package video

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

// constantLadder has the heights 90, 136 and 180, at constant bitrates of 300 and 900 kbit/s and 2 Mbit/s.
const constantLadder = testPicture + testTone + "-t 4 -map 0 -map 0 -map 0 -map 1 -s:v:0 160x90 -s:v:1 240x136 " +
	encodeVideo + encodeAudio + lowLatency + "-x264-params nal-hrd=cbr -b:v:0 300k -maxrate:v:0 300k -bufsize:v:0 300k " +
	"-b:v:1 900k -maxrate:v:1 900k -bufsize:v:1 900k -b:v:2 2M -maxrate:v:2 2M -bufsize:v:2 2M "

// waitForHeight waits until the latest presented frame has height.
func (p *page) waitForHeight(t *testing.T, height int) {
	t.Helper()
	p.waitForCondition(t, fmt.Sprint("getMeasurement().heights.at(-1) === ", height))
}

func testPlayerOnAPhonesLink(t *testing.T) {
	const stream = "ladder"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", constantLadder)
	startProcess(t, newFFmpeg("-stream_loop -1 "+formatCopy(path)+fmp4Output, c.formatPostURL(t, stream)))
	c.waitForJoin(t, stream)

	const maxFrozenSeconds = 3
	for _, kind := range []string{"native", "hls", "hls-realtime"} {
		t.Run(kind+" falls to 600 kbit", func(t *testing.T) {
			t.Parallel()
			link := startViewerLink(t, 10e6, 40*time.Millisecond)
			browser := openShopPage(t, "", link.listBrowserOptions()...)
			browser.startPlayer(t, c, stream, playerKinds[kind]).waitForPlayback(t, 10)
			browser.resetMeasurement(t)
			link.setBitrate(600e3)
			m := browser.waitForPlayback(t, 14)
			t.Logf("after the fall: %+v", m)
			if m.FrozenSeconds > maxFrozenSeconds || m.Heights[0] != 180 || m.Heights[len(m.Heights)-1] != 90 {
				t.Errorf("expected a step from the height 180 to 90, with at most %d s of frozen picture", maxFrozenSeconds)
			}
			link.setBitrate(20e6)
			browser.waitForPlayback(t, 30) // about the time for which the player stays low
			browser.resetMeasurement(t)
			browser.waitForHeight(t, 180)
			if m := browser.waitForPlayback(t, browser.getMeasurement(t).PlayedSeconds+2); m.LongestFreezeSeconds > 1 {
				t.Errorf("the step up froze the picture for %.2f s", m.LongestFreezeSeconds)
			}
		})
	}

	t.Run("hls-realtime at a round trip of 250 ms", func(t *testing.T) {
		t.Parallel()
		browser := openShopPage(t, "", startViewerLink(t, 10e6, 250*time.Millisecond).listBrowserOptions()...)
		browser.startPlayer(t, c, stream, playerKinds["hls-realtime"]).waitForPlayback(t, 15)
		browser.resetMeasurement(t)
		m := browser.waitForPlayback(t, 15)
		if t.Logf("%+v", m); m.LongestFreezeSeconds > 0.5 || !slices.Equal(m.Heights, []int{180}) {
			t.Error("expected the highest rendition, and no freeze over 0.5 s")
		}
	})
}

// A session's first list of variants has only the seller's own rendition.
func TestHLSViewerStepsDownToALaterLadder(t *testing.T) {
	t.Parallel()
	const stream = "later-ladder"
	c := startCluster(t, 1, withTranscoder("ffmpeg", 1000))
	c.startSeller(t, stream, encodeFile(t, "input.mp4", sellerVideo))
	link := startViewerLink(t, 100e6, 0)
	browser := openShopPage(t, "", link.listBrowserOptions()...)
	browser.startPlayer(t, c, stream, playerKinds["hls"]).waitForHeight(t, 1280)
	c.announceSale(t, stream)
	c.waitForRenditions(t, stream, 3)
	link.setBitrate(1e6)
	browser.waitForCondition(t, "getMeasurement().heights.at(-1) < 1280")
}

// webKitPreamble stops the picture for 300 ms at each change of the rate, and sets the device's clock a minute ahead.
const webKitPreamble = `{
	const { get, set } = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, "playbackRate");
	let rate = 1, timer = 0;
	window.changeCount = 0;
	Object.defineProperty(HTMLMediaElement.prototype, "playbackRate", { get: () => rate, set(value) {
		changeCount++;
		rate = value;
		set.call(this, 0);
		clearTimeout(timer);
		timer = setTimeout(() => set.call(this, rate), 300);
	} });
	const { now } = Date;
	Date.now = () => now() + 60_000;
}`

func testPlayerOnAPhone(t *testing.T) {
	streams := []string{"first", "second"}
	c := startCluster(t, 1)
	for _, stream := range streams {
		startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, stream)))
		c.waitForJoin(t, stream)
	}

	for _, kind := range []string{"native", "native-realtime", "hls"} {
		t.Run(kind+" with WebKit's pauses and a wrong clock", func(t *testing.T) {
			t.Parallel()
			browser := openShopPage(t, webKitPreamble).startPlayer(t, c, streams[0], playerKinds[kind])
			browser.waitForPlayback(t, 25)
			const maxChangeCount, maxErrorSeconds = 4, 0.25
			changeCount := evaluateScript[int](t, browser, "changeCount")
			latencies := evaluateScript[[]float64](t, browser, "[player.getLatency(), readLatency()]")
			stated, actual := latencies[0], latencies[1]
			t.Logf("%d changes of rate; the stated delay is %.2f s, and the real %.2f s", changeCount, stated, actual)
			if changeCount > maxChangeCount || math.Abs(stated-actual) > maxErrorSeconds || actual > maxLatencySeconds {
				t.Errorf("expected at most %d changes, and an error of at most %g s", maxChangeCount, maxErrorSeconds)
			}
		})
	}

	for _, kind := range []string{"native", "hls"} {
		t.Run(kind+" swipes", func(t *testing.T) {
			t.Parallel()
			browser := openPlayer(t, c, streams[0], playerKinds[kind])
			browser.waitForPlayback(t, 1)
			var durations []time.Duration
			// The swipes fall on every phase of the keyframe interval.
			for index := range 12 {
				time.Sleep(time.Duration(index) * 170 * time.Millisecond)
				start := time.Now()
				evaluateScript[bool](t, browser, fmt.Sprintf(`new Promise((resolve) => {
					player.setStream(%q);
					%s.addEventListener("loadeddata", () => (resetMeasurement(), resolve(true)), { once: true });
				})`, streams[(index+1)%2], videoElement))
				browser.waitForCondition(t, "getMeasurement().frameCount >= 4")
				durations = append(durations, time.Since(start).Round(10*time.Millisecond))
			}
			browser.checkPreloadedSwipe(t, streams[1])
			if t.Logf("from each swipe until motion: %v", durations); slices.Max(durations) > time.Second {
				t.Error("expected motion within 1 s of each swipe")
			}
		})
	}
}

// checkPreloadedSwipe swipes to stream once its preload has had time to start, and waits until it plays.
func (p *page) checkPreloadedSwipe(t *testing.T, stream string) {
	t.Helper()
	evaluateScript[bool](t, p, fmt.Sprintf("player.preloadStream(%q), resetMeasurement(), true", stream))
	p.waitForPlayback(t, 1)
	evaluateScript[bool](t, p, fmt.Sprintf("player.setStream(%q), resetMeasurement(), true", stream))
	p.waitForCondition(t, `player.status.state === "live" && getMeasurement().frameCount >= 45`)
}

// The pause is longer than a playlist, and than what hls.js buffers.
func TestPlayerReturnsToLiveAfterALongPause(t *testing.T) {
	t.Parallel()
	const stream = "paused"
	c := startCluster(t, 1)
	startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, stream)))
	browsers := []*page{openPlayer(t, c, stream, playerKinds["native"]), openPlayer(t, c, stream, playerKinds["hls"])}
	for _, browser := range browsers {
		browser.waitForPlayback(t, 1)
		evaluateScript[bool](t, browser, videoElement+".pause(), true")
	}
	time.Sleep(45 * time.Second)
	for _, browser := range browsers {
		evaluateScript[bool](t, browser, videoElement+".play(), true")
		start := time.Now()
		browser.waitForCondition(t, fmt.Sprint(`player.status.state === "live" && readLatency() < `, maxLatencySeconds))
		t.Logf("live again after %v", time.Since(start))
		browser.resetMeasurement(t)
		browser.waitForPlayback(t, 2)
	}
}
