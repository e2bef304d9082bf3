package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A reader holds one batch in memory, so a slow client never blocks an origin.
	payloadBatchSize = 4
	headerBatchSize  = 64
	// secondListingTimeout is how long a listing waits for the other hall once it has a complete one.
	secondListingTimeout = 500 * time.Millisecond
)

// absenceCauses ends the refusal of a recording that no hall has.
const absenceCauses = "is not stored: it was deleted, has expired or never existed"

var errNoHall = errors.New("no hall that has caught up with its peer answered")

// archive reads one stream from its halls, on behalf of one request.
type archive struct {
	stream string
	shards []storedShard // by ascending firstEpoch; empty while the relay has no view
	reads  *readLimiter
	// awaitSiteLink is Server.awaitSiteLink.
	awaitSiteLink func(ctx context.Context, key segmentKey, wireSize int) error
	// readParentIndex is Server.readParentIndex.
	readParentIndex func(context.Context, history.IndexRequest) *history.IndexAnswer

	lowestEpoch uint32 // a listing may leave out the epochs below it
	payloadSize int    // of the last payload that was read, or 0
	// timelineEpochs are those that a hall has listed with history.BroadcastInfo.HasTimeline.
	timelineEpochs map[uint32]bool
}

// listShardBroadcasts returns the union of the halls' newest broadcasts up to highestEpoch (0 for no limit), newest first.
// It may leave out those below lowestEpoch.
func (a *archive) listShardBroadcasts(
	ctx context.Context, halls []hall, lowestEpoch, highestEpoch uint32,
) ([]history.BroadcastInfo, error) {
	type answer struct {
		history.Listing
		err error
	}
	answers := make(chan answer, len(halls))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, h := range halls {
		go func() {
			listing, err := h.listBroadcasts(ctx, a.stream, lowestEpoch, highestEpoch)
			answers <- answer{listing, err}
		}()
	}
	byEpoch, failure, answerCount := map[uint32]history.BroadcastInfo{}, errNoHall, 0
	for range halls {
		next := <-answers
		if next.err != nil {
			continue
		}
		if err := a.checkShardTable(next.ShardEpochs, highestEpoch); err != nil {
			return nil, err
		}
		for _, info := range next.Broadcasts {
			byEpoch[info.Broadcast.Epoch] = mergeInfo(info, byEpoch[info.Broadcast.Epoch])
			if info.HasTimeline {
				a.timelineEpochs[info.Broadcast.Epoch] = true
			}
		}
		// Two halls that are both repairing still have every acknowledged segment between them.
		if answerCount++; answerCount == 2 || next.CaughtUp && !next.MayLackRecords {
			failure = nil
			defer time.AfterFunc(secondListingTimeout, cancel).Stop()
		}
	}
	broadcasts := slices.SortedFunc(maps.Values(byEpoch), func(a, b history.BroadcastInfo) int { return cmp.Compare(b.Broadcast.Epoch, a.Broadcast.Epoch) })
	return broadcasts[:min(len(broadcasts), history.MaxListedBroadcasts)], failure
}

// mergeInfo widens info by the other hall's, which may be the zero value.
func mergeInfo(info, other history.BroadcastInfo) history.BroadcastInfo {
	if other.SegmentCount == 0 {
		return info
	}
	if other.FirstIndex < info.FirstIndex {
		info.FirstIndex, info.StartTime = other.FirstIndex, other.StartTime
	}
	if len(info.Broadcast.Renditions) == 0 {
		info.Broadcast, info.Show = other.Broadcast, other.Show
	}
	info.HasTimeline = info.HasTimeline || other.HasTimeline
	info.LastIndex, info.SegmentCount, info.Ended = max(info.LastIndex, other.LastIndex), max(info.SegmentCount, other.SegmentCount), info.Ended || other.Ended
	return info
}

// readBatch returns the stored segments from first to last, in order. A segment is left out only if a hall
// vouches for its absence; if it may exist and no hall can deliver it, that is an error.
func (a *archive) readBatch(ctx context.Context, first, last segment.Sequence, renditions history.Renditions) ([]segment.Set, error) {
	sets := make([]segment.Set, last-first+1)
	isAbsent, isAnyGone := make([]bool, len(sets)), false
	if len(a.shards) == 0 {
		return nil, errNoHall
	}
	failure, hedgeDelay := errNoHall, payloadHedgeDelay
	if renditions == history.HeadersOnly {
		hedgeDelay = indexHedgeDelay
	}
	read := func(ctx context.Context, h hall) ([]history.Result, error) {
		return h.readSegments(ctx, a.stream, first, last, renditions)
	}
	for results, err := range askHalls(ctx, a.findShard(first.Epoch()), hedgeDelay, read) {
		if err != nil {
			failure = err
			continue
		}
		for _, result := range results {
			for sequence := max(result.First, first); sequence <= min(result.Last, last); sequence++ {
				switch result.Availability {
				case history.Present:
					sets[sequence-first] = result.Set
				case history.NotYet, history.Gone:
					isAbsent[sequence-first] = true
					isAnyGone = isAnyGone || result.Availability == history.Gone
				}
			}
		}
		if !slices.ContainsFunc(sets, func(set segment.Set) bool { return set == nil }) {
			return sets, nil
		}
	}
	for index, set := range sets {
		if set == nil && !isAbsent[index] {
			return nil, fmt.Errorf("segment %v of stream %q cannot be read: %w", first+segment.Sequence(index), a.stream, failure)
		}
	}
	if isAnyGone || failure != errNoHall {
		if err := a.checkStored(ctx, first.Epoch()); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(sets, func(set segment.Set) bool { return set == nil }), nil
}

// checkStored fails if nothing is left of epoch, or if an unreachable hall may hold more of it.
// Expired segments are skipped, but a deletion must not pass for the end of a download.
func (a *archive) checkStored(ctx context.Context, epoch uint32) error {
	_, err := a.findBroadcast(ctx, epoch)
	return err
}

// readRanges passes the selected rendition of each stored segment to handle, in order.
func (a *archive) readRanges(ctx context.Context, ranges []selection, withPayloads bool, handle func(*segment.Segment) error) error {
	for _, r := range ranges {
		if err := a.readRange(ctx, r, withPayloads, handle); err != nil {
			return err
		}
	}
	return nil
}

func (a *archive) readRange(ctx context.Context, r selection, withPayloads bool, handle func(*segment.Segment) error) error {
	for first, last := r.first, r.first; first <= r.last; first = last + 1 {
		batchSize, segmentSize, renditions := headerBatchSize, headerSize, history.HeadersOnly
		if withPayloads {
			segmentSize = cmp.Or(a.payloadSize, initialPayloadSize)
			batchSize, renditions = a.reads.getBatchSize(segmentSize), 1<<r.rendition
		}
		last = min(first+segment.Sequence(batchSize)-1, r.last)
		size := int(last-first+1) * segmentSize
		if withPayloads {
			if err := a.awaitSiteLink(ctx, segmentKey{a.stream, first, r.rendition},
				budget.GetWireSize(size)); err != nil {
				return err
			}
		}
		sets, err := a.reads.runRead(ctx, size, func() ([]segment.Set, error) {
			return a.readBatch(ctx, first, last, renditions)
		})
		if err != nil {
			return err
		}
		for _, set := range sets {
			if r.rendition >= len(set) {
				return newRefusal(wire.CodeNotFound, "segment %v has no rendition %d", set[0].Sequence, r.rendition)
			}
			a.payloadSize = cmp.Or(len(set[r.rendition].Payload), a.payloadSize)
			if err := handle(&set[r.rendition]); err != nil {
				return err
			}
		}
	}
	return nil
}
