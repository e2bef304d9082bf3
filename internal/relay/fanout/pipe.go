package fanout

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
)

// pipeCapacity is what a Pipe takes before it counts as full, as a socket's send buffer would.
const pipeCapacity = 256 << 10

// Pipe is a Connection whose bytes another goroutine writes, such as the handler of an HTTP/2 stream. It sees no
// socket, so it gives no evidence about the path: any backlog counts as the receiver's.
type Pipe struct {
	peerNetwork uint64
	wake        chan struct{}

	mutex    sync.Mutex
	queue    [][]byte
	size     int // of queue, and of the write in progress
	isClosed bool
}

// NewPipe returns a pipe that begins with head. peerNetwork is ledger.HashNetwork of the viewer's address.
func NewPipe(head []byte, peerNetwork uint64) *Pipe {
	return &Pipe{peerNetwork: peerNetwork, wake: make(chan struct{}, 1), queue: [][]byte{head}, size: len(head)}
}

// Drain passes everything that is written to write, until the pipe is closed, write fails or ctx ends.
func (p *Pipe) Drain(ctx context.Context, write func(batch [][]byte) error) {
	for writtenSize := 0; ; {
		p.mutex.Lock()
		p.size -= writtenSize
		batch, isClosed := p.queue, p.isClosed
		p.queue, writtenSize = nil, p.size
		p.mutex.Unlock()
		if len(batch) > 0 && write(batch) != nil || isClosed {
			return
		}
		if len(batch) == 0 {
			select {
			case <-p.wake:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (p *Pipe) notify() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// Write implements Connection.
func (p *Pipe) Write(data []byte, isImmutable bool, _ *[]byte) (wireSize int, err error) {
	if !isImmutable {
		data = bytes.Clone(data)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue, p.size = append(p.queue, data), p.size+len(data)
	p.notify()
	return budget.GetWireSize(len(data)), nil
}

// Close implements Connection.
func (p *Pipe) Close(abort bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	if abort {
		p.queue = nil
	}
	p.notify()
}

func (p *Pipe) getSize() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.size
}

// GetUnsentSize implements Connection.
func (p *Pipe) GetUnsentSize() int { return max(p.getSize()-pipeCapacity, 0) }

// GetBacklog implements Connection.
func (p *Pipe) GetBacklog() int { return min(p.getSize(), pipeCapacity) }

// Flush implements Connection. Write has accounted for every byte, and Drain needs no prompting.
func (p *Pipe) Flush() (wireSize int, err error) { return 0, nil }

// GetBusyTime implements Connection.
func (p *Pipe) GetBusyTime() time.Duration { return 0 }

// GetPeerNetwork implements Connection.
func (p *Pipe) GetPeerNetwork() uint64 { return p.peerNetwork }

// IsPeerUnreachable implements Connection. HTTP/2's pings detect that, and end Drain.
func (p *Pipe) IsPeerUnreachable() bool { return false }

// IsReceiverFull implements Connection.
func (p *Pipe) IsReceiverFull() bool { return true }

// TuneForLongPath implements Connection.
func (p *Pipe) TuneForLongPath() {}
