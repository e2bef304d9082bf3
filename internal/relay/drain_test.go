package relay

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestRelaySealsOnlyWhenEmptyAndThenAdmitsNobody(t *testing.T) {
	controller := admission.NewController(topology.Node{Tier: topology.TierEdge, EgressRate: 1e6}, admission.Settings{}, 1)
	r := &relay{admission: controller, timedOut: newTimedOutBroadcasters(nil)}
	now, request := time.Unix(1000, 0), &admission.ViewerRequest{Stream: "shop", Costs: []float64{1000}}
	controller.SetAccepting(true)
	if decision := controller.AdmitViewer(now, request); decision.Action != admission.Admit || r.seal() {
		t.Fatalf("decision = %+v and sealed = %t, expected an admitted viewer and no seal", decision, !controller.IsAccepting())
	}
	controller.ReleaseViewer(request.GetReservation(0))
	if r.timedOut.add("shop", now); r.seal() {
		t.Fatal("the relay sealed while a timed-out broadcaster may be attached")
	}
	if r.timedOut.update(now.Add(maxSealDelay), false); !r.seal() {
		t.Fatal("the empty relay did not seal")
	}
	request.Resume = true
	if controller.AdmitViewer(now, request).Action == admission.Admit || r.admitSubscription(wire.Subscribe{Slot: "1.0", Urgent: true}, live.Load{}) {
		t.Fatal("the sealed relay admitted a viewer or a subscription")
	}
}
