//go:build static || !linux

package libcrypto

import (
	"crypto"
	"crypto/rsa"
	"errors"
)

// NewRSASigner fails in this build.
func NewRSASigner(*rsa.PrivateKey) (crypto.Signer, error) {
	return nil, errors.New("this build does not load libcrypto")
}
