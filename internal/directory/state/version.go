package state

import "fmt"

// A replica stops at a command with an unknown field, and diverges if it applies a command differently. Whatever a
// release adds to the state machine is therefore dormant until Command.Upgrade, which the leader commits once every
// replica runs that release.
const (
	// baseVersion is that of the releases 65937c9 and 5e76e0c, and of every command.
	baseVersion = 1
	// Version2 is that of the release 547cd82.
	Version2 = 2
	// Version3 is that of the release 0001eadc.
	Version3 = 3
	// Version4 is that of the release after it.
	Version4 = 4
	// LatestVersion is the highest State.Version that this build implements.
	LatestVersion = Version4
)

// IsUpgraded reports whether every replica implements Version2.
func (s *State) IsUpgraded() bool { return s.HasVersion(Version2) }

// HasVersion reports whether every replica implements version.
func (s *State) HasVersion(version int) bool { return s.Version >= version }

// CheckVersion returns an error if a replica might be unable to decode command.
func (s *State) CheckVersion(command Command) error {
	if !s.HasVersion(command.getRequiredVersion()) {
		return fmt.Errorf("%w: this change needs every directory replica to run this release", ErrUnavailable)
	}
	return nil
}

// getRequiredVersion returns the lowest version that has every field of c, other than Upgrade.
func (c Command) getRequiredVersion() int {
	switch {
	case c.Activate != nil && (c.Activate.Node.HasFFmpeg || c.Activate.Node.Rack != ""):
		return Version4
	case c.ChangePolicy != nil && c.ChangePolicy.Reserve != nil:
		return Version4
	case c.Open != nil && c.Open.EpochCount != 0, c.OrderRecording != nil:
		return Version4
	case c.Request != nil || c.Inherit != nil || c.BoundIssueTimes != 0 || c.Withdraw != nil && c.Withdraw.At != 0,
		c.UpdateShows != nil && c.UpdateShows.SavesEvents:
		return Version3
	case c.Withdraw != nil || c.Enroll != nil:
		return Version2
	}
	return baseVersion
}

func (s *State) upgrade(version int) {
	if version <= s.Version {
		return
	}
	s.Version = version
	s.IsConfirmed = s.CheckConfirmation() == nil
	s.recordCheckpointChange()
	for id := range s.Nodes { // the result does not depend on the order
		s.recordOperatorDrain(id)
	}
}

func checkVersion(kind string, version int) error {
	if version < baseVersion || version > LatestVersion {
		return fmt.Errorf("%s version %d is outside the supported versions %d to %d",
			kind, version, baseVersion, LatestVersion)
	}
	return nil
}
