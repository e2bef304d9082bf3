//go:build video

package video

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// sellerVideo is a phone's portrait picture, with OBS's default bitrate, B-frames and keyframe interval of 2 s.
const sellerVideo = "-f lavfi -i testsrc2=size=720x1280:rate=30 " + testTone + "-t 4 " + encodeVideo + "-c:a aac -b:a 128k -g 60 -sc_threshold 0 -b:v 2500k -maxrate 2500k -bufsize 2500k "

// startSeller loops path over RTMP, without encoding.
func (c *testCluster) startSeller(t *testing.T, stream, path string) *process {
	seller := startProcess(t, newFFmpeg("-stream_loop -1 "+formatCopy(path)+"-f flv", c.formatRTMPURL(t, stream)))
	waitUntil(t, "a segment is stored", func() bool { return len(c.readFirstHall(t, stream)) > 0 })
	return seller
}

func (c *testCluster) announceSale(t *testing.T, stream string) {
	_, err := c.Admin.AddSale(t.Context(), admin.Sale{Stream: stream, Opens: time.Now().Add(5 * time.Minute), Ends: time.Now().Add(time.Hour), ExpectedViewers: 100})
	requireNoError(t, err)
}

func (c *testCluster) waitForRenditions(t *testing.T, stream string, count int) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the latest epoch has %d renditions", count), func() bool {
		epochs := c.readFirstHall(t, stream)
		return len(epochs[len(epochs)-1].broadcast.Renditions) == count
	})
}

func (c *testCluster) waitForLadderProblem(t *testing.T, nodeID, reason string) {
	t.Helper()
	waitUntil(t, "the status says "+reason, func() bool {
		status, _ := c.Admin.GetStatus(t.Context())
		return slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool {
			return problem.Kind == string(topology.FaultLadderMissing) && problem.Node == nodeID && strings.Contains(problem.Summary, reason)
		})
	})
}

// transcoderScript runs ffmpeg, and records its process ID. It fails while a file with the suffix ".broken" exists.
type transcoderScript struct{ path string }

func writeTranscoderScript(t *testing.T) transcoderScript {
	path := filepath.Join(harness.CreateDirectory(t), "ffmpeg")
	requireNoError(t, os.WriteFile(path, []byte("#!/bin/sh\ntest -e \"$0.broken\" && exit 1\necho $$ >\"$0.pid\"\nexec ffmpeg \"$@\"\n"), 0o700))
	return transcoderScript{path}
}

func (s transcoderScript) sendSignal(t *testing.T, signal syscall.Signal) {
	text, err := os.ReadFile(s.path + ".pid")
	requireNoError(t, err)
	id, err := strconv.Atoi(strings.TrimSpace(string(text)))
	requireNoError(t, err)
	requireNoError(t, syscall.Kill(id, signal))
}

// withTranscoder gives the first central relay ffmpeg, unless that is "", and every relay a link of mbps.
func withTranscoder(ffmpeg string, mbps float64) func(*cluster.Options) {
	return func(options *cluster.Options) {
		options.Scenario.Topology.Edges.Mbps, options.Scenario.Topology.Central.Mbps = []float64{mbps}, mbps
		options.Configure = func(node *config.Node) {
			if node.ID == "central-1" {
				node.Relay.FFmpeg = ffmpeg
			}
		}
	}
}

func readVideoSamples(t *testing.T, payload []byte) []media.Sample {
	samples, err := media.ReadAllSamples(payload)
	requireNoError(t, err)
	return slices.DeleteFunc(samples, func(sample media.Sample) bool { return sample.Config.Kind != media.Video })
}

// checkLadder requires that every rendition of epoch decodes, and has the source's pictures at the same
// times, with a keyframe at each of the source's. It returns the count of pictures that came in a later segment.
func checkLadder(t *testing.T, epoch storedEpoch, expectedSizes ...string) (lateCount int) {
	t.Helper()
	var sizes []string
	for _, rendition := range epoch.broadcast.Renditions {
		sizes = append(sizes, fmt.Sprintf("%s %dx%d", rendition.Name, rendition.Width, rendition.Height))
	}
	if !slices.Equal(sizes, expectedSizes) {
		t.Fatalf("the renditions are %q, expected %q", sizes, expectedSizes)
	}
	sourceIndex := len(sizes) - 1
	source, sourceAudio := decodeStored(t, []storedEpoch{epoch}, sourceIndex)
	for index := range sourceIndex {
		pictures, audio := decodeStored(t, []storedEpoch{epoch}, index)
		checkFrames(t, sizes[index]+" audio", audio, sourceAudio, true)
		missing := slices.DeleteFunc(slices.Clone(source), func(expected frame) bool {
			return slices.ContainsFunc(pictures, func(f frame) bool { return (f.presentationTime - expected.presentationTime).Abs() <= time.Millisecond })
		})
		if len(missing) > 0 || len(pictures) != len(source) {
			t.Errorf("%s has %d pictures of the source's %d up to %v, and lacks %v", sizes[index], len(pictures), len(source), source[len(source)-1].presentationTime, missing)
		}
		var samples, sourceSamples []media.Sample
		for _, set := range epoch.sets {
			own := readVideoSamples(t, set[index].Payload)
			if set[index].Independent && !own[0].Keyframe {
				t.Errorf("segment %v of %s is marked as independent, and starts without a keyframe", set[index].Sequence, sizes[index])
			}
			samples, sourceSamples = append(samples, own...), append(sourceSamples, readVideoSamples(t, set[sourceIndex].Payload)...)
			if index == 0 {
				lateCount += len(sourceSamples) - len(samples)
			}
		}
		for position := range min(len(samples), len(sourceSamples)) {
			if sourceSamples[position].Keyframe && !samples[position].Keyframe {
				t.Errorf("%s has no keyframe at %v", sizes[index], sourceSamples[position].DecodeTime)
			}
		}
	}
	return lateCount
}

// checkLoopedSource requires that the highest renditions of epochs together are the pictures of path, repeated.
func checkLoopedSource(t *testing.T, epochs []storedEpoch, path string) {
	t.Helper()
	input, _ := decodeFrames(t, path, 0)
	var stored []frame
	for _, epoch := range epochs {
		pictures, _ := decodeStored(t, []storedEpoch{epoch}, len(epoch.broadcast.Renditions)-1)
		stored = append(stored, pictures...)
	}
	const cutOffCount = 4 // the seller stops between reordered pictures
	for index, picture := range stored[:len(stored)-cutOffCount] {
		if picture.hash != input[index%len(input)].hash {
			t.Fatalf("picture %d of the source differs from the input's", index)
		}
	}
}

// It measures time, so it does not run in parallel with other tests.
func TestHotStreamSurvivesItsTranscoderOnFullEdges(t *testing.T) {
	const stream = "hot"
	script, path := writeTranscoderScript(t), encodeFile(t, "input.mp4", sellerVideo)
	c := startCluster(t, 3, withTranscoder(script.path, 80))
	seller, viewers := c.startSeller(t, stream, path), &crowd{keeper: map[string]int{}}
	viewers.surge(t, c, stream, 10, 0)
	c.waitForRenditions(t, stream, 3)
	viewers.surge(t, c, stream, 300, 2*time.Second)
	time.Sleep(5 * time.Second)
	before := viewers.checkPromises(t)
	if before["queued"] == 0 || before["360p"] < 10 {
		t.Fatalf("the viewers are %v, expected 10 or more at 360p and some in the queue", before)
	}
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGKILL} {
		script.sendSignal(t, signal)
		time.Sleep(4300 * time.Millisecond) // the signals fall at different points of a group of pictures
	}
	t.Logf("viewers before the faults: %v; after: %v", before, viewers.checkPromises(t))
	seller.command.Process.Signal(os.Interrupt)
	epochs := c.readEndedStream(t, stream)
	if len(epochs) != 2 {
		t.Fatalf("got %d epochs, expected the source alone and then one ladder", len(epochs))
	}
	t.Logf("%d pictures came in a later segment", checkLadder(t, epochs[1], "360p 360x640", "540p 540x960", "720p 720x1280"))
	if count := strings.Count(harness.ReadLog(c.Cluster, c.FindNode("central-1")), "replacing the transcoder"); count != 3 {
		t.Errorf("the transcoder was replaced %d times, expected 3", count)
	}

	// The source is unchanged and whole, and a viewer of the lowest rendition got what is stored.
	checkLoopedSource(t, epochs, path)
	viewers.mutex.Lock()
	defer viewers.mutex.Unlock()
	for _, s := range viewers.received[viewers.keeper["360p"]] {
		if s.Payload != nil && !bytes.Equal(s.Payload, epochs[1].sets[s.Sequence.Index()][s.Rendition].Payload) {
			t.Errorf("segment %v differs from the stored one", s.Sequence)
		}
	}
}

func TestPublishAddsLadder(t *testing.T) {
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", "-f lavfi -i testsrc2=size=854x480:rate=30 "+testTone+"-t 5 "+encodeVideo+encodeAudio+"-g 30 -b:v 1500k")
	rotated := encodeFile(t, "rotated.mp4", "-i "+path+" -c copy -metadata:s:v rotate=90")
	newFFmpegPath, err := findMultitrackFFmpeg()
	requireNoError(t, err)
	for stream, ffmpeg := range map[string]string{"installed": "ffmpeg", "version-8-or-later": newFFmpegPath} {
		requireNoError(t, startProcess(t, c.newPublishCommand(t, stream, "--input", rotated, "--ladder", "--ffmpeg", ffmpeg)).waitForExit(t))
		epochs := c.readEndedStream(t, stream)
		checkLadder(t, epochs[len(epochs)-1], "360p 360x640", "480p 480x854")
	}
}

func TestAnnouncedStreamHasLadderOrStatusSaysWhyNot(t *testing.T) {
	const stream = "announced"
	path := encodeFile(t, "input.mp4", sellerVideo)
	c := startCluster(t, 1, withTranscoder("ffmpeg", 1000), func(options *cluster.Options) {
		configure := options.Configure
		options.Configure = func(node *config.Node) {
			if configure(node); node.ID == "central-2" {
				node.Relay.FFmpeg, node.Relay.TranscodeCores = "ffmpeg", 0.01
			} else if node.Relay.Tier == topology.TierEdge {
				node.Relay.FFmpeg = filepath.Join(filepath.Dir(path), "absent")
			}
		}
	})
	c.startSeller(t, stream, path)
	c.announceSale(t, stream)
	c.waitForRenditions(t, stream, 3)
	for nodeID, reason := range map[string]string{"central-2": "0.01 are free", c.findRelay(t, c.edgeURLs[0]).ID: "no such file"} {
		other := *c
		other.rtmpAddress = cluster.GetRTMPAddress(c.FindNode(nodeID).Link.GetEndpoint())
		c.announceSale(t, nodeID)
		other.startSeller(t, nodeID, path)
		c.waitForLadderProblem(t, nodeID, reason)
	}
}
