package simulate

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// drainPollInterval bounds the delay between a seal and the kill.
const drainPollInterval = 25 * time.Millisecond

// drainNode gives the operator's order, and kills the node the moment that the
// directory calls it removable. A cloud instance never rejoins: its seal is final.
func (i *injector) drainNode(ctx context.Context, node *nodeFaults, event *verify.FaultEvent) error {
	fault := i.scenario.Faults[event.FaultIndex]
	node.setDraining(true)
	defer node.setDraining(false)
	event.Start = i.clock.getElapsed()
	watchContext := ctx
	if fault.KillAtDeadline {
		var cancel context.CancelFunc
		watchContext, cancel = context.WithTimeout(ctx, scenario.Seconds(fault.WithinS))
		defer cancel()
	}
	if i.waitUntilRemovable(watchContext, node.Node) {
		event.RemovableAt = i.clock.getElapsed()
	} else if ctx.Err() != nil {
		return nil
	}
	event.End = node.stopProcess().Sub(i.clock.start)
	i.logger.Info("drained node removed", "node", node.ID, "after", (event.End - event.Start).Round(time.Millisecond), "sealed", event.RemovableAt != 0)
	if fault.RejoinAfterS == nil || node.Tier == scenario.TierCloud {
		i.cluster.RemoveNode(node.Node)
		return nil
	}
	if !i.clock.waitUntil(ctx, event.End+scenario.Seconds(*fault.RejoinAfterS)) {
		return nil
	}
	if event.RemovableAt == 0 {
		// The node was killed before it sealed, so the order still stands.
		if _, err := i.cluster.Admin.UndrainNode(ctx, node.ID); err != nil {
			i.logger.Warn("cancel the drain before a rejoin", "node", node.ID, "error", err)
		}
	}
	event.RejoinedAt = i.clock.getElapsed()
	return node.restartProcess()
}

func (n *nodeFaults) setDraining(isDraining bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isDraining = isDraining
}

// waitUntilRemovable repeats the order until the directory has accepted it, and
// returns false if ctx ends before the node is removable.
func (i *injector) waitUntilRemovable(ctx context.Context, node *cluster.Node) bool {
	sendRequest := i.cluster.Admin.DrainNode
	for {
		record, err := sendRequest(ctx, node.ID)
		if err == nil && record.State == admin.StateSealed {
			return true
		}
		// The directory forgets a cloud instance once it has terminated it.
		refusal, isRefusal := errors.AsType[*admin.Error](err)
		if isRefusal && refusal.StatusCode == http.StatusNotFound && node.Tier == scenario.TierCloud {
			return true
		}
		if err == nil {
			sendRequest = i.cluster.Admin.GetNode
		}
		if !waitFor(ctx, drainPollInterval) {
			return false
		}
	}
}
