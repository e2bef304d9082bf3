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
