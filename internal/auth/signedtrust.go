package auth

import "github.com/vokalo-live/vokalo/internal/topology"

// Nodes pass the withdrawn certificates on over their links, for peers that are cut off from the directory. The
// directory's signature keeps a stolen node from revoking others.

const scopeTrust Scope = "trust.v1"

// signedTrust is a token of scopeTrust, and the topology.Trust.Generation in it.
type signedTrust struct {
	token      string
	generation uint64
}

// GetSignedTrust returns the latest token of SignTrust that these keys have, and its generation. It is "" before any.
func (k *Keys) GetSignedTrust() (token string, generation uint64) {
	if signed := k.trust.signed.Load(); signed != nil {
		return signed.token, signed.generation
	}
	return "", 0
}

// SignTrust returns the withdrawn certificates as a token for ApplySignedTrust, or "" if there are none. It needs the
// directory's keys.
func (k *Keys) SignTrust() (string, error) {
	trust := k.trust.getTrust()
	if token, generation := k.GetSignedTrust(); generation == trust.Generation {
		return token, nil
	}
	token, err := signClaims(k.grantPrivate[0], scopeTrust, "", claims{
		Trust: topology.Trust{Generation: trust.Generation, RevokedIDs: trust.RevokedIDs},
	})
	if err == nil {
		k.trust.signed.Store(&signedTrust{token, trust.Generation})
	}
	return token, err
}

// ApplySignedTrust calls SetTrust with what token holds. It ignores a token that the directory has not signed.
func (k *Keys) ApplySignedTrust(token string) {
	if known, _ := k.GetSignedTrust(); token == "" || token == known {
		return
	}
	c, err := parseClaims(k.grantPublic, scopeTrust, token)
	if err != nil {
		return
	}
	k.SetTrust(c.Trust)
	k.trust.mutex.Lock()
	defer k.trust.mutex.Unlock()
	if _, generation := k.GetSignedTrust(); c.Trust.Generation > generation {
		k.trust.signed.Store(&signedTrust{token, c.Trust.Generation})
	}
}
