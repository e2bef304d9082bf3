package libcrypto

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

var (
	digest     = sha256.Sum256([]byte("handshake"))
	pssOptions = &rsa.PSSOptions{SaltLength: rsa.PSSSaltLengthEqualsHash, Hash: crypto.SHA256}
)

func newSigner(t testing.TB) (*rsa.PrivateKey, crypto.Signer) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	testutil.RequireNoError(t, err)
	signer, err := NewRSASigner(key)
	if err != nil {
		testutil.SkipOutsideCI(t, "libcrypto is not available: %v", err)
	}
	return key, signer
}

func TestGoVerifiesTheSignatures(t *testing.T) {
	key, signer := newSigner(t)
	signature, err := signer.Sign(rand.Reader, digest[:], pssOptions)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, rsa.VerifyPSS(&key.PublicKey, crypto.SHA256, digest[:], signature, pssOptions))
	signature, err = signer.Sign(rand.Reader, digest[:], crypto.SHA256)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, rsa.VerifyPKCS1v15(&key.PublicKey, crypto.SHA256, digest[:], signature))
}

func BenchmarkSign(b *testing.B) {
	key, library := newSigner(b)
	for name, signer := range map[string]crypto.Signer{"go": key, "libcrypto": library} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				signer.Sign(rand.Reader, digest[:], pssOptions)
			}
		})
	}
}
