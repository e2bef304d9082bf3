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

func TestParentWithoutSubscribersAttractsTheViewerThatEndsItsCutOff(t *testing.T) {
	n := newNetwork(t, 1)
	n.run(2 * timing.SteadyTime)
	router := n.findNode("parent-0").router
	router.Observe(Observations{AreSubscribersSilent: true})
	n.run(time.Second)
	router.Observe(Observations{}) // its slots have moved, so no subscriber returns
	if n.run(time.Second); router.DeclinesMoves() {
		t.Fatal("the relay advertises no capacity, so no viewer can reach it")
	}
	if router.AcceptsResume(true) {
		t.Fatal("the first move after the cut was accepted")
	}
	if n.run(timing.SteadyTime / 2); !router.DeclinesMoves() {
		t.Error("the relay advertises capacity within timing.SteadyTime of the first move")
	}
	if n.run(timing.SteadyTime); router.DeclinesMoves() || !router.AcceptsResume(true) {
		t.Error("the relay still declines moves after timing.SteadyTime")
	}
}
