//go:build video

package video

import (
	"slices"
	"testing"
	"time"
)

// stopVideo drops the pictures from 6.5 to 13.5 s of everySecond, and keeps ffmpeg from holding back the audio meanwhile.
const (
	everySecond = "-g 30 -sc_threshold 0 "
	stopVideo   = `-bsf:v noise=drop=between(n\,195\,404) -max_interleave_delta 100000 `
)

// ffmpeg must decode the generated pictures without a message, and each must equal the last keyframe.
func TestStoppedVideoRepeatsItsKeyframe(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	for stream, arguments := range map[string]string{
		"cavlc":     "-profile:v baseline",
		"cabac":     "-tune zerolatency -s 1280x720 -qp 40",
		"reordered": "-preset medium -crf 15",
	} {
		t.Run(stream, func(t *testing.T) {
			t.Parallel()
			path := encodeFile(t, "input.mp4", testPicture+testTone+encodeVideo+encodeAudio+everySecond+"-t 18 "+arguments)
			publishRTMP(stopVideo)(t, c, stream, path)
			input, _ := decodeFrames(t, path, 0)
			stored, _ := decodeStored(t, c.readEndedStream(t, stream), 0)
			const keyframeIndex, stoppedIndex, returnedIndex = 180, 195, 420
			repeats := stored[stoppedIndex : len(stored)-len(input)+returnedIndex]
			if len(repeats) < 60 || slices.ContainsFunc(repeats, func(picture frame) bool { return picture.hash != input[keyframeIndex].hash }) {
				t.Fatalf("expected 7 s of the picture %v, got %v", input[keyframeIndex], repeats)
			}
			const reorderedIndex = stoppedIndex - 4 // later pictures may be decoded after the stop
			checkFrames(t, "pictures", slices.Delete(stored, reorderedIndex, stoppedIndex+len(repeats)), slices.Delete(input, reorderedIndex, returnedIndex), true)
		})
	}
}

func testBrowsersPlayOnWhileVideoIsStopped(t *testing.T) {
	const stream = "stopped"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", testPicture+testTone+encodeVideo+encodeAudio+"-t 24 "+lowLatency)
	browsers := map[string]*page{"native": openPage(t, c.edgeURLs[0]+"/watch/"+stream), "hls.js": openPlayer(t, c, stream, playerKinds["hls"])}
	startProcess(t, newFFmpeg(formatCopy(path)+stopVideo+"-f flv", c.formatRTMPURL(t, stream)))
	for _, browser := range browsers {
		browser.waitForPlayback(t, 0.3)
	}
	start := time.Now()
	for _, browser := range browsers {
		browser.resetMeasurement(t)
	}
	for name, browser := range browsers {
		m := browser.waitForPlayback(t, 15)
		t.Logf("%s: %.1f s played in %.1f s, with %d stalls and %d frames", name, m.PlayedSeconds, time.Since(start).Seconds(), m.StallCount, m.FrameCount)
		if m.StallCount > 0 || m.FrameCount < 7*10+6*30 {
			t.Errorf("%s: expected no stall, and the full frame rate before and after the stop", name)
		}
	}
}
