package operations

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

var (
	requireNoError = harness.RequireNoError
	renditions     = []client.Rendition{{Name: "low", Bitrate: 8000}}
)

func TestMain(m *testing.M) { harness.RunTests(m) }

func loadKeys(t *testing.T, rootDirectory string, role topology.Role) *auth.Keys {
	t.Helper()
	keys, err := auth.LoadRoleKeys(rootDirectory, role)
	requireNoError(t, err)
	return keys
}

func signToken(t *testing.T, keys *auth.Keys, scope auth.Scope, stream string, issuedAt time.Time) string {
	t.Helper()
	token, err := keys.SignToken(scope, stream, issuedAt, time.Hour)
	requireNoError(t, err)
	return token
}

func openPublisher(t *testing.T, c *cluster.Cluster, stream, token string) (*client.Publisher, error) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	return client.OpenPublisher(ctx, client.PublisherOptions{
		Entries: c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL), Stream: stream, Token: token,
		Format: client.FormatSynthetic, Renditions: renditions,
	})
}

// startBroadcast publishes until the test ends.
func startBroadcast(t *testing.T, c *cluster.Cluster, stream, token string) *client.Publisher {
	t.Helper()
	publisher, err := openPublisher(t, c, stream, token)
	requireNoError(t, err)
	go publisher.WriteSynthetic(t.Context(), func(client.Sequence, time.Time) {})
	t.Cleanup(publisher.Abort)
	return publisher
}

// watchOneSegment returns a viewer that has received a segment, and stays attached until the test ends.
func watchOneSegment(t *testing.T, c *cluster.Cluster, stream, token string) {
	t.Helper()
	viewer, err := client.NewViewer(client.ViewerOptions{Entries: c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL), Stream: stream, Token: token})
	requireNoError(t, err)
	t.Cleanup(viewer.Close)
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	for event := (client.ViewerEvent{}); event.Kind != client.ViewerSegment; {
		event, err = viewer.ReadEvent(ctx)
		requireNoError(t, err)
	}
}

// sendRequest follows no redirect, and reads no body of a successful stream.
func sendRequest(transport *http.Transport, request *http.Request) (response *http.Response, body string, err error) {
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(request.Context(), harness.WaitTimeout)
	defer cancel()
	if response, err = transport.RoundTrip(request.WithContext(ctx)); err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols || response.Header.Get("Content-Type") == "application/vnd.vokalo.live" {
		return response, "", nil
	}
	data, err := io.ReadAll(response.Body)
	return response, string(data), err
}

func fetchURL(t *testing.T, method, url string) (*http.Response, string) {
	t.Helper()
	request, err := http.NewRequest(method, url, nil)
	requireNoError(t, err)
	response, body, err := sendRequest(new(http.Transport), request)
	requireNoError(t, err)
	return response, body
}

func waitUntilAllReady(ctx context.Context, c *cluster.Cluster) error {
	for _, node := range c.ListNodes() {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, cluster.GetMonitorURL(node.Link.GetEndpoint())+"/readyz", nil)
		if err != nil {
			return err
		}
		for reason := ""; ; time.Sleep(50 * time.Millisecond) {
			response, body, err := sendRequest(new(http.Transport), request)
			if err == nil && response.StatusCode == http.StatusOK {
				break
			} else if ctx.Err() != nil {
				return fmt.Errorf("node %s is not ready: %s", node.ID, reason)
			}
			reason = fmt.Sprint(body, err)
		}
	}
	return nil
}
