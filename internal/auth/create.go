package auth

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const authorityNamePrefix = "vokalo cluster "

var (
	nodeRoles      = []topology.Role{topology.RoleDirectory, topology.RoleOrigin, topology.RoleRelay}
	certifiedRoles = append([]topology.Role{topology.RoleAdmin}, nodeRoles...)
	allRoles       = append([]topology.Role{roleBackend}, certifiedRoles...)
)

// CreateKeys writes a new cluster's keys below rootDirectory, in one
// subdirectory per role. It never overwrites existing keys.
func CreateKeys(rootDirectory string) error { return CreateClusterKeys(rootDirectory, rand.Text()) }

// CreateClusterKeys is CreateKeys for an existing cluster.
func CreateClusterKeys(rootDirectory, clusterID string) error {
	for _, role := range allRoles {
		if hasFile(filepath.Join(rootDirectory, string(role))) {
			return fmt.Errorf("%s already contains keys; choose another directory", rootDirectory)
		}
	}
	authority := issuer{newCertificateTemplate(pkix.Name{CommonName: authorityNamePrefix + clusterID}), generateKey()}
	permitIssuing(authority.certificate)
	authorityDER := requireBytes(x509.CreateCertificate(
		rand.Reader, authority.certificate, authority.certificate, authority.key.Public(), authority.key))
	files, err := authority.issueFiles(Identity{Role: topology.RoleAdmin})
	if err != nil {
		return err
	}
	files[authorityFile], files[authorityKeyFile] = encodeCertificate(authorityDER), encodePrivateKey(authority.key)
	for publicName, privateName := range map[string]string{
		tokenPublicFile: tokenPrivateFile, backendPublicFile: backendPrivateFile, grantPublicFile: grantPrivateFile,
	} {
		key := generateKey()
		files[publicName], files[privateName] = encodePublicKey(key), encodePrivateKey(key)
	}
	for _, role := range allRoles {
		if err := writeRoleFiles(filepath.Join(rootDirectory, string(role)), role, files); err != nil {
			return fmt.Errorf("write keys: %w", err)
		}
	}
	return writeCompactKey(rootDirectory)
}

// listRoleFiles returns the files of role's subdirectory. A node's own certificate is not among them.
func listRoleFiles(role topology.Role) []string {
	switch role {
	case roleBackend:
		return []string{backendPrivateFile}
	case topology.RoleAdmin:
		return slices.Concat(publicFiles, []string{authorityKeyFile, tokenPrivateFile, certificateFile, privateKeyFile})
	case topology.RoleDirectory:
		return slices.Concat(publicFiles, []string{grantPrivateFile})
	}
	return publicFiles
}

// readRoleFiles returns the contents of role's subdirectory of rootDirectory, by name.
func readRoleFiles(rootDirectory string, role topology.Role) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, name := range listRoleFiles(role) {
		data, err := os.ReadFile(filepath.Join(rootDirectory, string(role), name))
		if err == nil {
			files[name] = data
		} else if !isBackendFile(name) || ignoreAbsence(err) != nil {
			return nil, err
		}
	}
	return files, nil
}

func writeRoleFiles(directory string, role topology.Role, files map[string][]byte) error {
	return writeFiles(directory, listRoleFiles(role), files)
}

// writeFiles writes each of names that files has, and removes the others.
func writeFiles(directory string, names []string, files map[string][]byte) error {
	err := os.MkdirAll(directory, 0o700)
	for _, name := range names {
		if data := files[name]; data != nil {
			err = errors.Join(err, replaceFile(filepath.Join(directory, name), data))
		} else {
			err = errors.Join(err, ignoreAbsence(os.Remove(filepath.Join(directory, name))))
		}
	}
	return err
}
