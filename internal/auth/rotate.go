package auth

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// RotationStep is a stage of a key rotation. Nodes at two consecutive steps work together, so every node must have
// loaded the keys of one step before any loads those of the next.
type RotationStep string

// The steps, in order.
const (
	StepTrust  RotationStep = "trust"  // accept the old and the new keys; sign with the old ones
	StepSwitch RotationStep = "switch" // accept both; sign with the new ones
	StepRetire RotationStep = "retire" // accept only the new ones
)

// RotationSteps lists the steps in order.
var RotationSteps = []RotationStep{StepTrust, StepSwitch, StepRetire}

// rotatedFiles hold both generations during a rotation, the signing one first.
var rotatedFiles = append([]string{grantPrivateFile}, publicFiles...)

// RotateKeys replaces every key below rootDirectory, one step at a time. Both generations are kept in admin/rotation,
// and each step's files are derived from them, so an interrupted step can be repeated.
func RotateKeys(rootDirectory string, step RotationStep) error {
	if err := CheckConverted(rootDirectory); err != nil {
		return err
	}
	workspace := getRotationDirectory(rootDirectory)
	stepPath := filepath.Join(workspace, "step")
	recorded, err := os.ReadFile(stepPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	previous := RotationStep(strings.TrimSpace(string(recorded)))
	if step == StepRetire && previous == "" && hasRetiredSharedSecret(filepath.Dir(workspace)) {
		return os.RemoveAll(workspace)
	}
	expected := RotationSteps[min(slices.Index(RotationSteps, previous)+1, len(RotationSteps)-1)]
	if step != expected && (step != previous || step == "") {
		return fmt.Errorf("step is %q, but the next step for %s is %q", step, rootDirectory, expected)
	}
	if previous == "" {
		if err := createGenerations(rootDirectory, workspace); err != nil {
			return err
		}
	}
	if err := replaceFile(stepPath, []byte(step+"\n")); err != nil {
		return err
	}
	generations := map[RotationStep][]string{StepTrust: {"old", "new"}, StepSwitch: {"new", "old"}, StepRetire: {"new"}}[step]
	for _, role := range allRoles {
		if err := writeRotatedFiles(rootDirectory, workspace, role, generations); err != nil {
			return fmt.Errorf("%w; repeat the step", err)
		}
	}
	if step == StepRetire {
		if err := ignoreAbsence(os.Remove(getSharedSecretPath(rootDirectory))); err != nil {
			return fmt.Errorf("%w; repeat the step", err)
		}
	}
	if err := errors.Join(writeCompactKey(rootDirectory), reissueKeys(rootDirectory)); err != nil {
		return fmt.Errorf("%w; repeat the step", err)
	}
	if step != StepRetire {
		return nil
	}
	if err := os.Remove(stepPath); err != nil {
		return err
	}
	return os.RemoveAll(workspace)
}

func getRotationDirectory(rootDirectory string) string {
	return filepath.Join(rootDirectory, string(topology.RoleAdmin), "rotation")
}

func createGenerations(rootDirectory, workspace string) error {
	var clusterID string
	for _, role := range certifiedRoles {
		keys, err := LoadRoleKeys(rootDirectory, role)
		if err != nil {
			return fmt.Errorf("a rotation needs the keys of every role: %w", err)
		}
		clusterID = keys.ClusterID
	}
	if err := errors.Join(os.RemoveAll(workspace), CreateClusterKeys(filepath.Join(workspace, "new"), clusterID)); err != nil {
		return err
	}
	for _, role := range allRoles {
		files, err := readRoleFiles(rootDirectory, role)
		if err != nil {
			return err
		}
		if err := writeRoleFiles(filepath.Join(workspace, "old", string(role)), role, files); err != nil {
			return err
		}
	}
	return nil
}

// writeRotatedFiles takes signing keys from the first of generations, and trusted keys from all.
func writeRotatedFiles(rootDirectory, workspace string, role topology.Role, generations []string) error {
	files := map[string][]byte{}
	for index, generation := range generations {
		generationFiles, err := readRoleFiles(filepath.Join(workspace, generation), role)
		if err != nil {
			return err
		}
		for name, data := range generationFiles {
			if index == 0 || slices.Contains(rotatedFiles, name) {
				files[name] = append(files[name], strings.TrimSpace(string(data))+"\n"...)
			}
		}
	}
	if len(generations) == 1 && role != roleBackend {
		files[grantPublicFile] = append(files[grantPublicFile], sharedSecretRetirement...)
	}
	return writeRoleFiles(filepath.Join(rootDirectory, string(role)), role, files)
}
