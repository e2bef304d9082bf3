package autoscale_test

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/memorystate"
	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestControllerRentsAndReturnsInstances(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		var state memorystate.State
		reportLoad := func(id string, load autoscale.Load) {
			state.UpdateRelay(id, func(relay *autoscale.Relay) { relay.Reported, relay.Load = true, load })
		}
		startRelay := func(id string) error {
			defer reportLoad(id, autoscale.Load{Limit: relayLimit})
			return state.Activate(id, id != "edge")
		}
		behavior := makeBehavior(3, 40)
		behavior.Refusals = []provider.Interval{{From: 0, To: 10 * time.Second}}
		cloud, err := provider.NewProcess(provider.ProcessConfig{
			Behavior: behavior, StartRelay: startRelay,
			StopRelay: func(id string) error {
				if phase := state.GetPhase(id); phase != autoscale.Sealed {
					t.Errorf("relay %s was stopped in phase %q", id, phase)
				}
				return nil
			},
		})
		if err != nil || startRelay("edge") != nil {
			t.Fatal("setup failed: ", err)
		}
		cloud.StartClock(time.Now())
		reportLoad("edge", autoscale.Load{Limit: relayLimit, Reserved: relayLimit, Queued: 5 * relayLimit})

		controller := autoscale.NewController(autoscale.Settings{InstanceRate: 1000, Quota: 3}, &state, cloud, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go controller.Run(ctx)

		time.Sleep(9 * time.Second)
		if status := controller.Status(); !strings.Contains(status.ProviderError, "refused") {
			t.Errorf("status is %+v, expected a refusal", status)
		}
		time.Sleep(20 * time.Second)
		if status := controller.Status(); status.ProviderError != "" || len(status.Booting) != 3 {
			t.Errorf("status is %+v, expected 3 booting instances and no error", status)
		}
		time.Sleep(60 * time.Second)
		reportLoad("edge", autoscale.Load{Limit: relayLimit})
		time.Sleep(60 * time.Second)
		for _, relay := range state.Observe().Relays[1:] {
			if err := state.Seal(relay.ID); err != nil {
				t.Error(err)
			}
		}
		time.Sleep(10 * time.Second)
		hasInstance := slices.ContainsFunc(cloud.Entries(), func(entry provider.Entry) bool { return !entry.Terminated })
		if relays := state.Observe().Relays; len(cloud.Entries()) != 3 || hasInstance || len(relays) != 1 {
			t.Errorf("ledger is %+v and relays are %+v, expected 3 terminated instances and only the edge", cloud.Entries(), relays)
		}
	})
}

// failingProvider has one dead instance, whose first termination fails. It refuses every launch.
type failingProvider struct{ terminationCount atomic.Int32 }

func (*failingProvider) Launch(context.Context, string) error { return provider.ErrRefused }

func (p *failingProvider) List(context.Context) ([]provider.Instance, error) {
	if p.terminationCount.Load() > 1 {
		return nil, nil
	}
	return []provider.Instance{{ID: "auto-old-1", State: provider.Dead}}, nil
}

func (p *failingProvider) Terminate(context.Context, string) error {
	if p.terminationCount.Add(1) == 1 {
		return provider.ErrThrottled
	}
	return nil
}

func TestProviderErrorEndsWithItsCause(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		var state memorystate.State
		if err := state.Activate("edge", false); err != nil {
			t.Fatal(err)
		}
		controller := autoscale.NewController(autoscale.Settings{InstanceRate: 1000, Quota: 3}, &state, &failingProvider{}, slog.New(slog.DiscardHandler))
		go controller.Run(t.Context())
		for _, step := range []struct {
			name         string
			queued       float64
			duration     time.Duration
			expectsError bool
		}{
			{"failed termination", 0, 750 * time.Millisecond, true},
			{"repeated termination", 0, 3 * time.Second, false},
			{"refused launches", 5 * relayLimit, time.Minute, true},
			{"no more demand", 0, time.Minute, false},
		} {
			state.UpdateRelay("edge", func(relay *autoscale.Relay) {
				relay.Reported, relay.Load = true, autoscale.Load{Limit: relayLimit, Queued: step.queued}
			})
			time.Sleep(step.duration)
			if text := controller.Status().ProviderError; (text != "") != step.expectsError {
				t.Errorf("%s: ProviderError is %q", step.name, text)
			}
		}
	})
}
