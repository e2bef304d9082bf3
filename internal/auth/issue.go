package auth

import (
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// Subdirectories of what CreateKeys wrote.
const (
	nodesDirectory = "nodes" // has one key directory for each node, under its ID
	cloudDirectory = "cloud" // the key directory of the cloud image, which holds no secret
)

// IssueNodeKeys writes the key directory of the node with identity below rootDirectory, and returns its path.
func IssueNodeKeys(rootDirectory string, identity Identity) (string, error) {
	if id := identity.NodeID; !filepath.IsLocal(id) || filepath.Base(id) != id || id == "." {
		return "", fmt.Errorf("node ID %q cannot name a directory", id)
	}
	files, err := readRoleFiles(rootDirectory, identity.Role)
	if err != nil {
		return "", err
	}
	own, err := issueNodeFiles(rootDirectory, identity)
	if err != nil {
		return "", err
	}
	maps.Copy(files, own)
	if identity.Role == topology.RoleDirectory {
		if files[sharedSecretFile], err = os.ReadFile(getSharedSecretPath(rootDirectory)); ignoreAbsence(err) != nil {
			return "", err
		}
	}
	directory := filepath.Join(rootDirectory, nodesDirectory, identity.NodeID)
	names := slices.Concat(publicFiles, []string{certificateFile, privateKeyFile, grantPrivateFile, sharedSecretFile})
	return directory, writeFiles(directory, names, files)
}

// IssueCloudKeys writes the key directory of the cloud image below rootDirectory, and returns its path.
func IssueCloudKeys(rootDirectory string) (string, error) {
	files, err := readRoleFiles(rootDirectory, topology.RoleRelay)
	if err != nil {
		return "", err
	}
	directory := filepath.Join(rootDirectory, cloudDirectory)
	return directory, writeFiles(directory, publicFiles, files)
}

// reissueKeys repeats every earlier IssueNodeKeys and IssueCloudKeys with the present keys.
func reissueKeys(rootDirectory string) error {
	entries, err := os.ReadDir(filepath.Join(rootDirectory, nodesDirectory))
	if ignoreAbsence(err) != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		path := filepath.Join(rootDirectory, nodesDirectory, entry.Name(), certificateFile)
		chain, err := readPEMFile(path, x509.ParseCertificate)
		if err != nil {
			return err
		}
		if _, err := IssueNodeKeys(rootDirectory, readIdentity(chain[0])); err != nil {
			return err
		}
	}
	if !hasFile(filepath.Join(rootDirectory, cloudDirectory)) {
		return nil
	}
	_, err = IssueCloudKeys(rootDirectory)
	return err
}

// issueNodeFiles returns a new private key, and the authority's certificate of it for identity.
func issueNodeFiles(rootDirectory string, identity Identity) (map[string][]byte, error) {
	directory := filepath.Join(rootDirectory, string(topology.RoleAdmin))
	certificates, certificateErr := readPEMFile(filepath.Join(directory, authorityFile), x509.ParseCertificate)
	keys, keyErr := readPEMFile(filepath.Join(directory, authorityKeyFile), parsePrivateKey)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("issuing a certificate needs the authority's key: %w", err)
	}
	return issuer{certificates[0], keys[0]}.issueFiles(identity)
}

func (i issuer) issueFiles(identity Identity) (map[string][]byte, error) {
	key := generateKey()
	der, err := i.issueCertificate(identity, getPublicKey(key))
	return map[string][]byte{certificateFile: encodeCertificate(der), privateKeyFile: encodePrivateKey(key)}, err
}
