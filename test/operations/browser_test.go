package operations

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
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

// startHTTP2Edge returns a cluster with a broadcast and one HTTPS edge, and a transport that keeps one connection to it.
func startHTTP2Edge(t *testing.T) (*cluster.Cluster, *http.Transport) {
	files := harness.WriteCertificate(t)
	c := harness.StartCluster(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) {
			if node.Relay.Tier == topology.TierEdge {
				node.Relay.TLS, node.Relay.PublicURL = files, strings.Replace(node.Relay.PublicURL, "http:", "https:", 1)
			}
		}
	})
	startBroadcast(t, c, stream, signToken(t, c.GetKeys(), auth.ScopePublish, stream, time.Now()))
	certificate, err := os.ReadFile(files.CertificateFile)
	requireNoError(t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate)
	t.Cleanup(transport.CloseIdleConnections)
	return c, transport
}

// TestPageSharesOneHTTP2Connection makes a browser's requests: a preflight, probes, and more players than HTTP/1.1 has connections for.
func TestPageSharesOneHTTP2Connection(t *testing.T) {
	t.Parallel()
	const playerCount = 8
	c, transport := startHTTP2Edge(t)
	send := func(method, path string) *http.Response {
		request, _ := http.NewRequestWithContext(t.Context(), method, "https://"+c.ListAddresses(scenario.TierEdge, cluster.GetPublicAddress)[0]+"/v1/streams/shop/"+path, nil)
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return response
	}
	waitForViewers := func(expected int) {
		harness.WaitUntil(t, "the edge reports the viewers", func() bool {
			status, err := c.Admin.GetStatus(t.Context())
			return err == nil && status.Tiers[string(topology.TierEdge)].ViewerCount == expected
		})
	}

	if response := send(http.MethodOptions, "index.m3u8"); response.StatusCode != http.StatusNoContent || !strings.Contains(response.Header.Get("Access-Control-Allow-Headers"), "Authorization") {
		t.Errorf("the preflight got %s with %v", response.Status, response.Header)
	}
	for _, path := range []string{"live", "index.m3u8"} {
		if response := send(http.MethodHead, path); response.StatusCode != http.StatusOK {
			t.Errorf("HEAD %s got %s", path, response.Status)
		}
	}
	if _, metrics := fetchURL(t, http.MethodGet, c.ListAddresses(scenario.TierEdge, cluster.GetMonitorURL)[0]+"/metrics"); !strings.Contains(metrics, `vokalo_viewer_requests_total{decision="admitted"} 0`) {
		t.Error("HEAD admitted a viewer")
	}
	var players []io.ReadCloser
	harness.WaitUntil(t, "every player is admitted", func() bool {
		if response := send(http.MethodGet, "live"); response.StatusCode == http.StatusOK && response.ProtoMajor == 2 {
			players = append(players, response.Body)
		}
		return len(players) == playerCount
	})
	for _, player := range players {
		_, err := io.CopyN(io.Discard, player, 3*int64(renditions[0].Bitrate/8))
		requireNoError(t, err)
	}
	waitForViewers(playerCount)
	players[0].Close()
	waitForViewers(playerCount - 1)
}
