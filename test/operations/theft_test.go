package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const stolenID = "edge-1-1"

// stolenEdge is a cluster whose nodes have only their own keys, and a copy of the files of its edge stolenID. The
// cluster requires play tokens, and has stream on air.
type stolenEdge struct {
	*cluster.Cluster
	seller    *client.Publisher
	playToken string

	keyDirectory string
	keys         *auth.Keys // with the ticket key of the edge's disk
	secrets      [][]byte   // everything secret in its files
}

// useIssuedKeys gives each node a key directory from `vokalo issue-keys`.
func useIssuedKeys(t *testing.T) func(*cluster.Options) {
	return func(options *cluster.Options) {
		options.KeyDirectory = createKeys(t)
		options.Configure = func(node *config.Node) {
			kind, _, _ := strings.Cut(node.ID, "-")
			node.KeyDirectory = strings.TrimSpace(requireSuccess(t, "issue-keys", options.KeyDirectory, kind, node.ID))
			node.Relay.RequirePlaybackToken = true
			if node.ID == "edge-1-3" { // with one region, a session's last holder would be a central relay
				node.Relay.Region = "remote"
			}
		}
	}
}

func startStolenEdge(t *testing.T) *stolenEdge {
	c := &stolenEdge{Cluster: harness.StartCluster(t, 3, useIssuedKeys(t)), keyDirectory: harness.CreateDirectory(t)}
	c.seller = startBroadcast(t, c.Cluster, stream, c.signStreamKey(t, stream))
	c.playToken = signToken(t, c.GetKeys(), auth.ScopePlay, stream, time.Now())
	watchOneSegment(t, c.Cluster, stream, c.playToken)

	requireNoError(t, os.CopyFS(c.keyDirectory, os.DirFS(filepath.Join(c.KeyDirectory, "nodes", stolenID))))
	var err error
	identity := auth.Identity{Role: topology.RoleRelay, NodeID: stolenID, Tier: topology.TierEdge}
	c.keys, err = auth.LoadNodeKeys(c.keyDirectory, identity)
	requireNoError(t, err)
	var ticketKeys auth.TicketKeys
	harness.WaitUntil(t, "the edge has cached the ticket key", func() bool {
		data, _ := os.ReadFile(filepath.Join(c.FindNode(stolenID).GetDataDirectory(), "ticket-keys.v1"))
		return json.Unmarshal(data, &ticketKeys) == nil
	})
	c.keys.SetTicketKeys(ticketKeys)
	c.secrets = ticketKeys.Secrets
	return c
}

func (c *stolenEdge) signStreamKey(t *testing.T, name string) string {
	return strings.TrimSpace(requireSuccess(t, "token", "publish", name, "--keys", c.KeyDirectory))
}

func (c *stolenEdge) getURL(id string) string {
	return cluster.GetPublicURL(c.FindNode(id).Link.GetEndpoint())
}

// callLeader sends a request of the node protocol with the stolen certificate.
func (c *stolenEdge) callLeader(t *testing.T, path string, message any) (statusCode int) {
	status, err := c.Admin.GetStatus(t.Context())
	requireNoError(t, err)
	body, err := protocol.EncodeBody(message)
	requireNoError(t, err)
	address := cluster.GetNodeAddress(c.FindNode(status.Leader).Link.GetEndpoint())
	request, err := http.NewRequest(http.MethodPost, "https://"+address+path, bytes.NewReader(body))
	requireNoError(t, err)
	transport := &http.Transport{TLSClientConfig: c.keys.NewClientConfig(topology.RoleDirectory)}
	response, _, err := sendRequest(transport, request)
	requireNoError(t, err)
	return response.StatusCode
}

// forgeStreamKeys returns what `vokalo token publish` signs with the edge's secrets: its private key as the backend's,
// and each ticket secret as the ticket.key from which earlier releases derived the key of compact tokens.
func (c *stolenEdge) forgeStreamKeys(t *testing.T, name string) (tokens []string) {
	root := harness.CreateDirectory(t)
	requireNoError(t, os.CopyFS(filepath.Join(root, "relay"), os.DirFS(c.keyDirectory)))
	requireFailure(t, "no such file", "token", "publish", name, "--keys", root)
	requireNoError(t, os.Mkdir(filepath.Join(root, "backend"), 0o700))
	requireNoError(t, os.Link(filepath.Join(root, "relay", "node.key"), filepath.Join(root, "backend", "backend.key")))
	tokens = append(tokens, strings.TrimSpace(requireSuccess(t, "token", "publish", name, "--keys", root, "--jwt")))
	for _, secret := range c.secrets {
		encoded := pem.EncodeToMemory(&pem.Block{Type: "VOKALO TICKET SECRET", Bytes: secret})
		requireNoError(t, os.WriteFile(filepath.Join(root, "relay", "ticket.key"), encoded, 0o600))
		tokens = append(tokens, strings.TrimSpace(requireSuccess(t, "token", "publish", name, "--keys", root)))
	}
	return tokens
}

// listRelayArguments returns the command line of a relay with the stolen keys.
func (c *stolenEdge) listRelayArguments(t *testing.T, id, tier string) []string {
	return listSpareRelayArguments(t, c.Cluster, id, tier, c.keyDirectory, harness.CreateDirectory(t))
}

// listSpareRelayArguments returns the command line of a relay that no other node or client connects to.
func listSpareRelayArguments(t *testing.T, c *cluster.Cluster, id, tier, keyDirectory, dataDirectory string) []string {
	t.Helper()
	return []string{
		"relay", "--id", id, "--tier", tier, "--key-directory", keyDirectory, "--data-directory", dataDirectory,
		"--replicas", strings.Join(c.ListAddresses(scenario.TierDirectory, cluster.GetNodeAddress), ","),
		"--advertise", "127.0.0.1:1", "--listen", "127.0.0.1:0", "--egress-mbps", "1",
		"--public-url", "http://127.0.0.1:1", "--public-listen", "127.0.0.1:0",
	}
}

// startProcess runs vokalo until stop is called or the test ends.
func startProcess(t *testing.T, variables []string, arguments ...string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	command := exec.CommandContext(ctx, harness.GetBinary(), arguments...)
	command.Env, command.Stderr = append(os.Environ(), variables...), io.Discard
	requireNoError(t, command.Start())
	stop = func() {
		cancel()
		_ = command.Wait() // it was killed
	}
	t.Cleanup(stop)
	return stop
}

func TestStolenEdgeIsWorthOnlyThatEdge(t *testing.T) {
	t.Parallel()
	c := startStolenEdge(t)
	t.Run("publish as any seller", func(t *testing.T) { c.requireNoBroadcast(t, "other-seller") })
	t.Run("take over a running show", c.testTakeover)
	t.Run("beat a revocation", c.testRevokedStreamKey)
	t.Run("download another seller's archive", c.testArchive)
	t.Run("register as a central relay", c.testCentralRelay)
	t.Run("replace a running edge", c.testReplacement)
}

// requireNoBroadcast tries forged tokens at a gateway, and asks the directory for a grant as a gateway would.
func (c *stolenEdge) requireNoBroadcast(t *testing.T, name string) {
	for _, token := range append(c.forgeStreamKeys(t, name), "") {
		if _, err := openPublisher(t, c.Cluster, name, token); err == nil || !strings.Contains(err.Error(), "token") {
			t.Errorf("a forged token of %d characters gives error %v, expected a refusal of the token", len(token), err)
		}
		request := protocol.OpenRequest{Stream: name, Token: token, TokenIssuedAt: time.Now().Unix()}
		if status := c.callLeader(t, protocol.PathOpen, request); status != http.StatusGone {
			t.Errorf("the directory answers %d to a token of %d characters, expected 410", status, len(token))
		}
	}
}

func (c *stolenEdge) testTakeover(t *testing.T) {
	before, _ := c.seller.GetPosition()
	c.requireNoBroadcast(t, stream)
	request := protocol.NewOpenRequest(stream, c.signStreamKey(t, "thief"))
	if status := c.callLeader(t, protocol.PathOpen, request); status != http.StatusGone {
		t.Errorf("the directory answers %d to another stream's key, expected 410", status)
	}
	show, err := c.Admin.GetStream(t.Context(), stream)
	if requireNoError(t, err); show.Epoch != before.Epoch() {
		t.Errorf("the stream has epoch %d, expected %d", show.Epoch, before.Epoch())
	}
}

func (c *stolenEdge) testRevokedStreamKey(t *testing.T) {
	request := protocol.NewOpenRequest("banned", c.signStreamKey(t, "banned"))
	if status := c.callLeader(t, protocol.PathOpen, request); status != http.StatusOK {
		t.Fatalf("the directory answers %d to a valid key, expected 200", status)
	}
	_, err := c.Admin.EndStream(t.Context(), "banned", true)
	requireNoError(t, err)
	request.TokenIssuedAt = time.Now().Add(time.Hour).Unix()
	if status := c.callLeader(t, protocol.PathOpen, request); status != http.StatusGone {
		t.Errorf("the directory answers %d to a revoked key with a later issue time, expected 410", status)
	}
	c.requireNoBroadcast(t, "banned")
}

func (c *stolenEdge) testArchive(t *testing.T) {
	position, _ := c.seller.GetPosition()
	first := segment.NewSequence(position.Epoch(), 0)
	callOrigin := func(token string, call func(context.Context, *history.Client) error) error {
		origin, err := history.Dial(t.Context(), c.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress)[0], c.keys)
		requireNoError(t, err)
		defer origin.Close()
		return call(history.WithReplayToken(t.Context(), token), origin)
	}
	readSegment := func(ctx context.Context, origin *history.Client) error {
		discard := func(history.Result) error { return nil }
		return origin.ReadSegments(ctx, stream, first, first, history.AllRenditions, discard)
	}
	listBroadcasts := func(ctx context.Context, origin *history.Client) error {
		_, err := origin.ListBroadcasts(ctx, stream, 0)
		return err
	}
	validToken := signToken(t, c.GetKeys(), auth.ScopeReplay, stream, time.Now())
	for _, call := range []func(context.Context, *history.Client) error{readSegment, listBroadcasts} {
		requireNoError(t, callOrigin(validToken, call))
		for name, token := range map[string]string{
			"no": "", "a play": c.playToken,
			"another seller's": signToken(t, c.GetKeys(), auth.ScopeReplay, "thief", time.Now()),
		} {
			if err := callOrigin(token, call); err == nil || !strings.Contains(err.Error(), "token") {
				t.Errorf("with %s token the error is %v, expected a refusal of the token", name, err)
			}
		}
	}
	if callOrigin(validToken, func(ctx context.Context, origin *history.Client) error {
		_, err := origin.GetInventory(ctx)
		return err
	}) == nil {
		t.Error("a relay read the origin's inventory")
	}
}

// requireNoActivation tries the stock command, and a heartbeat that skips its check.
func (c *stolenEdge) requireNoActivation(t *testing.T, id string, tier topology.Tier) {
	requireFailure(t, `the certificate is that of edge relay "`+stolenID, c.listRelayArguments(t, id, string(tier))...)
	node := topology.Node{ID: id, Role: topology.RoleRelay, Tier: tier, Address: "127.0.0.1:1", EgressRate: 1e9}
	heartbeat := protocol.Heartbeat{NodeID: id, BootID: 1, Activate: &node}
	if status := c.callLeader(t, protocol.PathHeartbeat, heartbeat); status != http.StatusForbidden {
		t.Errorf("the activation of %s relay %s got %d, expected 403", tier, id, status)
	}
}

func (c *stolenEdge) testCentralRelay(t *testing.T) {
	for _, id := range []string{"central-9", "central-1", stolenID} {
		c.requireNoActivation(t, id, topology.TierCentral)
	}
}

func (c *stolenEdge) testReplacement(t *testing.T) {
	c.requireNoActivation(t, "edge-1-2", topology.TierEdge)
	other, err := c.Admin.GetNode(t.Context(), "edge-1-2")
	requireNoError(t, err)
	drain := protocol.DrainRequest{NodeID: other.ID, Incarnation: other.Incarnation}
	if status := c.callLeader(t, protocol.PathDrain, drain); status != http.StatusForbidden {
		t.Errorf("the drain of another edge got %d, expected 403", status)
	}

	before, err := c.Admin.GetNode(t.Context(), stolenID)
	requireNoError(t, err)
	startProcess(t, nil, c.listRelayArguments(t, stolenID, "edge")...)
	harness.WaitUntil(t, "the status names the second process", func() bool {
		status, _ := c.Admin.GetStatus(t.Context())
		return slices.ContainsFunc(status.Problems, func(problem admin.Problem) bool {
			return problem.Kind == string(topology.FaultDuplicateNode) && problem.Node == stolenID
		})
	})
	after, err := c.Admin.GetNode(t.Context(), stolenID)
	if requireNoError(t, err); after.Incarnation != before.Incarnation {
		t.Errorf("the edge has incarnation %d, expected %d", after.Incarnation, before.Incarnation)
	}
}
