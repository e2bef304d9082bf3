package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// unsteadyUpstream has sources that are late.
type unsteadyUpstream struct {
	Upstream
	hasClearPath, hasPaused bool
}

func (unsteadyUpstream) IsSteady() bool       { return false }
func (u unsteadyUpstream) HasClearPath() bool { return u.hasClearPath }
func (u unsteadyUpstream) HasPaused() bool    { return u.hasPaused }

func TestGatewayClaimsASharedFaultOnlyIfNeitherItNorItsSourcesAreTheCause(t *testing.T) {
	for upstream, expected := range map[unsteadyUpstream]*admissionError{
		{}: errNoBetter, {hasClearPath: true}: nil, {hasPaused: true}: errPaused,
	} {
		now := time.Unix(1000, 0)
		g := New(Options{Upstream: upstream}, Environment{}, now)
		var refusal *admissionError
		if !g.acceptsMove(now, wire.HandoffUpstreamLost) {
			refusal = g.explainRefusedMove()
		}
		if refusal != expected {
			t.Errorf("with %+v the refusal is %v, expected %v", upstream, refusal, expected)
		}
	}
}
