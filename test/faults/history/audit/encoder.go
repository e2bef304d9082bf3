package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strings"
	"time"
)

const (
	videoStreamPrefix = "video"
	// encoderRelayID takes the stock encoders. They block its drain, and lose media in its faults.
	encoderRelayID = "edge-4"
	clipSeconds    = 24
)

// encoder publishes one clip again and again.
type encoder struct {
	route                       string // rtmp, post or native.
	frameRate, keyframeInterval int
}

var encoders = []encoder{{"rtmp", 30, 30}, {"post", 25, 50}, {"native", 30, 30}, {"native", 24, 18}, {"rtmp", 15, 45}}

// startVideoLoad runs encoders, and viewerCount viewers of their streams.
func (c *localCluster) startVideoLoad(viewerCount int) {
	for index, settings := range encoders {
		stream := fmt.Sprint(videoStreamPrefix, "-", index)
		arguments := fmt.Sprintf("-v error -f lavfi -i testsrc2=160x90:r=%d -f lavfi -i sine -t %d -c:v libx264 -preset veryfast -b:v 150k "+
			"-g %d -sc_threshold 0 -c:a aac -b:a 32k", settings.frameRate, clipSeconds, settings.keyframeInterval)
		if output, err := exec.Command("ffmpeg", append(strings.Fields(arguments), c.getPath(stream+".mp4"))...).CombinedOutput(); err != nil {
			c.abortOnError(fmt.Errorf("ffmpeg %s: %w: %s", arguments, err, output))
		}
		c.loads.Go(func() {
			for c.videoContext.Err() == nil {
				event := Event{Kind: kindInput, Stream: stream, Detail: settings.route, CaptureTime: toUnixMillis(time.Now()), FrameCount: settings.frameRate * clipSeconds}
				if err := c.publishClip(stream, settings.route); err != nil {
					event.Reason = err.Error()
				}
				c.history.recordEvent(event)
				waitForDuration(c.videoContext, rand.N(4*time.Second))
			}
		})
	}
	options := c.load
	options.Name, options.StreamPrefix, options.PublishToken, options.StreamCount = videoStreamPrefix, videoStreamPrefix, "", len(encoders)
	options.ViewerCount, options.HotShare, options.HLSShare, options.LowLatencyShare = viewerCount, 0.1, 0.6, 0.6
	c.loads.Go(func() { generateLoad(c.videoContext, options, c.history) })
}

// publishClip returns nil only if the route has confirmed that both halls store the whole clip. RTMP never does.
func (c *localCluster) publishClip(stream, route string) error {
	ctx, cancel := context.WithTimeout(c.ctx, 4*time.Minute)
	defer cancel()
	path, relay, query := c.getPath(stream+".mp4"), c.nodes[encoderRelayID], "?bitrate=300k&token="+c.load.PublishToken
	command := exec.CommandContext(ctx, "ffmpeg", "-v", "error", "-re", "-i", path, "-c", "copy")
	switch route {
	case "native":
		command = exec.CommandContext(ctx, c.binary, "publish", stream, "--input", path, "--bitrate", "300k", "--token", c.load.PublishToken,
			"--relay", strings.Join(shuffleRelays(c.relayURLs), ","), "--ca-file", c.getPath("certificate.pem"))
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output[max(0, len(output)-300):])
		}
		return nil
	case "rtmp":
		command.Args = append(command.Args, "-f", "flv", "rtmp://"+relay.rtmpAddress+"/live/"+stream+query)
		return fmt.Errorf("RTMP confirms nothing; ffmpeg returned %v", command.Run())
	}
	command.Args = append(command.Args, strings.Fields("-f mp4 -movflags +cmaf+frag_keyframe+empty_moov -frag_duration 200000 -")...)
	body, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		return err
	}
	defer command.Wait()
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, relay.publicURL+"/v1/streams/"+stream+"/fmp4"+query, body)
	transport := &http.Transport{TLSClientConfig: clientTLSConfig.Clone(), ForceAttemptHTTP2: rand.N(2) == 0}
	defer transport.CloseIdleConnections()
	answer, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if message, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusNoContent {
		return fmt.Errorf("status %d: %s", answer.StatusCode, message)
	}
	return nil
}

// runEverythingScenario is the mixed scenario with real video, Low-Latency HLS, HTTP/2 and the cloud relays of a surge.
func runEverythingScenario(c *localCluster) {
	c.markUpstreams()
	c.load.StreamCount, c.load.LadderCount, c.load.TakeoverCount, c.load.RestartingCount = 10, 3, 3, 1
	c.load.ViewerCount, c.load.HotShare, c.load.HTTP2Share = 100, 0.05, 0.5
	var stopVideo context.CancelFunc
	c.videoContext, stopVideo = context.WithCancel(c.loadContext)
	defer stopVideo()
	c.startVideoLoad(80)
	c.startLoad()
	c.startChurn(30, 0.05, 8*time.Second)
	injectRandomFaults := func() {
		for range 5 {
			action, id := []string{"kill ", "pause ", "drain ", "cut "}[rand.N(4)], relayIDs[rand.N(len(relayIDs))]
			if action == "drain " && id == encoderRelayID {
				action = "kill "
			}
			c.injectNodeFaults(action + id)
		}
		for _, prefix := range []string{"origin-", "directory-"} {
			c.injectNodeFaults([]string{"kill ", "pause ", "erase "}[rand.N(3)] + shuffleRelays(c.listNodes(prefix))[0])
		}
	}
	injectRandomFaults()
	c.cutSite(time.Duration(1+rand.N(10)) * time.Second)
	surgeContext, stopSurge := context.WithCancel(c.loadContext)
	defer stopSurge()
	c.injectFault(Event{Reason: "overload"}, func() {
		surge := c.load
		surge.Name, surge.PublishToken, surge.StreamCount, surge.ViewerCount, surge.HotShare, surge.LowerShare = "surge", "", 1, 500, 1, 0.1
		surge.HotStreamIndex = c.load.LadderCount + c.load.TakeoverCount
		c.loads.Go(func() { generateLoad(surgeContext, surge, c.history) })
		waitForDuration(c.ctx, 2*cloudBootDuration)
	})
	injectRandomFaults()
	c.injectFault(Event{Reason: "scale-in"}, stopSurge)
	injectRandomFaults()
	c.injectFault(Event{Reason: "end of the clips"}, func() {
		stopVideo()
		waitForDuration(c.ctx, clipSeconds*time.Second)
	})
	c.verifyRecordings()
}
