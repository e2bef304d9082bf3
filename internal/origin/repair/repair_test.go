package repair

import "testing"

func TestComparisonWithAnotherPeerIsForgotten(t *testing.T) {
	for peerID, isKept := range map[string]bool{"origin-b0": true, "": true, "replacement": false} {
		r := New(Options{Damage: NewDamageQueue()})
		r.comparedPeerID.Store(new("origin-b0"))
		if r.ForgetOtherPeers(peerID); r.HasCaughtUp() != isKept || r.Damage.isEmpty() != isKept {
			t.Errorf("with peer %q, HasCaughtUp is %t, expected %t", peerID, r.HasCaughtUp(), isKept)
		}
	}
}
