//go:build video

package app

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"net/http"
	"net/url"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// clockSource has the gray level 4 T at T seconds, modulo 256.
const clockSource = "color=s=36x64:r=15,format=gray,geq='mod(4*T,256)',scale=360:640"

func decodeJPEG(t *testing.T, got answer) image.Image {
	t.Helper()
	picture, err := jpeg.Decode(bytes.NewReader(got.body))
	requireNoError(t, err)
	return picture
}

// readClock returns the seconds that a thumbnail of clockSource shows, and its capture time.
func readClock(t *testing.T, got answer) (float64, time.Time) {
	t.Helper()
	captureTime, err := time.Parse(time.RFC3339, got.Header.Get(replay.CaptureTimeHeader))
	requireNoError(t, err)
	return float64(color.GrayModel.Convert(decodeJPEG(t, got).At(20, 20)).(color.Gray).Y) / 4, captureTime
}

func TestPicturesFollowPolicyCutAndDeletion(t *testing.T) {
	t.Parallel()
	c, ctx := harness.StartCluster(t, 1, withFFmpeg("central")), t.Context()
	streamURL := getEdgeURL(c) + "/v1/streams/shop/"
	requireStatus(t, streamURL+"thumbnail.jpg", http.StatusNotFound)
	startEncoder(t, c, "shop", clockSource, "-g 15")

	live := waitForStatus(t, streamURL+"thumbnail.jpg", http.StatusOK)
	if caching := live.Header.Get("Cache-Control"); !strings.HasPrefix(caching, "public, max-age=") {
		t.Errorf("a public thumbnail has Cache-Control %q", caching)
	}
	for size, expected := range map[string]image.Point{"small": {180, 320}, "medium": {360, 640}, "large": {360, 640}} {
		got := requireStatus(t, streamURL+"thumbnail.jpg?size="+size, http.StatusOK)
		if actual := decodeJPEG(t, got).Bounds().Size(); actual != expected {
			t.Errorf("size %s has %v pixels, expected %v", size, actual, expected)
		}
	}
	probe := exec.Command("ffmpeg", strings.Fields("-v error -i - -f rawvideo -")...)
	probe.Stdin = bytes.NewReader(requireStatus(t, streamURL+"preview.mp4", http.StatusOK).body)
	if pixels, err := probe.Output(); err != nil || len(pixels) != 360*640*3/2 {
		t.Errorf("the preview decodes to %d bytes with the error %v, expected one picture", len(pixels), err)
	}
	if relays, err := c.Admin.ListStreamRelays(ctx, "shop"); err != nil || len(relays) > 0 {
		t.Errorf("the relays %v carry the stream for its pictures (error %v)", relays, err)
	}

	// A recording's picture is that of the requested time.
	replayToken := signToken(t, c, auth.ScopeReplay, "shop")
	showURL := streamURL + "recordings/" + replayToken + "/latest/thumbnail.jpg"
	first := requireStatus(t, showURL, http.StatusOK)
	if caching := first.Header.Get("Cache-Control"); caching != "no-store" {
		t.Errorf("the latest show, which can change, has Cache-Control %q", caching)
	}
	firstSeconds, start := readClock(t, first)
	laterQuery := "?time=" + url.QueryEscape(start.Add(3500*time.Millisecond).Format(time.RFC3339Nano))
	laterSeconds, _ := readClock(t, waitForStatus(t, showURL+laterQuery, http.StatusOK))
	if math.Abs(laterSeconds-firstSeconds-3) > 0.6 {
		t.Errorf("3.5 s after %.1f s the picture shows %.1f s, expected its keyframe", firstSeconds, laterSeconds)
	}
	request := admin.ClipRequest{Start: start.Add(2100 * time.Millisecond), End: start.Add(2900 * time.Millisecond)}
	clip, err := c.Admin.CreateClip(ctx, "shop", request)
	requireNoError(t, err)
	clipToken, err := c.GetKeys().SignClipToken("shop", clip.ID, time.Now(), time.Hour)
	requireNoError(t, err)
	clipURL := streamURL + "recordings/" + clipToken + "/clip-" + clip.ID + "/thumbnail.jpg"
	if seconds, _ := readClock(t, requireStatus(t, clipURL, http.StatusOK)); math.Abs(seconds-firstSeconds-2) > 0.6 {
		t.Errorf("the clip from 2 s shows %.1f s", seconds-firstSeconds)
	}
	requireStatus(t, clipURL+laterQuery, http.StatusNotFound)

	_, err = c.Admin.ChangePolicy(ctx, map[string]string{"playback": admin.PlaybackToken})
	requireNoError(t, err)
	waitForStatus(t, streamURL+"thumbnail.jpg", http.StatusUnauthorized)
	playQuery := "?token=" + signToken(t, c, auth.ScopePlay, "shop")
	for _, name := range []string{"thumbnail.jpg", "preview.mp4"} {
		requireStatus(t, streamURL+name+"?token="+signToken(t, c, auth.ScopePlay, "other"), http.StatusUnauthorized)
		got := requireStatus(t, streamURL+name+playQuery, http.StatusOK)
		if caching := got.Header.Get("Cache-Control"); !strings.HasPrefix(caching, "private") {
			t.Errorf("%s with a token has Cache-Control %q", name, caching)
		}
	}

	_, err = c.Admin.EndStream(ctx, "shop", true)
	requireNoError(t, err)
	waitForStatus(t, streamURL+"thumbnail.jpg"+playQuery, http.StatusNotFound)
	waitForStatus(t, streamURL+"preview.mp4"+playQuery, http.StatusNotFound)
	requireStatus(t, clipURL, http.StatusOK)

	_, err = c.Admin.DeleteRecordings(ctx, "shop")
	requireNoError(t, err)
	harness.WaitUntil(t, "both halls confirm the deletion", func() bool {
		deletion, err := c.Admin.GetDeletion(ctx, "shop")
		return err == nil && len(deletion.UnconfirmedOrigins) == 0
	})
	for _, deletedURL := range []string{clipURL, showURL, showURL + laterQuery} {
		requireStatus(t, deletedURL, http.StatusNotFound)
	}
}

func TestThumbnailAdvancesBetweenDistantKeyframes(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, 2, withFFmpeg("edge-1-2"))
	startEncoder(t, c, "shop", clockSource, "-g 420 -bf 2")
	thumbnailURL := getEdgeURL(c) + "/v1/streams/shop/thumbnail.jpg"
	firstSeconds, firstTime := readClock(t, waitForStatus(t, thumbnailURL, http.StatusOK))
	var seconds float64
	var captureTime time.Time
	harness.WaitUntil(t, "the thumbnail changes", func() bool {
		seconds, captureTime = readClock(t, waitForStatus(t, thumbnailURL, http.StatusOK))
		return !captureTime.Equal(firstTime)
	})
	if elapsed := captureTime.Sub(firstTime).Seconds(); math.Abs(seconds-firstSeconds-elapsed) > 0.7 {
		t.Errorf("the picture of %.1f s later shows %.1f s later", elapsed, seconds-firstSeconds)
	}
	t.Logf("the second picture is %.1f s after the first", seconds-firstSeconds)
}
