package auth

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// sharedSecretRetirement is a line of grantPublicFile after a rotation. It voids a sharedSecretFile that remains in a
// key directory onto which the new files were copied.
const sharedSecretRetirement = "# These keys were rotated, so " + sharedSecretFile + " is not accepted.\n"

// hasRetiredSharedSecret reports whether the key directory has sharedSecretRetirement.
func hasRetiredSharedSecret(directory string) bool {
	data, err := os.ReadFile(filepath.Join(directory, grantPublicFile))
	return err == nil && strings.Contains(string(data), strings.TrimSpace(sharedSecretRetirement))
}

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

// CheckConverted returns an error if rootDirectory still needs RemoveSharedKeys.
func CheckConverted(rootDirectory string) error {
	if hasSharedKeys(rootDirectory) {
		return fmt.Errorf("%s has the shared keys of an earlier release; run `vokalo trust retire-certificates` first", rootDirectory)
	}
	return nil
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
