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
	return hasMarker(directory, sharedSecretRetirement)
}

// hasMarker reports whether the key directory's grantPublicFile has line.
func hasMarker(directory, line string) bool {
	data, err := os.ReadFile(filepath.Join(directory, grantPublicFile))
	return err == nil && strings.Contains(string(data), strings.TrimSpace(line))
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

// Lines of grantPublicFile that record a retirement. Unlike the directory's record, they outlast the loss of every node.
const (
	certificateRetirement = "# The shared certificates are retired.\n"
	streamKeyRetirement   = "# The shared stream keys are retired.\n"
)

// RecordRetirements marks the admin's and the replicas' keys below rootDirectory, as far as it has them, after the
// directory has retired the shared certificates, or with isOfStreamKeys the shared stream keys.
func RecordRetirements(rootDirectory string, isOfStreamKeys bool) error {
	nodes, err := os.ReadDir(filepath.Join(rootDirectory, nodesDirectory))
	if ignoreAbsence(err) != nil {
		return err
	}
	directories := []string{string(topology.RoleAdmin), string(topology.RoleDirectory)}
	for _, node := range nodes {
		if directory := filepath.Join(nodesDirectory, node.Name()); hasFile(filepath.Join(rootDirectory, directory, grantPrivateFile)) {
			directories = append(directories, directory)
		}
	}
	line := certificateRetirement
	if isOfStreamKeys {
		line = streamKeyRetirement
	}
	for _, directory := range directories {
		if err := addMarker(filepath.Join(rootDirectory, directory), line); ignoreAbsence(err) != nil {
			return fmt.Errorf("the retirement is in force, but not recorded in the keys: %w", err)
		}
	}
	return nil
}

func addMarker(directory, line string) error {
	path := filepath.Join(directory, grantPublicFile)
	data, err := os.ReadFile(path)
	if err != nil || hasMarker(directory, line) {
		return err
	}
	return replaceFile(path, []byte(strings.TrimSpace(string(data))+"\n"+line))
}

// readRetirements returns what RecordRetirements has written to a key directory.
func readRetirements(directory string) (retired topology.Trust) {
	if hasMarker(directory, certificateRetirement) {
		retired.Generation = 1
	}
	retired.HasRetiredStreamKeys = hasMarker(directory, streamKeyRetirement)
	return retired
}
