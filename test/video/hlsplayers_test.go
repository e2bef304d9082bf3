//go:build video

package video

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// checkPlayers waits until every player has shown a picture that was captured after instant, and returns the longest freeze of any.
func checkPlayers(t *testing.T, phase string, players []*stockPlayer, instant time.Time) (longestFreeze time.Duration) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if !slices.ContainsFunc(players, func(p *stockPlayer) bool { return !p.hasShown(instant) }) {
			break
		}
	}
	var results []string
	for _, p := range players {
		if !p.hasShown(instant) {
			t.Errorf("%s: %s does not play", phase, p.name)
			continue
		}
		freeze, latency := p.takeLongestFreeze()
		longestFreeze, results = max(longestFreeze, freeze), append(results, fmt.Sprintf("%s %.1f/%.1f", p.name, freeze.Seconds(), latency.Seconds()))
	}
	t.Logf("%s, seconds of the longest freeze/behind capture: %s", phase, strings.Join(results, ", "))
	if t.Failed() {
		t.FailNow()
	}
	return longestFreeze
}

func startAllPlayers(t *testing.T, address string) (players []*stockPlayer) {
	for _, name := range slices.Sorted(maps.Keys(stockPlayers)) {
		players = append(players, startStockPlayer(t, name, address))
	}
	return players
}

// waitForJoin waits until the stream has a playlist, since most players do not retry.
func (c *testCluster) waitForJoin(t *testing.T, stream string) {
	waitUntil(t, stream+" is stored", func() bool {
		epochs := c.readFirstHall(t, stream)
		return len(epochs) > 0 && len(epochs[0].sets) >= 3
	})
}

func testStockPlayersThroughScaleInAndRestarts(t *testing.T) {
	const stream, proofDuration = "shop", 4 * time.Second
	c := startCluster(t, 2, withPlainHTTP, func(options *cluster.Options) {
		options.Scenario.Topology.Cloud = &scenario.Cloud{Mbps: 1000, Quota: 1, Initial: 1, BootS: []scenario.Boot{{Seconds: 600}}}
		options.Configure = func(node *config.Node) { node.Relay.StopWindow = 0 } // the default
	})
	nodes := c.ListNodes()
	cloud := nodes[slices.IndexFunc(nodes, func(node *cluster.Node) bool { return node.Tier == scenario.TierCloud })]
	startEncoder := func() *process {
		return startProcess(t, newCamera(t, "-tune zerolatency -g 60 -sc_threshold 0 -f flv", c.formatRTMPURL(t, stream)))
	}
	encoder := startEncoder()
	c.waitForJoin(t, stream)
	// An edge that is full redirects a player to this URL.
	players := startAllPlayers(t, c.getRelaySettings(cloud.ID).PublicURL+hls.FormatEntryPath(stream))
	checkPlayers(t, "start", players, time.Now())
	waitUntil(t, "the cloud relay alone serves the segments of every player", func() bool {
		status, err := c.Admin.GetStatus(t.Context())
		return err == nil && status.Tiers[string(topology.TierCloud)].ViewerCount == len(players) && status.Tiers[string(topology.TierEdge)].ViewerCount == 0
	})
	checkPlayers(t, "no fault", players, time.Now())

	c.drainNode(t, cloud)
	checkPlayers(t, "scale-in", players, time.Now().Add(proofDuration))

	encoder.kill()
	time.Sleep(5 * time.Second) // long enough for filler
	encoder = startEncoder()
	checkPlayers(t, "reconnect after 5 s", players, time.Now().Add(proofDuration))

	requireNoError(t, encoder.command.Process.Signal(os.Interrupt))
	encoder.waitForExit(t) // ffmpeg unpublishes, and exits with 255
	time.Sleep(2 * time.Second)
	startEncoder()
	checkPlayers(t, "clean stop of 2 s", players, time.Now().Add(proofDuration))
}

// With x264's default keyframe interval, seven segments in eight cannot be decoded alone.
func TestStockPlayersJoinBetweenKeyframes(t *testing.T) {
	t.Parallel()
	const stream = "obs"
	c := startCluster(t, 1, withPlainHTTP)
	startProcess(t, newCamera(t, "-tune zerolatency -g 250 -sc_threshold 0 -f flv", c.formatRTMPURL(t, stream)))
	c.waitForJoin(t, stream)
	var players []*stockPlayer
	for _, name := range []string{"Chrome", "Chrome", "Shaka", "Chrome", "VLC"} {
		players = append(players, startStockPlayer(t, name, c.edgeURLs[0]+hls.FormatEntryPath(stream)))
		time.Sleep(1500 * time.Millisecond)
	}
	checkPlayers(t, "start", players, time.Now().Add(4*time.Second))
}

func testLowLatencyHLS(t *testing.T) {
	const stream, maxLatency = "auction", 1.5
	c := startCluster(t, 2)
	encoder := startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, stream)))
	c.waitForJoin(t, stream)
	browsers := map[string]*page{"the player": openPlayer(t, c, stream, playerKinds["hls-realtime"])}
	// By default hls.js never catches up.
	browsers["hls.js alone"] = openShopPage(t, "")
	url := c.edgeURLs[0] + hls.FormatEntryPath(stream) + "?latency=low"
	const start = "startLibrary(%q, { maxLiveSyncPlaybackRate: 1.1, liveSyncOnStallIncrease: 0, liveSyncDuration: 0.9, " +
		"liveMaxLatencyDuration: 2.5 }), true"
	evaluateScript[bool](t, browsers["hls.js alone"], fmt.Sprintf(start, url))
	playAll := func(seconds float64) {
		for _, browser := range browsers {
			browser.resetMeasurement(t)
		}
		for _, browser := range browsers {
			browser.waitForPlayback(t, seconds)
		}
	}
	checkLatency := func(phase string) {
		playAll(8) // a player starts at a keyframe, and catches up
		playAll(6)
		for name, browser := range browsers {
			m := browser.getMeasurement(t)
			if t.Logf("%s, %s: %+v", phase, name, m); m.LatencySeconds > maxLatency || m.FrameCount < 5*cameraFPS {
				t.Errorf("%s, %s: expected at most %g s", phase, name, maxLatency)
			}
		}
	}
	checkLatency("start")
	encoder.kill()
	time.Sleep(4 * time.Second)
	startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, stream)))
	waitUntil(t, "the second encoder is stored", func() bool { return len(c.readFirstHall(t, stream)) == 2 })
	checkLatency("after a reconnect")
}
