package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/console"
	"github.com/vokalo-live/vokalo/internal/directory/webhook"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	command := exec.Command(harness.GetBinary(), arguments...)
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("vokalo %q: %v", arguments, err)
	}
	return string(output)
}

func requireFailure(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(harness.GetBinary(), arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), expectedMessage) {
		t.Errorf("vokalo %q gave %v and %q, expected a failure with %q", arguments, err, output, expectedMessage)
	}
}

func requireJSON[Result any](t *testing.T, arguments ...string) (result Result) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(requireSuccess(t, append(arguments, "--json")...)), &result))
	return result
}

func requireContains(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Errorf("%q is missing from:\n%s", part, text)
		}
	}
}

func TestAdminCommands(t *testing.T) {
	c := harness.StartCluster(t, 2)
	t.Setenv("VOKALO_ADMIN", strings.Join(c.ListAdminURLs(), ","))
	requireFailure(t, "--keys", "status")
	t.Setenv("VOKALO_KEYS", c.KeyDirectory)
	requireFailure(t, "not a whole admin token", "status", "--token", "wrong")
	requireFailure(t, "unknown command", "node", "drian")

	token := strings.TrimSpace(requireSuccess(t, "token", "publish", "shop"))
	publisher := startBroadcast(t, c, "shop", token)
	watchOneSegment(t, c, "shop", "")
	var stream console.StreamDetail
	harness.WaitUntil(t, "the viewer is counted", func() bool {
		stream = requireJSON[console.StreamDetail](t, "stream", "show", "shop")
		return stream.Open && stream.ViewerCount == 1 && len(stream.Relays) > 0 && stream.Relays[0].ViewerCount == 1
	})
	edgeID := stream.Relays[0].Node
	requireContains(t, requireSuccess(t, "stream", "show", "shop"), "TOKEN", stream.Holders[0].Node, edgeID)
	requireContains(t, requireSuccess(t, "stream", "list", "--all"), "shop", "live")
	requireContains(t, requireSuccess(t, "status"), "Leader", "directory-", "2/2")
	requireContains(t, requireSuccess(t, "__complete", "node", "drain", ""), edgeID)
	if nodes := requireJSON[[]admin.Node](t, "node", "list", "--tier", "origin"); len(nodes) != 2 {
		t.Errorf("origins are %+v, expected 2", nodes)
	}
	monitorURL := cluster.GetMonitorURL(c.FindNode(edgeID).Link.GetEndpoint())
	_, metrics := fetchURL(t, http.MethodGet, monitorURL+"/metrics")
	requireContains(t, metrics, "vokalo_relay_viewers 1\n", `vokalo_relay_reserved_bytes_per_second{duty="edge"}`, "vokalo_ready 1\n")
	if strings.Contains(metrics, "shop") {
		t.Error("a metric names a stream")
	}

	// The viewer does not read, so it follows no handoff and the drain cannot finish.
	requireFailure(t, "still draining", "node", "drain", edgeID, "--timeout", "100ms")
	requireContains(t, requireSuccess(t, "node", "undrain", edgeID), "is active")
	requireContains(t, requireSuccess(t, "node", "drain", "central-1"), "is sealed")
	requireFailure(t, "sealed", "node", "undrain", "central-1")
	monitorURL = cluster.GetMonitorURL(c.FindNode("central-1").Link.GetEndpoint())
	for path, expectedStatus := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable} {
		if response, body := fetchURL(t, http.MethodGet, monitorURL+path); response.StatusCode != expectedStatus {
			t.Errorf("%s of a sealed relay gave %s %q, expected %d", path, response.Status, body, expectedStatus)
		}
	}

	const saleID = "a/b\n\x1b[2J<b>"
	requireSuccess(t, "sale", "add", "shop", "--opens", "2d", "--viewers", "2M", "--id", saleID)
	requireContains(t, requireSuccess(t, "sale", "list"), `"a/b\n\x1b[2J<b>"`, "2000000")
	requireFailure(t, "with a zone", "sale", "add", "shop", "--opens", "2030-01-01 20:00", "--viewers", "5")
	requireSuccess(t, "sale", "remove", saleID)
	if sales := requireJSON[[]admin.Sale](t, "sale", "list"); len(sales) != 0 {
		t.Errorf("sales are %+v after the removal", sales)
	}

	requireSuccess(t, "stream", "end", "shop", "--revoke")
	harness.WaitUntil(t, "the publisher is stopped", func() bool { return publisher.Err() != nil })
	if err := publisher.Err(); !errors.Is(err, client.ErrBroadcastEnded) {
		t.Errorf("the publisher stopped with %v", err)
	}
	if _, err := openPublisher(t, c, "shop", token); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a revoked token gave %v", err)
	}
}

func TestWebhooksFollowShow(t *testing.T) {
	const secret = "webhook-secret-0123456789"
	var mutex sync.Mutex
	var eventIDs, events []string
	hasFailed, isDown := false, false
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var batch webhook.Batch
		if err := json.NewDecoder(request.Body).Decode(&batch); err != nil || !hasFailed || isDown {
			hasFailed = true
			panic(http.ErrAbortHandler) // the sender logs this failure
		}
		for _, event := range batch.Events {
			if !slices.Contains(eventIDs, event.ID) {
				eventIDs, events = append(eventIDs, event.ID), append(events, fmt.Sprint(event.Type, " ", event.Reason, " ", event.Show))
			}
		}
	}))
	defer receiver.Close()
	var expected []string
	waitForEvents := func(next ...string) {
		t.Helper()
		expected = append(expected, next...)
		harness.WaitUntil(t, fmt.Sprint(next, " arrive"), func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			if len(events) >= len(expected) && !slices.Equal(events, expected) {
				t.Fatalf("events are %q, expected %q", events, expected)
			}
			return len(events) == len(expected)
		})
	}
	setDown := func(value bool) {
		mutex.Lock()
		defer mutex.Unlock()
		isDown = value
	}
	c := harness.StartCluster(t, 1, func(options *cluster.Options) {
		options.Scenario.Topology.Directory.Replicas = 1
		options.Configure = func(node *config.Node) {
			node.LogLevel, node.Directory.Webhooks = "debug", []config.Webhook{{URL: receiver.URL + "/" + secret, Secret: secret}}
		}
	})
	token := signToken(t, loadKeys(t, c.KeyDirectory, topology.RoleAdmin), auth.ScopePublish, "shop", time.Now())
	publisher := startBroadcast(t, c, "shop", token)
	waitForEvents("stream.started opened 1")
	publisher.Abort()
	waitForEvents("stream.unhealthy input_lost 1")
	publisher = startBroadcast(t, c, "shop", token)
	waitForEvents("stream.recovered reconnected 1")
	requireNoError(t, publisher.Close(t.Context()))
	startBroadcast(t, c, "shop", token)
	waitForEvents("stream.ended publisher 1", "stream.started opened 258")

	// The leader dies with an event that it could not deliver.
	setDown(true)
	directory := c.FindNode("directory-1")
	failureCount := strings.Count(harness.ReadLog(c, directory), "webhook failed")
	_, err := c.Admin.EndStream(t.Context(), "shop", false)
	requireNoError(t, err)
	harness.WaitUntil(t, "a delivery fails", func() bool { return strings.Count(harness.ReadLog(c, directory), "webhook failed") > failureCount })
	directory.Kill()
	setDown(false)
	requireNoError(t, directory.Start())
	waitForEvents("stream.ended operator 258")
	harness.WaitUntil(t, "the cluster is ready", func() bool {
		status, err := c.Admin.GetStatus(t.Context())
		return err == nil && status.Ready
	})

	log := harness.ReadLog(c, c.FindNode("directory-1"))
	if requireContains(t, log, "webhook failed"); strings.Contains(log, secret) {
		t.Errorf("the log contains the webhook's secret:\n%s", log)
	}
	_, metrics := fetchURL(t, http.MethodGet, c.ListAddresses(scenario.TierDirectory, cluster.GetMonitorURL)[0]+"/metrics")
	requireContains(t, metrics, `vokalo_webhook_events_total{receiver="0",result="dropped"} 0`, `vokalo_cluster_nodes{state="live",tier="origin"} 2`)
}
