package deterministic

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const invariantDisplaced = "displaced_precede_newcomers"

// orderTolerance is the time in which the load hints tell every relay of a waiting viewer, or that viewer of a relay
// with capacity.
const orderTolerance = 4 * time.Second

// admissionEvent is the first accept of a viewer.
type admissionEvent struct {
	at       time.Duration
	viewerID int
	channel  int
}

// displacedOrder holds the evidence for invariantDisplaced.
type displacedOrder struct {
	admissions []admissionEvent // of the latest 2 * orderTolerance
	// waitingSince has the native viewers that were admitted, and are now queued.
	waitingSince map[*viewer]time.Duration
}

func (o *displacedOrder) recordAdmission(now time.Duration, v *viewer) {
	o.admissions = append(o.admissions, admissionEvent{at: now, viewerID: int(v.id), channel: int(v.session.Channel)})
}

// checkDisplacedOrder fails the cluster if it has admitted a newcomer to a stream for which a displaced viewer has
// waited from orderTolerance before until orderTolerance after. A relay that admits a newcomer has a whole reserve.
func (sim *simulation) checkDisplacedOrder() {
	o, now := &sim.invariants.displacedOrder, sim.Now()
	o.admissions = slices.DeleteFunc(o.admissions, func(e admissionEvent) bool { return now-e.at > 2*orderTolerance })
	previous := o.waitingSince
	o.waitingSince = map[*viewer]time.Duration{}
	if sim.scenario.Viewers.PinToEntry || sim.wasFaultInEffect(time.Second, isOrderFault) {
		return
	}
	for _, v := range sim.viewers {
		// An HLS player that no relay serves joins again, and a slow viewer may not read its answers.
		if !v.IsAdmitted || !v.isQueued || v.session.Player.IsHLS() || v.getClass().Exempt {
			continue
		}
		since, wasWaiting := previous[v]
		if !wasWaiting {
			since = now
		}
		o.waitingSince[v] = since
		for _, event := range o.admissions {
			isDuringWait := since+orderTolerance <= event.at && event.at <= now-orderTolerance
			if isDuringWait && event.channel == int(v.session.Channel) {
				sim.addBreach(invariantDisplaced, "viewer-%d has waited since %.0f s, and viewer-%d joined at %.3f s",
					v.id, since.Seconds(), event.viewerID, event.at.Seconds())
			}
		}
	}
}

// isOrderFault reports whether fault can keep the hints from relays, or a viewer from the relay that has capacity.
// A relay that is cut off from everyone admits nobody, as if it were killed.
func isOrderFault(fault *scenario.Fault, target scenario.Target) bool {
	isTotalCut := slices.Contains(fault.From, scenario.FromAll) && fault.Direction == scenario.DirectionBoth
	if target.Tier == scenario.TierEdge && isTotalCut {
		return false
	}
	return isControlFault(fault, target) || target.Tier == scenario.TierViewer || target.Tier == scenario.TierSite
}
