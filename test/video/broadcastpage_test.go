//go:build video

package video

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/web/player"
)

// smallCameraScript keeps the encoder cheap, and records the relay of the latest status that says "live".
const smallCameraScript = `{
	const { mediaDevices } = navigator;
	const getUserMedia = mediaDevices?.getUserMedia.bind(mediaDevices);
	if (mediaDevices) {
		mediaDevices.getUserMedia = ({ audio, video }) =>
			getUserMedia({ audio, video: video && { ...video, width: 320, height: 180 } });
	}
	const parseBody = Response.prototype.json;
	Response.prototype.json = async function () {
		const body = await parseBody.call(this);
		if (body.state === "live") {
			globalThis.liveRelay = new URL(this.url).origin;
		}
		return body;
	};
}`

// openBroadcastPage gives the browser two fake cameras. permission is "allow" or "deny".
func openBroadcastPage(t *testing.T, relayURL, stream, token, permission string) *page {
	t.Helper()
	seller := newPage(t, smallCameraScript, chromedp.Flag("use-fake-device-for-media-stream", "device-count=2"),
		chromedp.Flag("use-fake-ui-for-media-stream", permission), chromedp.Flag("allow-loopback-in-peer-connection", true))
	seller.navigate(t, relayURL+player.FormatBroadcastPath(stream)+"#token="+token)
	return seller
}

func (p *page) pressButton(t *testing.T, id string) {
	t.Helper()
	p.waitForCondition(t, fmt.Sprintf("!document.getElementById(%q).disabled", id))
	evaluateScript[chromedp.Void](t, p, fmt.Sprintf("document.getElementById(%q).click()", id))
}

// waitUntilLive returns the relay through which the page is live, which is none of formerRelays.
func (p *page) waitUntilLive(t *testing.T, formerRelays ...string) (relayURL string) {
	t.Helper()
	waitUntil(t, "the page is live through another relay", func() bool {
		relayURL = evaluateScript[string](t, p, `document.getElementById("live").hidden ? "" : globalThis.liveRelay ?? ""`)
		return relayURL != "" && !slices.Contains(formerRelays, relayURL)
	})
	return relayURL
}

func TestBroadcastPageGoesLiveWithSound(t *testing.T) {
	t.Parallel()
	const stream = "camera"
	c := startCluster(t, 1)
	seller := openBroadcastPage(t, c.ingestURL, stream, c.signPublishToken(t, stream), "allow")
	seller.pressButton(t, "start")
	seller.waitUntilLive(t)
	for _, kind := range []string{"native", "hls"} {
		t.Run(kind, func(t *testing.T) {
			viewer := openPlayer(t, c, stream, playerKinds[kind])
			viewer.waitForPlayback(t, 2)
			viewer.waitForSound(t)
			seller.waitForCondition(t, `parseInt(document.getElementById("viewers").textContent) > 0`)
			viewer.acceptFatalError(t) // a stall of the machine may cause one
		})
	}
	const getTrack = `document.querySelector("video").srcObject.get%sTracks()[0]`
	seller.pressButton(t, "mute")
	seller.waitForCondition(t, fmt.Sprintf(getTrack+".enabled === false", "Audio"))
	evaluateScript[bool](t, seller, `((menu) => (menu.selectedIndex = 1, menu.dispatchEvent(new Event("change"))))(
		document.getElementById("camera"))`)
	seller.waitForCondition(t, fmt.Sprintf(getTrack+`?.label === "fake_device_1"`, "Video"))
	seller.waitForCondition(t, `/connection · .* \d+p/.test(document.getElementById("uplink").textContent)`)
	seller.pressButton(t, "start")
	waitForStatus(t, seller, "Your broadcast has ended.")
	epochs := c.readEndedStream(t, stream)
	if codecs := epochs[0].broadcast.Renditions[0].Codecs; !strings.HasSuffix(codecs, ",opus") {
		t.Errorf("got the codecs %q, expected Opus", codecs)
	}
	options := playerOptions{Token: c.signReplayToken(t, stream), Replay: "latest"}
	viewer := openPlayer(t, c, stream, options)
	viewer.waitForSound(t)
}

func TestBroadcastPageLeavesADrainingRelayAndADeadOne(t *testing.T) {
	t.Parallel()
	const stream = "moving"
	c := startCluster(t, 2)
	seller := openBroadcastPage(t, c.ingestURL, stream, c.signPublishToken(t, stream), "allow")
	seller.pressButton(t, "start")
	first := seller.waitUntilLive(t)
	c.drainNode(t, c.findRelay(t, first))
	second := seller.waitUntilLive(t, first)
	c.findRelay(t, second).Kill()
	seller.waitUntilLive(t, first, second)
	earlierDuration := c.sumStoredDuration(t, stream)
	waitUntil(t, "the third relay has stored media", func() bool {
		return c.sumStoredDuration(t, stream) > earlierDuration+2*time.Second
	})
}

func TestBroadcastPageExplainsWhyItIsNotLive(t *testing.T) {
	t.Parallel()
	const stream = "refused"
	c := startCluster(t, 1)
	seller := openBroadcastPage(t, c.ingestURL, stream, c.signPublishToken(t, "other"), "allow")
	seller.pressButton(t, "start")
	waitForStatus(t, seller, "This link is wrong or has expired.")
	seller.navigate(t, c.ingestURL+player.FormatBroadcastPath("another"))
	waitForStatus(t, seller, "This link has no publish token.")
	blocked := openBroadcastPage(t, c.ingestURL, stream, c.signPublishToken(t, stream), "deny")
	waitForStatus(t, blocked, "The camera or microphone is blocked.")
}
