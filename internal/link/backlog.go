package link

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// Backlog holds frames outside a link's queue, where they can still be reordered or dropped.
// Its methods must not block.
type Backlog interface {
	// Refill is called after each write.
	Refill()
	// GetWindow returns the bytes that the link's queue and the kernel may each hold.
	GetWindow() int
	// GetRate returns the bytes per second that the link must carry.
	GetRate() float64
	// GetDelay returns how long the oldest frame has waited. Heartbeats report it to the peer.
	GetDelay() time.Duration
}

// SetBacklog must be called at most once.
func (c *Conn) SetBacklog(backlog Backlog) { c.backlog.Store(&backlog) }

// GetQueueSize returns the bytes that are queued and not yet written.
func (c *Conn) GetQueueSize() int {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	return c.queue.size
}

// waitForKernel returns once fewer than about window written bytes are unsent. Only the writer calls it.
func (c *Conn) waitForKernel(window int) error {
	socket, isTCP := c.socket.Conn.(*rawio.Conn)
	if !isTCP {
		return nil
	}
	c.restartCollapsedBBR()
	if window > 2*c.unsentLimit || 2*window < c.unsentLimit {
		c.unsentLimit = window
		socket.LimitUnsent(window)
	}
	return socket.WaitUntilWritable()
}

// maxRestartQueueShare of the heartbeats meet a queue on a path that is short of capacity. BBR is right to slow down there.
const maxRestartQueueShare = 0.7

// restartCollapsedBBR acts if the socket is paced below the rate of its subscriptions.
func (c *Conn) restartCollapsedBBR() {
	backlog := c.getBacklog()
	if queueShare, _ := c.health.queue.getPeerShare(); backlog != nil && queueShare < maxRestartQueueShare {
		c.bbr.RestartIfBelow(backlog.GetRate())
	}
}

// getBacklog returns nil before SetBacklog.
func (c *Conn) getBacklog() Backlog {
	if backlog := c.backlog.Load(); backlog != nil {
		return *backlog
	}
	return nil
}
