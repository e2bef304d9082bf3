package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// SignLaunchToken returns the token with which the cloud instance id gets its certificate. It needs the directory's
// keys. Every leader signs the same, so a repeated launch is the same request.
func (k *Keys) SignLaunchToken(id string) string { return signLaunchToken(k.grantPrivate[0], id) }

func signLaunchToken(key ed25519.PrivateKey, id string) string {
	return base64.RawURLEncoding.EncodeToString(deriveKey(key.Seed(), "vokalo launch token "+id))
}

// IsLaunchToken reports whether token was signed for the instance id. The directory's state makes it single-use.
func (k *Keys) IsLaunchToken(token, id string) bool {
	return slices.ContainsFunc(k.grantPrivate, func(key ed25519.PrivateKey) bool {
		return hmac.Equal([]byte(token), []byte(signLaunchToken(key, id)))
	})
}

// IssueCloudCertificate returns the PEM chain that binds publicKey to the cloud instance id. It needs a directory
// replica's own keys.
func (k *Keys) IssueCloudCertificate(id string, publicKey ed25519.PublicKey) ([]byte, error) {
	if !k.certificate.Leaf.IsCA {
		return nil, errors.New("this replica has the shared certificate, which issues no others")
	}
	replica := issuer{k.certificate.Leaf, k.certificate.PrivateKey.(ed25519.PrivateKey)}
	identity := Identity{Role: topology.RoleRelay, NodeID: id, Tier: topology.TierCloud}
	der, err := replica.issueCertificate(identity, publicKey)
	return slices.Concat(encodeCertificate(der), encodeCertificate(replica.certificate.Raw)), err
}

// Enroll gives a cloud relay's keys their certificate: the one saved in dataDirectory, or else the one that request
// obtains from the directory. The private key is saved first, so that a restart can repeat the same request.
func (k *Keys) Enroll(dataDirectory string, request func(ed25519.PublicKey) (chain []byte, err error)) error {
	directory := filepath.Join(dataDirectory, "keys-"+k.NodeID)
	keyPath, chainPath := filepath.Join(directory, privateKeyFile), filepath.Join(directory, certificateFile)
	if !hasFile(keyPath) {
		files := map[string][]byte{privateKeyFile: encodePrivateKey(generateKey())}
		if err := writeFiles(directory, []string{privateKeyFile, certificateFile}, files); err != nil {
			return err
		}
	}
	keys, err := readPEMFile(keyPath, parsePrivateKey)
	if err != nil {
		return err
	}
	chain, err := os.ReadFile(chainPath)
	if err != nil {
		if chain, err = request(getPublicKey(keys[0])); err != nil {
			return fmt.Errorf("enroll %v: %w", k.Identity, err)
		}
		if err := replaceFile(chainPath, chain); err != nil {
			return err
		}
	}
	if err := k.setCertificate(chain, encodePrivateKey(keys[0])); err != nil {
		return err
	}
	k.enrollment = &enrollment{chainPath: chainPath, encodedKey: encodePrivateKey(keys[0])}
	k.enrollment.latest.Store(&k.certificate)
	return nil
}

// enrollment is the certificate of a cloud relay, which the directory renews during a rotation.
type enrollment struct {
	chainPath  string
	encodedKey []byte
	latest     atomic.Pointer[tls.Certificate]
}

// GetEnrollmentAuthority returns the key ID of the authority behind an enrolled relay's certificate, or nil.
func (k *Keys) GetEnrollmentAuthority() []byte {
	if k.enrollment == nil {
		return nil
	}
	chain := k.enrollment.latest.Load().Certificate
	replica, err := x509.ParseCertificate(chain[len(chain)-1])
	if err != nil {
		return nil
	}
	return replica.AuthorityKeyId
}

// IsOtherAuthority reports whether keyID, from GetEnrollmentAuthority, names another authority than this replica's.
func (k *Keys) IsOtherAuthority(keyID []byte) bool {
	return len(keyID) > 0 && !bytes.Equal(keyID, k.certificate.Leaf.AuthorityKeyId)
}

// RenewCertificate makes an enrolled relay present chain on new connections, and saves it.
func (k *Keys) RenewCertificate(chain []byte) error {
	if k.enrollment == nil {
		return fmt.Errorf("%v has not enrolled", k.Identity)
	}
	certificate, err := tls.X509KeyPair(chain, k.enrollment.encodedKey)
	if err != nil {
		return err
	}
	k.enrollment.latest.Store(&certificate)
	return replaceFile(k.enrollment.chainPath, chain)
}
