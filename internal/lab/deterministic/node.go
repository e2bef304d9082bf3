package deterministic

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// linkQueueLimit is that of a scenario's shaped links.
	linkQueueLimit = 50 * time.Millisecond
	minHostDelay   = 50 * time.Microsecond
	minSyncTime    = 2 * time.Millisecond
)

// party is what a partition needs to know of a host's owner.
type party struct {
	tier     scenario.Tier
	region   string
	node     *node // nil for a client
	clientID int64
}

func getParty(host *model.Host) *party { return host.Owner.(*party) }

// node is one machine of the cluster. It outlives its processes.
type node struct {
	party
	sim         *simulation
	description topology.Node
	nominalMbps float64
	cpuCores    float64
	logger      *slog.Logger
	host        *model.Host

	// process is the latest one. Of the three programs, only that of the node's tier is set.
	process *model.Process
	replica *replicaProcess
	origin  *originProcess
	relay   *relayProcess

	disk disk

	// stopCount is the number of faults that keep the node stopped.
	stopCount             int
	pauseCount            int // of the faults that keep it paused; they also hold a process that starts meanwhile
	isRemoved, isDraining bool
	effects               faultEffects
	maxSendCount          int // of all its origin processes
}

// disk is a node's data directory. Only segments is modified in place; see clone.
type disk struct {
	raft     replica.Update
	segments *storetest.Disk
	view     *topology.View
}

func (n *node) getName() string { return n.description.ID }

func (n *node) isUp() bool { return n.process.IsRunning() }

func (sim *simulation) convertMbps(nominalMbps float64) float64 {
	return config.ConvertMbps(sim.scenario.ScaleMbps(nominalMbps))
}

// startCluster starts the owned nodes in the first second.
func (sim *simulation) startCluster() {
	nodes := sim.scenario.Topology
	for index := range nodes.Directory.Replicas {
		added := sim.addNode(scenario.TierDirectory, topology.Node{ID: fmt.Sprintf("directory-%d", index+1), Role: topology.RoleDirectory}, 0)
		added.disk.raft = replica.NewBootstrapUpdate(nodes.Directory.Replicas)
		added.description.Hall = nodes.GetHall(index)
		sim.replicas = append(sim.replicas, added)
	}
	for _, hall := range topology.Halls {
		for shard := range nodes.Origins.Shards {
			sim.addNode(scenario.TierOrigin, topology.Node{
				ID: fmt.Sprintf("origin-%s%d", hall, shard), Role: topology.RoleOrigin, Hall: hall, Shard: shard,
				EgressRate: sim.convertMbps(nodes.Origins.EgressMbps), IngressRate: sim.convertMbps(nodes.Origins.IngressMbps),
			}, nodes.Origins.CPUCores)
		}
	}
	for index := range nodes.Central.Count {
		name := fmt.Sprintf("central-%d", index+1)
		added := sim.addRelay(name, scenario.TierCentral, "", nodes.Central.Mbps, nodes.Central.CPUCores)
		added.description.Hall = nodes.GetHall(index)
	}
	for _, edge := range sim.scenario.ListEdges() {
		name := fmt.Sprintf("edge-%d-%d", edge.RegionIndex+1, edge.IndexInRegion+1)
		sim.edges = append(sim.edges, sim.addRelay(name, scenario.TierEdge, edge.Region, edge.Mbps, nodes.Edges.CPUCores))
	}
	sim.startCloud()
	for _, n := range sim.nodes {
		if !sim.isAddedLater(n) {
			sim.Schedule(sim.Now()+sim.DrawDuration(0, time.Second), n.start)
		}
	}
}

func (sim *simulation) addRelay(name string, tier scenario.Tier, region string, mbps, cpuCores float64) *node {
	scheme, rate := "http://", sim.convertMbps(mbps)
	if sim.scenario.Topology.TLS != nil {
		scheme = "https://"
	}
	description := topology.Node{
		ID: name, Role: topology.RoleRelay, Tier: topology.Tier(tier), Region: region, EgressRate: rate, IngressRate: rate,
		PublicURL: scheme + name, ResumeURL: scheme + name + ":1",
	}
	added := sim.addNode(tier, description, cpuCores)
	added.nominalMbps, sim.nodesByName[description.PublicURL], sim.nodesByName[description.ResumeURL] = mbps, added, added
	return added
}

func (sim *simulation) addNode(tier scenario.Tier, description topology.Node, cpuCores float64) *node {
	description.Address = description.ID + ":7000"
	n := &node{sim: sim, description: description, cpuCores: cpuCores, logger: sim.newLogger(description.ID)}
	conditions := &sim.options.Conditions
	n.party = party{tier: tier, region: description.Region, node: n}
	n.host = sim.newHost(&n.party, conditions.MaxNodeDelay, conditions.NodeLossRate)
	n.host.Egress.QueueLimit = linkQueueLimit + conditions.ExtraQueueTime
	n.host.Ingress.QueueLimit = n.host.Egress.QueueLimit
	n.host.ClockOffset = sim.DrawDuration(-conditions.MaxClockOffset, conditions.MaxClockOffset)
	n.host.ClockDrift = conditions.MaxClockDrift * (2*sim.Random.Float64() - 1)
	n.applyEffects()
	sim.nodes, sim.nodesByName[description.ID], sim.nodesByName[description.Address] = append(sim.nodes, n), n, n
	return n
}

func (sim *simulation) newHost(owner *party, maxDelay time.Duration, lossRate float64) *model.Host {
	host := sim.NewHost()
	host.Owner, host.LossRate, host.Delay = owner, lossRate, minHostDelay+sim.DrawDuration(0, maxDelay)
	host.Jitter = host.Delay / 2
	return host
}

func (sim *simulation) drawSyncTime() time.Duration {
	return minSyncTime + sim.DrawDuration(0, sim.options.Conditions.MaxSyncTime)
}

// start runs a new process, unless one is running or the node must stay stopped.
func (n *node) start() {
	if n.isUp() || n.isRemoved || n.stopCount > 0 {
		return
	}
	n.sim.trace(n.getName(), "process started")
	n.process = n.host.Start()
	if n.pauseCount > 0 {
		n.process.Pause()
	}
	switch n.tier {
	case scenario.TierDirectory:
		n.replica = startReplica(n)
	case scenario.TierOrigin:
		n.origin = startOrigin(n)
	default:
		n.relay = startRelay(n)
	}
}

func (n *node) kill(isPowerLoss bool) {
	if !n.isUp() {
		return
	}
	n.sim.trace(n.getName(), "process killed power_loss=%v", isPowerLoss)
	if n.origin != nil {
		n.origin.handleKill(isPowerLoss)
	}
	n.process.Kill(isPowerLoss)
}

func (n *node) addPause(change int) {
	wasPaused := n.pauseCount > 0
	if n.pauseCount += change; n.pauseCount == 0 {
		n.process.Resume()
	} else if !wasPaused {
		n.process.Pause()
	}
}

func (n *node) remove() {
	n.kill(false)
	n.isRemoved = true
}

func (n *node) describeForJudge() verify.Node {
	d := &n.description
	return verify.Node{Name: d.ID, Tier: n.tier, Region: d.Region, Hall: d.Hall, Shard: d.Shard, Mbps: n.nominalMbps}
}
