package operations

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

func TestRotationRetiresOldKeys(t *testing.T) {
	c := harness.StartCluster(t, 1, func(options *cluster.Options) { options.Scenario.Topology.Directory.Replicas = 1 })
	for _, step := range auth.RotationSteps {
		requireSuccess(t, "rotate-keys", c.KeyDirectory, string(step))
		ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
		defer cancel()
		for _, node := range c.ListNodes() {
			node.Kill()
			requireNoError(t, node.Start())
		}
		requireNoError(t, waitUntilAllReady(ctx, c))

		// The cluster's own client and keys date from before the rotation.
		_, err := c.Admin.GetStatus(ctx)
		if refusal, _ := errors.AsType[*admin.Error](err); (refusal != nil && refusal.StatusCode == http.StatusUnauthorized) != (step == auth.StepRetire) {
			t.Errorf("after %s, the old admin token gave %v", step, err)
		}
		origin, err := history.Dial(ctx, c.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress)[0], c.GetKeys())
		if err == nil {
			origin.Close()
		}
		if (err == nil) != (step == auth.StepTrust) {
			t.Errorf("after %s, a client with only the old keys got %v", step, err)
		}
	}
	keys := loadKeys(t, c.KeyDirectory, topology.RoleAdmin)
	startBroadcast(t, c, "shop", signToken(t, keys, auth.ScopePublish, "shop", time.Now()))
	watchOneSegment(t, c, "shop", "")
}
