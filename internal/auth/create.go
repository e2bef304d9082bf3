package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	certificateLifetime = 10 * 365 * 24 * time.Hour
	authorityNamePrefix = "vokalo cluster "
)

var (
	certifiedRoles = []topology.Role{topology.RoleAdmin, topology.RoleDirectory, topology.RoleOrigin, topology.RoleRelay}
	allRoles       = append([]topology.Role{roleBackend}, certifiedRoles...)
)

// CreateKeys writes a new cluster's keys below rootDirectory, in one
// subdirectory per role. It never overwrites existing keys.
func CreateKeys(rootDirectory string) error { return CreateClusterKeys(rootDirectory, rand.Text()) }

// CreateClusterKeys is CreateKeys for an existing cluster.
func CreateClusterKeys(rootDirectory, clusterID string) error {
	for _, role := range allRoles {
		if _, err := os.Stat(filepath.Join(rootDirectory, string(role))); err == nil {
			return fmt.Errorf("%s already contains keys; choose another directory", rootDirectory)
		}
	}
	authorityKey, tokenKey, backendKey, grantKey := generateKey(), generateKey(), generateKey(), generateKey()
	authority := newCertificateTemplate(pkix.Name{CommonName: authorityNamePrefix + clusterID})
	authority.IsCA, authority.BasicConstraintsValid, authority.KeyUsage = true, true, x509.KeyUsageCertSign
	files := map[string][]byte{
		authorityFile:      encodeCertificate(authority, authority, authorityKey, authorityKey),
		authorityKeyFile:   encodePrivateKey(authorityKey),
		tokenPublicFile:    encodePublicKey(tokenKey),
		tokenPrivateFile:   encodePrivateKey(tokenKey),
		backendPublicFile:  encodePublicKey(backendKey),
		backendPrivateFile: encodePrivateKey(backendKey),
		grantPublicFile:    encodePublicKey(grantKey),
		grantPrivateFile:   encodePrivateKey(grantKey),
		ticketSecretFile:   encodePEM("VOKALO TICKET SECRET", generateKey().Seed(), nil),
	}
	for _, role := range allRoles {
		nodeKey := generateKey()
		template := newCertificateTemplate(pkix.Name{CommonName: string(role)})
		template.DNSNames = []string{getServerName(role)}
		template.KeyUsage = x509.KeyUsageDigitalSignature
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
		files[certificateFile] = encodeCertificate(template, authority, nodeKey, authorityKey)
		files[privateKeyFile] = encodePrivateKey(nodeKey)
		if err := writeRoleFiles(filepath.Join(rootDirectory, string(role)), role, files); err != nil {
			return fmt.Errorf("write keys: %w", err)
		}
	}
	return writeCompactKey(rootDirectory)
}

func writeRoleFiles(directory string, role topology.Role, files map[string][]byte) error {
	err := os.MkdirAll(directory, 0o700)
	for _, name := range listRoleFiles(role) {
		if data := files[name]; data != nil {
			err = errors.Join(err, replaceFile(filepath.Join(directory, name), data))
		}
	}
	return err
}

func listRoleFiles(role topology.Role) []string {
	if role == roleBackend {
		return []string{backendPrivateFile}
	}
	names := []string{authorityFile, certificateFile, privateKeyFile, tokenPublicFile, backendPublicFile, grantPublicFile}
	for name, owner := range privateFileOwners {
		if owner == role {
			names = append(names, name)
		}
	}
	return names
}

// replaceFile never leaves a partial file at path.
func replaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func newCertificateTemplate(subject pkix.Name) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: subject, NotBefore: now.Add(-24 * time.Hour), NotAfter: now.Add(certificateLifetime)}
}

func generateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// encodePEM panics on err: encoding freshly generated keys fails only by a programming error.
func encodePEM(blockType string, der []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})
}

func encodeCertificate(template, issuer *x509.Certificate, key, issuerKey ed25519.PrivateKey) []byte {
	der, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	return encodePEM("CERTIFICATE", der, err)
}

func encodePrivateKey(key ed25519.PrivateKey) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return encodePEM("PRIVATE KEY", der, err)
}

func encodePublicKey(key ed25519.PrivateKey) []byte {
	der, err := x509.MarshalPKIXPublicKey(key.Public())
	return encodePEM("PUBLIC KEY", der, err)
}
