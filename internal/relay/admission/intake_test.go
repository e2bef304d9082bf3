package admission

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestHintsFollowTheCostOfARefusal(t *testing.T) {
	const linkRate, queuedCount = 100e6, 1000
	for _, test := range []struct {
		name              string
		seconds, wireSize float64
		expected          time.Duration
	}{
		{"a kept connection", 100e-6, 500, 1667 * time.Millisecond},
		{"an RSA handshake", 1.5e-3, 3500, 11 * time.Second},
		{"a long certificate chain", 100e-6, 7500, 6 * time.Second},
	} {
		c := NewController(topology.Node{Tier: topology.TierEdge, EgressRate: linkRate}, Settings{}, 1)
		c.SetRefusalCost(test.seconds, test.wireSize)
		var hint time.Duration
		for range queuedCount {
			hint = c.enqueue(time.Unix(0, 0), queueSize{viewerCount: 1}, Client{}).RetryAfter
		}
		if ratio := hint.Seconds() / test.expected.Seconds(); ratio < 0.74 || ratio > 1.26 {
			t.Errorf("with %s, the hint is %v, expected %v with jitter", test.name, hint, test.expected)
		}
	}
}

func TestIntakeGetsOnlyTheUnreservedLink(t *testing.T) {
	c := NewController(topology.Node{Tier: topology.TierEdge, EgressRate: 100e6}, Settings{}, 1)
	for _, reserved := range []float64{0, 50e6, ledger.FillShare * 100e6, 0.97 * 100e6} {
		c.SetSubscriptions(1, reserved)
		if rate, _ := c.GetIntakeHeadroom(); rate < refusalLinkShare*100e6 || reserved+rate > ledger.PaceShare*100e6 {
			t.Errorf("with %.0f bytes per second reserved, handshakes and refusals get %.0f", reserved, rate)
		}
	}
}
