package audit

import (
	"context"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"
)

// fault injects one failure and returns when its node has recovered.
type fault struct {
	name   string
	inject func(random *rand.Rand)
}

type diskState string

const diskKept, diskEmpty, diskOld diskState = "kept", "empty", "old"

// listFaultGroups returns the faults of each set of nodes. Faults of one group never overlap, so no more disks are
// lost at once than the promises allow.
func (w *workload) listFaultGroups(isOverlapping bool) [][]fault {
	pickFrom := func(nodes []*node) func(*rand.Rand) *node {
		return func(random *rand.Rand) *node { return nodes[random.IntN(len(nodes))] }
	}
	pickReplica := func(random *rand.Rand) *node {
		if follower := pickFrom(w.replicas)(random); random.IntN(3) == 0 {
			return follower
		}
		return w.findLeader()
	}
	listNodeFaults := func(group string, pick func(*rand.Rand) *node, disks ...diskState) []fault {
		faults := []fault{
			{"pause " + group, func(random *rand.Rand) { w.pauseNode(pick(random), random) }},
			{"partition " + group, func(random *rand.Rand) { w.partitionNode(pick(random), w.nodes, random) }},
		}
		for _, disk := range disks {
			faults = append(faults, fault{"kill " + group + ", disk " + string(disk), func(random *rand.Rand) { w.restartNodes(disk, random, pick(random)) }})
		}
		return faults
	}
	origins := listNodeFaults("origin", pickFrom(w.origins), diskKept, diskEmpty, diskOld)
	// The origins keep the end of a broadcast in memory, so this case must not overlap their restarts.
	origins = append(origins, fault{"resume after the end", w.resumeAfterEnd})
	replicas := listNodeFaults("replica", pickReplica, diskKept, diskEmpty, diskOld)
	if isOverlapping && *faultsFlag != "" { // it takes up to a minute, so it runs only when -faults selects it
		origins = append(origins, fault{"forgotten broadcast", w.restartHallsAfterLastAck})
	}
	if isOverlapping {
		origins = append(origins, fault{"kill both origins", func(random *rand.Rand) { w.restartNodes(diskKept, random, w.origins...) }})
		replicas = append(replicas, fault{"kill all replicas", func(random *rand.Rand) { w.restartNodes(diskKept, random, w.replicas...) }})
	}
	pickCentral, pickEdge := pickFrom(w.centrals), pickFrom(w.edges)
	centrals := append(listNodeFaults("central", pickCentral, diskOld),
		fault{"partition central from the directory", func(random *rand.Rand) { w.partitionNode(pickCentral(random), w.replicas, random) }},
		fault{"partition central from the origins", func(random *rand.Rand) { w.partitionNode(pickCentral(random), w.origins, random) }},
		fault{"drain central, with a silent broadcaster", func(random *rand.Rand) { w.drainWithSilentPublisher(pickCentral(random)) }},
		fault{"SIGTERM central", func(random *rand.Rand) { w.terminateRelay(pickCentral(random)) }})
	edges := append(listNodeFaults("edge", pickEdge),
		fault{"SIGTERM edge, cut off from the directory for 7 s", func(random *rand.Rand) {
			edge := pickEdge(random)
			time.AfterFunc(7*time.Second, w.network.addPartition(func(source, target *node) bool { return source == edge && target.role == "directory" }))
			w.terminateRelay(edge)
		}},
		fault{"drain edge", func(random *rand.Rand) { w.drainRelay(pickEdge(random)) }},
		fault{"overload, then kill edge", func(random *rand.Rand) {
			ctx, cancel := context.WithCancel(w.clientContext)
			defer cancel()
			w.startCrowd(ctx, random)
			time.Sleep(2 * time.Second)
			w.restartNodes(diskEmpty, random, pickEdge(random))
			time.Sleep(2 * time.Second)
		}})
	clients := []fault{
		{"takeover", func(random *rand.Rand) { w.takeOverStream("stream-1", defaultLadder, random) }},
		{"takeover at higher bitrates", func(random *rand.Rand) { w.takeOverStream("stream-3", raisedLadder, random) }},
		{"operator ends a stream", w.endStreamAsOperator},
		{"late end", w.endStreamLate},
	}
	badClients := []fault{{"bad requests", w.sendBadRequests}, {"bad records", w.sendBadRecords}}
	return [][]fault{origins, replicas, centrals, edges, clients, badClients}
}

// listIsolatedFaults returns the cases whose documented result holds only while no node fails.
func (w *workload) listIsolatedFaults() []fault {
	faults := []fault{
		{"takeover and reconnect at oversized bitrates", w.declareOversizedBitrates}, {"conflicting bytes for a viewer", w.sendConflictToViewer},
		{"halls restart within a segment", w.restartHallsWithinSegment},
	}
	if !*timelinessFlag {
		faults = append(faults, fault{"resume at an edge without a key", w.resumeAtEdgeWithoutKey})
	}
	if *faultsFlag != "" { // it takes minutes, so it runs only when -faults selects it
		faults = append(faults, fault{"standing queue", w.failRelaysUnderQueue})
	}
	return faults
}

// resumeAtEdgeWithoutKey starts an edge with an empty disk while the directory is down, so that it cannot verify
// tickets.
// It must refuse a resume at once, at any port.
func (w *workload) resumeAtEdgeWithoutKey(random *rand.Rand) {
	edge, ticket := w.edges[random.IntN(len(w.edges))], w.requestResumeTicket(random).Ticket
	heal := w.network.addPartition(func(_, target *node) bool { return target.role == "directory" })
	defer heal()
	w.killNodes(edge)
	w.requireNoError(os.RemoveAll(edge.dataDirectory))
	w.startNode(edge)
	baseURL := edge.publicURL
	if w.usesTLS {
		baseURL = formatResumeURL(edge)
	}
	resume := request{client: "probe", method: "GET", target: "/v1/streams/stream-3/live?ticket=" + ticket,
		isResume: true}
	var answer *response
	w.waitUntil(edge.id+" answers", func() bool {
		answer = w.sendRequest(w.clientContext, resume, baseURL)
		return answer != nil
	})
	w.addExpectation("resume at an edge without a key", answer.Code, "unavailable")
	heal()
	w.waitUntilActive(edge)
}

// failRelaysUnderQueue injects one fault after another while newcomers wait for any capacity that becomes free.
func (w *workload) failRelaysUnderQueue(random *rand.Rand) {
	const faultCount, reserveRefillTime = 12, 6 * time.Second
	ctx, stopCrowd := context.WithCancel(w.clientContext)
	defer stopCrowd()
	w.startCrowd(ctx, random)
	relays := slices.Concat(w.centrals, w.edges)
	for range faultCount {
		startIndex := len(w.getEvents())
		time.Sleep(reserveRefillTime)
		w.waitUntilQueued(ctx, startIndex)
		switch relay := relays[random.IntN(len(relays))]; random.IntN(3) {
		case 0:
			w.pauseNode(relay, random)
		case 1:
			w.partitionNode(relay, w.nodes, random)
		default:
			w.restartNodes(diskKept, random, relay)
		}
	}
	time.Sleep(reserveRefillTime)
}

// injectFaults runs every fault that matches filter once, in an order that the seed determines.
func (w *workload) injectFaults(filter *regexp.Regexp, isOverlapping bool) {
	for _, n := range slices.Concat(w.origins, w.replicas, w.centrals) {
		w.saveOldDisk(n)
	}
	groups, interval := w.listFaultGroups(isOverlapping), time.Second
	if !isOverlapping {
		groups, interval = [][]fault{slices.Concat(groups...)}, 4*time.Second
	}
	w.runFaultGroups(groups, filter, interval)
	w.runFaultGroups([][]fault{w.listIsolatedFaults()}, filter, 0)
}

// runFaultGroups runs the groups concurrently, with at least interval after each fault.
func (w *workload) runFaultGroups(groups [][]fault, filter *regexp.Regexp, interval time.Duration) {
	var running sync.WaitGroup
	for _, faults := range groups {
		random := w.newRandom(faults[0].name)
		running.Go(func() {
			for _, index := range random.Perm(len(faults)) {
				if w.t.Failed() || !filter.MatchString(faults[index].name) {
					continue
				}
				w.addEvent(event{Kind: kindFault, Detail: faults[index].name})
				faults[index].inject(w.newRandom(faults[index].name))
				time.Sleep(interval + time.Duration(random.Int64N(int64(time.Second))))
			}
		})
	}
	running.Wait()
}

// pickOutage returns the layout's outage, or 2 to 4.5 s: on both sides of the 3 s after which links close and leases
// move.
func (c *cluster) pickOutage(random *rand.Rand) time.Duration {
	if c.outage != 0 {
		return c.outage
	}
	return time.Duration(2000+random.IntN(2500)) * time.Millisecond
}

// stopProcess returns once the process has stopped running.
func (c *cluster) stopProcess(n *node) (resume func()) {
	c.requireNoError(n.process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(n.process.Pid, nil, syscall.WUNTRACED, nil)
	c.requireNoError(err)
	c.recordHallState(n, kindHallDown)
	return func() {
		c.recordHallState(n, kindHallUp)
		c.requireNoError(n.process.Signal(syscall.SIGCONT))
	}
}

// saveOldDisk copies the data directory as a crash would leave it.
func (c *cluster) saveOldDisk(n *node) {
	defer c.stopProcess(n)()
	c.requireNoError(os.CopyFS(n.dataDirectory+".old", os.DirFS(n.dataDirectory)))
}

func (c *cluster) pauseNode(n *node, random *rand.Rand) {
	c.addEvent(event{Kind: kindFault, Node: n.id, Detail: "SIGSTOP"})
	defer c.stopProcess(n)()
	time.Sleep(c.pickOutage(random))
}

// partitionNode blocks the connections between n and peers. Clients still reach n.
func (c *cluster) partitionNode(n *node, peers []*node, random *rand.Rand) {
	c.addEvent(event{Kind: kindFault, Node: n.id, Detail: "partition"})
	isTotal := len(peers) == len(c.nodes)
	defer c.network.addPartition(func(source, target *node) bool {
		return source == n && slices.Contains(peers, target) || target == n && (isTotal || slices.Contains(peers, source))
	})()
	c.recordHallState(n, kindHallDown)
	time.Sleep(c.pickOutage(random))
	c.recordHallState(n, kindHallUp)
}

func (c *cluster) restartNodes(disk diskState, random *rand.Rand, nodes ...*node) {
	c.killNodes(nodes...)
	time.Sleep(c.pickOutage(random))
	for _, n := range nodes {
		if disk != diskKept {
			c.requireNoError(os.RemoveAll(n.dataDirectory))
		}
		if disk == diskOld {
			c.requireNoError(os.Rename(n.dataDirectory+".old", n.dataDirectory))
		}
		c.startNode(n)
	}
	for _, n := range nodes {
		c.waitUntilCaughtUp(n)
	}
}

func (c *cluster) terminateRelay(relay *node) {
	c.terminateNode(relay)
	c.addEvent(event{Kind: kindRemovable, Node: relay.id})
	c.startNode(relay)
	c.waitUntilActive(relay)
}

// terminateNode sends SIGTERM, and waits for the exit.
func (c *cluster) terminateNode(n *node) {
	c.addEvent(event{Kind: kindFault, Node: n.id, Detail: "SIGTERM"})
	n.isExitExpected.Store(true)
	c.requireNoError(n.process.Signal(syscall.SIGTERM))
	c.waitUntil(n.id+" exits after SIGTERM", func() bool {
		select {
		case <-n.exited:
			return true
		default:
			return false
		}
	})
}

// drainRelay drains a relay that has a viewer and a publisher that ignore handoffs and leave one after the other.
func (w *workload) drainRelay(relay *node) {
	viewerContext, stopViewer := context.WithCancel(w.clientContext)
	publisherContext, stopPublisher := context.WithCancel(w.clientContext)
	defer stopViewer()
	defer stopPublisher()
	v := w.startViewer(viewerContext, "stream-0", classPinned, 0, relay.publicURL, 0)
	p := w.startPublisher(publisherContext, "pinned", relay.publicURL)
	// A full relay may queue them, and the drain is still checked with its other clients.
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline) && (v.cursor.Load() == 0 || p.epoch.Load() == 0); {
		time.Sleep(100 * time.Millisecond)
	}
	w.startDrain(relay)
	if w.seed%2 == 0 {
		stopViewer, stopPublisher = stopPublisher, stopViewer
	}
	time.AfterFunc(2*time.Second, stopViewer)
	time.AfterFunc(6*time.Second, stopPublisher)
	w.restartWhenSealed(relay)
}

// drainWithSilentPublisher drains the gateway of a publisher that is silent until the relay has been removed. The
// publisher then resumes, and must get acks for everything that it captured meanwhile.
func (w *workload) drainWithSilentPublisher(relay *node) {
	ctx, stopPublisher := context.WithCancel(w.clientContext)
	defer stopPublisher()
	p := w.startPublisher(ctx, "silent", relay.publicURL)
	w.waitUntilAcked(p)
	silence, endSilence := context.WithCancel(ctx)
	defer endSilence()
	p.silences <- silence
	w.startDrain(relay)
	w.restartWhenSealed(relay)
	endSilence()
	w.waitUntilAcked(p) // only then does capturedCount include the silence
	w.waitUntilAcked(p)
}

func (c *cluster) startDrain(relay *node) {
	c.waitUntil("the drain of "+relay.id+" starts", func() bool {
		return c.callAdmin("POST", "/v1/nodes/"+relay.id+"/drain", nil) || c.getNodeState(relay) == "sealed"
	})
	c.addEvent(event{Kind: kindFault, Node: relay.id, Detail: "drain"})
}

// restartWhenSealed kills the relay as soon as the directory calls it sealed.
func (c *cluster) restartWhenSealed(relay *node) {
	c.waitUntil(relay.id+" is sealed", func() bool { return c.getNodeState(relay) == "sealed" })
	c.addEvent(event{Kind: kindRemovable, Node: relay.id})
	c.killNodes(relay)
	if c.outage != 0 { // a scenario's HLS players must not need it meanwhile
		time.Sleep(time.Second)
	}
	c.startNode(relay)
	c.waitUntilActive(relay)
}
