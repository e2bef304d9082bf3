package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	readyPollInterval = 200 * time.Millisecond
	logTailSize       = 1500
)

// WaitUntilReady returns once the owned and initial nodes of all hosts are live
// and every slot is placed. It fails at once if one of this host's nodes exits.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	expectedCounts := map[scenario.Tier]int{}
	for _, node := range c.Layout.Nodes {
		if !c.IsAddedLater(node.Spec) {
			expectedCounts[node.Tier]++
		}
	}
	if cloud := c.Scenario.Topology.Cloud; cloud != nil {
		expectedCounts[scenario.TierCloud] = cloud.Initial
	}
	var reason error
	for {
		requestContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		status, err := c.Admin.GetStatus(requestContext)
		cancel()
		if crashes := c.ListCrashes(); len(crashes) > 0 {
			return crashes[0]
		}
		if err == nil {
			if reason = checkReadiness(status, expectedCounts); reason == nil {
				return nil
			}
		} else if reason == nil || ctx.Err() == nil {
			reason = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the cluster did not become ready (%w): %w", ctx.Err(), reason)
		case <-time.After(readyPollInterval):
		}
	}
}

func checkReadiness(status admin.Status, expectedCounts map[scenario.Tier]int) error {
	for _, tier := range []scenario.Tier{scenario.TierOrigin, scenario.TierCentral, scenario.TierEdge, scenario.TierCloud} {
		if count := status.Tiers[string(tier)].LiveCount; count < expectedCounts[tier] {
			return fmt.Errorf("%d of %d %s nodes are live", count, expectedCounts[tier], tier)
		}
	}
	if !status.Ready {
		return errors.New(status.NotReadyReason)
	}
	return nil
}

// readLogTail returns the end of a log, which may be deleted before anyone reads it.
func readLogTail(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	return string(data[max(0, len(data)-logTailSize):])
}
