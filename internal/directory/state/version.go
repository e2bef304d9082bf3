package state

import "fmt"

// A replica stops at a command with an unknown field, and diverges if it applies a command differently. Whatever a
// release adds to the state machine is therefore dormant until Command.Upgrade, which the leader commits once every
// replica runs that release.
const (
	// baseVersion is that of the releases 65937c9 and 5e76e0c, and of every command.
	baseVersion = 1
	// LatestVersion is the highest State.Version that this build implements.
	LatestVersion = 2
)

// IsUpgraded reports whether every replica implements LatestVersion.
func (s *State) IsUpgraded() bool { return s.Version >= LatestVersion }

// CheckVersion returns an error if a replica might be unable to decode command.
func (s *State) CheckVersion(command Command) error {
	if command.needsUpgrade() && !s.IsUpgraded() {
		return fmt.Errorf("%w: this change needs every directory replica to run this release", ErrUnavailable)
	}
	return nil
}

// needsUpgrade reports whether c has a field that baseVersion lacks, other than Upgrade.
func (c Command) needsUpgrade() bool {
	return c.Withdraw != nil || c.Enroll != nil
}

func (s *State) upgrade(version int) {
	if version <= s.Version {
		return
	}
	s.Version = version
	s.IsConfirmed = s.CheckConfirmation() == nil
	s.recordCheckpointChange()
}

func checkVersion(kind string, version int) error {
	if version < baseVersion || version > LatestVersion {
		return fmt.Errorf("%s version %d is outside the supported versions %d to %d",
			kind, version, baseVersion, LatestVersion)
	}
	return nil
}
