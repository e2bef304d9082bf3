package auth

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// roleBackend is the operator's own service that issues tokens to sellers and viewers. It has a signing key and no
// certificate. No node accepts that key for the admin API.
const roleBackend topology.Role = "backend"

// isBackendFile reports whether name may be absent: keys that the first release created have no backend key.
func isBackendFile(name string) bool { return name == backendPublicFile || name == backendPrivateFile }

// AddBackendKey creates the backend key of a cluster that has none. An interrupted call can be repeated.
func AddBackendKey(rootDirectory string) error {
	for _, role := range certifiedRoles {
		if _, err := LoadRoleKeys(rootDirectory, role); err != nil {
			return fmt.Errorf("adding a backend key needs the keys of every role: %w", err)
		}
	}
	if _, err := os.Stat(getRotationDirectory(rootDirectory)); err == nil {
		return fmt.Errorf("a rotation of %s is in progress; complete it first", rootDirectory)
	}
	privatePath := filepath.Join(rootDirectory, string(roleBackend), backendPrivateFile)
	if _, err := os.Stat(privatePath); err == nil {
		return fmt.Errorf("%s exists; rotate the keys to replace it", privatePath)
	}
	key := generateKey()
	for _, role := range certifiedRoles {
		if err := replaceFile(filepath.Join(rootDirectory, string(role), backendPublicFile), encodePublicKey(key)); err != nil {
			return err
		}
	}
	if err := writeCompactKey(rootDirectory); err != nil {
		return err
	}
	if err := reissueKeys(rootDirectory); err != nil {
		return err
	}
	return replaceFile(privatePath, encodePrivateKey(key))
}

// LoadSigningKeys returns keys that sign tokens: the admin's, or the backend's if rootDirectory has only those.
func LoadSigningKeys(rootDirectory string) (*Keys, error) {
	keys, err := LoadRoleKeys(rootDirectory, topology.RoleAdmin)
	if err == nil {
		return keys, keys.loadCompactKey(rootDirectory)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	path := filepath.Join(rootDirectory, string(roleBackend), backendPrivateFile)
	backendKeys, backendErr := readPEMFile(path, parsePrivateKey)
	if backendErr != nil {
		return nil, errors.Join(err, backendErr)
	}
	keys = &Keys{Identity: Identity{Role: roleBackend}, tokenPrivate: backendKeys[0]}
	return keys, keys.loadCompactKey(rootDirectory)
}
