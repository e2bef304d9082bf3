package origin

import (
	"sync/atomic"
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
	isConfirmed atomic.Bool   // the directory has sent a view
	// hasOtherPeer: an origin that the cached view does not name as the peer has asked for repair.
	hasOtherPeer atomic.Bool
}

// updatePeerTrust runs on the control loop.
func (o *Origin) updatePeerTrust(now time.Time) {
	trust, source := &o.peerTrust, o.checkpoints.source
	if !trust.isConfirmed.Load() && (source == nil || source.IsActivated()) {
		o.repairer.ForgetOtherPeers(o.findPeer().ID)
		trust.isConfirmed.Store(true)
	}
	if !o.trustsPeers() && (trust.isConfirmed.Load() || now.Sub(trust.startedAt) >= cachedViewTimeout && !trust.hasOtherPeer.Load()) {
		close(trust.isOpen)
	}
}

// observeRepairClient takes the ID of an origin whose view names this one as its peer.
func (o *Origin) observeRepairClient(peerID string) {
	if cachedID := o.findPeer().ID; !o.trustsPeers() && cachedID != "" && cachedID != peerID {
		o.peerTrust.hasOtherPeer.Store(true)
	}
}

// hasCaughtUp is repair.Repairer.HasCaughtUp for readers. A comparison with the peer of a cached view proves no absence,
// since the directory may have replaced that peer.
func (o *Origin) hasCaughtUp() bool {
	return o.peerTrust.isConfirmed.Load() && o.repairer.HasCaughtUp()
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
