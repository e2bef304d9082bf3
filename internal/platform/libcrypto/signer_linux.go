//go:build !static

package libcrypto

import (
	"crypto"
	"crypto/rsa"
	"fmt"
	"io"
	"sync"

	"github.com/microsoft/go-crypto-openssl/bbig"
	"github.com/microsoft/go-crypto-openssl/openssl"
	"github.com/microsoft/go-crypto-openssl/osslsetup"
)

const libraryName = "libcrypto.so.3"

var loadLibrary = sync.OnceValue(func() error { return osslsetup.Init(libraryName) })

type signer struct {
	key      *rsa.PrivateKey
	imported *openssl.PrivateKeyRSA
}

// NewRSASigner returns a signer for key, or why the library cannot provide one.
func NewRSASigner(key *rsa.PrivateKey) (crypto.Signer, error) {
	if err := loadLibrary(); err != nil {
		return nil, err
	}
	if len(key.Primes) != 2 {
		return nil, fmt.Errorf("the key has %d primes, expected 2", len(key.Primes))
	}
	values := &key.Precomputed
	imported, err := openssl.NewPrivateKeyRSA(bbig.Enc(key.N), openssl.BigInt{uint(key.E)}, bbig.Enc(key.D),
		bbig.Enc(key.Primes[0]), bbig.Enc(key.Primes[1]), bbig.Enc(values.Dp), bbig.Enc(values.Dq), bbig.Enc(values.Qinv))
	if err != nil {
		return nil, err
	}
	return &signer{key, imported}, nil
}

func (s *signer) Public() crypto.PublicKey { return s.key.Public() }

// Sign leaves PKCS #1 v1.5, which only old clients request, to Go.
func (s *signer) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if pss, isPSS := options.(*rsa.PSSOptions); isPSS {
		return openssl.SignRSAPSS(s.imported, pss.Hash, digest, pss.SaltLength)
	}
	return s.key.Sign(random, digest, options)
}
