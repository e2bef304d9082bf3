package agent

import (
	"context"
	"os"
	"path/filepath"
	"time"
)

// The file has the latest topology.Loads.UpgradedBefore in RFC 3339. Its name carries the format version.
func (a *Agent) getUpgradeTimePath() string {
	return filepath.Join(a.cache.getDirectory(), "upgraded-before.v1")
}

// LoadUpgradeTime returns the latest topology.Loads.UpgradedBefore that a process of this node has saved, or the zero time.
func (a *Agent) LoadUpgradeTime() (saved time.Time) {
	if data, err := os.ReadFile(a.getUpgradeTimePath()); err != nil || saved.UnmarshalText(data) != nil {
		return time.Time{}
	}
	return saved
}

// runUpgradeTimeWriter saves each change of topology.Loads.UpgradedBefore until ctx ends. A new leader's first is zero.
func (a *Agent) runUpgradeTimeWriter(ctx context.Context) {
	var saved time.Time
	a.followChanges(ctx, func() {
		if loads := a.GetLoads(); loads != nil && loads.UpgradedBefore.After(saved) {
			saved = loads.UpgradedBefore
			if err := replaceFile(a.getUpgradeTimePath(), saved.AppendFormat(nil, time.RFC3339Nano), true); err != nil {
				a.logger.Warn("cannot cache the time of the latest HLS upgrade", "error", err)
			}
		}
	})
}
