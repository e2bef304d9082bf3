//go:build video

package video

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"math"
	"net/netip"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/load"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/browser"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// oneViewerScenario takes a kind of player. Its chunks are as long as the parts of real video.
const oneViewerScenario = `name: one-viewer
duration_s: 600
renditions: [{name: main, kbps: 400, share: 1}]
topology:
  tls: {key: ecdsa, http2: true}
  edges: {per_region: {local: 1}, mbps: [1000]}
  origins: {ingress_mbps: 1000, egress_mbps: 1000}
broadcasters: {count: [[0, 1]], chunk_ms: 200}
channels: [{name: generated, viewers: [[5, 0], [5, 1]]}]
viewers: {players: {%s: 1}}
`

// shopPage takes a relay's URL and the player's mode. It plays through hls.js.
const shopPage = `<video playsinline></video><script type="module">
	import { Player } from "%[1]s/player/player.js";
	new Player(document.querySelector("video"), { relays: ["%[1]s"], stream: "filmed", mode: %[2]q, Hls });
</script>`

// comparedSegmentCount is the length of the HLS sessions that are compared.
const comparedSegmentCount = 12

// The load generator's figures describe shoppers only if its viewers cost a relay what Chromium's do.
// No other test runs beside it: a player that lacks CPU time for two parts in a row changes to whole segments.
func TestLoadGeneratorConnectsLikeChromium(t *testing.T) {
	library, err := loadHLSLibrary()
	requireNoError(t, err)
	for player, mode := range map[string]string{"parts": "", "hls_steering": "smooth", "hls_low_latency": "realtime"} {
		t.Run(player, func(t *testing.T) {
			t.Parallel()
			c, recorder := startTappedCluster(t)
			edgeURL := c.ListAddresses(scenario.TierEdge, c.GetRelayURL)[0]
			startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, "filmed")))
			startGenerator(t, c, player)

			keyHash := sha256.Sum256(recorder.certificate.Leaf.RawSubjectPublicKeyInfo)
			trustKey := chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:]))
			p, pageURL := &page{ctx: browser.OpenTab(t, trustKey)}, edgeURL+"/watch/filmed"
			if mode != "" {
				script := strings.ReplaceAll(string(library), "</script", `<\/script`)
				pageURL = serveHTML(t, "<script>"+script+"</script>"+fmt.Sprintf(shopPage, edgeURL, mode))
			}
			waitUntil(t, "the generator has joined", func() bool { return len(recorder.listConnections("generated")) > 0 })
			requireNoError(t, chromedp.Do(p.ctx, chromedp.Navigate(pageURL)))
			p.waitForCondition(t, videoElement+".getVideoPlaybackQuality().totalVideoFrames > 30")

			var real, generated traffic
			waitUntil(t, "both have played", func() bool {
				real, generated = summarizeTraffic(recorder, "filmed"), summarizeTraffic(recorder, "generated")
				return mode == "" || min(real.segmentCount, generated.segmentCount) >= comparedSegmentCount
			})
			// The rest are Chromium's: for the page's own files. A spare one that it opens for any slow navigation
			// carries no request.
			isUnused := func(connection tappedConnection) bool { return len(connection.requests) == 0 }
			used := slices.DeleteFunc(recorder.listConnections(""), isUnused)
			otherCount := len(used) - len(real.connections) - len(generated.connections) - len(recorder.listConnections(absentStream))
			t.Logf("Chromium: %v, and %d connections without media; generator: %v", real, otherCount, generated)
			if mode == "" && otherCount > 0 {
				t.Errorf("the watch page has %d connections beside its media's, expected 0", otherCount)
			}
			compareTraffic(t, real, generated, mode != "")
		})
	}
}

// startTappedCluster returns a cluster with TLS and one edge, whose clients pass through the tap.
func startTappedCluster(t *testing.T) (*testCluster, *tap) {
	// These are offsets from the edge's public port, within its block.
	const tappedResumeOffset, entryOffset, resumeOffset = 3, 4, 5
	recorder := &tap{}
	return startCluster(t, 1, func(options *cluster.Options) {
		options.Scenario.Topology.TLS = &scenario.TLS{Key: scenario.KeyECDSA}
		options.KeepDefaultResumePort = true
		options.Configure = func(node *config.Node) {
			relay := &node.Relay
			if relay.PublicListen == "" {
				return
			}
			relay.WHIPListen = "" // its port is that of resumeOffset
			public := netip.MustParseAddrPort(relay.PublicListen)
			getAddress := func(offset uint16) string { return netip.AddrPortFrom(public.Addr(), public.Port()+offset).String() }
			relay.ResumeListen = getAddress(tappedResumeOffset)
			relay.ResumeURL = "https://" + relay.ResumeListen
			if relay.Tier != topology.TierEdge {
				return
			}
			var err error
			recorder.certificate, err = tls.LoadX509KeyPair(relay.TLS.CertificateFile, relay.TLS.KeyFile)
			requireNoError(t, err)
			recorder.listen(t, relay.PublicListen, getAddress(entryOffset))
			recorder.listen(t, relay.ResumeListen, getAddress(resumeOffset))
			relay.PublicListen, relay.ResumeListen = getAddress(entryOffset), getAddress(resumeOffset)
		}
	}), recorder
}

// startGenerator runs one broadcaster and one viewer of the stream "generated" until the test ends.
func startGenerator(t *testing.T, c *testCluster, player string) {
	s, err := scenario.Parse("one-viewer.yaml", fmt.Appendf(nil, oneViewerScenario, player))
	requireNoError(t, err)
	token, err := c.SignToken(auth.ScopePublish, auth.AnyStream)
	requireNoError(t, err)
	settings := load.Config{
		Scenario: s, EdgeURLs: c.ListAddresses(scenario.TierEdge, c.GetRelayURL), PublishToken: token, OutputDirectory: t.TempDir(),
	}
	pool, err := load.StartPool(t.Context(), settings, func() *exec.Cmd {
		return c.NewCommand(harness.GetBinary(), load.WorkerCommand)
	})
	requireNoError(t, err)
	t.Cleanup(pool.Close)
	pool.Start(time.Now())
}

// traffic is what one viewer has sent for its stream.
type traffic struct {
	connections        []tappedConnection
	fullHandshakeCount int
	// requestCounts is by the last element of the path, or for media and their initialization by its extension.
	requestCounts map[string]int
	segmentCount  int
	// headerNames are those of the last request.
	headerNames []string
}

func (v traffic) String() string {
	return fmt.Sprintf("%d connections, %d full handshakes, %d segments, requests %v",
		len(v.connections), v.fullHandshakeCount, v.segmentCount, v.requestCounts)
}

func summarizeTraffic(recorder *tap, stream string) traffic {
	summary := traffic{connections: recorder.listConnections(stream), requestCounts: map[string]int{}}
	sequences := map[string]bool{}
	for _, connection := range summary.connections {
		if !connection.isResumed {
			summary.fullHandshakeCount++
		}
		for _, request := range connection.requests {
			requestPath, _, _ := strings.Cut(request.path, "?")
			if !strings.HasPrefix(requestPath, "/v1/streams/") {
				continue
			}
			name := path.Base(requestPath)
			if extension := path.Ext(name); extension == ".m4s" || extension == ".mp4" {
				sequence, _, _ := strings.Cut(name, ".")
				sequences[sequence] = true
				name = extension
			}
			summary.requestCounts[name]++
			summary.headerNames = request.headerNames
		}
	}
	summary.segmentCount = len(sequences)
	return summary
}

func compareTraffic(t *testing.T, real, generated traffic, isHLS bool) {
	if len(generated.connections) != len(real.connections) || generated.fullHandshakeCount != real.fullHandshakeCount {
		t.Fatalf("the generator has %v, expected Chromium's connections and handshakes: %v", generated, real)
	}
	actual, expected := generated.connections[0], real.connections[0]
	if !slices.Equal(actual.settings, expected.settings) || actual.windowIncrement != expected.windowIncrement {
		t.Errorf("the generator sends %v and a window increment of %d, expected %v and %d",
			actual.settings, actual.windowIncrement, expected.settings, expected.windowIncrement)
	}
	if actual.curve != expected.curve {
		t.Errorf("the generator's key exchange is %v, expected %v", actual.curve, expected.curve)
	}
	// The generator has one set of headers, that of the player with ten requests a second.
	if isHLS && !slices.Equal(generated.headerNames, real.headerNames) {
		t.Errorf("the generator sends the headers %q, expected %q", generated.headerNames, real.headerNames)
	}
	// A busy machine makes a player skip reloads, so rates are compared loosely. The generator's streams have no
	// initialization segment.
	const maxRateRatio = 2
	for name, realCount := range real.requestCounts {
		count := generated.requestCounts[name]
		switch {
		case name == ".mp4":
		case name == "reports": // the generator sends none, so they must stay a negligible load
			if maxCount := 2 + real.segmentCount/10; realCount > maxCount {
				t.Errorf("Chromium sent %d reports in %d segments, expected at most %d", realCount, real.segmentCount, maxCount)
			}
		case name == ".m4s" || name == "live.m3u8":
			ratio := float64(count*real.segmentCount) / float64(realCount*generated.segmentCount)
			if math.Abs(math.Log(ratio)) > math.Log(maxRateRatio) {
				t.Errorf("the generator requests %s %.2f times as often as Chromium", name, ratio)
			}
		case count == 0:
			t.Errorf("the generator never requests %s, which Chromium requested %d times", name, realCount)
		}
	}
}
