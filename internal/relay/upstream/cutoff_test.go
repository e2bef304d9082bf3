package upstream

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

func TestCutOffEndsSteadyTimeAfterTheFirstViewerOrSubscriber(t *testing.T) {
	for _, isViewerFirst := range []bool{true, false} {
		c, now := new(cutOff), time.Unix(1000, 0)
		c.update(&Observations{AreSubscribersSilent: true}, now)
		now = now.Add(time.Minute) // the links have timed out
		if c.update(&Observations{}, now); !c.isActive {
			t.Fatal("the state ended while nobody reached the relay")
		}
		observed := &Observations{}
		if c.isAsked.Store(isViewerFirst); !isViewerFirst {
			observed.SubscriberCount = 1
		}
		c.update(observed, now)
		if c.update(observed, now.Add(timing.SteadyTime/2)); !c.isActive {
			t.Errorf("isViewerFirst %v: the state ended before timing.SteadyTime", isViewerFirst)
		}
		if c.update(observed, now.Add(timing.SteadyTime)); c.isActive {
			t.Errorf("isViewerFirst %v: the state outlasted timing.SteadyTime", isViewerFirst)
		}
	}
}
