//go:build video

package cdn

import (
	"context"
	"flag"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const (
	stream        = "clip"
	maxGrowth     = 1.1
	smallAudience = 20
)

var (
	measuredCount = flag.Int("segments", 12, "segments in each measurement")
	judgesTime    = flag.Bool("timed", false, "also judge CPU time, delays and stalls, which needs idle cores")

	requireNoError = testutil.RequireNoError
)

func TestMain(m *testing.M) { harness.RunTests(m) }

type testCluster struct {
	*cluster.Cluster
	cdn      *harness.CDN
	audience *audience
}

// startOverflow returns a cluster that is full and needs tokens, with smallAudience viewers at its CDN.
func startOverflow(t *testing.T) *testCluster {
	const linkMbps, viewerCount = 12, 25 // the links carry fewer
	c := &testCluster{Cluster: harness.StartCluster(t, 2, func(options *cluster.Options) {
		options.Scenario.Topology.Edges.Mbps, options.Scenario.Topology.Central.Mbps = []float64{linkMbps}, linkMbps
	})}
	_, stopClip, err := c.StartClip()
	requireNoError(t, err)
	t.Cleanup(stopClip)
	edgeURLs := c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)
	c.cdn = harness.StartCDN(t, edgeURLs)
	_, err = c.Admin.ChangePolicy(t.Context(), map[string]string{"cdn_url": c.cdn.URL, "playback": "token"})
	requireNoError(t, err)
	token, err := c.SignToken(auth.ScopePlay, stream)
	requireNoError(t, err)
	c.audience = newAudience(t, edgeURLs[0]+"/v1/streams/"+stream, token, c.cdn.URL)

	queueContext, leaveQueue := context.WithCancel(t.Context())
	defer leaveQueue()
	for range viewerCount {
		startViewer(t, queueContext, client.ViewerOptions{Entries: edgeURLs, Stream: stream, Token: token})
	}
	harness.WaitUntilFull(t, c.Cluster)
	leaveQueue() // so that any later queue is the CDN's audience
	testutil.WaitUntil(t, "nobody is queued", func() bool { return c.countQueued(t) == 0 })
	if _, err := c.audience.fetch(c.audience.streamURL+"/index.m3u8", http.StatusUnauthorized); err != nil {
		t.Errorf("without a token: %v", err)
	}
	c.grow(t, smallAudience)
	return c
}

// startViewer adds a viewer that stays until the test ends, unless queueContext ends before it is admitted.
func startViewer(t *testing.T, queueContext context.Context, options client.ViewerOptions) {
	viewer, err := client.NewViewer(options)
	requireNoError(t, err)
	go func() {
		defer viewer.Close()
		for ctx := queueContext; ; {
			event, err := viewer.ReadEvent(ctx)
			if err != nil {
				return
			} else if event.Kind == client.ViewerConnected {
				ctx = t.Context()
			}
		}
	}()
}

func (c *testCluster) countQueued(t *testing.T) (count int) {
	status, err := c.Admin.GetStatus(t.Context())
	requireNoError(t, err)
	for _, tier := range status.Tiers {
		count += tier.QueuedViewerCount
	}
	return count
}

func (c *testCluster) grow(t *testing.T, count int) {
	c.audience.grow(count)
	testutil.WaitUntil(t, "every viewer plays", func() bool {
		if queuedCount := c.countQueued(t); queuedCount > 0 || t.Failed() {
			t.Fatalf("%d viewers are queued, or one has failed", queuedCount)
		}
		segmentCount, _, _ := c.audience.measureProgress()
		return segmentCount > startCount
	})
}

// watch waits until every viewer has count more segments, and returns by how many the audience has advanced.
func (c *testCluster) watch(t *testing.T, count int) (advance float64) {
	_, first, _ := c.audience.measureProgress()
	last := first
	for index := range count {
		testutil.WaitUntil(t, "every viewer has the next segment", func() bool {
			_, last, _ = c.audience.measureProgress()
			return last > first+uint64(index) || t.Failed()
		})
	}
	return float64(last - first)
}

var cpuTimePattern = regexp.MustCompile(`(?m)^process_cpu_seconds_total (.+)$`)

func (c *testCluster) sumRelayCPUTime(t *testing.T) (total time.Duration) {
	for _, tier := range []scenario.Tier{scenario.TierEdge, scenario.TierCentral} {
		for _, monitorURL := range c.ListAddresses(tier, cluster.GetMonitorURL) {
			text, err := c.audience.fetch(monitorURL+"/metrics", http.StatusOK)
			requireNoError(t, err)
			cpuTime, err := time.ParseDuration(string(cpuTimePattern.FindSubmatch(text)[1]) + "s")
			requireNoError(t, err)
			total += cpuTime
		}
	}
	return total
}

// load is per segment of the stream.
type load struct{ pulledSize, pullCount, cpuMilliseconds float64 }

func (c *testCluster) measureLoad(t *testing.T) (measured load) {
	c.watch(t, 1) // both ends of the measurement follow a segment
	earlierCount, cpuTime := len(c.cdn.ListPulls(t)), c.sumRelayCPUTime(t)
	advance := c.watch(t, *measuredCount)
	measured.cpuMilliseconds = float64((c.sumRelayCPUTime(t) - cpuTime).Milliseconds()) / advance
	for _, pull := range c.cdn.ListPulls(t)[earlierCount:] {
		measured.pulledSize += float64(pull.Size) / advance
		measured.pullCount += 1 / advance
	}
	return measured
}

// checkDelay checks promise 3.
func (c *testCluster) checkDelay(t *testing.T) {
	delay := c.audience.measureDelay()
	t.Logf("the longest delay from capture is %v", delay)
	if delay == 0 || *judgesTime && delay > timing.DeliveryDeadline {
		t.Errorf("expected a delay of up to %v", timing.DeliveryDeadline)
	}
}

func TestRelaysLoadDoesNotGrowWithTheCDNsAudience(t *testing.T) {
	t.Parallel()
	c := startOverflow(t)
	small := c.measureLoad(t)
	c.grow(t, 10*smallAudience)
	large := c.measureLoad(t)
	t.Logf("per segment, with %d viewers: %+v; with ten times as many: %+v", smallAudience, small, large)
	c.checkDelay(t)
	hasCPUGrown := *judgesTime && large.cpuMilliseconds > maxGrowth*small.cpuMilliseconds
	if large.pulledSize > maxGrowth*small.pulledSize || hasCPUGrown {
		t.Errorf("the relays' load grew by more than a factor of %v", maxGrowth)
	}
}

func TestAudienceOutlastsTheRelayThatTheCDNPullsFrom(t *testing.T) {
	t.Parallel()
	c := startOverflow(t)
	pulls := c.cdn.ListPulls(t)
	nodes := c.ListNodes()
	pulled := nodes[slices.IndexFunc(nodes, func(node *cluster.Node) bool {
		return strings.HasSuffix(cluster.GetPublicURL(node.Link.GetEndpoint()), pulls[len(pulls)-1].Address)
	})]
	resume := pulled.Pause()
	c.watch(t, 14) // nginx tries it again after 10 s
	resume()
	c.watch(t, 14)
	pulled.Kill()
	c.watch(t, 5)
	c.checkDelay(t)
	_, _, stall := c.audience.measureProgress()
	if t.Logf("the longest stall of a viewer is %v", stall); *judgesTime && stall > 0 {
		t.Error("expected none")
	}
}
