package auth

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// A voucher lets a ticket outlast a replacement of the ticket key at one relay, its recipient. It is the hash of the
// issuer's ID, and a MAC under a key that only those two relays have. The recipient derives that key from its
// voucher secret, and the issuer gets it from the directory.
const (
	issuerHashSize = 6
	voucherMACSize = 12 // the total of 18 bytes needs no base64 padding
)

// voucherStore holds a relay's keys for vouchers.
type voucherStore struct {
	mutex               sync.RWMutex
	secret, otherSecret []byte
	keysByRecipient     map[string][]byte
}

func hashIssuer(nodeID string) []byte {
	sum := sha256.Sum256([]byte(nodeID))
	return sum[:issuerHashSize]
}

func deriveVoucherKey(recipientSecret, issuerHash []byte) []byte {
	return deriveKey(recipientSecret, fmt.Sprintf("vokalo voucher key %x", issuerHash))
}

func formatVoucher(key, issuerHash []byte, ticket, stream string) string {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(ticket + stream)) // a ticket has a fixed length
	return base64.RawURLEncoding.EncodeToString(mac.Sum(slices.Clone(issuerHash))[:issuerHashSize+voucherMACSize])
}

// deriveVoucherSecret needs a directory replica's keys.
func (k *Keys) deriveVoucherSecret(keyIndex int, nodeID string) []byte {
	return deriveKey(k.grantPrivate[keyIndex].Seed(), "vokalo voucher secret "+nodeID)
}

// AddVoucherKeys adds to keys, at a directory replica, those with which relay verifies vouchers and issues them for
// recipientIDs. A relay whose certificate names no node gets none, nor does any while the cluster accepts such
// certificates: relays of the releases that had them misread a URL with a voucher.
func (k *Keys) AddVoucherKeys(keys *TicketKeys, relay Identity, recipientIDs []string) {
	isUpgrading := k.HasSharedSecret() && k.trust.getTrust().AcceptsSharedCertificates()
	if len(keys.Secrets) == 0 || relay.IsShared() || isUpgrading {
		return
	}
	keys.VoucherSecret, keys.VoucherKeys = k.deriveVoucherSecret(0, relay.NodeID), map[string][]byte{}
	if len(k.grantPrivate) > 1 {
		keys.OtherVoucherSecret = k.deriveVoucherSecret(1, relay.NodeID)
	}
	for _, id := range recipientIDs {
		keys.VoucherKeys[id] = deriveVoucherKey(k.deriveVoucherSecret(0, id), hashIssuer(relay.NodeID))
	}
}

// MergeVoucherKeys adds the voucher keys in next to a relay's. A new VoucherSecret, as after a rotation, drops the earlier ones.
func (k *Keys) MergeVoucherKeys(next TicketKeys) {
	s := &k.vouchers
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.keysByRecipient == nil || !bytes.Equal(s.secret, next.VoucherSecret) {
		s.secret, s.keysByRecipient = next.VoucherSecret, map[string][]byte{}
	}
	s.otherSecret = next.OtherVoucherSecret
	maps.Copy(s.keysByRecipient, next.VoucherKeys)
}

func (s *voucherStore) findKey(recipientID string) []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.keysByRecipient[recipientID]
}

// HasVoucherKey reports whether this relay can sign vouchers for recipientID.
func (k *Keys) HasVoucherKey(recipientID string) bool { return k.vouchers.findKey(recipientID) != nil }

// SignVoucher returns this relay's voucher for ticket at recipientID, or "" if it lacks the key.
func (k *Keys) SignVoucher(recipientID, ticket, stream string) string {
	key := k.vouchers.findKey(recipientID)
	if key == nil {
		return ""
	}
	return formatVoucher(key, hashIssuer(k.NodeID), ticket, stream)
}

// KeepVoucher makes a valid voucher count for every later request with ticket, until its issuer is revoked.
func (k *Keys) KeepVoucher(voucher, ticket, stream string) {
	if k.isVoucherValid(voucher, ticket, stream) {
		k.keptVouchers.add(ticket+stream, strings.Clone(voucher))
	}
}

// isVouched reports whether voucher, or the one that is kept for ticket, is valid.
func (k *Keys) isVouched(voucher, ticket, stream string) bool {
	kept, _ := k.keptVouchers.find(ticket + stream)
	return k.isVoucherValid(voucher, ticket, stream) || k.isVoucherValid(kept, ticket, stream)
}

// IsVoucherIssuer reports whether voucher names one of nodeIDs as its issuer. It does not verify voucher.
func IsVoucherIssuer(voucher string, nodeIDs []string) bool {
	data, _ := base64.RawURLEncoding.DecodeString(voucher) // a malformed one names no node
	return slices.ContainsFunc(nodeIDs, func(nodeID string) bool { return bytes.HasPrefix(data, hashIssuer(nodeID)) })
}

// isVoucherValid reports whether a relay that is not revoked signed voucher for ticket at this relay.
func (k *Keys) isVoucherValid(voucher, ticket, stream string) bool {
	k.vouchers.mutex.RLock()
	secrets := [][]byte{k.vouchers.secret, k.vouchers.otherSecret}
	k.vouchers.mutex.RUnlock()
	data, err := base64.RawURLEncoding.DecodeString(voucher)
	if err != nil || len(data) != issuerHashSize+voucherMACSize {
		return false
	}
	issuerHash := data[:issuerHashSize]
	isSigner := func(secret []byte) bool {
		return len(secret) > 0 && hmac.Equal([]byte(voucher), []byte(formatVoucher(deriveVoucherKey(secret, issuerHash), issuerHash, ticket, stream)))
	}
	return slices.ContainsFunc(secrets, isSigner) && !IsVoucherIssuer(voucher, k.trust.getTrust().RevokedIDs)
}
