// Package auth creates and loads a cluster's keys, and signs and verifies its
// certificates, tokens, grants and tickets.
package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Files of a role's key directory. All are PEM. A file of trusted keys may hold
// several blocks, so that keys can be rotated; the first ticket secret signs.
const (
	authorityFile      = "ca.crt"
	authorityKeyFile   = "ca.key" // admin only
	certificateFile    = "node.crt"
	privateKeyFile     = "node.key"
	tokenPublicFile    = "token.pub"
	tokenPrivateFile   = "token.key" // admin only
	backendPublicFile  = "backend.pub"
	backendPrivateFile = "backend.key" // backend only
	grantPublicFile    = "grant.pub"
	grantPrivateFile   = "grant.key"   // directory only
	ticketSecretFile   = "ticket.key"  // relay only
	compactKeyFile     = "compact.key" // backend only; derived from the first ticket secret
)

// Keys holds what one role may know.
type Keys struct {
	Role topology.Role
	// ClusterID is part of the name of the signing authority. A rotation keeps it.
	ClusterID string
	// TicketClock belongs to one relay, so relays that run in one process each need their own Keys.
	TicketClock TicketClock

	authorities    *x509.CertPool
	certificate    tls.Certificate
	tokenPublic    []ed25519.PublicKey
	tokenPrivate   ed25519.PrivateKey
	backendPublic  []ed25519.PublicKey
	grantPublic    []ed25519.PublicKey
	grantPrivate   ed25519.PrivateKey
	ticketSecrets  [][]byte
	compactKeys    [][]byte  // of compact publish tokens; the first signs
	ticketSigners  sync.Pool // of HMACs keyed with ticketSecrets[0]
	verifiedGrants grantCache
}

// LoadRoleKeys reads role's subdirectory of a directory written by CreateKeys.
func LoadRoleKeys(rootDirectory string, role topology.Role) (*Keys, error) {
	return LoadKeys(filepath.Join(rootDirectory, string(role)))
}

// LoadKeys reads one role's key directory.
func LoadKeys(directory string) (*Keys, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, privateKeyFile))
	if err != nil {
		return nil, fmt.Errorf("key directory %s (expected one role's subdirectory of what `vokalo init` wrote): %w", directory, err)
	}
	keys := &Keys{Role: getRole(certificate.Leaf), certificate: certificate, authorities: x509.NewCertPool()}
	readers := map[string]func(der []byte) error{
		authorityFile: func(der []byte) error {
			authority, err := x509.ParseCertificate(der)
			if err == nil {
				keys.authorities.AddCert(authority)
				keys.ClusterID = cmp.Or(keys.ClusterID, strings.TrimPrefix(authority.Subject.CommonName, authorityNamePrefix))
			}
			return err
		},
		tokenPublicFile:   func(der []byte) error { return appendPublicKey(&keys.tokenPublic, der) },
		backendPublicFile: func(der []byte) error { return appendPublicKey(&keys.backendPublic, der) },
		grantPublicFile:   func(der []byte) error { return appendPublicKey(&keys.grantPublic, der) },
		tokenPrivateFile:  func(der []byte) error { return setPrivateKey(&keys.tokenPrivate, der) },
		grantPrivateFile:  func(der []byte) error { return setPrivateKey(&keys.grantPrivate, der) },
		ticketSecretFile: func(secret []byte) error {
			keys.ticketSecrets = append(keys.ticketSecrets, secret)
			keys.compactKeys = append(keys.compactKeys, deriveCompactKey(secret))
			return nil
		},
	}
	for name, read := range readers {
		err := readPEMFile(filepath.Join(directory, name), read)
		if owner, private := privateFileOwners[name]; (private && owner != keys.Role || isBackendFile(name)) && errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
	}
	return keys, nil
}

var privateFileOwners = map[string]topology.Role{
	authorityKeyFile: topology.RoleAdmin, tokenPrivateFile: topology.RoleAdmin,
	grantPrivateFile: topology.RoleDirectory, ticketSecretFile: topology.RoleRelay,
}

func readPEMFile(path string, read func(der []byte) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	block, rest := pem.Decode(data)
	if block == nil {
		return fmt.Errorf("%s contains no PEM block", path)
	}
	for ; block != nil; block, rest = pem.Decode(rest) {
		if err := read(block.Bytes); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func appendPublicKey(keys *[]ed25519.PublicKey, der []byte) error {
	parsed, err := x509.ParsePKIXPublicKey(der)
	key, ok := parsed.(ed25519.PublicKey)
	if !ok {
		return errors.Join(errors.New("expected an Ed25519 public key"), err)
	}
	*keys = append(*keys, key)
	return nil
}

func setPrivateKey(destination *ed25519.PrivateKey, der []byte) error {
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return errors.Join(errors.New("expected an Ed25519 private key"), err)
	}
	*destination = key
	return nil
}
