package origin

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// cachedViewTimeout is how long a started origin waits for the directory before it trusts other origins by its cached
// view, which may be a backup's. It outlasts an election.
const cachedViewTimeout = 8 * time.Second

// peerTrust decides when the origin first exchanges records with other origins.
type peerTrust struct {
	startedAt   time.Time
	isOpen      chan struct{} // closed once it may
	isConfirmed bool          // the directory has sent a view
}

// updatePeerTrust runs on the control loop.
func (o *Origin) updatePeerTrust(now time.Time) {
	trust, source := &o.peerTrust, o.checkpoints.source
	if !trust.isConfirmed && (source == nil || source.IsActivated()) {
		trust.isConfirmed = true
		o.repairer.ForgetOtherPeers(o.findPeer().ID)
	}
	if !o.trustsPeers() && (trust.isConfirmed || now.Sub(trust.startedAt) >= cachedViewTimeout) {
		close(trust.isOpen)
	}
}

func (o *Origin) trustsPeers() bool {
	select {
	case <-o.peerTrust.isOpen:
		return true
	default:
		return false
	}
}

// refusesReader reports whether conn is that of an origin which the directory may have revoked.
func (o *Origin) refusesReader(conn *link.Conn) bool {
	return conn.PeerRole == topology.RoleOrigin && !o.trustsPeers()
}
