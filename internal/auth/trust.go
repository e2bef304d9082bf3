package auth

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// trustStore holds the latest topology.Trust. The zero value has withdrawn nothing.
type trustStore struct {
	mutex   sync.Mutex
	trust   topology.Trust
	changed chan struct{} // closed at the next withdrawal of a certificate; nil until it is needed
	signed  atomic.Pointer[[]signedTrust]
}

// SetTrust applies the directory's withdrawals. A directory that knows fewer than an earlier one undoes none.
func (k *Keys) SetTrust(trust topology.Trust) {
	s := &k.trust
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if trust.HasRetiredStreamKeys && !s.trust.HasRetiredStreamKeys {
		k.dropTicketKeysAfter(ticketKeyOverlap, min(trust.Generation, 1)) // generation 0 is the shared secret
	}
	previous := s.trust
	if s.trust = previous.Merge(trust); s.trust.Generation == previous.Generation && len(s.trust.RevokedIDs) == len(previous.RevokedIDs) {
		return
	}
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

func (s *trustStore) getTrust() topology.Trust {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.trust
}

func (s *trustStore) watchChanges() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}

// CheckPeer returns an error if the cluster does not accept peer's certificate.
func (k *Keys) CheckPeer(peer Identity) error {
	switch trust := k.trust.getTrust(); {
	case peer.Role == "":
		return errors.New("the peer has no certificate of this cluster")
	case trust.IsRevoked(peer.NodeID):
		return fmt.Errorf("the certificate of %v is revoked", peer)
	case peer.IsShared() && !trust.AcceptsSharedCertificates():
		return fmt.Errorf("the shared certificate of %v is retired; the node needs keys from `vokalo issue-keys`", peer)
	}
	return nil
}

// WaitForRevocation returns CheckPeer's error as soon as there is one, or nil when done is closed.
func (k *Keys) WaitForRevocation(peer Identity, done <-chan struct{}) error {
	for {
		changed := k.trust.watchChanges()
		if err := k.CheckPeer(peer); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-done:
			return nil
		}
	}
}
