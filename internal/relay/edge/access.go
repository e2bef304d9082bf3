package edge

import (
	"errors"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

var errPolicyUnknown = errors.New("this relay has not received the playback policy from the directory")

// checkToken applies the cluster's playback policy to a newcomer. A valid token satisfies every policy.
func (c *Core) checkToken(token, stream string) error {
	playback := c.GetPlayback()
	if playback == topology.PlaybackPublic {
		return nil
	}
	_, err := c.Keys.VerifyToken(token, auth.ScopePlay, stream)
	if err != nil && playback != topology.PlaybackToken {
		return errPolicyUnknown
	}
	return err
}

func refuseAccess(err error) Outcome {
	if errors.Is(err, errPolicyUnknown) || errors.Is(err, auth.ErrNoTicketKey) {
		return refuse(wire.CodeUnavailable, unavailableRetryAfter, "%v", err)
	}
	return refuse(wire.CodeUnauthorized, 0, "%v", err)
}

// CheckAccess returns the refusal that the playback policy gives a newcomer with token, or nil. It admits nobody.
func (e *Edge) CheckAccess(token, stream string) *wire.Refusal {
	if err := e.checkToken(token, stream); err != nil {
		return refuseAccess(err).Refusal
	}
	return nil
}
