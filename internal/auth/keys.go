// Package auth creates and loads a cluster's keys, and signs and verifies its
// certificates, tokens, grants and tickets. docs/reference/keys.md says who holds what.
package auth

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Files of a key directory. All are PEM. During a rotation, each of rotatedFiles holds two blocks.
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
	// grantPrivateFile is the directory's. The keys of tickets, compact tokens and launch tokens are derived from it.
	grantPrivateFile = "grant.key"
	compactKeyFile   = "compact.key" // backend only
	// sharedSecretFile exists in a cluster that an earlier release created. All of its relays signed tickets with it,
	// and derived the key of compact tokens. The directory keeps it for as long as those are accepted.
	sharedSecretFile = "ticket.key"
)

// publicFiles are in the key directory of every node.
var publicFiles = []string{authorityFile, tokenPublicFile, backendPublicFile, grantPublicFile}

// Keys holds what one node, or one tool, may know.
type Keys struct {
	Identity
	// ClusterID is part of the name of the signing authority. A rotation keeps it.
	ClusterID string
	// Retirements are those of RecordRetirements. They take effect only once the directory commits them.
	Retirements topology.Trust
	// TicketClock belongs to one relay, so relays that run in one process each need their own Keys.
	TicketClock TicketClock

	clockLag atomic.Int64 // a time.Duration; see SetClockLag

	authorities   *x509.CertPool
	certificate   tls.Certificate
	tokenPublic   []ed25519.PublicKey
	tokenPrivate  ed25519.PrivateKey
	backendPublic []ed25519.PublicKey
	grantPublic   []ed25519.PublicKey
	grantPrivate  []ed25519.PrivateKey // the first signs
	sharedSecrets [][]byte
	compactKey    []byte // signs compact tokens

	enrollment *enrollment // nil unless Enroll has supplied the certificate
	trust      trustStore
	ticketKeys ticketKeyRing
	vouchers   voucherStore

	verifiedGrants       verificationCache[Grant]
	verifiedReplayRights verificationCache[ReplayRight]
	// confirmedTokens has the compact tokens that the directory has verified for this relay, with their streams.
	confirmedTokens verificationCache[struct{}]
	// knownCDNTickets outlast a replacement of the ticket key, since playlists that name them stay in use.
	knownCDNTickets verificationCache[struct{}]
	keptVouchers    verificationCache[string] // by ticket and stream; see KeepVoucher
	cdnTickets      cdnTicketStore
}

// LoadRoleKeys returns keys of role for a tool or a simulation, from a directory written by CreateKeys. Their
// certificate names no node. A relay's include the ticket key of a cluster that has revoked no node.
func LoadRoleKeys(rootDirectory string, role topology.Role) (*Keys, error) {
	keys, err := LoadNodeKeys(filepath.Join(rootDirectory, string(role)), Identity{Role: role})
	if err != nil || role != topology.RoleRelay {
		return keys, err
	}
	directory, err := LoadRoleKeys(rootDirectory, topology.RoleDirectory)
	if err != nil {
		return nil, err
	}
	keys.SetTicketKeys(directory.deriveTicketKeys(0))
	return keys, nil
}

// LoadNodeKeys reads the key directory of the node with identity. If that is a role's subdirectory of what CreateKeys
// wrote, and the authority's private key lies beside it, the node issues its own certificate. A cloud relay's keys
// may have no certificate yet; see Enroll.
func LoadNodeKeys(directory string, identity Identity) (*Keys, error) {
	keys := &Keys{Identity: identity, Retirements: readRetirements(directory), authorities: x509.NewCertPool()}
	err := keys.loadPublicFiles(directory)
	if err == nil {
		err = keys.loadCertificate(directory)
	}
	if err == nil {
		err = keys.loadSecretFiles(directory)
	}
	if err != nil {
		return nil, fmt.Errorf("key directory %s: %w", directory, err)
	}
	if keys.Role == topology.RoleRelay && len(keys.sharedSecrets) > 0 {
		keys.SetTicketKeys(TicketKeys{Secrets: keys.sharedSecrets})
	}
	return keys, nil
}

// HasCertificate is false for a cloud relay that has not enrolled.
func (k *Keys) HasCertificate() bool { return k.certificate.Leaf != nil }

// HasSharedSecret reports whether these keys include the secret that all relays held in an earlier release.
func (k *Keys) HasSharedSecret() bool { return len(k.sharedSecrets) > 0 }

func (k *Keys) loadPublicFiles(directory string) error {
	authorities, err := readPEMFile(filepath.Join(directory, authorityFile), x509.ParseCertificate)
	if err != nil {
		return fmt.Errorf("expected what `vokalo issue-keys` or `vokalo init` wrote: %w", err)
	}
	for _, authority := range authorities {
		k.authorities.AddCert(authority)
	}
	k.ClusterID = strings.TrimPrefix(authorities[0].Subject.CommonName, authorityNamePrefix)
	if k.tokenPublic, err = readPEMFile(filepath.Join(directory, tokenPublicFile), parsePublicKey); err != nil {
		return err
	}
	if k.grantPublic, err = readPEMFile(filepath.Join(directory, grantPublicFile), parsePublicKey); err != nil {
		return err
	}
	k.backendPublic, err = readOptionalPEMFile(filepath.Join(directory, backendPublicFile), parsePublicKey)
	return err
}

func (k *Keys) loadSecretFiles(directory string) (err error) {
	sharedPath := filepath.Join(directory, sharedSecretFile)
	switch k.Role {
	case topology.RoleAdmin:
		keys, err := readPEMFile(filepath.Join(directory, tokenPrivateFile), parsePrivateKey)
		if err != nil {
			return err
		}
		k.tokenPrivate = keys[0]
	case topology.RoleDirectory:
		if k.grantPrivate, err = readPEMFile(filepath.Join(directory, grantPrivateFile), parsePrivateKey); err != nil {
			return err
		}
		if root, isBesideAuthority := findRoot(directory, k.Role); isBesideAuthority {
			sharedPath = getSharedSecretPath(root)
		}
	}
	if !hasRetiredSharedSecret(directory) {
		k.sharedSecrets, err = readOptionalPEMFile(sharedPath, parseSecret)
	}
	return err
}

// findRoot returns the directory that CreateKeys wrote, if directory is role's part of it and the authority's
// private key is there.
func findRoot(directory string, role topology.Role) (root string, isFound bool) {
	absolute, err := filepath.Abs(directory)
	if err != nil || role == topology.RoleAdmin || filepath.Base(absolute) != string(role) {
		return "", false
	}
	root = filepath.Dir(absolute)
	return root, hasFile(filepath.Join(root, string(topology.RoleAdmin), authorityKeyFile))
}

func (k *Keys) loadCertificate(directory string) error {
	if root, isBesideAuthority := findRoot(directory, k.Role); isBesideAuthority {
		files, err := issueNodeFiles(root, k.Identity)
		if err != nil {
			return err
		}
		return k.setCertificate(files[certificateFile], files[privateKeyFile])
	}
	chain, err := os.ReadFile(filepath.Join(directory, certificateFile))
	if errors.Is(err, fs.ErrNotExist) && k.Tier == topology.TierCloud {
		return nil
	} else if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%v has no certificate; create its keys with `vokalo issue-keys`: %w", k.Identity, err)
	} else if err != nil {
		return err
	}
	key, err := os.ReadFile(filepath.Join(directory, privateKeyFile))
	if err != nil {
		return err
	}
	return k.setCertificate(chain, key)
}

// setCertificate takes a PEM chain and key, which must cover k.Identity.
func (k *Keys) setCertificate(chain, key []byte) error {
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return err
	}
	certified := readIdentity(certificate.Leaf)
	if !certified.Covers(k.Identity) {
		return fmt.Errorf("the certificate is that of %v, expected %v", certified, k.Identity)
	}
	k.certificate, k.Identity = certificate, certified
	return nil
}
