package auth

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A revocation replaces the ticket key in steps, counted from a relay's receipt of the new key. Receipts are up to a
// heartbeat interval of 1.1 s apart, so the replaced key admits nobody from 4.6 s after the revocation.
const (
	// ticketKeySigningDelay is when a relay starts to sign with the new key, which every relay has by then.
	ticketKeySigningDelay = 1200 * time.Millisecond
	// ticketKeyOverlap is when it stops accepting the replaced key. Its clients have new tickets by then.
	ticketKeyOverlap = 3500 * time.Millisecond
	// maxSkippedCount bounds TicketKeys.Skipped.
	maxSkippedCount = 128
)

// ErrNoTicketKey is VerifyTicket's error at a relay that has never reached the directory. The ticket may be valid.
var ErrNoTicketKey = errors.New("this relay has not received the ticket key from the directory")

// TicketKeys is what the directory hands to relays.
type TicketKeys struct {
	Generation uint64 `json:"generation"` // see topology.Trust
	// Secrets has two elements during a rotation. The first signs.
	Secrets [][]byte `json:"secrets"`
	// IsRoutine says that no node has been revoked, so the replaced key is accepted until its tickets have expired.
	IsRoutine bool `json:"routine,omitempty"`
	// Skipped has the generations between the relay's and this one, with which other relays may sign for a moment.
	Skipped []TicketKeys `json:"skipped,omitempty"`
	// ReplacedKeys are those of generation 0 after a routine replacement, which are accepted until ReplacedUntil.
	// No relay may get their secrets, which also sign stream keys.
	ReplacedKeys  []MACState `json:"replaced_keys,omitempty"`
	ReplacedUntil time.Time  `json:"replaced_until,omitzero"`
	// VoucherSecret and VoucherKeys are for one relay alone. VoucherKeys has those that it asked for, by recipient.
	VoucherSecret []byte `json:"voucher_secret,omitempty"`
	// OtherVoucherSecret, during a rotation, is that of the keys which do not sign.
	OtherVoucherSecret []byte            `json:"other_voucher_secret,omitempty"`
	VoucherKeys        map[string][]byte `json:"voucher_keys,omitempty"`
	// CDN is for a relay that has reported topology.CDNReport.NeedsTickets.
	CDN *CDNTickets `json:"cdn,omitempty"`
}

// Equal reports whether t and other have the same ticket keys.
func (t TicketKeys) Equal(other TicketKeys) bool {
	return t.Generation == other.Generation && slices.EqualFunc(t.Secrets, other.Secrets, bytes.Equal)
}

// GetTicketKeys returns what a directory replica hands to relays now. A replica with the shared certificate has none,
// since it may lack the secret with which the relays sign.
func (k *Keys) GetTicketKeys() TicketKeys {
	if k.IsShared() {
		return TicketKeys{}
	}
	trust := k.trust.getTrust()
	keys := k.deriveTicketKeys(trust.Generation)
	keys.IsRoutine = len(trust.RevokedIDs) == 0 && !trust.HasRetiredStreamKeys
	if until := time.Unix(trust.CertificatesRetiredAt, 0).Add(hlsTicketLifetime); keys.IsRoutine && time.Now().Before(until) {
		keys.ReplacedUntil = until
		for _, secret := range k.deriveTicketKeys(0).Secrets {
			keys.ReplacedKeys = append(keys.ReplacedKeys, newMACState(secret))
		}
	}
	return keys
}

// AddSkippedKeys sets keys.Skipped, at a directory replica, for a relay that has knownGeneration.
func (k *Keys) AddSkippedKeys(keys *TicketKeys, knownGeneration uint64) {
	for generation := max(keys.Generation, 1) - 1; generation > knownGeneration && len(keys.Skipped) < maxSkippedCount; generation-- {
		keys.Skipped = append(keys.Skipped, k.deriveTicketKeys(generation))
	}
}

func (k *Keys) deriveTicketKeys(generation uint64) TicketKeys {
	keys := TicketKeys{Generation: generation}
	if generation == 0 && k.HasSharedSecret() { // relays of an earlier release know no other
		keys.Secrets = k.sharedSecrets
		return keys
	}
	for _, key := range k.grantPrivate {
		keys.Secrets = append(keys.Secrets, deriveKey(key.Seed(), fmt.Sprint("vokalo ticket key ", generation)))
	}
	return keys
}

// ticketKey is one secret that a relay accepts.
type ticketKey struct {
	secret     []byte
	generation uint64
	signers    sync.Pool // of HMACs keyed with secret
	state      *MACState // replaces secret in MACs, if not nil
}

func (key *ticketKey) appendMAC(body []byte, stream string) []byte {
	if key.state != nil {
		return append(body, key.state.computeMAC(slices.Concat(body, []byte(stream)))[:ticketMACSize]...)
	}
	mac, _ := key.signers.Get().(hash.Hash)
	if mac == nil {
		mac = hmac.New(sha256.New, key.secret)
	}
	defer key.signers.Put(mac)
	mac.Reset()
	mac.Write(body)
	mac.Write([]byte(stream))
	return mac.Sum(body)[:ticketBodySize+ticketMACSize]
}

// unknownTicketKey signs at a relay that has no key. No relay accepts it.
var unknownTicketKey = &ticketKey{secret: generateSecret()}

// ticketKeyRing holds the keys that a relay accepts, the signing one first. Readers take no lock.
type ticketKeyRing struct {
	mutex sync.Mutex // orders writers
	keys  atomic.Pointer[[]*ticketKey]
}

func (r *ticketKeyRing) listKeys() []*ticketKey {
	if keys := r.keys.Load(); keys != nil {
		return *keys
	}
	return nil
}

func (r *ticketKeyRing) getSigningKey() *ticketKey {
	if keys := r.listKeys(); len(keys) > 0 {
		return keys[0]
	}
	return unknownTicketKey
}

// update passes a copy of the keys to change.
func (r *ticketKeyRing) update(change func([]*ticketKey) []*ticketKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.keys.Store(new(change(slices.Clone(r.listKeys()))))
}

func (t TicketKeys) appendTo(keys []*ticketKey) []*ticketKey {
	for _, secret := range t.Secrets {
		keys = append(keys, &ticketKey{secret: secret, generation: t.Generation})
	}
	return keys
}

// HasTicketKey is false at a relay that has not reached the directory since it started with an empty disk.
func (k *Keys) HasTicketKey() bool { return len(k.ticketKeys.listKeys()) > 0 }

// SetTicketKeys makes next the only keys of a relay, at once.
func (k *Keys) SetTicketKeys(next TicketKeys) {
	keys, overlap := next.appendTo(nil), min(time.Until(next.ReplacedUntil), hlsTicketLifetime)
	if overlap > 0 {
		for _, state := range next.ReplacedKeys {
			keys = append(keys, &ticketKey{secret: generateSecret(), state: &state})
		}
		defer k.dropTicketKeysAfter(overlap, next.Generation)
	}
	k.ticketKeys.update(func([]*ticketKey) []*ticketKey { return keys })
}

// ReplaceTicketKeys moves a relay to next, which has a higher generation, while its clients keep their sessions.
func (k *Keys) ReplaceTicketKeys(next TicketKeys) {
	k.ticketKeys.update(func(keys []*ticketKey) []*ticketKey {
		for _, skipped := range next.Skipped {
			keys = skipped.appendTo(keys)
		}
		return next.appendTo(keys)
	})
	time.AfterFunc(ticketKeySigningDelay, func() {
		k.ticketKeys.update(func(keys []*ticketKey) []*ticketKey {
			index := slices.IndexFunc(keys, func(key *ticketKey) bool { return key.generation == next.Generation })
			if index < 0 {
				return keys
			}
			return slices.Concat(keys[index:], keys[:index])
		})
		k.TicketClock.requestRenewal(time.Now())
	})
	overlap := ticketKeyOverlap
	if next.IsRoutine {
		overlap = hlsTicketLifetime
	}
	k.dropTicketKeysAfter(overlap, next.Generation)
}

// dropTicketKeysAfter stops accepting the keys below generation after delay.
func (k *Keys) dropTicketKeysAfter(delay time.Duration, generation uint64) {
	isReplaced := func(key *ticketKey) bool { return key.generation < generation }
	time.AfterFunc(delay, func() {
		k.ticketKeys.update(func(keys []*ticketKey) []*ticketKey { return slices.DeleteFunc(keys, isReplaced) })
	})
}

// DeriveTLSTicketKeys returns the keys of clients' TLS session tickets in period, at least one. The first encrypts.
// Every relay derives the same, so a client can resume its TLS session at any of them.
func (k *Keys) DeriveTLSTicketKeys(period int64) (derived [][32]byte) {
	keys := k.ticketKeys.listKeys()
	if len(keys) == 0 {
		keys = []*ticketKey{unknownTicketKey}
	}
	for _, key := range keys {
		derived = append(derived, [32]byte(deriveKey(key.secret, fmt.Sprint("vokalo tls session ticket ", period))))
	}
	return derived
}
