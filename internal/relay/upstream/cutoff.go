package upstream

import (
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// cutOff keeps newcomers and moves from a parent whose subscribers were cut off, until those can tell how they do.
// Each such viewer would stay, and add its whole rate to the site's link.
type cutOff struct {
	isActive bool
	// reachedAt is when a viewer or a subscriber first got through after the cut, or zero.
	reachedAt time.Time
	isAsked   atomic.Bool // a viewer has been refused since the latest update
}

func (c *cutOff) update(observed *Observations, now time.Time) {
	isAsked := c.isAsked.Swap(false)
	switch {
	case observed.AreSubscribersSilent && !isAsked && (!c.isActive || c.reachedAt.IsZero()):
		c.isActive, c.reachedAt = true, time.Time{}
	case !c.isActive:
	case c.reachedAt.IsZero():
		if isAsked || observed.SubscriberCount > 0 {
			c.reachedAt = now
		}
	case now.Sub(c.reachedAt) >= timing.SteadyTime:
		c.isActive = false
	}
}

// isEnding reports whether the refusals end within timing.SteadyTime. Before that the relay must keep advertising its
// capacity: if it has lost its subscribers, only a viewer that is sent to it shows that the cut is over.
func (c *cutOff) isEnding() bool { return c.isActive && !c.reachedAt.IsZero() }

// refusesAfterCut reports whether a viewer that has another relay to go to must be refused.
func (r *Router) refusesAfterCut() bool {
	isCutOff := r.state.Load().isCutOff
	if isCutOff {
		r.cutOff.isAsked.Store(true)
	}
	return isCutOff
}
