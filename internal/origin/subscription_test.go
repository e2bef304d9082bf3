package origin

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestDirectPullsRankBelowLeaseHolders(t *testing.T) {
	for _, test := range []struct {
		request  wire.Subscribe
		load     live.Load
		expected bool
	}{
		{wire.Subscribe{}, live.Load{LeasedRate: 50, DirectRate: 24}, true},
		{wire.Subscribe{MayUseReserve: true}, live.Load{DirectRate: 25}, false},
		{wire.Subscribe{MayUseReserve: true}, live.Load{LeasedRate: 90}, false},
		{wire.Subscribe{Slot: "1.0"}, live.Load{LeasedRate: 65, DirectRate: 25}, true},
		{wire.Subscribe{Slot: "1.0"}, live.Load{LeasedRate: 97}, false},
		{wire.Subscribe{Slot: "1.0", MayUseReserve: true}, live.Load{LeasedRate: 97}, true},
	} {
		if actual := AdmitSubscription(test.request, test.load, 100); actual != test.expected {
			t.Errorf("%+v: got %v", test, actual)
		}
	}
}
