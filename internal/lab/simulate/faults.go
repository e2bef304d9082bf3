package simulate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// injector applies a scenario's faults on nodes to the nodes of this host.
// Faults may overlap on one node; each undoes only its own effect.
type injector struct {
	scenario *scenario.Scenario
	cluster  *cluster.Cluster
	clock    runClock
	logger   *slog.Logger
	// observe returns the merged observation for a fault, the same on every host.
	observe func(ctx context.Context, faultIndex int) observation
	// beforeKill is called before a node's process is killed.
	beforeKill      func(*cluster.Node)
	clientEndpoints clientEndpoints

	mutex  sync.Mutex
	nodes  map[string]*nodeFaults
	events []verify.FaultEvent

	siteMutex sync.Mutex
	// siteFaults holds the faults in effect on the site's link, by fault index.
	siteFaults map[int]linkFault
}

// nodeFaults holds the faults that are in effect on one node.
type nodeFaults struct {
	*cluster.Node

	mutex sync.Mutex
	// killCount is the number of faults that keep the node stopped.
	killCount  int
	isDraining bool
	// snapshots holds, by fault index, the disks that `disk: old` may need.
	snapshots map[int]*cluster.DiskSnapshot
	// linkFaults holds the partitions and throttles by fault index.
	linkFaults map[int]linkFault
	// cpuLimits holds the cores of each cpu_limit by fault index.
	cpuLimits map[int]float64
}

// resolution publishes a fault's targets to later same_as faults.
type resolution struct {
	done    chan struct{}
	targets []nodeState
}

func (i *injector) getNodeFaults(node *cluster.Node) *nodeFaults {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.nodes[node.ID] == nil {
		i.nodes[node.ID] = &nodeFaults{Node: node, snapshots: map[int]*cluster.DiskSnapshot{}, linkFaults: map[int]linkFault{}, cpuLimits: map[int]float64{}}
	}
	return i.nodes[node.ID]
}

// listNodeStates describes this host's nodes.
func (i *injector) listNodeStates() []nodeState {
	var states []nodeState
	for _, node := range i.cluster.ListNodes() {
		faults := i.getNodeFaults(node)
		faults.mutex.Lock()
		isDraining := faults.isDraining
		faults.mutex.Unlock()
		states = append(states, nodeState{Spec: node.Spec, Endpoint: node.Link.GetEndpoint(), State: node.GetState(), IsDraining: isDraining})
	}
	return states
}

// runFaults fires each fault at its time, and returns their events once all have
// ended. When ctx ends, faults are lifted and killed origins and directory
// replicas restart, which prepares the read-back; the events do not show that.
func (i *injector) runFaults(ctx context.Context) []verify.FaultEvent {
	resolutions := make([]resolution, len(i.scenario.Faults))
	var group sync.WaitGroup
	for index, fault := range i.scenario.Faults {
		resolutions[index].done = make(chan struct{})
		if tier := i.scenario.ResolveTarget(index).Tier; tier.IsClient() {
			// The load workers apply it by their own clocks.
			group.Go(func() {
				if i.clock.waitUntil(ctx, scenario.Seconds(fault.AtS)) {
					i.logger.Info("fault", "index", index, "action", fault.Action, "tier", tier)
				}
			})
			continue
		}
		if i.scenario.ResolveTarget(index).Tier == scenario.TierSite {
			group.Go(func() { i.runSiteFault(ctx, index) })
			continue
		}
		group.Go(func() {
			if fault.Disk == scenario.DiskOld && i.clock.waitUntil(ctx, scenario.Seconds(fault.SnapshotAtS)) {
				i.saveDisks(index)
			}
			if i.clock.waitUntil(ctx, scenario.Seconds(fault.AtS)) {
				i.fireFault(ctx, index, resolutions)
			}
		})
	}
	group.Wait()
	slices.SortStableFunc(i.events, func(a, b verify.FaultEvent) int { return a.FaultIndex - b.FaultIndex })
	return i.events
}

// saveDisks saves every disk that the fault may hit, since its target is only
// resolved when it fires. It pauses one node at a time.
func (i *injector) saveDisks(faultIndex int) {
	target := i.scenario.ResolveTarget(faultIndex)
	for _, node := range i.cluster.ListNodes() {
		if node.Tier != target.Tier || node.Tier.IsRelay() || target.Hall != "" && target.Hall != node.Hall {
			continue
		}
		snapshot, err := node.SaveDisk()
		if err != nil {
			i.addEvent(verify.FaultEvent{FaultIndex: faultIndex, Node: node.ID}, err)
		}
		faults := i.getNodeFaults(node)
		faults.mutex.Lock()
		faults.snapshots[faultIndex] = snapshot
		faults.mutex.Unlock()
	}
}

func (i *injector) fireFault(ctx context.Context, faultIndex int, resolutions []resolution) {
	fault := i.scenario.Faults[faultIndex]
	observed := i.observe(ctx, faultIndex)
	own := &resolutions[faultIndex]
	if id := fault.Target.SameAs; id == "" {
		own.targets = selectTargets(i.scenario, faultIndex, observed)
	} else {
		earlier := &resolutions[i.scenario.FindFault(id)]
		select {
		case <-earlier.done:
			own.targets = earlier.targets
		case <-ctx.Done():
		}
	}
	close(own.done)
	if len(own.targets) == 0 {
		i.logger.Error("fault has no target", "fault", faultIndex, "action", fault.Action)
	}
	var group sync.WaitGroup
	for _, target := range own.targets {
		if node := i.cluster.FindNode(target.ID); node != nil {
			group.Go(func() {
				i.repeatFault(ctx, faultIndex, node.ID, func(event verify.FaultEvent) {
					i.applyFault(ctx, event, i.getNodeFaults(node), observed)
				})
			})
		}
	}
	group.Wait()
}

// repeatFault calls apply with a new event for each firing of a fault on one target. A fault without repeat fires now.
func (i *injector) repeatFault(ctx context.Context, faultIndex int, targetName string, apply func(verify.FaultEvent)) {
	event := verify.FaultEvent{FaultIndex: faultIndex, Node: targetName}
	if i.scenario.Faults[faultIndex].Repeat == nil {
		apply(event)
		return
	}
	for index, instant := range i.scenario.ListRepetitions(faultIndex, targetName) {
		if !i.clock.waitUntil(ctx, instant) {
			return
		}
		event.RepetitionIndex = index
		apply(event)
	}
}

func (i *injector) applyFault(ctx context.Context, event verify.FaultEvent, node *nodeFaults, observed observation) {
	faultIndex := event.FaultIndex
	fault := i.scenario.Faults[faultIndex]
	if node.GetState() == cluster.StateRemoved {
		event.Start, event.Skipped = i.clock.getElapsed(), true
		i.addEvent(event, nil)
		return
	}
	i.logger.Info("fault", "index", faultIndex, "action", fault.Action, "node", node.ID)
	var err error
	switch fault.Action {
	case scenario.ActionKill:
		err = i.killNode(ctx, node, &event)
	case scenario.ActionPause:
		resume := node.Pause()
		i.holdFault(ctx, &event)
		resume()
	case scenario.ActionPartition, scenario.ActionThrottle:
		knownNodes := observed.Nodes
		if fault.Repeat != nil { // this host may have started cloud relays since the observation
			knownNodes = slices.Concat(knownNodes, i.listNodeStates())
		}
		if err = i.setLinkFault(node, faultIndex, &linkFault{fault, knownNodes}); err == nil {
			i.holdFault(ctx, &event)
		}
		err = errors.Join(err, i.setLinkFault(node, faultIndex, nil))
	case scenario.ActionCPULimit:
		if err = node.setCPULimit(faultIndex, fault.CPUCores); err == nil {
			i.holdFault(ctx, &event)
		}
		err = errors.Join(err, node.setCPULimit(faultIndex, 0))
	case scenario.ActionFlood:
		err = i.floodNode(ctx, node.Node, &event)
	case scenario.ActionDrain:
		err = i.drainNode(ctx, node, &event)
	default:
		err = fmt.Errorf("action %q does not apply to a node", fault.Action)
	}
	i.addEvent(event, err)
}

// holdFault waits out for_s of a fault that has just come into effect.
func (i *injector) holdFault(ctx context.Context, event *verify.FaultEvent) {
	event.Start = i.clock.getElapsed()
	if waitFor(ctx, scenario.Seconds(i.scenario.Faults[event.FaultIndex].ForS)) {
		event.End = i.clock.getElapsed()
	}
}

func (i *injector) addEvent(event verify.FaultEvent, err error) {
	if err != nil {
		event.Error = err.Error()
		i.logger.Error("fault failed", "index", event.FaultIndex, "node", event.Node, "error", err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.events = append(i.events, event)
}

func (i *injector) killNode(ctx context.Context, node *nodeFaults, event *verify.FaultEvent) error {
	fault := i.scenario.Faults[event.FaultIndex]
	i.beforeKill(node.Node)
	event.Start = node.stopProcess().Sub(i.clock.start)
	if fault.RestartAfterS == nil && node.Tier.IsRelay() {
		i.cluster.RemoveNode(node.Node)
		return nil
	}
	var diskErr error
	if fault.Disk != scenario.DiskKept {
		node.mutex.Lock()
		diskErr = node.ReplaceDisk(node.snapshots[event.FaultIndex])
		node.mutex.Unlock()
	}
	if fault.RestartAfterS == nil {
		<-ctx.Done()
	} else if i.clock.waitUntil(ctx, event.Start+scenario.Seconds(*fault.RestartAfterS)) {
		event.End = i.clock.getElapsed()
	} else if node.Tier.IsRelay() {
		return diskErr
	}
	return errors.Join(diskErr, node.restartProcess())
}

// setCPULimit adds a cpu_limit, or removes it if cores is 0. The lowest quota applies.
func (n *nodeFaults) setCPULimit(faultIndex int, cores float64) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cpuLimits[faultIndex] = cores
	quota := n.CPUCores
	for _, limit := range n.cpuLimits {
		if limit > 0 && (quota == 0 || limit < quota) {
			quota = limit
		}
	}
	return n.SetCPUQuota(quota)
}

// stopProcess kills the node and keeps it stopped until restartProcess.
func (n *nodeFaults) stopProcess() time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.killCount++
	return n.Kill()
}

// restartProcess starts the node unless another fault keeps it stopped, or it
// was removed meanwhile.
func (n *nodeFaults) restartProcess() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.killCount--; n.killCount > 0 {
		return nil
	}
	if err := n.Start(); !errors.Is(err, cluster.ErrRemoved) {
		return err
	}
	return nil
}
