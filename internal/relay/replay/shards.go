package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// storedShard holds a stream's epochs from firstEpoch until the next shard's.
type storedShard struct {
	firstEpoch uint32
	halls      []hall // in order of preference
}

// demoteHall makes a hall that has failed the last to be asked.
func (s *storedShard) demoteHall(failed hall) {
	s.halls = append(slices.DeleteFunc(s.halls, func(other hall) bool { return other == failed }), failed)
}

// clone returns an archive whose reads may run beside those of a, if neither lists broadcasts meanwhile.
func (a *archive) clone() *archive {
	cloned := *a
	cloned.shards = slices.Clone(a.shards)
	for index := range cloned.shards {
		cloned.shards[index].halls = slices.Clone(a.shards[index].halls)
	}
	return &cloned
}

// findShard returns the shard of epoch. a.shards must not be empty.
func (a *archive) findShard(epoch uint32) *storedShard {
	index := len(a.shards) - 1
	for index > 0 && a.shards[index].firstEpoch > epoch {
		index--
	}
	return &a.shards[index]
}

// checkShardTable fails if a hall knows of a shard with epochs up to highestEpoch (0 for no limit) that the relay's view lacks.
func (a *archive) checkShardTable(shardEpochs []uint32, highestEpoch uint32) error {
	if len(shardEpochs) < len(a.shards) {
		return nil
	}
	if firstEpoch := shardEpochs[len(a.shards)-1]; highestEpoch == 0 || highestEpoch >= firstEpoch {
		return fmt.Errorf("this relay has not yet learnt of the shard that stores stream %q from epoch %d", a.stream, firstEpoch)
	}
	return nil
}

// findBroadcast returns the stored broadcast with epoch. It needs only that epoch's shard.
func (a *archive) findBroadcast(ctx context.Context, epoch uint32) (*history.BroadcastInfo, error) {
	if len(a.shards) == 0 {
		return nil, errNoHall
	}
	broadcasts, err := a.listShardBroadcasts(ctx, a.findShard(epoch).halls, epoch, epoch)
	if err != nil {
		return nil, err
	}
	if len(broadcasts) == 0 || broadcasts[0].Broadcast.Epoch != epoch {
		return nil, newRefusal(wire.CodeNotFound, "broadcast %d of stream %q %s", epoch, a.stream, absenceCauses)
	}
	return &broadcasts[0], nil
}

// listBroadcasts returns the newest broadcasts up to highestEpoch (0 for no limit), newest first. A shard that
// cannot answer is an error, since a shorter list would hide recordings.
func (a *archive) listBroadcasts(ctx context.Context, highestEpoch uint32) ([]history.BroadcastInfo, error) {
	request := history.IndexRequest{Stream: a.stream, LowestEpoch: a.lowestEpoch, HighestEpoch: highestEpoch}
	answer := a.readParentIndex(ctx, request)
	if answer == nil {
		return a.listHallBroadcasts(ctx, highestEpoch)
	}
	for _, info := range answer.Broadcasts {
		if info.HasTimeline {
			a.timelineEpochs[info.Broadcast.Epoch] = true
		}
	}
	return slices.Clone(answer.Broadcasts), nil
}

// listHallBroadcasts is listBroadcasts without a parent.
func (a *archive) listHallBroadcasts(
	ctx context.Context, highestEpoch uint32,
) (broadcasts []history.BroadcastInfo, err error) {
	if len(a.shards) == 0 {
		return nil, errNoHall
	}
	for _, shard := range slices.Backward(a.shards) {
		if highestEpoch != 0 && highestEpoch < shard.firstEpoch || len(broadcasts) >= history.MaxListedBroadcasts {
			continue
		}
		listed, err := a.listShardBroadcasts(ctx, shard.halls, a.lowestEpoch, highestEpoch)
		if err != nil {
			return nil, err
		}
		broadcasts = append(broadcasts, listed...)
	}
	broadcasts = broadcasts[:min(len(broadcasts), history.MaxListedBroadcasts)]
	a.deriveDescriptions(ctx, broadcasts)
	return broadcasts, nil
}
