package directory_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// sendRequest sends "METHOD PATH [BODY]" to the first replica once, and returns the status code and the body.
func (c *testCluster) sendRequest(id, text string) (int, string) {
	fields := append(strings.SplitN(text, " ", 3), "")
	request, err := http.NewRequest(fields[0], "http://"+c.replicas[0].adminProxy.address+fields[1], strings.NewReader(fields[2]))
	requireNoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.adminToken)
	request.Header.Set("Vokalo-Request-Id", id)
	response, err := http.DefaultClient.Do(request)
	requireNoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(c.t, err)
	return response.StatusCode, string(body)
}

func (c *testCluster) requireAnswer(expected int, id, text string) {
	c.t.Helper()
	statusCode, body := c.sendRequest(id, text)
	if statusCode != expected {
		c.t.Errorf("%.100s: status %d with %s, expected %d", text, statusCode, body, expected)
	}
}

func (c *testCluster) fetchRequestID() string {
	var answer struct{ ID string }
	_, body := c.sendRequest("", "GET /v1/request-id")
	if err := json.Unmarshal([]byte(body), &answer); err != nil || answer.ID == "" {
		c.t.Errorf("answer %q, expected a request ID", body)
	}
	return answer.ID
}

// startShop returns a directory of one replica, and a relay that has opened epoch 1 of the stream shop.
func startShop(t *testing.T) (*testCluster, *testNode) {
	t.Parallel()
	cluster := startCluster(t, 1, config.Directory{})
	relay := cluster.startRelay("c0", topology.TierCentral)
	waitUntil(t, "the relay is activated", relay.IsActivated)
	_, err := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, err)
	return cluster, relay
}

const saleAddition = `POST /v1/sales {"id":"s","stream":"shop","opens":"2100-01-01T00:00:00Z","ends":"2100-01-02T00:00:00Z","expected_viewers":1}`

func TestDelayedRequestDoesNotUndoLaterChange(t *testing.T) {
	cluster, relay := startShop(t)
	relay.report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Ingest: &topology.IngestReport{Epoch: 1, AcceptsCues: true}}}})
	for _, pair := range [][2]string{
		{`PATCH /v1/policy {"playback":"public"}`, `PATCH /v1/policy {"playback":"token"}`},
		{"POST /v1/nodes/c0/undrain", "POST /v1/nodes/c0/drain"},
		{"POST /v1/nodes/c0/drain", "POST /v1/nodes/c0/undrain"},
		{"DELETE /v1/sales/s", saleAddition},
		{saleAddition, "DELETE /v1/sales/s"},
		{`PUT /v1/shards {"target_count":2}`, `PUT /v1/shards {"target_count":1}`},
		{`POST /v1/streams/shop/cues {"price":1}`, `POST /v1/streams/shop/cues {"price":2}`},
	} {
		delayedID := cluster.fetchRequestID()
		cluster.requireAnswer(http.StatusOK, cluster.fetchRequestID(), pair[1])
		cluster.requireAnswer(http.StatusPreconditionFailed, delayedID, pair[0])
	}
}

func TestDelayedRequestDoesNotAffectLaterBroadcast(t *testing.T) {
	cluster, relay := startShop(t)
	const deletion = "DELETE /v1/streams/shop/recordings"
	repeatedID := cluster.fetchRequestID()
	cluster.requireAnswer(http.StatusOK, repeatedID, deletion)
	delayedID := cluster.fetchRequestID()
	_, err := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, err)
	cluster.requireAnswer(http.StatusOK, repeatedID, deletion)
	cluster.requireAnswer(http.StatusPreconditionFailed, delayedID, deletion)
	cluster.requireAnswer(http.StatusPreconditionFailed, delayedID, "POST /v1/streams/shop/end")
	if deleted, err := cluster.admin.GetDeletion(t.Context(), "shop"); err != nil || deleted.Epoch != 1 {
		t.Fatalf("deletion %+v, error %v; expected epoch 1", deleted, err)
	}
}

func TestRequestOfClosedConnectionHasNoEffect(t *testing.T) {
	cluster, _ := startShop(t)
	for range 40 {
		conn, err := net.Dial("tcp", *cluster.replicas[0].adminProxy.target.Load())
		requireNoError(t, err)
		defer conn.Close()
		// The body is incomplete, so the close arrives before the replica has the whole request.
		fmt.Fprintf(conn, "POST /v1/nodes/c0/drain HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\nAuthorization: Bearer %s\r\n\r\n", cluster.adminToken)
		requireNoError(t, conn.(*net.TCPConn).CloseWrite())
		_, err = bufio.NewReader(conn).ReadString('\n')
		requireNoError(t, err)
	}
	if node, err := cluster.admin.GetNode(t.Context(), "c0"); err != nil || node.State != admin.StateActive {
		t.Fatalf("node %+v, error %v; expected no drain", node, err)
	}
}

func TestBodyMustBeOneValue(t *testing.T) {
	cluster, _ := startShop(t)
	for _, text := range []string{`PATCH /v1/policy {} {}`, saleAddition + strings.Repeat(" ", 70_000), strings.Replace(saleAddition, `"s"`, `".."`, 1)} {
		cluster.requireAnswer(http.StatusBadRequest, cluster.fetchRequestID(), text)
	}
}

func TestChangeIsConfirmedOnlyOnceAnOriginHasSavedIt(t *testing.T) {
	cluster, _ := startShop(t)
	origin := cluster.startOrigin("a", 0)
	origin.report.Store(&topology.Report{Broadcasters: 1, Checkpoint: &topology.CheckpointReport{}})
	waitUntil(t, "the origin has reported", func() bool { return cluster.getStatus().Tiers["origin"].BroadcasterCount == 1 })
	const revocation = "POST /v1/streams/shop/end?revoke=true"
	id := cluster.fetchRequestID()
	cluster.requireAnswer(http.StatusServiceUnavailable, id, revocation)
	origin.report.Store(&topology.Report{Checkpoint: &topology.CheckpointReport{SavedVersion: 100}})
	waitUntil(t, "the change is confirmed", func() bool { statusCode, _ := cluster.sendRequest(id, revocation); return statusCode == http.StatusOK })
}

func TestUnsavedChangeWithoutIDGetsFinalAnswer(t *testing.T) {
	cluster, _ := startShop(t)
	origin := cluster.startOrigin("a", 0)
	origin.report.Store(&topology.Report{Broadcasters: 1, Checkpoint: &topology.CheckpointReport{}})
	waitUntil(t, "the origin has reported", func() bool { return cluster.getStatus().Tiers["origin"].BroadcasterCount == 1 })
	for _, text := range []string{"POST /v1/streams/shop/end", "DELETE /v1/streams/shop/recordings"} {
		cluster.requireAnswer(http.StatusFailedDependency, "", text)
	}
}

func TestDrainIsConfirmedOnlyOnceItIsSavedOrSealed(t *testing.T) {
	cluster, relay := startShop(t)
	origin := cluster.startOrigin("a", 0)
	origin.report.Store(&topology.Report{Broadcasters: 1, Checkpoint: &topology.CheckpointReport{}})
	waitUntil(t, "the origin has reported", func() bool { return cluster.getStatus().Tiers["origin"].BroadcasterCount == 1 })
	const drain = "POST /v1/nodes/c0/drain"
	cluster.requireAnswer(http.StatusServiceUnavailable, cluster.fetchRequestID(), drain)
	cluster.requireAnswer(http.StatusServiceUnavailable, cluster.fetchRequestID(), "POST /v1/nodes/c0/undrain")
	cluster.requireAnswer(http.StatusFailedDependency, "", drain)
	relay.report.Store(&topology.Report{Sealed: true})
	waitUntil(t, "the relay is sealed", func() bool { return cluster.getStatus().Tiers["central"].SealedCount == 1 })
	cluster.requireAnswer(http.StatusOK, "", drain)
}

// restoreDirectory replaces the only replica by one that starts from checkpoint.
func (c *testCluster) restoreDirectory(checkpoint topology.Checkpoint) {
	replica := c.replicas[0]
	replica.stop()
	replica.settings.DataDirectory = c.t.TempDir()
	requireNoError(c.t, directory.Restore(replica.settings, &checkpoint))
	c.startReplica(replica)
	c.getStatus()
}

// fetchCheckpoint returns the checkpoint that a new origin gets. It then stops that origin.
func (c *testCluster) fetchCheckpoint() topology.Checkpoint {
	origin := c.startOrigin("a", 0)
	defer origin.stop()
	origin.report.Store(&topology.Report{Checkpoint: &topology.CheckpointReport{}})
	waitUntil(c.t, "the origin has a checkpoint", func() bool { return origin.GetCheckpoint() != nil })
	return *origin.GetCheckpoint()
}

func TestUnconfirmedDirectoryRefusesChanges(t *testing.T) {
	cluster, _ := startShop(t)
	cluster.restoreDirectory(cluster.fetchCheckpoint())
	for _, text := range []string{
		"POST /v1/streams/shop/end?revoke=true", "DELETE /v1/streams/shop/recordings", `PATCH /v1/policy {"playback":"token"}`,
		`POST /v1/trust/withdrawals {"node":"c0","force":true}`, `PUT /v1/shards {"target_count":2}`, saleAddition,
	} {
		cluster.requireAnswer(http.StatusServiceUnavailable, "", text)
	}
	if policy, err := cluster.admin.GetPolicy(t.Context()); err != nil || policy.Playback != admin.PlaybackPublic {
		t.Fatalf("policy %+v, error %v; expected no change", policy, err)
	}
}
