package auth

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
)

// DeriveTLSTicketKeys returns the keys of clients' TLS session tickets in period, one for each ticket secret. The
// first encrypts. Every relay derives the same, so a client can resume its TLS session at any of them.
func (k *Keys) DeriveTLSTicketKeys(period int64) [][32]byte {
	keys := make([][32]byte, len(k.ticketSecrets))
	for index, secret := range k.ticketSecrets {
		key, err := hkdf.Key(sha256.New, secret, nil, fmt.Sprintf("vokalo tls session ticket %d", period), len(keys[index]))
		if err != nil {
			panic(err) // only in FIPS mode, for a secret that is shorter than `vokalo init` writes
		}
		keys[index] = [32]byte(key)
	}
	return keys
}
