//go:build video

package video

import (
	"context"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
)

// offsetInput has settings with which the keyframes do not fall on the whole seconds of the timeline.
const offsetInput = testPicture + "-f lavfi -i sine=frequency=440:sample_rate=44100 " + encodeVideo + encodeAudio + "-tune zerolatency -g 60 -force_key_frames 1.2 "

func TestLoweredViewerIsUpgradedAtAKeyframe(t *testing.T) {
	t.Parallel()
	const stream, linkMbps, viewerCount = "ladder", 12, 16
	c := startCluster(t, 1, func(options *cluster.Options) {
		options.Scenario.Topology.Edges.Mbps, options.Scenario.Topology.Central.Mbps = []float64{linkMbps}, linkMbps
	})
	startProcess(t, newFFmpeg("-re "+offsetInput+"-map 0 -map 0 -map 1 -s:v:0 160x90 -b:v:0 60k -b:v:1 300k "+fmp4Output, c.formatPostURL(t, stream)+"&bitrate=200k,1500k"))
	othersContext, closeOthers := context.WithCancel(t.Context())
	defer closeOthers()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	readSegment := func(viewer *client.Viewer) (event client.ViewerEvent) {
		for event.Kind != client.ViewerSegment {
			var err error
			event, err = viewer.ReadEvent(ctx)
			requireNoError(t, err)
		}
		return event
	}
	// The links carry fewer than viewerCount viewers of the high rendition.
	for range viewerCount {
		viewer, err := client.NewViewer(client.ViewerOptions{Entries: c.edgeURLs, Stream: stream, AcceptLower: true})
		requireNoError(t, err)
		event := readSegment(viewer)
		if event.Segment.Rendition > 0 {
			go func() {
				defer viewer.Close()
				for err == nil {
					_, err = viewer.ReadEvent(othersContext)
				}
			}()
			time.Sleep(admission.TickInterval) // a relay lowers viewers by the growth of demand, which it measures once a tick
			continue
		}
		defer viewer.Close()
		for closeOthers(); event.Segment.Rendition == 0; {
			event = readSegment(viewer)
		}
		samples, err := media.ReadAllSamples(event.Segment.Payload)
		requireNoError(t, err)
		for _, sample := range samples {
			if sample.Config.Kind == media.Video {
				if !sample.Keyframe || sample.Config.Height != 180 {
					t.Errorf("the first upgraded picture has height %d and Keyframe %v", sample.Config.Height, sample.Keyframe)
				}
				return
			}
		}
		t.Fatal("the first upgraded segment has no picture")
	}
	t.Fatalf("none of %d viewers was lowered", viewerCount)
}

func TestNativePlayerTrimsItsBuffer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	startProcess(t, newFFmpeg("-re "+offsetInput+"-b:v 300k -f flv", c.formatRTMPURL(t, "shop")))
	browser := openPage(t, c.edgeURLs[0]+"/watch/shop")
	browser.waitForPlayback(t, 26)
	// The player keeps 10 s, and removes about as much at a time.
	if start := evaluateScript[float64](t, browser, `document.querySelector("video").buffered.start(0)`); start < 8 {
		t.Errorf("after 26 s the buffer starts at %.1f s, expected 8 s or later", start)
	}
}
