package directory

import (
	"errors"
	"fmt"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Restore makes the replica's empty data directory that of a founding member of a directory that continues from
// checkpoint. Every replica must get the same checkpoint.
func Restore(settings config.Node, checkpoint *topology.Checkpoint) error {
	restored, err := state.Restore(checkpoint)
	if err != nil {
		return fmt.Errorf("invalid checkpoint: %w", err)
	}
	keys, err := loadKeys(settings)
	if err != nil {
		return err
	}
	if keys.ClusterID != checkpoint.ClusterID {
		return fmt.Errorf("the checkpoint is of cluster %s, and key_directory %s of cluster %s", checkpoint.ClusterID, settings.KeyDirectory, keys.ClusterID)
	}
	snapshot, err := restored.EncodeSnapshot()
	if err != nil {
		return err
	}
	store, _, err := openStore(settings)
	if err != nil {
		return err
	}
	disk, err := store.Load()
	if err == nil && disk.Snapshot != nil {
		err = fmt.Errorf("data_directory %s already has a log; move its contents away first", settings.DataDirectory)
	}
	if err == nil {
		err = store.Persist(replica.NewRestoreUpdate(len(settings.Replicas), checkpoint.Version, snapshot))
	}
	return errors.Join(err, store.Close())
}
