package topology

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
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

// Deletion is an operator's order to delete the segments of a stream's epochs up to Epoch, which may be 0, with
// the orders for its later ones.
type Deletion struct {
	Epoch   uint32 `json:"epoch"`
	Version uint64 `json:"version"` // of the first checkpoint that has it
	// Orders need state version 4.
	Orders *RecordingOrders `json:"orders,omitempty"`
}

// VersionSpan is the checkpoint versions above After, up to Until. The zero value is empty.
type VersionSpan struct {
	After uint64 `json:"after,omitempty"`
	Until uint64 `json:"until,omitempty"`
}

// IsEmpty reports whether s has no version.
func (s VersionSpan) IsEmpty() bool { return s.Until <= s.After }

// Checkpoint is the part of the directory's state that nodes cannot supply again. Every origin stores the latest.
// It is immutable. See docs/guides/recovery.md.
type Checkpoint struct {
	ClusterID string `json:"cluster_id"`
	Lineage
	// IsMergeable: later checkpoints may hold only what has changed, for Merge. An origin of release 5e76e0c drops this
	// field, as it does Terminations, and so keeps getting whole ones.
	IsMergeable bool `json:"mergeable,omitempty"`
	// HasVersion3Fields: it has every field that state version 3 added. An origin of release 547cd82 drops them, and this.
	HasVersion3Fields bool `json:"version3_fields,omitempty"`
	// HasOrders: it has every Deletion.Orders. An origin of release 0001eadc drops them, and this.
	HasOrders        bool       `json:"has_orders,omitempty"`
	Shards           ShardTable `json:"shards"`
	TargetShardCount int        `json:"target_shard_count,omitempty"`
	Policy           Policy     `json:"policy"`
	Trust            Trust      `json:"trust,omitzero"`
	// EpochBound is at least every epoch that had been issued.
	EpochBound uint32 `json:"epoch_bound"`

	// These are by stream, and only rise: the latest refused issue time of a token, in Unix seconds, the highest epoch
	// that an operator ended, and the latest deletion.
	Revocations  map[string]int64    `json:"revocations,omitempty"`
	Terminations map[string]uint32   `json:"terminations,omitempty"`
	Deletions    map[string]Deletion `json:"deletions,omitempty"`
	// RevokedIssueTimes has, by stream, one refused issue time from the future, below which its revocation was lowered.
	RevokedIssueTimes map[string]int64 `json:"revoked_issue_times,omitempty"`
	// EarlierRevokedIssueTimes has the entries of RevokedIssueTimes that a later one has replaced.
	EarlierRevokedIssueTimes map[string]int64 `json:"earlier_revoked_issue_times,omitempty"`
	// OperatorDrains has the IDs of the relays that drain by an operator's order.
	OperatorDrains []string `json:"operator_drains,omitempty"`
	// EnrolledKeys has, by ID, the public key on which each cloud instance has spent its launch token.
	EnrolledKeys map[string][]byte `json:"enrolled_keys,omitempty"`
	// InheritedFieldsVersion, without HasVersion3Fields, is the version from which Merge has taken those fields, or 0.
	InheritedFieldsVersion uint64 `json:"inherited_fields_version,omitempty"`
	// OmittedDeletions are the versions whose deletions may be absent.
	OmittedDeletions VersionSpan `json:"omitted_deletions,omitzero"`
	// WaivedVersion is set only by origins. The deletions up to it may be absent too, but both halls started without a
	// checkpoint after them, and so need them only if an earlier backup is restored.
	WaivedVersion uint64 `json:"waived_version,omitempty"`
	// DeletionPage is set only in what the directory sends: Deletions has all of these versions. See ApplyDeletionPage.
	DeletionPage VersionSpan `json:"deletion_page,omitzero"`
	// Sales is read only by the directory. It is absent if it has not changed.
	Sales json.RawMessage `json:"sales,omitempty"`
	// Events, like Sales, is read only by the directory.
	Events SavedEvents `json:"events,omitzero"`

	// MissingOriginCount is set only in a file of `vokalo checkpoint`: that many origins were given up as lost.
	MissingOriginCount int `json:"missing_origin_count,omitempty"`
}

// Merge returns c with what only earlier holds. The lineage of c must include earlier, which may be nil.
func (c *Checkpoint) Merge(earlier *Checkpoint) *Checkpoint {
	if earlier == nil {
		return c
	}
	merged := *c
	isLater := func(a, b int64) bool { return a > b }
	merged.Revocations = mergeHighest(earlier.Revocations, c.Revocations, isLater)
	merged.RevokedIssueTimes = mergeHighest(earlier.RevokedIssueTimes, c.RevokedIssueTimes, isLater)
	merged.EarlierRevokedIssueTimes = mergeHighest(earlier.EarlierRevokedIssueTimes, c.EarlierRevokedIssueTimes, isLater)
	merged.lowerRevocations(c)
	if earlier.Version == c.Version && !c.HasVersion3Fields { // a later c may have a revocation that the unlowered one hides
		merged.lowerRevocations(earlier)
	}
	merged.Terminations = mergeHighest(earlier.Terminations, c.Terminations, func(a, b uint32) bool { return a > b })
	merged.Deletions = mergeDeletions(earlier.Deletions, c.Deletions)
	merged.OmittedDeletions, merged.DeletionPage = earlier.findOmitted(c.OmittedDeletions), VersionSpan{}
	merged.Events = c.Events.merge(earlier.Events)
	if version := earlier.getFieldsVersion(); version > c.getFieldsVersion() {
		merged.OperatorDrains, merged.EnrolledKeys, merged.Events = earlier.OperatorDrains, earlier.EnrolledKeys, earlier.Events.merge(c.Events)
		merged.InheritedFieldsVersion = version
	}
	if merged.Sales == nil {
		merged.Sales = earlier.Sales
	}
	return &merged
}

// getFieldsVersion returns the version as of which c has the fields of HasVersion3Fields, or 0.
func (c *Checkpoint) getFieldsVersion() uint64 {
	if c.HasVersion3Fields {
		return c.Version
	}
	return c.InheritedFieldsVersion
}

// lowerRevocations replaces the revocations from the future that source has lowered. Only Merge may call it, on its result.
func (c *Checkpoint) lowerRevocations(source *Checkpoint) {
	for name, issueTime := range source.RevokedIssueTimes {
		if revokedAt := c.Revocations[name]; revokedAt == issueTime || revokedAt != 0 && revokedAt == source.EarlierRevokedIssueTimes[name] {
			c.Revocations = maps.Clone(c.Revocations)
			c.Revocations[name] = source.Revocations[name]
		}
	}
}

func mergeDeletions(base, changes map[string]Deletion) map[string]Deletion {
	return mergeHighest(base, changes, Deletion.replaces)
}

// GetMissingDeletions returns a span with the omitted and the waived versions. c may be nil.
func (c *Checkpoint) GetMissingDeletions() VersionSpan {
	if c == nil {
		return VersionSpan{}
	} else if c.WaivedVersion != 0 {
		return VersionSpan{Until: max(c.WaivedVersion, c.OmittedDeletions.Until)}
	}
	return c.OmittedDeletions
}

// ApplyDeletionPage returns c with the deletions of sent.DeletionPage, or c itself unless that has the latest versions
// which c omits or has waived. The lineage of c must include sent.
func (c *Checkpoint) ApplyDeletionPage(sent *Checkpoint) *Checkpoint {
	lowerVersion := func(version uint64) uint64 {
		if version <= sent.DeletionPage.Until {
			return min(version, sent.DeletionPage.After)
		}
		return version
	}
	omittedUntil, waivedVersion := lowerVersion(c.OmittedDeletions.Until), lowerVersion(c.WaivedVersion)
	if omittedUntil == c.OmittedDeletions.Until && waivedVersion == c.WaivedVersion {
		return c
	}
	applied := *c
	applied.Deletions = mergeDeletions(c.Deletions, sent.Deletions)
	applied.OmittedDeletions.Until, applied.WaivedVersion = omittedUntil, waivedVersion
	if applied.OmittedDeletions.IsEmpty() {
		applied.OmittedDeletions = VersionSpan{}
	}
	return &applied
}

// RevokeWaiver returns c as it applies to another disk: WaivedVersion becomes OmittedDeletions, unless that is set.
// c may be nil.
func (c *Checkpoint) RevokeWaiver() *Checkpoint {
	if c == nil || c.WaivedVersion == 0 || !c.OmittedDeletions.IsEmpty() {
		return c
	}
	revoked := *c
	revoked.OmittedDeletions, revoked.WaivedVersion = VersionSpan{Until: c.WaivedVersion}, 0
	return &revoked
}

// MergeCheckpoints returns the latest of checkpoints with what only the others hold, or nil if all are nil.
// unrelatedIndex is that of one which the latest does not include, or -1.
func MergeCheckpoints(checkpoints []*Checkpoint) (latest *Checkpoint, unrelatedIndex int) {
	for _, checkpoint := range checkpoints {
		if checkpoint.GetID().Version > latest.GetID().Version {
			latest = checkpoint.RevokeWaiver()
		}
	}
	for index, checkpoint := range checkpoints {
		if checkpoint == nil {
			continue
		} else if !latest.Includes(checkpoint.GetID()) {
			return latest, index
		}
		latest = latest.Merge(checkpoint.RevokeWaiver()) // an origin of an added shard lacks the deletions that were pruned before
	}
	return latest, -1
}

// findOmitted returns the shortest span with those versions of span whose deletions c may lack.
func (c *Checkpoint) findOmitted(span VersionSpan) VersionSpan {
	shared := VersionSpan{max(span.After, c.OmittedDeletions.After), min(span.Until, c.OmittedDeletions.Until)}
	later := VersionSpan{max(span.After, c.Version), span.Until}
	switch {
	case shared.IsEmpty() && later.IsEmpty():
		return VersionSpan{}
	case shared.IsEmpty():
		return later
	case later.IsEmpty():
		return shared
	}
	return VersionSpan{shared.After, later.Until}
}

// mergeHighest modifies neither map, and may return one of them.
func mergeHighest[Item any](base, changes map[string]Item, isHigher func(a, b Item) bool) map[string]Item {
	if len(base) == 0 {
		return changes
	}
	merged, isShared := base, true
	for name, item := range changes {
		if !isHigher(item, base[name]) {
			continue
		}
		if isShared {
			merged, isShared = maps.Clone(base), false
		}
		merged[name] = item
	}
	return merged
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
	if count := len(Halls) * c.Shards.Count; c.MissingOriginCount < 0 || c.MissingOriginCount > count {
		return fmt.Errorf("missing_origin_count is %d, expected 0 to %d", c.MissingOriginCount, count)
	}
	return errors.Join(c.Shards.Validate(), c.Policy.Validate())
}

// CheckpointReport is an origin's progress with checkpoints.
type CheckpointReport struct {
	CheckpointID      // in force
	IsMergeable  bool `json:"mergeable,omitempty"` // see Checkpoint
	// LacksVersion3Fields is never set by an origin that cannot store them; see Checkpoint.
	LacksVersion3Fields bool `json:"lacks_version3_fields,omitempty"`
	// AppliesOrders: the origin knows RecordingOrders. Only then can it report that it LacksOrders; see Checkpoint.
	AppliesOrders bool `json:"applies_orders,omitempty"`
	LacksOrders   bool `json:"lacks_orders,omitempty"`
	// AcceptsDeletionPages is always set. Only a leader of release 0001eadc reads it.
	AcceptsDeletionPages bool        `json:"accepts_deletion_pages,omitempty"`
	MissingDeletions     VersionSpan `json:"missing_deletions,omitzero"` // see Checkpoint.GetMissingDeletions
	// SavedVersion is the latest that is on the disk.
	SavedVersion uint64 `json:"saved_version,omitempty"`
	// ErasedVersion is the latest that is on the disk, and whose deletions have left it. It starts at 0 in every process.
	ErasedVersion uint64 `json:"erased_version,omitempty"`
	// HighestEpoch is the highest of any stream that the origin has stored.
	HighestEpoch uint32 `json:"highest_epoch,omitempty"`
}
