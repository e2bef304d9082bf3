//go:build video

package video

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// startNginx returns the base URL of a proxy with kept connections to relayURL. directives go into its location block.
func startNginx(t *testing.T, relayURL, directives string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	address, directory := listener.Addr().String(), harness.CreateDirectory(t)
	listener.Close()
	path := filepath.Join(directory, "nginx.conf")
	requireNoError(t, os.WriteFile(path, fmt.Appendf(nil, `daemon off; master_process off; pid pid; error_log stderr; user root;
		events {}
		http {
			access_log off; proxy_cache_path cache keys_zone=segments:1m use_temp_path=off;
			client_body_temp_path temporary; proxy_temp_path temporary; fastcgi_temp_path temporary; uwsgi_temp_path temporary; scgi_temp_path temporary;
			upstream relays { server %s; keepalive 8; }
			server { listen %s; location / { proxy_pass http://relays; proxy_http_version 1.1; proxy_set_header Connection ""; %s } }
		}`, strings.TrimPrefix(relayURL, "http://"), address, directives), 0o600))
	startProcess(t, exec.Command("/usr/sbin/nginx", "-p", directory, "-c", path, "-e", "stderr"))
	waitUntil(t, "nginx listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return "http://" + address
}

var uriPattern = regexp.MustCompile(`(?m)^[^#\n].*$`)

func listURIs(t *testing.T, url string) []string {
	t.Helper()
	status, text := fetchURL(t, url)
	if status != http.StatusOK {
		t.Fatalf("a playlist got status %d and body %s", status, text)
	}
	return uriPattern.FindAllString(text, -1)
}

func (c *testCluster) readEdgeMetric(t *testing.T, name string) int {
	response, err := http.Get(c.ListAddresses(scenario.TierEdge, cluster.GetMonitorURL)[0] + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	value, err := strconv.Atoi(string(regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindSubmatch(text)[1]))
	requireNoError(t, err)
	return value
}

func TestRelayWorksBehindNginx(t *testing.T) {
	t.Parallel()
	const stream = "clip"
	c := startCluster(t, 1, withPlainHTTP)
	publisher := startProcess(t, c.newPublishCommand(t, stream, "--clip"))
	c.waitForJoin(t, stream)
	proxyURL := startNginx(t, c.edgeURLs[0], "")
	// nginx sends each request on the connection that carried the last one.
	for range 3 {
		response, err := http.DefaultTransport.RoundTrip(newGet(t, proxyURL+hls.FormatEntryPath(stream)+"?pin=1"))
		requireNoError(t, err)
		text, _ := io.ReadAll(response.Body)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatalf("a join got %s and the body %s", response.Status, text)
		}
		listURIs(t, strings.Replace(uriPattern.FindString(string(text)), c.edgeURLs[0], proxyURL, 1))
	}
	// With the host away, the response has only its session record and heartbeats, which are far less than a buffer.
	publisher.kill()
	response, err := (&http.Client{Timeout: waitTimeout}).Do(newGet(t, proxyURL+"/v1/streams/"+stream+"/live?pin=1&after="+fmt.Sprint(uint64(1)<<32|1<<20)))
	requireNoError(t, err)
	defer response.Body.Close()
	if _, err := bufio.NewReader(response.Body).Peek(1); err != nil || response.StatusCode != http.StatusOK || c.readEdgeMetric(t, "vokalo_relay_viewers") == 0 {
		t.Errorf("got %s and error %v, expected the session record while the viewer is attached", response.Status, err)
	}
}

func newGet(t *testing.T, url string) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	requireNoError(t, err)
	return request
}
