package operations

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// TestDefaultRelayServesNoProtectedStream follows an edge with default settings in a cluster
// whose policy comes from the setting of the central relays.
func TestDefaultRelayServesNoProtectedStream(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) { node.Relay.RequirePlaybackToken = node.Relay.Tier == topology.TierCentral }
	})
	playToken := signToken(t, c.GetKeys(), auth.ScopePlay, stream, time.Now())
	startBroadcast(t, c, stream, signToken(t, c.GetKeys(), auth.ScopePublish, stream, time.Now()))
	watchOneSegment(t, c, stream, playToken)
	requireFailure(t, "require_playback_token", "policy", "set", "--playback", "public", "--keys", c.KeyDirectory, "--admin", strings.Join(c.ListAdminURLs(), ","))

	streamURL := c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)[0] + "/v1/streams/shop/"
	// waitForRefusal fails at any answer but expectedStatus and 503.
	waitForRefusal := func(state string, expectedStatus int) {
		for path, expected := range map[string]int{
			"live": expectedStatus, "index.m3u8": expectedStatus, "broadcasts?token=" + playToken: http.StatusUnauthorized,
			"broadcasts/latest/video.mp4?token=" + playToken: http.StatusUnauthorized, "broadcasts/1/index.m3u8": http.StatusUnauthorized,
			"hls/" + playToken + "/0/live.m3u8": http.StatusUnauthorized,
		} {
			harness.WaitUntil(t, "the edge refuses "+path, func() bool {
				request, _ := http.NewRequest(http.MethodGet, streamURL+path, nil)
				response, body, err := sendRequest(&http.Transport{}, request)
				if err == nil && response.StatusCode != expected && response.StatusCode != http.StatusServiceUnavailable {
					t.Fatalf("%s: %s got %s %s, expected %d", state, path, response.Status, body, expected)
				}
				return err == nil && response.StatusCode == expected
			})
		}
	}
	waitForRefusal("with the directory", http.StatusUnauthorized)

	var edge *cluster.Node
	for _, node := range c.ListNodes() {
		if node.Tier == scenario.TierEdge {
			edge = node
		} else if node.Tier == scenario.TierDirectory {
			node.Kill()
		}
	}
	waitForRefusal("without the directory", http.StatusUnauthorized)
	edge.Kill()
	requireNoError(t, edge.ReplaceDisk(nil))
	requireNoError(t, edge.Start())
	waitForRefusal("without a view", http.StatusServiceUnavailable)
}
