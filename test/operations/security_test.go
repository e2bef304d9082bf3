package operations

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

const stream = "shop"

// securedCluster requires playback tokens, logs at debug level, and has stream on air.
type securedCluster struct {
	*cluster.Cluster
	edgeURL, centralURL string
	foreignKeyDirectory string
	// secrets are the credentials that the tests have sent.
	secrets []string
}

func TestSecurity(t *testing.T) {
	c := &securedCluster{foreignKeyDirectory: t.TempDir(), Cluster: harness.StartCluster(t, 1, func(options *cluster.Options) {
		options.Configure = func(node *config.Node) {
			node.Relay.RequirePlaybackToken, node.LogLevel, node.LogFormat = true, "debug", "json"
		}
	})}
	c.edgeURL, c.centralURL = c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL)[0], c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL)[0]
	requireNoError(t, auth.CreateKeys(c.foreignKeyDirectory))
	startBroadcast(t, c.Cluster, stream, c.signValidToken(t, auth.ScopePublish, stream))
	watchOneSegment(t, c.Cluster, stream, c.signValidToken(t, auth.ScopePlay, stream))

	t.Run("tokens", c.testTokens)
	t.Run("RTMP keys", c.testRTMPKeys)
	t.Run("viewer tickets", c.testViewerTickets)
	t.Run("grants", c.testGrants)
	t.Run("roles on links", c.testLinkRoles)
	t.Run("roles at the directory", c.testDirectoryRoles)
	t.Run("stream names", c.testStreamNames)
	t.Run("logs", c.testLogs)
}

func (c *securedCluster) signValidToken(t *testing.T, scope auth.Scope, subject string) string {
	return signToken(t, c.GetKeys(), scope, subject, time.Now())
}

func (c *securedCluster) listBadTokens(t *testing.T, scope auth.Scope, subject string) map[string]string {
	valid := strings.Split(c.signValidToken(t, scope, subject), ".")
	wrongStream := c.signValidToken(t, scope, "other")
	wrongScope := map[auth.Scope]auth.Scope{auth.ScopeReplay: auth.ScopePlay, auth.ScopePlay: auth.ScopeReplay, auth.ScopePublish: auth.ScopePlay, auth.ScopeAdmin: auth.ScopePublish}[scope]
	tokens := map[string]string{
		"expired":      signToken(t, c.GetKeys(), scope, subject, time.Now().Add(-2*time.Hour)),
		"foreign":      signToken(t, loadKeys(t, c.foreignKeyDirectory, topology.RoleAdmin), scope, subject, time.Now()),
		"forged":       valid[0] + "." + valid[1] + "." + strings.Split(wrongStream, ".")[2],
		"unsigned":     base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + valid[1] + ".",
		"wrong stream": wrongStream,
		"wrong scope":  c.signValidToken(t, wrongScope, auth.AnyStream),
	}
	for _, token := range tokens {
		c.secrets = append(c.secrets, token)
	}
	tokens["missing"] = ""
	return tokens
}

func (c *securedCluster) testTokens(t *testing.T) {
	type endpoint struct {
		method, url, subject string
		scope                auth.Scope
	}
	endpoints := []endpoint{
		{http.MethodGet, c.edgeURL + "/v1/streams/shop/live", stream, auth.ScopePlay},
		{http.MethodGet, c.centralURL + "/v1/streams/shop/live", stream, auth.ScopePlay},
		{http.MethodGet, c.edgeURL + "/v1/streams/shop/index.m3u8", stream, auth.ScopePlay},
		{http.MethodGet, c.centralURL + replay.FormatListPath(stream), stream, auth.ScopeReplay},
		{http.MethodPost, c.centralURL + "/v1/streams/new/ingest", "new", auth.ScopePublish},
		{http.MethodPost, c.centralURL + "/v1/streams/new/fmp4", "new", auth.ScopePublish},
		{http.MethodPost, c.ListAdminURLs()[0] + "/v1/streams/absent/end", "", auth.ScopeAdmin},
		{http.MethodPatch, c.ListAdminURLs()[0] + "/v1/policy", "", auth.ScopeAdmin},
		{http.MethodPost, c.ListAdminURLs()[0] + "/v1/nodes/absent/drain", "", auth.ScopeAdmin},
	}
	for _, adminURL := range c.ListAdminURLs() {
		for _, path := range []string{"replica", "status", "history", "nodes", "streams", "streams/shop/relays", "sales", "policy"} {
			endpoints = append(endpoints, endpoint{http.MethodGet, adminURL + "/v1/" + path, "", auth.ScopeAdmin})
		}
	}
	for _, e := range endpoints {
		for name, token := range c.listBadTokens(t, e.scope, e.subject) {
			if response, body := fetchURL(t, e.method, e.url+"?token="+token); response.StatusCode != http.StatusUnauthorized || token != "" && strings.Contains(body, token) {
				t.Errorf("%s token at %s: %s %s", name, e.url, response.Status, body)
			}
		}
		if response, body := fetchURL(t, e.method, e.url+"?token="+c.signValidToken(t, e.scope, e.subject)); response.StatusCode == http.StatusUnauthorized {
			t.Errorf("valid token at %s: %s", e.url, body)
		}
	}
}

func (c *securedCluster) testViewerTickets(t *testing.T) {
	relayKeys, now := loadKeys(t, c.KeyDirectory, topology.RoleRelay), time.Now()
	resume := auth.Ticket{Kind: auth.TicketResume, NotBefore: now, Session: 7}
	valid := relayKeys.SignTicket(resume, stream)
	for name, ticket := range map[string]string{
		"expired":       relayKeys.SignTicket(auth.Ticket{Kind: auth.TicketResume, NotBefore: now.Add(-2 * auth.TicketLifetime)}, stream),
		"foreign":       loadKeys(t, c.foreignKeyDirectory, topology.RoleRelay).SignTicket(resume, stream),
		"forged":        valid[:16] + "ZZ" + valid[18:],
		"wrong stream":  relayKeys.SignTicket(resume, "other"),
		"broadcaster's": relayKeys.SignTicket(auth.Ticket{Kind: auth.TicketBroadcastResume, NotBefore: now}, stream),
		"queue":         relayKeys.SignTicket(auth.Ticket{Kind: auth.TicketQueue, NotBefore: now}, stream), // it does not replace the token
	} {
		c.secrets = append(c.secrets, ticket)
		for _, path := range []string{"live?ticket=" + ticket, "hls/" + ticket + "/0/live.m3u8"} {
			if response, body := fetchURL(t, http.MethodGet, c.edgeURL+"/v1/streams/shop/"+path); response.StatusCode != http.StatusUnauthorized {
				t.Errorf("%s ticket in %s: %s %s", name, path, response.Status, body)
			}
		}
	}
	c.secrets = append(c.secrets, valid)
	if response, body := fetchURL(t, http.MethodGet, c.edgeURL+"/v1/streams/shop/live?ticket="+valid); response.StatusCode != http.StatusOK {
		t.Errorf("valid ticket: %s %s", response.Status, body)
	}
}

func (c *securedCluster) testGrants(t *testing.T) {
	signGrant := func(keyDirectory, subject string) string {
		grant, err := loadKeys(t, keyDirectory, topology.RoleDirectory).SignGrant(auth.Grant{Stream: subject, Epoch: 1})
		requireNoError(t, err)
		return grant
	}
	token, grant := c.signValidToken(t, auth.ScopePublish, stream), signGrant(c.KeyDirectory, stream)
	viewerTicket := loadKeys(t, c.KeyDirectory, topology.RoleRelay).SignTicket(auth.Ticket{Kind: auth.TicketResume, NotBefore: time.Now()}, stream)
	for name, attachment := range map[string]wire.IngestRequest{
		"foreign grant":           {Token: token, Grant: signGrant(c.foreignKeyDirectory, stream)},
		"grant of another stream": {Token: token, Grant: signGrant(c.KeyDirectory, "other")},
		"token as the grant":      {Token: token, Grant: token},
		"grant alone":             {Grant: grant},
		"viewer's ticket":         {Grant: grant, Ticket: viewerTicket},
	} {
		attachment.Stream, attachment.Broadcast = stream, segment.Broadcast{Format: client.FormatSynthetic, Renditions: renditions}
		request, err := attachment.NewHTTPRequest(c.centralURL + attachment.FormatTarget())
		requireNoError(t, err)
		if response, body, err := sendRequest(new(http.Transport), request); err != nil || response.StatusCode != http.StatusUnauthorized {
			t.Errorf("%s: %v %s %v", name, response, body, err)
		}
	}
}

func (c *securedCluster) testLinkRoles(t *testing.T) {
	origin, relay := c.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress)[0], c.ListAddresses(scenario.TierCentral, cluster.GetNodeAddress)[0]
	for _, test := range []struct {
		name, keyDirectory, address string
		clientRole, serverRole      topology.Role
		service                     link.Service
		isAllowed                   bool
	}{
		{"relay subscribes", c.KeyDirectory, origin, topology.RoleRelay, topology.RoleOrigin, link.ServiceLive, true},
		{"origin repairs", c.KeyDirectory, origin, topology.RoleOrigin, topology.RoleOrigin, link.ServiceRepair, true},
		{"relay repairs", c.KeyDirectory, origin, topology.RoleRelay, topology.RoleOrigin, link.ServiceRepair, false},
		{"admin ingests", c.KeyDirectory, origin, topology.RoleAdmin, topology.RoleOrigin, link.ServiceIngest, false},
		{"relay serves as an origin", c.KeyDirectory, relay, topology.RoleRelay, topology.RoleOrigin, link.ServiceLive, false},
		{"relay serves as the directory", c.KeyDirectory, relay, topology.RoleRelay, topology.RoleDirectory, link.ServiceLive, false},
		{"foreign relay subscribes", c.foreignKeyDirectory, relay, topology.RoleRelay, topology.RoleRelay, link.ServiceLive, false},
	} {
		conn, err := link.Dial(t.Context(), test.address, test.serverRole, test.service, link.Options{Keys: loadKeys(t, test.keyDirectory, test.clientRole), NodeID: "test"})
		if err == nil {
			conn.Close()
		}
		if (err == nil) != test.isAllowed {
			t.Errorf("%s: error is %v", test.name, err)
		}
	}
}

func (c *securedCluster) testDirectoryRoles(t *testing.T) {
	callReplica := func(tlsConfig *tls.Config, method, url string, body []byte) (*http.Response, string, error) {
		request, err := http.NewRequest(method, url, bytes.NewReader(body))
		requireNoError(t, err)
		return sendRequest(&http.Transport{TLSClientConfig: tlsConfig}, request)
	}
	asRelay := loadKeys(t, c.KeyDirectory, topology.RoleRelay).NewClientConfig(topology.RoleDirectory)
	anonymous, foreign := asRelay.Clone(), asRelay.Clone()
	anonymous.Certificates, foreign.Certificates = nil, nil
	foreign.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &loadKeys(t, c.foreignKeyDirectory, topology.RoleDirectory).NewServerConfig().Certificates[0], nil
	}
	status, err := c.Admin.GetStatus(t.Context())
	requireNoError(t, err)
	leaderURL := "https://" + cluster.GetNodeAddress(c.FindNode(status.Leader).Link.GetEndpoint())
	for _, tlsConfig := range []*tls.Config{anonymous, foreign} {
		if response, _, err := callReplica(tlsConfig, http.MethodPost, leaderURL+protocol.PathHeartbeat, nil); err == nil && response.StatusCode != http.StatusForbidden {
			t.Errorf("a client without a certificate of the cluster got %s", response.Status)
		}
	}
	encodeHeartbeat := func(heartbeat protocol.Heartbeat) []byte {
		body, err := protocol.EncodeBody(heartbeat)
		requireNoError(t, err)
		return body
	}
	newOrigin := topology.Node{ID: "origin-new", Role: topology.RoleOrigin, Hall: "a", Address: "127.0.0.1:1"}
	for _, test := range []struct {
		name, path string
		body       []byte
	}{
		{"Raft message", "/raft/v1/envelopes", nil},
		{"forwarded admin request", "/v1/nodes/edge-1-1/drain?token=" + c.signValidToken(t, auth.ScopeAdmin, ""), nil},
		{"origin's activation", protocol.PathHeartbeat, encodeHeartbeat(protocol.Heartbeat{NodeID: newOrigin.ID, Activate: &newOrigin})},
		{"origin's heartbeat", protocol.PathHeartbeat, encodeHeartbeat(protocol.Heartbeat{NodeID: "origin-a0"})},
	} {
		if response, body, err := callReplica(asRelay, http.MethodPost, leaderURL+test.path, test.body); err != nil || response.StatusCode != http.StatusForbidden {
			t.Errorf("%s with a relay's certificate: %v %s %v", test.name, response, body, err)
		}
	}
}

func (c *securedCluster) testStreamNames(t *testing.T) {
	for _, name := range []string{"<script>alert(1)</script>", "a/b", "../../etc", "a\r\nX-Injected: 1", "a\n{\"level\"", "a\x00b", strings.Repeat("a", segment.MaxNameLength+1)} {
		escaped := url.PathEscape(name)
		query := func(scope auth.Scope) string {
			return "?revoke=true&token=" + c.signValidToken(t, scope, auth.AnyStream)
		}
		for _, request := range [][2]string{
			{http.MethodGet, c.edgeURL + "/v1/streams/" + escaped + "/live" + query(auth.ScopePlay)},
			{http.MethodGet, c.edgeURL + "/v1/streams/" + escaped + "/index.m3u8" + query(auth.ScopePlay)},
			{http.MethodGet, c.edgeURL + "/watch/" + escaped},
			{http.MethodGet, c.centralURL + replay.FormatListPath(escaped) + query(auth.ScopeReplay)},
			{http.MethodPost, c.centralURL + "/v1/streams/" + escaped + "/ingest" + query(auth.ScopePublish)},
			{http.MethodPost, c.centralURL + "/v1/streams/" + escaped + "/fmp4" + query(auth.ScopePublish)},
			{http.MethodGet, c.ListAdminURLs()[0] + "/v1/streams/" + escaped + query(auth.ScopeAdmin)},
			{http.MethodPost, c.ListAdminURLs()[0] + "/v1/streams/" + escaped + "/end" + query(auth.ScopeAdmin)},
		} {
			response, body := fetchURL(t, request[0], request[1])
			isMarkup := strings.Contains(response.Header.Get("Content-Type"), "html") && strings.Contains(body, "<script>alert")
			if response.StatusCode/100 != 4 || isMarkup || response.Header.Get("X-Injected") != "" {
				t.Errorf("%s: %s %v %s", strings.Split(request[1], "?")[0], response.Status, response.Header, body)
			}
		}
		if !strings.Contains(name, "\x00") {
			requireFailure(t, "stream name", "token", "publish", name, "--keys", c.KeyDirectory)
		}
	}
}

func (c *securedCluster) testLogs(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	requireNoError(t, waitUntilAllReady(ctx, c.Cluster))
	for _, node := range c.ListNodes() {
		log := harness.ReadLog(c.Cluster, node)
		for _, secret := range append(c.secrets, c.Secret, "PRIVATE KEY") {
			if strings.Contains(log, secret) {
				t.Errorf("the log of %s contains %q", node.ID, secret)
			}
		}
		if log == "" {
			t.Errorf("the log of %s is empty", node.ID)
		}
		for line := range strings.Lines(log) {
			if strings.HasSuffix(line, "\n") && !json.Valid([]byte(line)) {
				t.Errorf("the log of %s has a line that is not JSON: %q", node.ID, line)
			}
		}
	}
}
