package directory_test

import (
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// listAdminRequests returns the method and a path of each route of the admin API, for the stream "shop".
func listAdminRequests(t *testing.T) (requests []string) {
	var source []byte
	for _, name := range []string{"adminapi.go", "adminexperience.go"} {
		text, err := os.ReadFile(name)
		requireNoError(t, err)
		source = append(source, text...)
	}
	for _, match := range regexp.MustCompile(`"([A-Z]+ /v1/[^"]+)"`).FindAllStringSubmatch(string(source), -1) {
		request := strings.ReplaceAll(match[1], "{name}", "shop")
		requests = append(requests, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(request, "1"))
	}
	slices.Sort(requests)
	if requests = slices.Compact(requests); len(requests) < 30 {
		t.Fatalf("found only the endpoints %q", requests)
	}
	return requests
}

func TestEveryEndpointWithEveryScope(t *testing.T) {
	cluster := startCluster(t, 1, config.Directory{})
	cluster.getStatus()
	keys := cluster.loadKeys(topology.RoleAdmin)
	isSellers := regexp.MustCompile(`^(POST .*/(cues|clips)|DELETE .*/clips/1|GET .*/recordings)$`).MatchString
	for _, test := range []struct {
		scope       auth.Scope
		stream      string
		isPermitted func(request string) bool
		refusal     int
	}{
		{auth.ScopeAdmin, "", func(string) bool { return true }, 0},
		{auth.ScopeModerate, "", regexp.MustCompile(`^(GET .*|POST /v1/streams/shop/end)$`).MatchString, http.StatusForbidden},
		{auth.ScopeRead, "", regexp.MustCompile(`^GET `).MatchString, http.StatusForbidden},
		{auth.ScopePublish, "shop", isSellers, http.StatusUnauthorized},
		{auth.ScopePublish, "other", nil, http.StatusUnauthorized},
		{auth.ScopePlay, auth.AnyStream, nil, http.StatusUnauthorized},
		{auth.ScopeReplay, auth.AnyStream, nil, http.StatusUnauthorized},
		{auth.ScopeClip, "shop", nil, http.StatusUnauthorized},
	} {
		var err error
		cluster.adminToken, err = keys.SignToken(test.scope, test.stream, time.Now(), time.Hour)
		requireNoError(t, err)
		for _, request := range listAdminRequests(t) {
			// The unknown parameter ends a permitted change before it has any effect.
			statusCode, body := cluster.sendRequest("", request+"?unknown=1")
			isRefused := statusCode == http.StatusUnauthorized || statusCode == http.StatusForbidden
			if isPermitted := test.isPermitted != nil && test.isPermitted(request); isPermitted == isRefused || isRefused && statusCode != test.refusal {
				t.Errorf("%s with a %s token of %q: got %d %s", request, test.scope, test.stream, statusCode, body)
			}
		}
	}
}

func TestModeratorEndsAStreamThroughAFollower(t *testing.T) {
	cluster := startCluster(t, 3, config.Directory{})
	gateway := cluster.startRelay("central-1", topology.TierCentral)
	waitUntil(t, "the stream is open", func() bool { _, err := gateway.openEpoch(t.Context(), gateway.keys, "shop"); return err == nil })
	var err error
	cluster.adminToken, err = cluster.loadKeys(topology.RoleAdmin).SignToken(auth.ScopeModerate, "", time.Now(), time.Hour)
	requireNoError(t, err)
	leader := cluster.findLeader()
	follower := cluster.replicas[slices.IndexFunc(cluster.replicas, func(replica *testReplica) bool { return replica != leader })]
	waitUntil(t, "the stream is ended", func() bool {
		_, err := cluster.newReplicaClient(follower).EndStream(t.Context(), "shop", true)
		return err == nil
	})
	if _, err := gateway.openEpoch(t.Context(), gateway.keys, "shop"); err == nil {
		t.Error("the revoked token opens the stream")
	}
}
