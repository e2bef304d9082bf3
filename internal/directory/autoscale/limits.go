package autoscale

import (
	"slices"
	"time"
)

// limitWindow is how long a relay's limit must stay low before instances are ordered in its place. A shorter fall, as
// after a burst of other work on its host, has ended long before any boot.
const limitWindow = 5 * time.Second

// limitHistory has the recent limits of each relay that reports, by ID.
type limitHistory map[string]history

// addObservation returns a copy of relays in which each fresh Limit is the highest of the latest limitWindow.
func (h *limitHistory) addObservation(now time.Time, relays []Relay) []Relay {
	previous := *h
	*h, relays = make(limitHistory, len(relays)), slices.Clone(relays)
	for index, relay := range relays {
		if !relay.isFresh() {
			continue
		}
		limits := previous[relay.ID]
		limits.addSample(now, relay.Limit, limitWindow)
		(*h)[relay.ID] = limits
		relays[index].Limit = limits.getMaximumSince(now.Add(-limitWindow))
	}
	return relays
}
