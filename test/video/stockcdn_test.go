//go:build video

package video

import (
	"context"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func testStockPlayersOverflowToTheCDNAndSteeredOnesReturn(t *testing.T) {
	const stream, linkMbps, viewerCount, proofDuration = "shop", 8, 45, 4 * time.Second
	const steeredCount = 3 // hls.js in two browsers, and Shaka
	c := startCluster(t, 1, withPlainHTTP, func(options *cluster.Options) {
		options.Scenario.Topology.Edges.Mbps, options.Scenario.Topology.Central.Mbps = []float64{linkMbps}, linkMbps
		options.Configure = func(node *config.Node) { node.Relay.StopWindow = 0 } // the default
	})
	startEncoder := func() *process {
		const arguments = "-tune zerolatency -g 60 -sc_threshold 0 -b:v 400k -maxrate 400k -bufsize 400k -f flv"
		return startProcess(t, newCamera(t, arguments, c.formatRTMPURL(t, stream)+"&bitrate=600k"))
	}
	encoder := startEncoder()
	_, err := c.Admin.ChangePolicy(t.Context(), map[string]string{"cdn_url": harness.StartCDN(t, c.edgeURLs).URL})
	requireNoError(t, err)
	c.waitForJoin(t, stream)
	ctx, closeViewers := context.WithCancel(t.Context())
	defer closeViewers()
	for range viewerCount {
		joinViewer(t, ctx, client.ViewerOptions{Entries: c.edgeURLs, Stream: stream})
	}
	harness.WaitUntilFull(t, c.Cluster)
	players := startAllPlayers(t, c.edgeURLs[0]+hls.FormatEntryPath(stream)+"?pin=1")
	checkPlayers(t, "start", players, time.Now())
	checkPlayers(t, "at the CDN", players, time.Now().Add(proofDuration))
	if count := c.readEdgeMetric(t, "vokalo_hls_overflows_total"); count < len(players) {
		t.Fatalf("%d of %d players overflowed", count, len(players))
	}

	closeViewers()
	waitUntil(t, "the steered players have returned", func() bool {
		return c.readEdgeMetric(t, "vokalo_hls_upgrades_total") >= steeredCount
	})
	checkPlayers(t, "return", players, time.Now().Add(proofDuration))

	// This comes last: Shaka may then request media from the relay, and after a refusal avoids it for a minute.
	encoder.kill()
	time.Sleep(5 * time.Second) // long enough for filler
	startEncoder()
	checkPlayers(t, "reconnect after 5 s", players, time.Now().Add(proofDuration))
}
