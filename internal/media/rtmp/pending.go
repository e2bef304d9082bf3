package rtmp

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
)

// pendingPool bounds the connections at one stage of their set-up. A full pool never refuses a newcomer: it closes
// the oldest connection of the source that has the most. Holding connections open therefore locks nobody out.
type pendingPool struct {
	limit int

	mutex   sync.Mutex
	entries []*pendingEntry // oldest first
	sources map[netip.Prefix]*pendingSource
}

type pendingSource struct {
	prefix netip.Prefix
	count  int
}

type pendingEntry struct {
	socket io.Closer
	source *pendingSource
}

func newPendingPool(limit int) *pendingPool {
	return &pendingPool{limit: limit, sources: map[netip.Prefix]*pendingSource{}}
}

// getSourcePrefix returns what one subscriber controls: an IPv4 address or an IPv6 /64.
func getSourcePrefix(address net.Addr) netip.Prefix {
	tcp, _ := address.(*net.TCPAddr)
	ip := tcp.AddrPort().Addr().Unmap()
	prefix, _ := ip.Prefix(min(ip.BitLen(), 64))
	return prefix
}

// add holds socket until remove is called, which may be repeated.
func (p *pendingPool) add(socket io.Closer, prefix netip.Prefix) (remove func()) {
	p.mutex.Lock()
	if p.sources[prefix] == nil {
		p.sources[prefix] = &pendingSource{prefix: prefix}
	}
	entry := &pendingEntry{socket: socket, source: p.sources[prefix]}
	entry.source.count++
	p.entries = append(p.entries, entry)
	if len(p.entries) > p.limit {
		evicted := slices.MaxFunc(p.entries, func(a, b *pendingEntry) int { return a.source.count - b.source.count })
		p.removeLocked(evicted)
		go evicted.socket.Close() // closing a TLS connection writes, and may block
	}
	p.mutex.Unlock()
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.removeLocked(entry)
	}
}

func (p *pendingPool) removeLocked(entry *pendingEntry) {
	if index := slices.Index(p.entries, entry); index >= 0 {
		p.entries = slices.Delete(p.entries, index, index+1)
		if entry.source.count--; entry.source.count == 0 {
			delete(p.sources, entry.source.prefix)
		}
	}
}
