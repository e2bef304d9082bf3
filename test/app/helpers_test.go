//go:build video

package app

import (
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

var requireNoError = harness.RequireNoError

func TestMain(m *testing.M) { harness.RunTests(m) }

// withFFmpeg sets relay.ffmpeg on the relays whose IDs begin with prefix.
func withFFmpeg(prefix string) func(*cluster.Options) {
	return func(options *cluster.Options) {
		options.Configure = func(node *config.Node) {
			if strings.HasPrefix(node.ID, prefix) {
				node.Relay.FFmpeg = "ffmpeg"
			}
		}
	}
}

func signToken(t *testing.T, c *cluster.Cluster, scope auth.Scope, stream string) string {
	token, err := c.SignToken(scope, stream)
	requireNoError(t, err)
	return token
}

func getEdgeURL(c *cluster.Cluster) string {
	return c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)[0]
}

// startEncoder sends the lavfi source by RTMP in real time, with the x264 options, until the test ends.
func startEncoder(t *testing.T, c *cluster.Cluster, stream, source, options string) {
	address := c.ListAddresses(scenario.TierCentral, cluster.GetRTMPAddress)[0]
	target := "rtmp://" + address + "/live/" + stream + "?token=" + signToken(t, c, auth.ScopePublish, stream)
	arguments := "-nostdin -v error -re -f lavfi -i " + source + " -c:v libx264 -preset veryfast -threads 1 " +
		"-pix_fmt yuv420p -b:v 300k -sc_threshold 0 -rc-lookahead 0 " + options + " -f flv " + target
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(arguments)...)
	requireNoError(t, command.Start())
	t.Cleanup(func() { command.Wait() })
}

// answer is a response with its body.
type answer struct {
	*http.Response
	body []byte
}

var httpClient = &http.Client{
	Timeout:       harness.WaitTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// sendRequest takes header as names and values in turn.
func sendRequest(t *testing.T, method, url, body string, header ...string) answer {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	requireNoError(t, err)
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	response, err := httpClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return answer{response, data}
}

// waitForStatus repeats a GET until it has expectedStatus.
func waitForStatus(t *testing.T, url string, expectedStatus int, header ...string) answer {
	t.Helper()
	for deadline := time.Now().Add(harness.WaitTimeout); ; time.Sleep(100 * time.Millisecond) {
		if got := sendRequest(t, http.MethodGet, url, "", header...); got.StatusCode == expectedStatus {
			return got
		} else if time.Now().After(deadline) {
			t.Fatalf("%s: got %s and %.300q, expected %d", url, got.Status, got.body, expectedStatus)
		}
	}
}

// requireStatus is waitForStatus for the first answer other than 503, which a relay on a busy machine may give.
func requireStatus(t *testing.T, url string, expectedStatus int, header ...string) (got answer) {
	t.Helper()
	harness.WaitUntil(t, url+" is available", func() bool {
		got = sendRequest(t, http.MethodGet, url, "", header...)
		return got.StatusCode != http.StatusServiceUnavailable
	})
	if got.StatusCode != expectedStatus {
		t.Fatalf("%s: got %s and %.300q, expected %d", url, got.Status, got.body, expectedStatus)
	}
	return got
}
