package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

// Two epochs of one broadcaster never send at the same time, so the next takes over the reservation of the one on air.

// ResizeBroadcaster sets the rate of an open entry of AdmitBroadcaster, whether or not that fits.
func (c *Controller) ResizeBroadcaster(now time.Time, entry *ledger.Entry, rate float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ledger.Change(now, entry, ledger.Cost{Kind: ledger.KindSeller, Rate: rate})
}

// AdmitReplacement opens the entry of an epoch whose predecessor has just given up rate by ResizeBroadcaster. It adds
// no load, so only a relay that takes no clients returns nil.
func (c *Controller) AdmitReplacement(
	now time.Time, stream string, rate float64, session ledger.Session,
) *ledger.Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.accepting {
		return nil
	}
	entry := c.ledger.Open(now, stream, ledger.Cost{Kind: ledger.KindSeller, Rate: rate})
	entry.Session = session
	return entry
}
