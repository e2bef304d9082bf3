package state

import (
	"fmt"
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Every origin holds all orders. These bound the clips and kept shows of one stream, and of the cluster. A deletion is
// never refused.
const (
	MaxStreamKeptCount = 1000
	MaxKeptCount       = 100_000
)

// RecordingAction is what a RecordingOrder does.
type RecordingAction string

// A release returns a recording to retention.
const (
	DeleteShow  RecordingAction = "delete_show"
	KeepShow    RecordingAction = "keep_show"
	ReleaseShow RecordingAction = "release_show"
	KeepClip    RecordingAction = "keep_clip"
	ReleaseClip RecordingAction = "release_clip"
)

// RecordingOrder changes what is kept of one show or clip. A repeat has no further effect. It needs Version4.
type RecordingOrder struct {
	Stream string          `json:"stream"`
	Action RecordingAction `json:"action"`
	topology.Recording
}

func (s *State) applyRecordingOrder(order RecordingOrder) error {
	if err := segment.ValidateStreamName(order.Stream); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if s.Lineage.DirectoryID == "" {
		return fmt.Errorf("%w: the directory has no identity yet", ErrConflict)
	}
	deletion := s.Deletions[order.Stream]
	orders := deletion.GetOrders()
	overlaps := func(other topology.Recording) bool { return other.Span.Overlaps(order.Span) }
	isSame := func(other topology.Recording) bool { return other.Span == order.Span }
	isDeleted := order.Span.First.Epoch() <= deletion.Epoch || slices.ContainsFunc(orders.DeletedShows, overlaps)
	if isKept := order.Action == KeepShow || order.Action == KeepClip; isKept && isDeleted {
		return fmt.Errorf("%w: show %d of stream %q has been deleted", ErrNotFound, order.Show, order.Stream)
	}
	// The lists are shared with checkpoints and snapshots.
	remove := func(list []topology.Recording, matches func(topology.Recording) bool) []topology.Recording {
		return slices.DeleteFunc(slices.Clone(list), matches)
	}
	switch order.Action {
	case DeleteShow:
		orders.DeletedShows = append(remove(orders.DeletedShows, isSame), order.Recording)
		orders.KeptShows, orders.Clips = remove(orders.KeptShows, overlaps), remove(orders.Clips, overlaps)
	case KeepShow:
		orders.KeptShows = append(remove(orders.KeptShows, overlaps), order.Recording)
	case ReleaseShow:
		orders.KeptShows = remove(orders.KeptShows, overlaps)
	case KeepClip:
		orders.Clips = append(remove(orders.Clips, isSame), order.Recording)
	case ReleaseClip:
		orders.Clips = remove(orders.Clips, isSame)
	default:
		return fmt.Errorf("%w: action %.40q is unknown", ErrInvalid, order.Action)
	}
	if keptCount := countKept(orders); keptCount > countKept(deletion.GetOrders()) {
		if keptCount > MaxStreamKeptCount || s.keptCount >= MaxKeptCount {
			return fmt.Errorf("%w: the limit is %d clips and kept shows for a stream, and %d for the cluster; release one",
				ErrConflict, MaxStreamKeptCount, MaxKeptCount)
		}
	}
	deletion.Orders = &orders
	s.setDeletion(order.Stream, deletion)
	return nil
}

func countKept(orders topology.RecordingOrders) int { return len(orders.KeptShows) + len(orders.Clips) }
