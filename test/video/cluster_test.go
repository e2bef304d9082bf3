//go:build video

package video

import (
	"context"
	"math"
	"net/http"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/console"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// testCluster is a cluster of processes on loopback, with two central relays and no cloud.
type testCluster struct {
	*cluster.Cluster
	edgeURLs []string
	// ingestURL and rtmpAddress belong to the first central relay.
	ingestURL, rtmpAddress string
	// relays has the settings of each relay by its ID.
	relays *sync.Map
}

// relayCertificate is that of every cluster. This process and its children trust it.
var relayCertificate config.TLS

// startCluster returns a cluster whose relays serve HTTPS, and so HTTP/2 to a browser. It applies each of modifiers
// to the options first. When the test ends, it fails the test if a node crashed or logged a token.
func startCluster(t *testing.T, edgeCount int, modifiers ...func(*cluster.Options)) *testCluster {
	t.Helper()
	c, audit := &testCluster{relays: &sync.Map{}}, newPlaylistAudit(t)
	useTLS := func(options *cluster.Options) { options.Scenario.Topology.TLS = &scenario.TLS{Key: scenario.KeyECDSA} }
	recordRelays := func(options *cluster.Options) {
		configure := options.Configure
		options.Configure = func(node *config.Node) {
			relay := &node.Relay
			if relay.TLS != (config.TLS{}) {
				relay.TLS = relayCertificate
			} else if relay.PublicListen != "" {
				relay.PublicURL = audit.startProxy(t, relay.PublicListen)
			}
			if configure != nil {
				configure(node)
			}
			c.relays.Store(node.ID, relay)
		}
	}
	allModifiers := slices.Concat([]func(*cluster.Options){useTLS}, modifiers)
	c.Cluster = harness.StartCluster(t, edgeCount, append(allModifiers, recordRelays)...)
	for _, node := range c.ListNodes() {
		if node.Tier == scenario.TierEdge {
			c.edgeURLs = append(c.edgeURLs, c.getRelaySettings(node.ID).PublicURL)
		}
	}
	c.ingestURL = c.getRelaySettings("central-1").PublicURL
	c.rtmpAddress = c.ListAddresses(scenario.TierCentral, cluster.GetRTMPAddress)[0]
	c.waitForUpstreams(t)
	return c
}

// absentStream is requested only by waitForUpstreams.
const absentStream = "absent"

// waitForUpstreams waits until every edge can tell that a stream is not on air. The directory may report a ready
// cluster sooner, and an edge answers 503 meanwhile.
func (c *testCluster) waitForUpstreams(t *testing.T) {
	token := c.signPlayToken(t, absentStream)
	for _, url := range c.edgeURLs {
		waitUntil(t, url+" has an upstream", func() bool {
			status, _ := fetchURL(t, url+hls.FormatEntryPath(absentStream)+"?pin=1&token="+token)
			return status == http.StatusNotFound
		})
	}
}

// withPlainHTTP is for tests with players outside a page, whose playlists can be read only from plain connections.
func withPlainHTTP(options *cluster.Options) { options.Scenario.Topology.TLS = nil }

func (c *testCluster) getRelaySettings(id string) *config.Relay {
	settings, _ := c.relays.Load(id)
	return settings.(*config.Relay)
}

func (c *testCluster) signPublishToken(t *testing.T, stream string) string {
	token, err := exec.Command(harness.GetBinary(), "token", "publish", stream, "--keys", c.KeyDirectory).Output()
	requireNoError(t, err)
	return strings.TrimSpace(string(token))
}

func (c *testCluster) formatRTMPURL(t *testing.T, stream string) string {
	return "rtmp://" + c.rtmpAddress + "/live/" + stream + "?token=" + c.signPublishToken(t, stream)
}

func (c *testCluster) formatSRTURL(t *testing.T, stream string) string {
	const options = "?latency=3000000&linger=10" // the latency, in microseconds, outlasts a busy machine's stalls
	streamID := "#!::r=" + stream + ",m=publish,s=" + c.signPublishToken(t, stream)
	return "srt://" + c.rtmpAddress + options + "&streamid=" + streamID
}

func (c *testCluster) formatPostURL(t *testing.T, stream string) string {
	return c.ingestURL + "/v1/streams/" + stream + "/fmp4?token=" + c.signPublishToken(t, stream)
}

// findRelay returns the node whose entry or resume port has the base URL url.
func (c *testCluster) findRelay(t *testing.T, url string) *cluster.Node {
	t.Helper()
	nodes := c.ListNodes()
	index := slices.IndexFunc(nodes, func(node *cluster.Node) bool {
		settings := c.getRelaySettings(node.ID)
		return url == settings.PublicURL || url == settings.ResumeURL
	})
	if index < 0 {
		t.Fatalf("no node has the public URL %q", url)
	}
	return nodes[index]
}

// drainNode orders a drain, and kills the node once it is sealed. It returns the progress that `vokalo node drain` prints.
func (c *testCluster) drainNode(t *testing.T, node *cluster.Node) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	record, err := c.Admin.DrainNode(ctx, node.ID)
	requireNoError(t, err)
	var progress strings.Builder
	_, err = console.WaitUntilSealed(ctx, c.Admin, record, &progress)
	requireNoError(t, err)
	node.Kill()
	return progress.String()
}

// storedEpoch is what a hall holds of one broadcast.
type storedEpoch struct {
	broadcast segment.Broadcast
	ended     bool
	sets      []segment.Set
}

// readHall returns the epochs of stream at one origin, oldest first.
func (c *testCluster) readHall(t *testing.T, address, stream string) (epochs []storedEpoch) {
	t.Helper()
	origin, err := history.Dial(t.Context(), address, c.GetKeys())
	requireNoError(t, err)
	defer origin.Close()
	listing, err := origin.ListBroadcasts(t.Context(), stream, 0)
	requireNoError(t, err)
	for _, info := range slices.Backward(listing.Broadcasts) {
		epoch := storedEpoch{broadcast: info.Broadcast, ended: info.Ended}
		first, last := segment.NewSequence(info.Broadcast.Epoch, 0), segment.NewSequence(info.Broadcast.Epoch, math.MaxUint32)
		requireNoError(t, origin.ReadSegments(t.Context(), stream, first, last, history.AllRenditions, func(result history.Result) error {
			if result.Availability == history.Present {
				epoch.sets = append(epoch.sets, result.Set)
			}
			return nil
		}))
		epochs = append(epochs, epoch)
	}
	return epochs
}

func (c *testCluster) readFirstHall(t *testing.T, stream string) []storedEpoch {
	return c.readHall(t, c.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress)[0], stream)
}

// readEndedStream waits until both halls hold an ended broadcast of stream, and requires the same bytes of them.
func (c *testCluster) readEndedStream(t *testing.T, stream string) []storedEpoch {
	t.Helper()
	var halls [2][]storedEpoch
	for index, address := range c.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress) {
		waitUntil(t, "a hall has the end of "+stream, func() bool {
			halls[index] = c.readHall(t, address, stream)
			return len(halls[index]) > 0 && halls[index][len(halls[index])-1].ended
		})
	}
	if !reflect.DeepEqual(halls[0], halls[1]) {
		t.Fatalf("the halls hold different segments of %s", stream)
	}
	return halls[0]
}
