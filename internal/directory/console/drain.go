package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
)

const drainPollInterval = 500 * time.Millisecond

// WaitUntilSealed follows the drain of node, and prints a line to progress at each change. It fails if the drain is
// cancelled or ctx ends.
func WaitUntilSealed(ctx context.Context, client *admin.Client, node admin.Node, progress io.Writer) (admin.Node, error) {
	start, previousLine := time.Now(), ""
	for node.State == admin.StateDraining {
		line := "the node is silent, and may still have clients"
		if report := node.LastReport; node.Live && report != nil {
			line = fmt.Sprintf("%d viewers, %d broadcasters, %d subscriptions, %d slots", report.ViewerCount, report.BroadcasterCount, report.SubscriptionCount, node.SlotCount)
			if clients := report.DescribeUnmovableClients(); clients != "" {
				line += fmt.Sprintf("; it waits, without a time limit, for clients that cannot be handed off (%s)", clients)
			}
		}
		if line != previousLine {
			fmt.Fprintf(progress, "%5.1f s  draining: %s\n", time.Since(start).Seconds(), line)
			previousLine = line
		}
		select {
		case <-ctx.Done():
			return node, fmt.Errorf("node %q is still draining: %w", node.ID, ctx.Err())
		case <-time.After(drainPollInterval):
		}
		latest, err := client.GetNode(ctx, node.ID)
		switch refusal, isRefusal := errors.AsType[*admin.Error](err); {
		case err == nil:
			node = latest
		case isRefusal && refusal.StatusCode == http.StatusNotFound && node.Tier == "cloud":
			node.State, node.Live, node.LastReport = admin.StateSealed, false, nil // the autoscaler has already terminated it
		case ctx.Err() == nil:
			return node, err
		}
	}
	if node.State != admin.StateSealed {
		return node, fmt.Errorf("the drain was cancelled: node %q is %s", node.ID, node.State)
	}
	return node, nil
}
