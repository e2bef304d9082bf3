//go:build video

package video

import (
	"syscall"
	"testing"
	"time"
)

func TestSilentEncoderIsShownAsReconnectingAndContinuesItsEpoch(t *testing.T) {
	t.Parallel()
	const stream = "silent"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", standardInput+"-t 14")
	browser := openPage(t, c.edgeURLs[0]+"/watch/"+stream)
	encoder := startProcess(t, newFFmpeg(formatCopy(path)+"-f flv", c.formatRTMPURL(t, stream)))
	browser.waitForPlayback(t, 1)
	requireNoError(t, encoder.command.Process.Signal(syscall.SIGSTOP))
	stoppedAt := time.Now()
	waitForStatus(t, browser, "Host reconnecting")
	t.Logf("the player showed it after %v", time.Since(stoppedAt))
	requireNoError(t, encoder.command.Process.Signal(syscall.SIGCONT))
	requireNoError(t, encoder.waitForExit(t))
	checkStored(t, inputCase{renditions: []string{"180p"}}, c.readEndedStream(t, stream), []string{path})
}

func TestExcessiveDeclarationIsLoweredWithNoFrameLost(t *testing.T) {
	t.Parallel()
	const stream = "excessive"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", standardInput+"-t 66")
	encoder := startProcess(t, newFFmpeg(formatCopy(path)+"-f flv", c.formatRTMPURL(t, stream)+"&bitrate=8M"))
	time.Sleep(time.Minute)
	requireNoError(t, encoder.waitForExit(t))
	epochs := c.readEndedStream(t, stream)
	checkStored(t, inputCase{renditions: []string{"180p"}, epochCount: 2}, epochs, []string{path})
	if bitrate := epochs[1].broadcast.Renditions[0].Bitrate; bitrate > 1_000_000 {
		t.Errorf("the second epoch declares %d bit/s for a stream of 364 kbit/s", bitrate)
	}
}

// ffmpeg states the bitrate of its first track only. This is the ladder of docs/guides/video.md.
func TestMultitrackDeclarationsFollowTheEncodedBitrates(t *testing.T) {
	t.Parallel()
	const stream = "multitrack"
	c := startCluster(t, 1)
	arguments := "-re " + testPicture + testTone + "-t 6 -map 0 -map 0 -map 0 -map 1 " +
		"-s:v:0 1280x720 -b:v:0 2200k -s:v:1 854x480 -b:v:1 1000k -s:v:2 640x360 -b:v:2 300k " +
		encodeVideo + encodeAudio + lowLatency + "-f flv"
	runFFmpeg(t, newMultitrackFFmpeg(t, arguments, c.formatRTMPURL(t, stream)))
	epochs := c.readEndedStream(t, stream)
	renditions := epochs[0].broadcast.Renditions
	if len(epochs) != 1 || len(renditions) != 3 {
		t.Fatalf("got %d epochs, the first with renditions %+v, expected 1 and 3 renditions", len(epochs), renditions)
	}
	for index, encoded := range []uint64{364_000, 1_064_000, 2_264_000} { // with the audio
		if declared := renditions[index].Bitrate; declared < encoded || declared > 2*encoded {
			t.Errorf("a track of %d bit/s is declared as %d bit/s, expected at most twice that", encoded, declared)
		}
	}
}
