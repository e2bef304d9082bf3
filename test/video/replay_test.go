//go:build video

package video

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// runReplay returns the standard output of `vokalo replay`.
func (c *testCluster) runReplay(t *testing.T, stream string, arguments ...string) []byte {
	t.Helper()
	arguments = append([]string{"replay", stream, "--relay", strings.Join(c.edgeURLs, ","), "--token", c.signReplayToken(t, stream)}, arguments...)
	return runFFmpeg(t, exec.Command(harness.GetBinary(), arguments...))
}

// saveReplay returns the path of a new MP4 file.
func (c *testCluster) saveReplay(t *testing.T, stream string, arguments ...string) string {
	t.Helper()
	path := filepath.Join(harness.CreateDirectory(t), "replay.mp4")
	c.runReplay(t, stream, append(arguments, "--output", path)...)
	return path
}

// checkReplay requires every rendition of an ended stream to replay as the frames of the files at paths.
func checkReplay(t *testing.T, c *testCluster, test inputCase, paths []string) {
	t.Helper()
	c.readEndedStream(t, test.name)
	var listing replay.Listing
	requireNoError(t, json.Unmarshal(c.runReplay(t, test.name, "--json"), &listing))
	if len(listing.Broadcasts) != max(test.epochCount, 1) {
		t.Fatalf("got the broadcasts %+v, expected %d", listing.Broadcasts, max(test.epochCount, 1))
	}
	for index := range test.renditions {
		var pictures, audio, expectedPictures, expectedAudio []frame
		for _, path := range paths {
			filePictures, fileAudio := decodeFrames(t, path, index)
			expectedPictures, expectedAudio = append(expectedPictures, filePictures...), append(expectedAudio, fileAudio...)
		}
		for _, info := range slices.Backward(listing.Broadcasts) {
			path := c.saveReplay(t, test.name, "--epoch", fmt.Sprint(info.Broadcast.Epoch), "--rendition", info.Broadcast.Renditions[index].Name)
			filePictures, fileAudio := decodeFrames(t, path, 0)
			if len(pictures) > 0 && test.heights == nil {
				filePictures, fileAudio = dropOverlap(pictures, filePictures), dropOverlap(audio, fileAudio)
			}
			pictures, audio = append(pictures, filePictures...), append(audio, fileAudio...)
		}
		checkFrames(t, "replayed pictures", pictures, expectedPictures, len(listing.Broadcasts) == 1)
		checkFrames(t, "replayed audio", audio, expectedAudio, false)
		pictures, audio = decodeFrames(t, c.saveReplay(t, test.name, "--rendition", test.renditions[index]), 0)
		checkFrames(t, "pictures of all epochs", pictures, expectedPictures, !test.retimed)
		checkFrames(t, "audio of all epochs", audio, expectedAudio, false)
	}
}

// dropOverlap returns next without the end of previous that it repeats: an epoch that starts between keyframes is replayed from the last one.
func dropOverlap(previous, next []frame) []frame {
	for count := min(len(previous), len(next)); count > 0; count-- {
		if slices.EqualFunc(previous[len(previous)-count:], next[:count], func(a, b frame) bool { return a.hash == b.hash }) {
			return next[count:]
		}
	}
	return next
}

func TestReplayOfARangeFromEitherHall(t *testing.T) {
	t.Parallel()
	const stream = "range"
	c := startCluster(t, 1, withPlainHTTP)
	// Segments have about 30 pictures, so segment 5 depends on the keyframe at picture 100.
	path := encodeFile(t, "input.mp4", testPicture+testTone+"-t 8 "+encodeVideo+encodeAudio+"-g 100 -sc_threshold 0 -bf 0")
	publishRTMP("")(t, c, stream, path)
	stored := c.readEndedStream(t, stream)
	stored[0].sets = stored[0].sets[:6]
	published, _ := decodeFrames(t, path, 0)
	untilRangeEnd, _ := decodeStored(t, stored, 0)
	expected := published[100:len(untilRangeEnd)]

	for _, id := range []string{"origin-a0", "origin-b0"} {
		c.FindNode(id).Kill()
		pictures, audio := decodeFrames(t, c.saveReplay(t, stream, "--first", "5", "--last", "5"), 0)
		checkFrames(t, "the range without "+id, pictures, expected, true)
		if expectedCount := len(expected) * 48000 / 1024 / cameraFPS; len(audio) < expectedCount-2 || len(audio) > expectedCount+2 {
			t.Errorf("got %d audio frames, expected about %d", len(audio), expectedCount)
		}
		url := c.edgeURLs[0] + replay.FormatListPath(stream) + "/1/" + replay.PlaylistName + "?token=" + c.signReplayToken(t, stream)
		pictures, _ = decodeFrames(t, url, 0)
		checkFrames(t, "the playlist without "+id, pictures, published, true)
		if id == "origin-a0" {
			browser := openShopPage(t, "")
			evaluateScript[bool](t, browser, fmt.Sprintf("startLibrary(%q), true", url+"&first=5"))
			browser.waitForPlayback(t, 3)
			requireNoError(t, c.FindNode(id).Start())
			c.waitForRepair(t, c.FindNode(id))
		}
	}
}

// waitForRepair waits until an origin vouches for what it holds.
func (c *testCluster) waitForRepair(t *testing.T, node *cluster.Node) {
	waitUntil(t, node.ID+" has caught up", func() bool {
		origin, err := history.Dial(t.Context(), cluster.GetNodeAddress(node.Link.GetEndpoint()), c.GetKeys())
		if err != nil {
			return false
		}
		defer origin.Close()
		status, err := origin.GetStatus(t.Context())
		return err == nil && status.CaughtUp
	})
}
