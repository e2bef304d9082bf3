//go:build video

package video

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
)

func TestCleanStopContinuesTheShow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) { node.Relay.StopWindow = 5 * time.Second }
	})
	path := encodeFile(t, "input.mp4", standardInput+"-t 2")
	input, _ := decodeFrames(t, path, 0)
	for stream, publish := range map[string]publishFunc{"rtmp": publishRTMP(""), "post": publishPost(fmp4Output)} {
		t.Run(stream, func(t *testing.T) {
			t.Parallel()
			publish(t, c, stream, path)
			time.Sleep(2 * time.Second)
			publish(t, c, stream, path)
			c.readEndedStream(t, stream)
			publish(t, c, stream, path)
			c.readEndedStream(t, stream)
			for show, expected := range map[string][]frame{"1": slices.Concat(input, input), "258": input} {
				pictures, _ := decodeFrames(t, c.saveReplay(t, stream, "--show", show), 0)
				checkFrames(t, "show "+show, pictures, expected, false)
			}
		})
	}
}

func TestShowAndPlayersSurviveARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	const stream = "outage"
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", standardInput)
	native, library := openPage(t, c.edgeURLs[0]+"/watch/"+stream), openPlayer(t, c, stream, playerKinds["hls"])
	c.startSeller(t, stream, path)
	native.waitForPlayback(t, 2)
	library.waitForPlayback(t, 2)
	for _, node := range c.ListNodes() {
		node.Kill()
	}
	time.Sleep(4 * time.Second) // longer than the players' buffers
	for _, node := range c.ListNodes() {
		requireNoError(t, node.Start())
	}
	requireNoError(t, c.WaitUntilReady(t.Context()))
	native.resetMeasurement(t)
	library.resetMeasurement(t)
	c.startSeller(t, stream, path)
	native.waitForPlayback(t, 4)
	library.waitForPlayback(t, 4)
	library.acceptFatalError(t)
	var listing replay.Listing
	requireNoError(t, json.Unmarshal(c.runReplay(t, stream, "--json"), &listing))
	if broadcasts := listing.Broadcasts; len(broadcasts) != 2 || broadcasts[0].Show != 1 || broadcasts[1].Show != 1 {
		t.Errorf("got the broadcasts %+v, expected two of show 1", broadcasts)
	}
}
