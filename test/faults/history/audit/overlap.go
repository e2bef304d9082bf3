package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"
)

// activeFault is a fault that ends at endTime, by a call of end.
type activeFault struct {
	endTime time.Time
	end     func()
}

// startRandomFault kills, pauses or partitions the node id.
func (c *localCluster) startRandomFault(id string) (name string, end func()) {
	node := c.nodes[id]
	dropPackets := func(rules ...string) func() {
		chain := strings.ReplaceAll(id, "-", "")
		c.runNft(fmt.Sprintf("add chain inet audit %s { type filter hook output priority 1; }", chain))
		for _, rule := range rules {
			c.runNft(fmt.Sprintf("add rule inet audit %s %s drop", chain, rule))
		}
		return func() { c.runNft(fmt.Sprintf("flush chain inet audit %s", chain)) }
	}
	getPort := func(address string) string { return address[strings.LastIndex(address, ":")+1:] }
	switch choice := rand.N(6); {
	case choice < 2:
		c.killNode(id)
		return "kill " + id, func() { c.startNode(id) }
	case choice == 2:
		c.signalNode(id, syscall.SIGSTOP)
		return "pause " + id, func() { c.signalNode(id, syscall.SIGCONT) }
	case node.role != "relay" && choice == 3:
		return "cut " + id + " from its peers", dropPackets(fmt.Sprintf("meta skgid %d tcp dport %s", getGroupID(id), getPort(node.address)))
	case node.role != "relay":
		return "cut " + id + " from the relays", dropPackets(fmt.Sprintf("ct mark != 0 tcp sport %s", getPort(node.address)))
	case choice == 3:
		hall := shuffleRelays(c.listNodes("origin-"))[0]
		return "cut " + id + " from " + hall, dropPackets(fmt.Sprintf("ct mark %d tcp dport %s", getGroupID(id), getPort(c.nodes[hall].address)))
	case choice == 4:
		return "cut the upstreams of " + id, dropPackets(fmt.Sprint("ct mark ", getGroupID(id)))
	}
	return "drop the output of " + id, dropPackets(fmt.Sprint("meta skgid ", getGroupID(id)))
}

// runOverlapScenario keeps up to four nodes faulty at a time, so only order, content and storage are judged until it ends.
func runOverlapScenario(c *localCluster) {
	c.markUpstreams()
	c.load.StreamCount, c.load.LadderCount, c.load.TakeoverCount, c.load.RestartingCount = 12, 4, 3, 3
	c.load.ViewerCount, c.load.HotShare, c.load.HTTP2Share = 100, 0.05, 0.5
	var stopVideo context.CancelFunc
	c.videoContext, stopVideo = context.WithCancel(c.loadContext)
	defer stopVideo()
	c.startVideoLoad(60)
	c.startLoad()
	c.startChurn(20, 0.05, 8*time.Second)
	ids := append(c.listNodes(""), "origin-a0", "origin-b0", "origin-a0", "origin-b0", "central-0", "central-1", "central-2")
	faults := map[string]activeFault{}
	for deadline := time.Now().Add(150 * time.Second); c.ctx.Err() == nil && (len(faults) > 0 || time.Now().Before(deadline)); {
		for id, fault := range faults {
			if time.Now().After(fault.endTime) {
				fault.end()
				delete(faults, id)
			}
		}
		if id := ids[rand.N(len(ids))]; faults[id].end == nil && len(faults) < 4 && rand.N(14) == 0 && time.Now().Before(deadline) {
			duration := (200*time.Millisecond + rand.N(8*time.Second)).Round(time.Millisecond)
			name, end := c.startRandomFault(id)
			c.history.recordEvent(Event{Kind: kindFault, Reason: fmt.Sprint(name, " for ", duration), Exempt: true})
			faults[id] = activeFault{time.Now().Add(duration), end}
		}
		waitForDuration(c.ctx, 100*time.Millisecond)
	}
	c.injectFault(Event{Reason: "recovery", Exempt: true}, func() { waitForDuration(c.ctx, 8*time.Second) })
	c.injectFault(Event{Reason: "14 s after the last fault"}, func() { waitForDuration(c.ctx, 10*time.Second) })
	c.injectFault(Event{Reason: "end of the clips"}, func() {
		stopVideo()
		waitForDuration(c.ctx, clipSeconds*time.Second)
	})
	c.verifyRecordings()
}
