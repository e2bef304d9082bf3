// Package checkpoint is an origin's copy of the directory's checkpoint. It merges what the directory and the peer hall
// send, stores it, and applies its deletions. It starts no goroutine and reads no clock. See docs/guides/recovery.md.
package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// peerLeadTimeout is how long the directory has to send what the peer hall already holds. The peer sends a whole
	// checkpoint, and the directory only the changes.
	peerLeadTimeout = 1500 * time.Millisecond
	// misplacementSampleCount broadcasts of a disk without a checkpoint are compared with the shard table.
	misplacementSampleCount = 256
)

var errUnconfirmed = errors.New("the origin has had no checkpoint from the directory or its peer since it started, " +
	"so it may not know every deletion")

// Archive is the part of archive.Archive that follows the checkpoint.
type Archive interface {
	SetOrders(store.Deletions, store.Orders)
	// GetErasedVersion returns the latest version whose deletions have left the archive.
	GetErasedVersion() uint64
	GetHighestEpoch() uint32
}

// Options configures a Keeper.
type Options struct {
	Shard int
	Disk  store.FileSystem
	Store *store.Store
	// Archive, unless nil, keeps recordings beyond retention in place of Store.
	Archive Archive
	Loaded  *topology.Checkpoint // by Load
	// OnChange asks for a Save, an Erase and a heartbeat. It must not block.
	OnChange func()
	Logger   *slog.Logger
}

// Keeper holds the latest checkpoint. It is safe for concurrent use, but calls of Save, and of Erase, must not overlap.
type Keeper struct {
	options Options
	current atomic.Pointer[topology.Checkpoint]
	saved   atomic.Pointer[topology.Checkpoint]
	// isConfirmed: the directory, or a peer hall that is confirmed, has shown that current is not from an old disk.
	isConfirmed   atomic.Bool
	erasedVersion atomic.Uint64

	mutex     sync.Mutex // orders writers of current, and guards the rest
	deletions store.Deletions
	orders    store.Orders
	// The peer hall has had peerVersion since peerVersionAt.
	peerVersion   uint64
	peerVersionAt time.Time
}

// NewKeeper puts the loaded checkpoint in force.
func NewKeeper(options Options) *Keeper {
	k := &Keeper{options: options}
	k.saved.Store(options.Loaded)
	k.FollowDirectory(options.Loaded)
	k.isConfirmed.Store(false)
	return k
}

// Get returns the checkpoint in force, or nil.
func (k *Keeper) Get() *topology.Checkpoint { return k.current.Load() }

// FollowDirectory takes the latest checkpoint that a directory which has activated the origin has sent, or nil.
func (k *Keeper) FollowDirectory(sent *topology.Checkpoint) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if current := k.Get(); isLater(sent, current) {
		merged := sent.Merge(current)
		if current != nil {
			merged.WaivedVersion = current.WaivedVersion
		}
		k.replaceLocked(merged, sent)
	}
	if current := k.Get(); sent != nil && current != nil && current.Includes(sent.GetID()) {
		if applied := current.ApplyDeletionPage(sent); applied != current {
			k.replaceLocked(applied, sent)
		}
	}
	k.isConfirmed.Store(true)
}

func isLater(next, current *topology.Checkpoint) bool {
	if next != nil && next.GetID() == current.GetID() { // earlier releases stored only a part of it
		return current != nil && (next.IsMergeable && !current.IsMergeable ||
			next.HasVersion3Fields && !current.HasVersion3Fields || next.HasOrders && !current.HasOrders)
	}
	return next != nil && next.Includes(current.GetID())
}

// replaceLocked puts next in force. Only source has deletions that are new.
func (k *Keeper) replaceLocked(next, source *topology.Checkpoint) {
	if len(source.Deletions) > 0 {
		deletions := maps.Clone(k.deletions)
		if deletions == nil {
			deletions = store.Deletions{}
		}
		orders := store.Orders{}
		maps.Copy(orders, k.orders)
		for name := range source.Deletions {
			setOrders(orders, name, next.Deletions[name].GetOrders())
			deletions[store.HashStream(name)] = next.Deletions[name].Epoch
			deletions[history.HashTimeline(name)] = next.Deletions[name].Epoch
			deletions[history.HashOutline(name)] = next.Deletions[name].Epoch
		}
		k.deletions, k.orders = deletions, orders
		if k.options.Archive != nil {
			k.options.Archive.SetOrders(deletions, orders)
			orders = orders.RemoveKept()
		}
		k.options.Store.SetDeletions(deletions)
		k.options.Store.SetOrders(orders)
	}
	k.current.Store(next)
	k.options.OnChange()
}

// HandlePeerStatus reports whether the peer's checkpoint is needed, for FollowPeer. A deletion thus also reaches an
// origin that the directory does not reach, or that was away for so long that the directory has pruned it.
func (k *Keeper) HandlePeerStatus(peer history.Status, now time.Time) (needsCheckpoint bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	current := k.Get()
	version := current.GetID().Version
	if k.peerVersion <= version {
		k.peerVersion, k.peerVersionAt = peer.CheckpointVersion, now
	}
	if peer.CheckpointVersion > version {
		return !k.isConfirmed.Load() || now.Sub(k.peerVersionAt) >= peerLeadTimeout
	}
	if peer.IsCheckpointConfirmed {
		k.isConfirmed.Store(true)
	}
	own := current.RevokeWaiver()
	if own == nil || own.OmittedDeletions.IsEmpty() {
		return false
	}
	stated := &topology.Checkpoint{OmittedDeletions: peer.OmittedDeletions, WaivedVersion: peer.WaivedVersion}
	stated.Version = peer.CheckpointVersion
	omitted := current.OmittedDeletions
	mayWaive := !omitted.IsEmpty() && omitted.After == 0 && peer.CheckpointVersion >= omitted.Until
	return mayWaive || own.Merge(stated.RevokeWaiver()).OmittedDeletions != own.OmittedDeletions
}

// FollowPeer takes the checkpoint that the peer hall has sent after its status.
func (k *Keeper) FollowPeer(peer history.Status, sent *topology.Checkpoint) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var merged topology.Checkpoint
	current, sent := k.Get().RevokeWaiver(), sent.RevokeWaiver()
	switch {
	case isLater(sent, current):
		merged = *sent.Merge(current)
	case sent != nil && current.Includes(sent.GetID()):
		merged = *current.Merge(sent)
	default:
		return
	}
	switch { // a waiver is left only beside omitted deletions
	case current == nil:
	case current.OmittedDeletions.IsEmpty():
		merged.WaivedVersion = 0
	default:
		merged.WaivedVersion = max(current.WaivedVersion, sent.WaivedVersion)
	}
	if omitted := merged.OmittedDeletions; omitted.After == 0 { // neither disk had a checkpoint, so neither has what was deleted before
		merged.OmittedDeletions, merged.WaivedVersion = topology.VersionSpan{}, max(merged.WaivedVersion, omitted.Until)
	}
	k.replaceLocked(&merged, sent)
	if peer.IsCheckpointConfirmed {
		k.isConfirmed.Store(true)
	}
}

// CheckDeletions returns an error while the disk may hold a recording whose deletion the origin does not know.
func (k *Keeper) CheckDeletions() error {
	if !k.isConfirmed.Load() {
		return errUnconfirmed
	}
	if current := k.Get(); current != nil && !current.OmittedDeletions.IsEmpty() {
		return fmt.Errorf("the origin lacks the deletions of checkpoints %d to %d, which neither the directory nor "+
			"the peer hall has supplied; see docs/guides/recovery.md",
			current.OmittedDeletions.After+1, current.OmittedDeletions.Until)
	}
	return nil
}

// GetEndedEpoch returns the highest epoch of stream that an operator has ended, or 0.
func (k *Keeper) GetEndedEpoch(stream string) uint32 {
	if current := k.Get(); current != nil {
		return max(current.Terminations[stream], current.Deletions[stream].Epoch)
	}
	return 0
}

// GetBannedEpoch returns the highest epoch of stream that was deleted, or ended with its tokens revoked, and whether
// the checkpoint is known not to be that of an old disk.
func (k *Keeper) GetBannedEpoch(stream string) (epoch uint32, isConfirmed bool) {
	isConfirmed = k.isConfirmed.Load()
	if current := k.Get(); current != nil && current.Revocations[stream] != 0 {
		epoch = k.GetEndedEpoch(stream)
	} else if current != nil {
		epoch = current.Deletions[stream].Epoch
	}
	return epoch, isConfirmed
}

// FillStatus sets the fields of status that concern the checkpoint.
func (k *Keeper) FillStatus(status *history.Status) {
	status.IsCheckpointConfirmed = k.isConfirmed.Load() // read first, so that it holds for the version below
	if current := k.Get(); current != nil {
		status.CheckpointVersion, status.OmittedDeletions = current.Version, current.OmittedDeletions
		status.WaivedVersion = current.WaivedVersion
	}
}

// GetReport returns topology.Report.Checkpoint.
func (k *Keeper) GetReport() *topology.CheckpointReport {
	current, erasedVersion := k.Get(), k.erasedVersion.Load()
	highestEpoch := k.options.Store.GetHighestEpoch()
	if k.options.Archive != nil {
		erasedVersion = min(erasedVersion, k.options.Archive.GetErasedVersion())
		highestEpoch = max(highestEpoch, k.options.Archive.GetHighestEpoch())
	}
	return &topology.CheckpointReport{
		CheckpointID: current.GetID(), IsMergeable: current != nil && current.IsMergeable,
		LacksVersion3Fields: current != nil && !current.HasVersion3Fields,
		AppliesOrders:       true, LacksOrders: current != nil && !current.HasOrders,
		AcceptsDeletionPages: true, MissingDeletions: current.GetMissingDeletions(),
		SavedVersion:  k.saved.Load().GetID().Version,
		ErasedVersion: min(erasedVersion, k.saved.Load().GetID().Version),
		HighestEpoch:  highestEpoch,
	}
}

// Erase removes the deleted recordings from the disk. See store.Store.Erase.
func (k *Keeper) Erase(ctx context.Context, pace func() error) error {
	current := k.Get()
	err := k.options.Store.Erase(ctx, pace)
	if err == nil && current != nil && current.OmittedDeletions.IsEmpty() {
		k.erasedVersion.Store(current.Version)
	}
	return err
}

// Save writes the checkpoint to the disk, unless that has it.
func (k *Keeper) Save() error {
	current, saved := k.Get(), k.saved.Load()
	if current == saved {
		return nil
	}
	needsGuard := k.options.Archive != nil || topology.HasOrders(current.Deletions)
	if err := store.SetRollbackGuard(k.options.Disk, needsGuard); err != nil {
		return err
	}
	if err := (fileContent{k.options.Shard, current}).save(k.options.Disk); err != nil {
		return err
	}
	k.saved.Store(current)
	if saved == nil {
		k.reportMisplacedRecordings(current.Shards)
	}
	return nil
}

// reportMisplacedRecordings covers a disk of the first release, which does not name the shard table that it had.
func (k *Keeper) reportMisplacedRecordings(table topology.ShardTable) {
	count, local := 0, k.options.Store
	for keys, err := range local.IterateInventory() {
		if count++; err != nil || count > misplacementSampleCount {
			return
		}
		entries, _ := local.List(keys, 1) // an error fails the store
		if len(entries) == 0 || uint32(keys.First) > history.MaxSegmentIndex {
			continue
		}
		record, _, err := local.ReadHeader(entries[0])
		if err != nil {
			continue
		}
		stream, _, _ := strings.Cut(record.Stream, "/") // a timeline or an outline is stored with its stream
		if epoch := uint32(keys.First >> 32); table.ListAssignments(stream).FindShard(epoch) != k.options.Shard {
			k.options.Logger.Error("this disk has recordings that replay looks for on another shard: "+
				"directory.shard_count or origin.shard has changed",
				"example", stream, "epoch", epoch, "shard_count", table.Count)
			return
		}
	}
}
