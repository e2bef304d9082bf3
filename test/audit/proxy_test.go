package audit

import (
	"context"
	"net"
	"sync"
	"time"
)

// network holds one TCP proxy per advertise address. A partition is silent: the proxies stop forwarding bytes and
// closes, and forward them after the partition ends, as retransmission would.
type network struct {
	mutex      sync.Mutex
	partitions map[*partition]struct{}
}

// partition blocks the connections that match.
type partition struct {
	matches func(source, target *node) bool // source is nil if it is not a node, or is unknown
}

// addPartition returns the function that heals it.
func (n *network) addPartition(matches func(source, target *node) bool) func() {
	p := &partition{matches}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.partitions[p] = struct{}{}
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.partitions, p)
	}
}

func (n *network) isBlocked(source, target *node) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for p := range n.partitions {
		if p.matches(source, target) {
			return true
		}
	}
	return false
}

func (n *network) serveProxy(ctx context.Context, listener net.Listener, target *node, nodes []*node) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		go n.forwardConnection(ctx, inbound, target, nodes)
	}
}

func (n *network) forwardConnection(ctx context.Context, inbound net.Conn, target *node, nodes []*node) {
	defer inbound.Close()
	source := findSourceNode(inbound, nodes)
	waitUntilUnblocked := func() {
		for n.isBlocked(source, target) && waitForDuration(ctx, 25*time.Millisecond) {
		}
	}
	waitUntilUnblocked()
	outbound, err := net.Dial("tcp", target.listenAddress)
	if err != nil {
		return
	}
	copyBytes := func(to, from net.Conn) {
		defer to.Close()
		buffer := make([]byte, 32<<10)
		for {
			count, readErr := from.Read(buffer)
			waitUntilUnblocked()
			if _, err := to.Write(buffer[:count]); err != nil || readErr != nil {
				return
			}
		}
	}
	go copyBytes(outbound, inbound)
	copyBytes(inbound, outbound)
}
