package topology

import (
	"encoding/json"
	"errors"
)

// CheckpointID names one Checkpoint. The zero value stands for none.
type CheckpointID struct {
	// DirectoryID is random, and new after every bootstrap and every restore of the directory.
	DirectoryID string `json:"directory_id,omitempty"`
	Version     uint64 `json:"version,omitempty"` // rises with every change, also across restores
}

// Lineage is the identity of a checkpoint, and of those from which its directory was restored.
type Lineage struct {
	CheckpointID
	Ancestors []CheckpointID `json:"ancestors,omitempty"` // oldest first
}

// Includes reports whether the checkpoint of l reflects every change that other does.
func (l Lineage) Includes(other CheckpointID) bool {
	for _, ancestor := range l.Ancestors {
		if ancestor.DirectoryID == other.DirectoryID {
			return other.Version <= ancestor.Version
		}
	}
	return other == CheckpointID{} || other.DirectoryID == l.DirectoryID && other.Version <= l.Version
}

// Deletion is an operator's order to delete the segments of a stream's epochs up to Epoch.
type Deletion struct {
	Epoch   uint32 `json:"epoch"`
	Version uint64 `json:"version"` // of the first checkpoint that has it
}

// Checkpoint is the part of the directory's state that nodes cannot supply again. Every origin stores the latest.
// It is immutable. See docs/recovery.md.
type Checkpoint struct {
	ClusterID string `json:"cluster_id"`
	Lineage
	Shards           ShardTable `json:"shards"`
	TargetShardCount int        `json:"target_shard_count,omitempty"`
	Policy           Policy     `json:"policy"`
	// EpochBound is at least every epoch that had been issued.
	EpochBound  uint32              `json:"epoch_bound"`
	Revocations map[string]int64    `json:"revocations,omitempty"` // by stream: the latest refused issue time, in Unix seconds
	Deletions   map[string]Deletion `json:"deletions,omitempty"`   // by stream
	Sales       json.RawMessage     `json:"sales,omitempty"`       // only the directory reads it
}

// GetID returns the zero value for a nil c.
func (c *Checkpoint) GetID() CheckpointID {
	if c == nil {
		return CheckpointID{}
	}
	return c.CheckpointID
}

// Validate returns an error if no directory can have written c.
func (c *Checkpoint) Validate() error {
	if c.ClusterID == "" || c.DirectoryID == "" || c.Version == 0 {
		return errors.New("cluster_id, directory_id and version are required")
	}
	return errors.Join(c.Shards.Validate(), c.Policy.Validate())
}

// CheckpointReport is an origin's progress with checkpoints.
type CheckpointReport struct {
	CheckpointID // in force
	// ErasedVersion is the latest whose deletions have left the disk. It starts at 0 in every process.
	ErasedVersion uint64 `json:"erased_version,omitempty"`
}
