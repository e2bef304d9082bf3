package auth

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Nodes pass the withdrawn certificates on over their links, for peers that are cut off from the directory. The
// directory's signature keeps a stolen node from revoking others.

const scopeTrust Scope = "trust.v1"

// signedTrust is a token of scopeTrust, and what it holds. serial rises with each that is added to these keys.
type signedTrust struct {
	token  string
	trust  topology.Trust
	serial uint64
}

func (s signedTrust) covers(trust topology.Trust) bool {
	isMissing := func(id string) bool { return !s.trust.IsRevoked(id) }
	return s.trust.Generation >= trust.Generation && !slices.ContainsFunc(trust.RevokedIDs, isMissing)
}

// listSigned returns the tokens that no other covers, oldest first. There are several only after a restore has lost revocations.
func (s *trustStore) listSigned() []signedTrust {
	if signed := s.signed.Load(); signed != nil {
		return *signed
	}
	return nil
}

// findSigned returns a token that covers trust, or "".
func (s *trustStore) findSigned(trust topology.Trust) string {
	for _, signed := range s.listSigned() {
		if signed.covers(trust) {
			return signed.token
		}
	}
	return ""
}

func (s *trustStore) addSigned(token string, trust topology.Trust) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.findSigned(trust) != "" {
		return
	}
	held, added := s.listSigned(), signedTrust{token, trust, 1}
	if len(held) > 0 {
		added.serial += held[len(held)-1].serial
	}
	held = slices.DeleteFunc(slices.Clone(held), func(other signedTrust) bool { return added.covers(other.trust) })
	s.signed.Store(new(append(held, added)))
}

// GetNextSignedTrust returns the first token of SignTrust that these keys got after the one with serial, and its own
// serial. Without one it returns "" and serial.
func (k *Keys) GetNextSignedTrust(serial uint64) (string, uint64) {
	for _, signed := range k.trust.listSigned() {
		if signed.serial > serial {
			return signed.token, signed.serial
		}
	}
	return "", serial
}

// LacksSignedTrust reports whether trust withdraws certificates that no token of these keys has.
func (k *Keys) LacksSignedTrust(trust topology.Trust) bool {
	return trust.Generation > 0 && k.trust.findSigned(trust) == ""
}

// SignTrust returns the withdrawn certificates as a token for ApplySignedTrust, or "" if there are none, and their
// generation. It needs the directory's keys.
func (k *Keys) SignTrust() (token string, generation uint64, err error) {
	known := k.trust.getTrust()
	trust := topology.Trust{Generation: known.Generation, RevokedIDs: known.RevokedIDs}
	if token = k.trust.findSigned(trust); token != "" || trust.Generation == 0 {
		return token, trust.Generation, nil
	}
	if token, err = signClaims(k.grantPrivate[0], scopeTrust, "", claims{Trust: trust}); err == nil {
		k.trust.addSigned(token, trust)
	}
	return token, trust.Generation, err
}

// ApplySignedTrust calls SetTrust with what token holds. It ignores a token that the directory has not signed.
func (k *Keys) ApplySignedTrust(token string) {
	if token == "" || slices.ContainsFunc(k.trust.listSigned(), func(held signedTrust) bool { return held.token == token }) {
		return
	}
	if c, err := parseClaims(k.grantPublic, scopeTrust, token); err == nil {
		k.SetTrust(c.Trust)
		k.trust.addSigned(token, c.Trust)
	}
}
