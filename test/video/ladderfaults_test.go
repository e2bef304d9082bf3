//go:build video

package video

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
)

// It measures time, so it does not run in parallel with other tests.
func TestRealTimeTranscoderFaults(t *testing.T) {
	const stream = "faults"
	script := writeTranscoderScript(t)
	c := startCluster(t, 1, withTranscoder(script.path, 1000))
	c.startSeller(t, stream, encodeFile(t, "input.mp4", sellerVideo))
	browsers := map[string]*page{"source": openPage(t, c.edgeURLs[0]+"/watch/"+stream)}
	browsers["source"].waitForPlayback(t, 1)
	browsers["source"].resetMeasurement(t)
	c.announceSale(t, stream)
	c.waitForRenditions(t, stream, 3)
	browsers["native"] = openPage(t, c.edgeURLs[0]+"/watch/"+stream+"?rendition=360p")
	browsers["hls.js"] = openPlayer(t, c, stream, playerOptions{UsesHLS: true, Rendition: "360p"})
	for _, name := range []string{"native", "hls.js"} {
		browsers[name].waitForPlayback(t, 3)
		browsers[name].resetMeasurement(t)
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGSTOP} {
		script.sendSignal(t, signal)
		time.Sleep(4700 * time.Millisecond)
	}
	for name, browser := range browsers {
		m := browser.getMeasurement(t)
		if t.Logf("%s: %+v", name, m); m.StallCount > 0 || m.PlayedSeconds < 13 || float64(m.FrameCount) < 0.95*30*m.PlayedSeconds || slices.Contains(m.Heights, 1280) != (name == "source") {
			t.Errorf("%s: expected its own rendition at 30 frames/s, and no stall", name)
		}
	}
}

func TestLadderFollowsItsShow(t *testing.T) {
	const stream = "follows"
	script := writeTranscoderScript(t)
	c := startCluster(t, 1, withTranscoder(script.path, 1000))
	portrait, landscape := encodeFile(t, "portrait.mp4", sellerVideo), encodeFile(t, "landscape.mp4", sellerVideo+"-s 1280x720")
	c.announceSale(t, stream)
	seller := c.startSeller(t, stream, portrait)
	c.waitForRenditions(t, stream, 3)

	// A reconnection, with another picture size, never offers the source alone.
	seller.kill()
	time.Sleep(time.Second)
	earlierCount := len(c.readFirstHall(t, stream))
	seller = c.startSeller(t, stream, landscape)
	waitUntil(t, "the next epoch is stored", func() bool { return len(c.readFirstHall(t, stream)) > earlierCount })
	if renditions := c.readFirstHall(t, stream)[earlierCount].broadcast.Renditions; len(renditions) != 3 || renditions[0].Width != 640 {
		t.Errorf("the reconnection started with %v", renditions)
	}

	// A transcoder that cannot be replaced costs the ladder, and nothing of the source.
	requireNoError(t, os.WriteFile(script.path+".broken", nil, 0o600))
	script.sendSignal(t, syscall.SIGKILL)
	c.waitForRenditions(t, stream, 1)
	c.waitForLadderProblem(t, "central-1", "exit status 1")
	seller.command.Process.Signal(os.Interrupt)
	epochs := c.readEndedStream(t, stream)[earlierCount:]
	checkLoopedSource(t, epochs, landscape)
}

func TestSourceDoesNotWaitForItsLadderAtFullOrigins(t *testing.T) {
	const stream = "full"
	c := startCluster(t, 1, withTranscoder("ffmpeg", 1000), func(options *cluster.Options) { options.Scenario.Topology.Origins.IngressMbps = 5.5 })
	c.announceSale(t, stream)
	path := encodeFile(t, "input.mp4", sellerVideo)
	seller := c.startSeller(t, stream, path)
	c.waitForLadderProblem(t, "central-1", "did not admit")
	seller.command.Process.Signal(os.Interrupt)
	checkLoopedSource(t, c.readEndedStream(t, stream), path)
}

// The video stops while audio continues, and then the phone is rotated within the same connection.
func TestLadderFollowsItsInput(t *testing.T) {
	const stream, input = "input", testPicture + testTone + encodeVideo + encodeAudio + everySecond + "-b:v 1500k "
	c := startCluster(t, 1, withTranscoder("ffmpeg", 1000))
	c.announceSale(t, stream)
	var joined []byte
	for _, arguments := range []string{"-t 16 -s 854x480 " + stopVideo, "-t 3 -s 480x854 -output_ts_offset 16.1 "} {
		joined = append(joined, runFFmpeg(t, newFFmpeg(input+arguments+"-f mpegts", "-"))...)
	}
	path := filepath.Join(t.TempDir(), "joined.ts")
	requireNoError(t, os.WriteFile(path, joined, 0o600))
	requireNoError(t, startProcess(t, newFFmpeg(formatCopy(path)+"-max_interleave_delta 100000 -f flv", c.formatRTMPURL(t, stream))).waitForExit(t))
	epochs := c.readEndedStream(t, stream)
	if len(epochs) != 2 {
		t.Fatalf("got %d epochs, expected one for each picture size", len(epochs))
	}
	checkLadder(t, epochs[0], "360p 640x360", "480p 854x480")
	checkLadder(t, epochs[1], "360p 360x640", "480p 480x854")
}
