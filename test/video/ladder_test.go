//go:build video

package video

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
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

// transcoderScript runs ffmpeg, and records its process ID.
type transcoderScript struct{ path string }

func writeTranscoderScript(t *testing.T) transcoderScript {
	path := filepath.Join(harness.CreateDirectory(t), "ffmpeg")
	requireNoError(t, os.WriteFile(path, []byte("#!/bin/sh\necho $$ >\"$0.pid\"\nexec ffmpeg \"$@\"\n"), 0o700))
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

// receivedSegment is a segment, or with isGap a gap other than a restart, at one viewer.
type receivedSegment struct {
	segment.Segment // without Payload, except at the first viewer of a rendition
	rendition       string
	receivedAt      time.Time
	isGap           bool
}

// crowd is a set of native viewers that accept a lower rendition.
type crowd struct {
	mutex    sync.Mutex
	received [][]receivedSegment // by viewer
	joinedAt []time.Time
	keeper   map[string]int // by rendition, the viewer whose payloads are kept
	ladderAt time.Time      // of the first segment of an epoch with several renditions
}

// addViewer starts a viewer that runs until the test ends.
func (w *crowd) addViewer(t *testing.T, c *testCluster, stream string) {
	w.mutex.Lock()
	index := len(w.received)
	w.received, w.joinedAt = append(w.received, nil), append(w.joinedAt, time.Now())
	w.mutex.Unlock()
	viewer, err := client.NewViewer(client.ViewerOptions{Entries: c.edgeURLs, Stream: stream, AcceptLower: true})
	requireNoError(t, err)
	go func() {
		defer viewer.Close()
		for event, err := viewer.ReadEvent(t.Context()); err == nil; event, err = viewer.ReadEvent(t.Context()) {
			w.addEvent(index, event)
		}
	}()
}

func (w *crowd) addEvent(index int, event client.ViewerEvent) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	received := receivedSegment{Segment: event.Segment, rendition: event.Rendition.Name, receivedAt: time.Now()}
	switch {
	case len(event.Broadcast.Renditions) > 1 && w.ladderAt.IsZero():
		w.ladderAt = received.receivedAt
	case event.Kind == client.ViewerGap && event.Gap.Reason != segment.GapRestart:
		received.isGap = true
		w.received[index] = append(w.received[index], received)
	case event.Kind == client.ViewerSegment:
		if keeper, found := w.keeper[received.rendition]; !found {
			w.keeper[received.rendition] = index
		} else if keeper != index {
			received.Payload = nil
		}
		w.received[index] = append(w.received[index], received)
	}
}

// surge adds count viewers, evenly over duration.
func (w *crowd) surge(t *testing.T, c *testCluster, stream string, count int, duration time.Duration) {
	for index, start := 0, time.Now(); index < count; index++ {
		time.Sleep(time.Until(start.Add(duration * time.Duration(index) / time.Duration(count))))
		w.addViewer(t, c, stream)
	}
}

// checkPromises requires that no viewer had a gap or a segment over 4 s after capture, and counts the viewers by their latest rendition.
func (w *crowd) checkPromises(t *testing.T) (counts map[string]int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	counts = map[string]int{}
	for index, segments := range w.received {
		rendition := "queued"
		for position, s := range segments {
			// A viewer starts at a keyframe, which may be older.
			if rendition = s.rendition; s.isGap || position > 3 && s.receivedAt.Sub(s.CaptureTime) > maxLatencySeconds*time.Second {
				t.Errorf("viewer %d had a gap (%t), or segment %v after %v", index, s.isGap, s.Sequence, s.receivedAt.Sub(s.CaptureTime))
				break
			}
		}
		if counts[rendition]++; len(segments) > 0 && time.Since(segments[len(segments)-1].receivedAt) > maxLatencySeconds*time.Second {
			t.Errorf("viewer %d was admitted, and no longer gets segments", index)
		}
	}
	return counts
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
		if !slices.EqualFunc(pictures, source, func(a, b frame) bool { return (a.presentationTime - b.presentationTime).Abs() <= time.Millisecond }) {
			t.Errorf("%s has %d pictures, expected the source's %d at the same times", sizes[index], len(pictures), len(source))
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

// It measures time, so it does not run in parallel with other tests.
func TestHotStreamSurvivesItsTranscoderOnFullEdges(t *testing.T) {
	const stream = "hot"
	script, path := writeTranscoderScript(t), encodeFile(t, "input.mp4", sellerVideo)
	c := startCluster(t, 3, withTranscoder(script.path, 80))
	seller, viewers := c.startSeller(t, stream, path), &crowd{keeper: map[string]int{}}
	viewers.surge(t, c, stream, 10, 0)
	waitUntil(t, "the ladder is on air", func() bool { return len(c.readFirstHall(t, stream)) > 1 })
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
	input, _ := decodeFrames(t, path, 0)
	first, _ := decodeStored(t, epochs[:1], 0)
	second, _ := decodeStored(t, epochs[1:], 2)
	const cutOffCount = 4 // the seller stops between reordered pictures
	for index, picture := range slices.Concat(first, second[:len(second)-cutOffCount]) {
		if picture.hash != input[index%len(input)].hash {
			t.Fatalf("picture %d of the source differs from the input's", index)
		}
	}
	viewers.mutex.Lock()
	defer viewers.mutex.Unlock()
	for _, s := range viewers.received[viewers.keeper["360p"]] {
		if s.Payload != nil && !bytes.Equal(s.Payload, epochs[1].sets[s.Sequence.Index()][s.Rendition].Payload) {
			t.Errorf("segment %v differs from the stored one", s.Sequence)
		}
	}
}

func TestPublishAddsLadder(t *testing.T) {
	const stream = "beside"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", "-f lavfi -i testsrc2=size=854x480:rate=30 "+testTone+"-t 5 "+encodeVideo+encodeAudio+"-g 30 -b:v 1500k")
	rotated := encodeFile(t, "rotated.mp4", "-i "+path+" -c copy -metadata:s:v rotate=90")
	requireNoError(t, startProcess(t, c.newPublishCommand(t, stream, "--input", rotated, "--ladder")).waitForExit(t))
	epochs := c.readEndedStream(t, stream)
	checkLadder(t, epochs[len(epochs)-1], "360p 360x640", "480p 480x854")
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
	announce := func(stream string) {
		_, err := c.Admin.AddSale(t.Context(), admin.Sale{Stream: stream, Opens: time.Now().Add(5 * time.Minute), Ends: time.Now().Add(time.Hour), ExpectedViewers: 100})
		requireNoError(t, err)
	}
	c.startSeller(t, stream, path)
	announce(stream)
	waitUntil(t, "the ladder is on air", func() bool {
		epochs := c.readFirstHall(t, stream)
		return len(epochs[len(epochs)-1].broadcast.Renditions) == 3
	})
	for nodeID, reason := range map[string]string{"central-2": "0.01 are free", c.findRelay(t, c.edgeURLs[0]).ID: "no such file"} {
		other := *c
		other.rtmpAddress = cluster.GetRTMPAddress(c.FindNode(nodeID).Link.GetEndpoint())
		announce(nodeID)
		other.startSeller(t, nodeID, path)
		waitUntil(t, "the status says "+reason, func() bool {
			status, _ := c.Admin.GetStatus(context.Background())
			return slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool {
				return problem.Kind == string(topology.FaultLadderMissing) && problem.Node == nodeID && strings.Contains(problem.Summary, reason)
			})
		})
	}
}
