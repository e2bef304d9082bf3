package auth

import (
	"sync"
	"time"
)

// maxClockError is the difference from the cluster's time that a relay leaves uncorrected. It is above the delay of a heartbeat.
const maxClockError = 500 * time.Millisecond

// TicketClock is the time base of tickets. It advances with the monotonic clock and follows the time on which the
// cluster's relays agree, so that a wall clock that is wrong or steps neither expires a ticket nor issues an expired one.
// Until Start it is the wall clock. It is safe for concurrent use.
type TicketClock struct {
	mutex          sync.RWMutex
	local, cluster time.Time // one instant on both clocks; local is zero until Start
	isSynchronized bool
	renewAt        time.Time // local; see requestRenewal
}

// Start detaches the clock from the wall clock. No ticket expires from then until Synchronize.
func (c *TicketClock) Start(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.local, c.cluster, c.isSynchronized = now, now.Round(0), false
}

// Synchronize tells the clock that the cluster's time was clusterTime at the local time receivedAt.
func (c *TicketClock) Synchronize(receivedAt, clusterTime time.Time) {
	own, _ := c.Read(receivedAt)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isSynchronized = true
	if own.Sub(clusterTime).Abs() > maxClockError {
		c.local, c.cluster = receivedAt, clusterTime
	}
}

// FollowSource advances a clock that is not synchronized, and over clockTolerance behind that of a node which it pulls
// from. Its tickets could otherwise be expired elsewhere.
func (c *TicketClock) FollowSource(now, sourceTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.local.IsZero() && !c.isSynchronized && sourceTime.Sub(c.cluster.Add(now.Sub(c.local))) > clockTolerance {
		c.local, c.cluster = now, sourceTime
	}
}

// Read returns the cluster's time at a local instant. isTrusted is false between Start and Synchronize.
func (c *TicketClock) Read(instant time.Time) (clusterTime time.Time, isTrusted bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.local.IsZero() {
		return instant, true
	}
	return c.cluster.Add(instant.Sub(c.local)), c.isSynchronized
}

// GetAdjustmentTime returns the local time at which the clock was last set or the ticket key was replaced. Tickets
// from before it must be renewed at once.
func (c *TicketClock) GetAdjustmentTime() time.Time {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.renewAt.After(c.local) {
		return c.renewAt
	}
	return c.local
}

func (c *TicketClock) requestRenewal(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.renewAt = now
}
