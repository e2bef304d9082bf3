//go:build video

package video

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	standardInput = testPicture + testTone + "-t 8 " + encodeVideo + encodeAudio + lowLatency + "-b:v 300k "
	ladderInput   = testPicture + testTone + "-t 8 -map 0 -map 0 -map 0 -map 1 -s:v:0 160x90 -s:v:1 256x144 -b:v:0 100k -b:v:1 200k -b:v:2 300k " + encodeVideo + encodeAudio + lowLatency
	// A still picture, and from 3 s noise that needs many times its bitrate.
	growingInput = "-f lavfi -i color=size=320x180:rate=30,noise=alls=40:allf=t:enable=gte(t\\,3) " + testTone + "-t 9 " + encodeVideo + encodeAudio + "-crf 30 "
)

// publishFunc sends the files at paths as one stream, and returns when the input has ended.
type publishFunc func(t *testing.T, c *testCluster, stream string, paths ...string)

// inputCase is one kind of input by one route.
type inputCase struct {
	name    string
	inputs  []string // arguments that encode each file
	publish publishFunc

	renditions []string // of the last epoch
	epochCount int
	retimed    bool  // timestamps are not expected to survive
	heights    []int // that the browser must show
}

func formatCopy(path string) string { return "-re -i " + path + " -map 0 -c copy " }

// publishRTMP inserts options before the output.
func publishRTMP(options string) publishFunc {
	return func(t *testing.T, c *testCluster, stream string, paths ...string) {
		for _, path := range paths {
			runFFmpeg(t, newFFmpeg(formatCopy(path)+options+" -f flv", c.formatRTMPURL(t, stream)))
		}
	}
}

// publishSRT inserts options before the output.
func publishSRT(options string) publishFunc {
	return func(t *testing.T, c *testCluster, stream string, paths ...string) {
		runFFmpeg(t, newFFmpeg(formatCopy(paths[0])+options+" -f mpegts", c.formatSRTURL(t, stream)))
	}
}

func publishWithLowOverride(t *testing.T, c *testCluster, stream string, paths ...string) {
	runFFmpeg(t, newFFmpeg(formatCopy(paths[0])+"-f flv", c.formatRTMPURL(t, stream)+"&bitrate=220k"))
}

func newMultitrackFFmpeg(t *testing.T, arguments, output string) *exec.Cmd {
	command := newFFmpeg(arguments, output)
	var err error
	command.Path, err = findMultitrackFFmpeg()
	requireNoError(t, err)
	return command
}

func publishMultitrack(t *testing.T, c *testCluster, stream string, paths ...string) {
	runFFmpeg(t, newMultitrackFFmpeg(t, formatCopy(paths[0])+"-f flv", c.formatRTMPURL(t, stream)))
}

func publishPost(output string) publishFunc {
	return func(t *testing.T, c *testCluster, stream string, paths ...string) {
		runFFmpeg(t, newFFmpeg(formatCopy(paths[0])+output+" -send_expect_100 1", c.formatPostURL(t, stream)))
	}
}

// publishConcatenated joins the files in one RTMP connection, with parameter sets only in the keyframes.
func publishConcatenated(t *testing.T, c *testCluster, stream string, paths ...string) {
	list := filepath.Join(filepath.Dir(paths[0]), "list.txt")
	requireNoError(t, os.WriteFile(list, []byte("file "+strings.Join(paths, "\nfile ")), 0o600))
	runFFmpeg(t, newFFmpeg("-f concat -safe 0 "+formatCopy(list)+"-f flv", c.formatRTMPURL(t, stream)))
}

func publishStandardInput(t *testing.T, c *testCluster, stream string, paths ...string) {
	requireNoError(t, c.startPipeline(t, stream, newFFmpeg(formatCopy(paths[0])+fmp4Output, "-")).waitForExit(t))
}

// publishFile joins the files' fragmented forms, so each starts again at time 0 with a moov box of its own.
func publishFile(t *testing.T, c *testCluster, stream string, paths ...string) {
	var content []byte
	for _, path := range paths {
		content = append(content, runFFmpeg(t, newFFmpeg("-i "+path+" -map 0 -c copy "+fmp4Output, "-"))...)
	}
	path := filepath.Join(t.TempDir(), "fragmented.mp4")
	requireNoError(t, os.WriteFile(path, content, 0o600))
	requireNoError(t, startProcess(t, c.newPublishCommand(t, stream, "--input", path)).waitForExit(t))
}

func publishLocalRTMP(t *testing.T, c *testCluster, stream string, paths ...string) {
	publisher := startProcess(t, c.newPublishCommand(t, stream, "--rtmp-listen", "127.0.0.1:0", "--stop-window", "1s"))
	var server string
	waitUntil(t, "the publisher listens", func() (found bool) {
		_, server, found = strings.Cut(publisher.getOutput(), "server=")
		return found
	})
	runFFmpeg(t, newFFmpeg(formatCopy(paths[0])+"-f flv", strings.TrimSpace(server)+"/any"))
	waitUntil(t, "the publisher reports an acknowledgement", func() bool { return strings.Contains(publisher.getOutput(), "acked") })
}

func listInputCases() []inputCase {
	one, ladder, standard := []string{"180p"}, []string{"90p", "144p", "180p"}, []string{standardInput}
	twoSizes := []string{standardInput + "-t 4.5", standardInput + "-t 5 -s 640x360"}
	// After 4 s, every timestamp is an hour later. With -re, ffmpeg would wait for that hour, so the jump is made on output.
	const jump = "-bsf setts=pts=PTS+gte(DTS*TB\\,4)*3600/TB:dts=DTS+gte(DTS*TB\\,4)*3600/TB"
	return []inputCase{
		{name: "rtmp", inputs: standard, publish: publishRTMP(""), renditions: one},
		{name: "rtmp-multitrack", inputs: []string{ladderInput}, publish: publishMultitrack, renditions: ladder},
		{name: "srt", inputs: standard, publish: publishSRT(""), renditions: one},
		{name: "srt-ladder", inputs: []string{ladderInput}, publish: publishSRT(""), renditions: ladder},
		{name: "srt-b-frames", inputs: []string{testPicture + testTone + "-t 8 " + encodeVideo + encodeAudio + "-g 60"}, publish: publishSRT("-output_ts_offset 95440"), renditions: one},
		{name: "post-ladder", inputs: []string{ladderInput}, publish: publishPost(fmp4Output), renditions: ladder},
		{name: "post-whole-seconds", inputs: standard, publish: publishPost("-f mp4 -movflags +frag_keyframe+empty_moov+frag_discont -avoid_negative_ts disabled"), renditions: one},
		{name: "publish-stdin", inputs: []string{testPicture + testTone + "-t 8 " + encodeVideo + encodeAudio + "-g 60"}, publish: publishStandardInput, renditions: one},
		{name: "publish-file", inputs: []string{ladderInput}, publish: publishFile, renditions: ladder},
		{name: "publish-rtmp", inputs: standard, publish: publishLocalRTMP, renditions: one},
		{name: "obs-defaults", inputs: []string{testPicture + testTone + "-t 14 " + encodeVideo + encodeAudio + "-b:v 300k -maxrate 300k -bufsize 300k -nal-hrd cbr -g 250 -bf 3 -ac 2"}, publish: publishRTMP(""), renditions: one},
		{name: "29.97-fps", inputs: []string{standardInput + "-r 30000/1001 -g 60 -ar 44100"}, publish: publishRTMP(""), renditions: one},
		{name: "variable-frame-rate", inputs: []string{standardInput + "-vf select=lt(mod(t\\,3)\\,1.5)+not(mod(n\\,22)) -fps_mode vfr"}, publish: publishRTMP(""), renditions: one},
		{name: "audio-only", inputs: []string{testTone + "-t 8 " + encodeAudio}, publish: publishRTMP(""), renditions: []string{"audio"}},
		{name: "video-only", inputs: []string{standardInput + "-an"}, publish: publishRTMP(""), renditions: one},
		{name: "timestamp-jump", inputs: standard, publish: publishRTMP(jump), renditions: one},
		{name: "timestamp-wrap", inputs: standard, publish: publishRTMP("-output_ts_offset 2147480"), renditions: one},
		{name: "resolution-in-band", inputs: twoSizes, publish: publishConcatenated, renditions: []string{"360p"}, epochCount: 2, retimed: true, heights: []int{180, 360}},
		{name: "resolution-new-moov", inputs: twoSizes, publish: publishFile, renditions: []string{"360p"}, epochCount: 2, retimed: true, heights: []int{180, 360}},
		{name: "outgrown-bitrate", inputs: []string{growingInput + "-g 60"}, publish: publishRTMP("-flvflags no_metadata"), renditions: one, epochCount: 2},
		{name: "outgrown-override", inputs: []string{standardInput + "-g 90"}, publish: publishWithLowOverride, renditions: one, epochCount: 2},
	}
}

// TestInputs checks that both halls store the published frames and that the native player decodes them.
func TestInputs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	for _, test := range listInputCases() {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var paths []string
			for _, arguments := range test.inputs {
				paths = append(paths, encodeFile(t, "input.mp4", arguments))
			}
			browser := openPage(t, c.edgeURLs[0]+"/watch/"+test.name)
			test.publish(t, c, test.name, paths...)
			epochs := c.readEndedStream(t, test.name)
			checkStored(t, test, epochs, paths)
			played := checkNativePlayback(t, browser, test)
			t.Logf("%d segments in the last of %d epochs, declared %+v; live, the browser decoded %d frames with %d stalls",
				len(epochs[len(epochs)-1].sets), len(epochs), epochs[len(epochs)-1].broadcast.Renditions, played.FrameCount, played.StallCount)
		})
	}
}

// checkNativePlayback requires that the watch page has played a broadcast that has ended. It returns the live measurement.
func checkNativePlayback(t *testing.T, browser *page, test inputCase) (played measurement) {
	t.Helper()
	waitForStatus(t, browser, "The broadcast has ended.")
	// However far it has skipped, the player must start and reach the end by itself, before checkBufferDecodes seeks.
	waitUntil(t, "the player has played to the end of its buffer", func() bool {
		played = browser.getMeasurement(t)
		return played.PlayedSeconds > 0 && (test.renditions[0] == "audio" || played.FrameCount > 0) && evaluateScript[bool](t, browser, `(() => {
			const { buffered, currentTime } = document.querySelector("video");
			return buffered.end(buffered.length - 1) - currentTime < 1; // a decoder holds back its last frames
		})()`)
	})
	checkBufferDecodes(t, browser, test)
	return played
}

// checkBufferDecodes plays again what the player has buffered. Live, a browser that
// is short of CPU skips forward, so how much it shows of a short broadcast depends on the machine's load.
func checkBufferDecodes(t *testing.T, browser *page, test inputCase) {
	t.Helper()
	evaluateScript[bool](t, browser, `new Promise((resolve) => {
		const video = document.querySelector("video");
		video.addEventListener("seeked", () => { resetMeasurement(); resolve(true); }, { once: true });
		video.currentTime = video.buffered.start(0);
	})`)
	browser.waitForPlayback(t, 3)
	waitUntil(t, "the browser has decoded 30 frames and shown each size", func() bool {
		m := browser.getMeasurement(t)
		return (test.renditions[0] == "audio" || m.FrameCount >= 30) && (test.heights == nil || slices.Equal(m.Heights, test.heights))
	})
}

func checkStored(t *testing.T, test inputCase, epochs []storedEpoch, paths []string) {
	t.Helper()
	var names []string
	for _, rendition := range epochs[len(epochs)-1].broadcast.Renditions {
		names = append(names, rendition.Name)
	}
	if expectedCount := max(test.epochCount, 1); len(epochs) != expectedCount || !slices.Equal(names, test.renditions) {
		t.Fatalf("got %d epochs, the last with renditions %v, expected %d and %v", len(epochs), names, expectedCount, test.renditions)
	}
	for index, name := range names {
		var expectedPictures, expectedAudio []frame
		for _, path := range paths {
			pictures, audio := decodeFrames(t, path, index)
			expectedPictures, expectedAudio = append(expectedPictures, pictures...), append(expectedAudio, audio...)
		}
		if len(expectedPictures)+len(expectedAudio) == 0 {
			t.Fatal("the input has no frames")
		}
		pictures, audio := decodeStored(t, epochs, index)
		checkFrames(t, name+" video", pictures, expectedPictures, !test.retimed)
		checkFrames(t, name+" audio", audio, expectedAudio, false)
	}
}
