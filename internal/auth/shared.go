package auth

import (
	"os"
	"path/filepath"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// getSharedSecretPath returns where rootDirectory has its sharedSecretFile, if it has one.
func getSharedSecretPath(rootDirectory string) string {
	if hasSharedKeys(rootDirectory) {
		return filepath.Join(rootDirectory, string(topology.RoleRelay), sharedSecretFile)
	}
	return filepath.Join(rootDirectory, string(topology.RoleDirectory), sharedSecretFile)
}

// hasSharedKeys reports whether an earlier release wrote rootDirectory, and RemoveSharedKeys has not converted it.
func hasSharedKeys(rootDirectory string) bool {
	return hasFile(filepath.Join(rootDirectory, string(topology.RoleRelay), sharedSecretFile))
}

// RemoveSharedKeys converts keys that an earlier release wrote, once no node uses their shared certificates. From then
// on, rootDirectory signs compact tokens with a key that no relay has held. An interrupted call can be repeated.
func RemoveSharedKeys(rootDirectory string) error {
	for _, role := range nodeRoles {
		err := writeFiles(filepath.Join(rootDirectory, string(role)), []string{certificateFile, privateKeyFile}, nil)
		if err != nil {
			return err
		}
	}
	if hasSharedKeys(rootDirectory) {
		destination := filepath.Join(rootDirectory, string(topology.RoleDirectory), sharedSecretFile)
		if err := os.Rename(getSharedSecretPath(rootDirectory), destination); err != nil {
			return err
		}
	}
	return writeCompactKey(rootDirectory)
}
