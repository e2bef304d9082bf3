package operations

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// revocationDeadline is the documented time after which a revoked node's credentials are worthless.
const revocationDeadline = 5 * time.Second

// watchedSession counts a viewer's events until the test ends.
type watchedSession struct{ segmentCount, connectionCount, renewalCount atomic.Int32 }

func startSession(t *testing.T, relayURL, token string) *watchedSession {
	options := client.ViewerOptions{Entries: []string{relayURL}, Pinned: true, Stream: stream, Token: token}
	viewer, err := client.NewViewer(options)
	requireNoError(t, err)
	t.Cleanup(viewer.Close)
	s := &watchedSession{}
	counters := map[client.ViewerEventKind]*atomic.Int32{
		client.ViewerSegment: &s.segmentCount, client.ViewerConnected: &s.connectionCount,
		client.ViewerSessionRefreshed: &s.renewalCount,
	}
	go func() {
		for event, err := viewer.ReadEvent(t.Context()); err == nil; event, err = viewer.ReadEvent(t.Context()) {
			if counter := counters[event.Kind]; counter != nil {
				counter.Add(1)
			}
		}
	}()
	s.waitForSegments(t)
	return s
}

func (s *watchedSession) waitForSegments(t *testing.T) {
	t.Helper()
	expected := s.segmentCount.Load() + 2
	harness.WaitUntil(t, "the viewer gets new segments", func() bool { return s.segmentCount.Load() >= expected })
}

// joinWithHLS returns the URL of one media playlist at each of the edges, by ID.
func (c *stolenEdge) joinWithHLS(t *testing.T, id string) (playlistURLs map[string]string) {
	entryURL := c.getURL(id) + "/v1/streams/" + stream + "/index.m3u8?pin=1&token=" + c.playToken
	harness.WaitUntil(t, "the multivariant playlist has a voucher for every edge", func() bool {
		_, body := fetchURL(t, http.MethodGet, entryURL)
		playlistURLs = map[string]string{}
		for _, holderID := range []string{stolenID, "edge-1-2", "edge-1-3"} {
			pattern := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(c.getURL(holderID)) + `/.*/hls/([^./]*\.){3}.*$`)
			if playlistURLs[holderID] = pattern.FindString(body); playlistURLs[holderID] == "" {
				return false
			}
		}
		return true
	})
	return playlistURLs
}

func waitForPlaylist(t *testing.T, playlistURL string) {
	t.Helper()
	harness.WaitUntil(t, "the media playlist is served", func() bool {
		response, _ := fetchURL(t, http.MethodGet, playlistURL)
		return response.StatusCode == http.StatusOK
	})
}

// startHLSSession reloads a media playlist until the test ends, and counts the answers other than 200.
func startHLSSession(t *testing.T, playlistURL string) (failureCount *atomic.Int32) {
	waitForPlaylist(t, playlistURL)
	failureCount = new(atomic.Int32)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(500 * time.Millisecond) {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, playlistURL, nil)
			response, _, err := sendRequest(new(http.Transport), request)
			if err != nil || response.StatusCode != http.StatusOK {
				failureCount.Add(1)
			}
		}
	}()
	return failureCount
}

// dialMedia opens the link on which the stolen edge would pull live media from the node id.
func (c *stolenEdge) dialMedia(t *testing.T, id string, role topology.Role) (*link.Conn, error) {
	address := cluster.GetNodeAddress(c.FindNode(id).Link.GetEndpoint())
	conn, err := link.Dial(t.Context(), address, role, link.ServiceLive, link.Options{Keys: c.keys, NodeID: "edge-1-2"})
	if err == nil {
		t.Cleanup(conn.Close)
		go func() {
			for _, err := conn.Receive(); err == nil; _, err = conn.Receive() {
			}
		}()
	}
	return conn, err
}

// resumeWithForgedTicket returns the status of a join without a token.
func (c *stolenEdge) resumeWithForgedTicket(t *testing.T, id string) int {
	ticket := c.keys.SignTicket(auth.Ticket{Kind: auth.TicketResume, NotBefore: time.Now(), Session: 7}, stream)
	response, _ := fetchURL(t, http.MethodGet, c.getURL(id)+"/v1/streams/"+stream+"/live?ticket="+ticket)
	return response.StatusCode
}

func listIncarnations(t *testing.T, c *cluster.Cluster) map[string]uint64 {
	nodes, err := c.Admin.ListNodes(t.Context())
	requireNoError(t, err)
	incarnations := map[string]uint64{}
	for _, node := range nodes {
		incarnations[node.ID] = node.Incarnation
	}
	return incarnations
}

func TestRevocation(t *testing.T) {
	c := startStolenEdge(t)
	sources := map[string]topology.Role{
		"origin-a0": topology.RoleOrigin, "origin-b0": topology.RoleOrigin, "central-1": topology.RoleRelay,
		"central-2": topology.RoleRelay, "edge-1-2": topology.RoleRelay, "edge-1-3": topology.RoleRelay,
	}
	links := map[string]*link.Conn{}
	for id, role := range sources {
		var err error
		links[id], err = c.dialMedia(t, id, role)
		requireNoError(t, err)
	}
	if status := c.resumeWithForgedTicket(t, "edge-1-2"); status != http.StatusOK {
		t.Fatalf("before the revocation, the edge's ticket got %d, expected 200", status)
	}
	revokedSession := startSession(t, c.getURL(stolenID), c.playToken)
	// Its token has expired by the time of the failover, which therefore needs a renewed ticket.
	expiringToken := signToken(t, c.GetKeys(), auth.ScopePlay, stream, time.Now().Add(-time.Hour-50*time.Second))
	expiresAt := time.Now().Add(10 * time.Second)
	otherSession := startSession(t, c.getURL("edge-1-2"), expiringToken)
	playlistURLs, revokedPlaylistURLs := c.joinWithHLS(t, "edge-1-3"), c.joinWithHLS(t, stolenID)
	hlsFailureCount := startHLSSession(t, playlistURLs["edge-1-3"])
	incarnations := listIncarnations(t, c.Cluster)

	output := requireSuccess(t, "node", "revoke", stolenID, "--admin", c.ListAdminURLs()[0], "--keys", c.KeyDirectory)
	requireContains(t, output, stolenID)
	time.Sleep(revocationDeadline)
	for id, role := range sources {
		if role == topology.RoleRelay {
			if status := c.resumeWithForgedTicket(t, id); status != http.StatusUnauthorized {
				t.Errorf("at %s the revoked edge's ticket got %d, expected 401", id, status)
			}
		}
		if _, err := c.dialMedia(t, id, role); err == nil || links[id].IsHealthy() {
			t.Errorf("%s still has a link to the revoked edge, or accepts a new one (error %v)", id, err)
		}
	}
	waitForPlaylist(t, playlistURLs["edge-1-2"]) // the session's first request to this relay
	if response, _ := fetchURL(t, http.MethodGet, revokedPlaylistURLs["edge-1-2"]); response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the revoked edge's HLS ticket and voucher got %d, expected 401", response.StatusCode)
	}
	heartbeat := protocol.Heartbeat{NodeID: stolenID}
	if status := c.callLeader(t, protocol.PathHeartbeat, heartbeat); status != http.StatusForbidden {
		t.Errorf("the revoked edge's heartbeat got %d, expected 403", status)
	}

	revokedSession.waitForSegments(t)
	otherSession.waitForSegments(t)
	if otherSession.connectionCount.Load() != 1 || otherSession.renewalCount.Load() == 0 || hlsFailureCount.Load() != 0 {
		t.Errorf("other viewers had %d connections, %d renewals and %d HLS failures, expected 1, some and 0",
			otherSession.connectionCount.Load(), otherSession.renewalCount.Load(), hlsFailureCount.Load())
	}
	for id, incarnation := range listIncarnations(t, c.Cluster) {
		if id == stolenID || incarnation != incarnations[id] {
			t.Errorf("%s has incarnation %d, and had %d", id, incarnation, incarnations[id])
		}
	}
	time.Sleep(time.Until(expiresAt))
	c.testDirectoryOutage(t, otherSession)
}

// testDirectoryOutage kills relays while no replica runs. The seller's next gateway has never seen its stream key.
func (c *stolenEdge) testDirectoryOutage(t *testing.T, session *watchedSession) {
	nodes, err := c.Admin.ListNodes(t.Context())
	requireNoError(t, err)
	isGateway := func(node admin.Node) bool {
		return node.Tier == "central" && node.LastReport != nil && node.LastReport.BroadcasterCount > 0
	}
	gatewayID := nodes[slices.IndexFunc(nodes, isGateway)].ID
	for _, node := range c.ListNodes() {
		if node.Tier == scenario.TierDirectory || node.ID == stolenID {
			node.Kill()
		}
	}
	c.FindNode("edge-1-2").Kill()
	session.waitForSegments(t)
	c.FindNode(gatewayID).Kill()
	session.waitForSegments(t)
	session.waitForSegments(t)
	startSession(t, c.getURL("edge-1-3"), c.playToken)
}

func TestCloudRelayEnrollsWithSingleUseToken(t *testing.T) {
	t.Parallel()
	launches := harness.CreateDirectory(t)
	// The provider records each launch's token, and starts nothing.
	const script = `cd "$0"; case $2 in
		launch) echo "$VOKALO_LAUNCH_TOKEN" >".$3" && mv ".$3" "$3";;
		list) for id in *; do [ ! -e "$id" ] || echo "$id booting"; done;;
		terminate) rm -f "$3";; esac`
	c := harness.StartCluster(t, 1, useIssuedKeys(t), func(options *cluster.Options) {
		configure := options.Configure
		options.Configure = func(node *config.Node) {
			configure(node)
			command := []string{"sh", "-c", script, launches}
			node.Directory.Cloud = config.Cloud{Quota: 1, NodeMbps: 1000, Command: command}
		}
	})
	sale := admin.Sale{
		ID: "sale", Stream: stream, Opens: time.Now().Add(time.Minute), Ends: time.Now().Add(time.Hour),
		ExpectedViewers: 1e6, Bitrates: []uint64{1e6},
	}
	_, err := c.Admin.AddSale(t.Context(), sale)
	requireNoError(t, err)
	var paths []string
	harness.WaitUntil(t, "an instance is launched", func() bool {
		paths, _ = filepath.Glob(filepath.Join(launches, "auto-*"))
		return len(paths) > 0
	})
	token, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	id, variables := filepath.Base(paths[0]), []string{"VOKALO_LAUNCH_TOKEN=" + strings.TrimSpace(string(token))}
	image := strings.TrimSpace(requireSuccess(t, "issue-keys", c.KeyDirectory, "cloud"))
	disk := harness.CreateDirectory(t)
	requireRefusal := func(id, expected string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
		defer cancel()
		arguments := listSpareRelayArguments(t, c, id, "cloud", image, harness.CreateDirectory(t))
		command := exec.CommandContext(ctx, harness.GetBinary(), arguments...)
		command.Env = variables
		output, _ := command.CombinedOutput()
		requireContains(t, string(output), expected)
	}
	waitForActivation := func(previous uint64) (incarnation uint64) {
		harness.WaitUntil(t, "the instance is activated", func() bool {
			incarnation = listIncarnations(t, c)[id]
			return incarnation > previous
		})
		return incarnation
	}

	requireRefusal(id+"0", "the launch token was not issued for instance")
	stop := startProcess(t, variables, listSpareRelayArguments(t, c, id, "cloud", image, disk)...)
	incarnation := waitForActivation(0)
	requireRefusal(id, "is not waiting for its first start")
	stop()
	startProcess(t, nil, listSpareRelayArguments(t, c, id, "cloud", image, disk)...)
	waitForActivation(incarnation)

	_, err = c.Admin.WithdrawCredentials(t.Context(), admin.Withdrawal{NodeID: id})
	requireNoError(t, err)
	harness.WaitUntil(t, "the revoked instance is terminated", func() bool {
		_, err := os.Stat(paths[0])
		return err != nil
	})
}
