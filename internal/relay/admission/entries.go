package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// Open adds an entry without asking whether it fits. The caller must pass it to Release.
func (c *Controller) Open(now time.Time, stream string, cost ledger.Cost) *ledger.Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ledger.Open(now, stream, cost)
}

// SetSession makes entry's client subject to moves.
func (c *Controller) SetSession(entry *ledger.Entry, session ledger.Session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.Session = session
}

// Change replaces entry's cost without asking whether it fits.
func (c *Controller) Change(now time.Time, entry *ledger.Entry, cost ledger.Cost) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.Kind == ledger.KindHLS && cost.Kind != ledger.KindHLS {
		c.recordDeparture(entry)
	}
	c.ledger.Change(now, entry, cost)
}

// TryChange replaces entry's cost if the increase fits at priority, and reports whether it did.
func (c *Controller) TryChange(now time.Time, entry *ledger.Entry, cost ledger.Cost, priority ledger.Priority) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fits := c.fitsChange(priority, entry.Cost, cost)
	if fits {
		c.ledger.Change(now, entry, cost)
	}
	return fits
}

// Release closes entry.
func (c *Controller) Release(entry *ledger.Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.Kind == ledger.KindViewer || entry.Kind == ledger.KindHLS {
		c.recordDeparture(entry)
	}
	if entry.Kind == ledger.KindViewer || entry.Kind == ledger.KindHLS || entry.Kind == ledger.KindSeller {
		c.health.departureCount++
	}
	c.ledger.Close(entry)
}

func (c *Controller) recordDeparture(viewer *ledger.Entry) {
	if viewer.AskedAt.IsZero() { // a move frees nothing in the cluster
		c.forecast.released += viewer.Rate
		c.earnUncleanExitCredit(viewer.Rate)
		c.audiences.recordSession(c.tickedAt.Sub(viewer.OpenedAt))
	}
	c.recordRelease(viewer.Rate)
}

// SetSubscriptions sets the number and the rate of the subscriptions that downstream relays hold.
func (c *Controller) SetSubscriptions(count int, rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A new subscription may begin with all of the cache, which is written ahead of the viewers' segments.
	c.starts.backlog += max(rate-c.ledger.GetTotal(ledger.KindSubscriptions).Rate, 0) * timing.Retention.Seconds()
	c.ledger.SetSubscriptions(count, rate)
	c.renewSubscriptionHold()
}

// GetReserved returns the rate of all entries.
func (c *Controller) GetReserved() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ledger.GetReserved()
}

// GetTotal returns the sum of the entries of kinds.
func (c *Controller) GetTotal(kinds ...ledger.Kind) ledger.Total {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.ledger.GetTotal(kinds...)
}
