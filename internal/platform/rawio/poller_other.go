//go:build !linux

package rawio

import (
	"net"
	"time"
)

// Poller batches the wake-ups of readers on Linux. On this system the runtime's poller wakes each one.
type Poller struct{}

// NewPoller returns a poller without sockets.
func NewPoller(interval time.Duration) *Poller { return &Poller{} }

// Adopt returns Wrap(conn).
func (p *Poller) Adopt(conn net.Conn) net.Conn { return Wrap(conn) }
