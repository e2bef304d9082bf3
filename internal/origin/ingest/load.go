package ingest

import (
	"math"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// maxLoadingCount bounds the index reads that new broadcasts can have waiting. Resumes are bounded by their admission.
const maxLoadingCount = 4096

// endSearchDepth epochs cover those whose grants were issued before the directory had heard of a show's end.
const endSearchDepth = 3

// maxEmptyEpochCount bounds the index reads of findLastSequence.
const maxEmptyEpochCount = 64

// storedSummary is what a hall needs to know of a stream's stored records.
type storedSummary struct {
	lowestEpoch uint32
	endedEpoch  uint32           // the highest of the last endSearchDepth epochs that has an end marker, or 0
	recent      []store.Range    // the last segments of the highest epoch
	last        segment.Sequence // see findLastSequence
}

// startLoadLocked reads the summary of stream, and then answers the opens that wait for it. Records that repair
// stores meanwhile reach stream through ApplyRepairedRecord.
func (h *Hall) startLoadLocked(stream *streamState) {
	h.loadingCount++
	if h.options.ReadPeerRecent == nil {
		h.startIndexRead(stream, nil)
	} else {
		h.options.ReadPeerRecent(stream.id, func(peerRecent []store.Range) { h.startIndexRead(stream, peerRecent) })
	}
}

// startIndexRead continues startLoadLocked, with or without the mutex.
func (h *Hall) startIndexRead(stream *streamState, peerRecent []store.Range) {
	h.options.Store.ReadIndex(func(index Index) {
		summary, err := readSummary(index, stream.id)
		if err != nil {
			return
		}
		h.loadRecording(index, stream.name, summary.endedEpoch)
		stored := h.readTimeline(index, stream, summary)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.loadingCount--
		stream.storedTimeline, stream.lastStored = stored, max(stream.lastStored, summary.last)
		stream.isLoaded, stream.lowestEpoch = true, max(stream.lowestEpoch, summary.lowestEpoch)
		stream.endedEpoch = max(stream.endedEpoch, summary.endedEpoch)
		for _, keys := range peerRecent {
			stream.filter.recordDigest(segment.Sequence(keys.First), keys.Digest)
		}
		for _, keys := range summary.recent {
			stream.recordStored(segment.Sequence(keys.First), keys.Digest)
		}
		opening := stream.opening
		stream.opening = nil
		for _, opened := range opening {
			h.decideOpenLocked(opened)
		}
	})
}

func readSummary(index Index, stream store.StreamID) (summary storedSummary, err error) {
	highest, isFound, err := index.FindFloor(store.Key{Stream: stream, Sequence: math.MaxUint64})
	if !isFound || err != nil {
		return summary, err
	}
	epoch := segment.Sequence(highest).Epoch()
	terminations, err := index.List(history.NewKey(stream, epoch, history.TerminationIndex).Range(), 1)
	summary.lowestEpoch = epoch + uint32(len(terminations))
	if err != nil {
		return summary, err
	}
	if summary.endedEpoch, err = findEndMarker(index, stream, epoch); err != nil {
		return summary, err
	}
	// Every epoch of a grant that names an ended show has the corrected ID, however far back that end is.
	corrections, err := index.List(history.NewKey(stream, epoch, history.ShowIndex).Range(), 1)
	if err != nil {
		return summary, err
	} else if len(corrections) > 0 && corrections[0].HasDigest() {
		summary.endedEpoch = max(summary.endedEpoch, uint32(corrections[0].Digest)-1)
	}
	if summary.last, err = findLastSequence(index, stream); err != nil {
		return summary, err
	}
	// Lower epochs are fenced, so their segments are never compared.
	summary.recent, err = history.ListRecentSegments(index, stream)
	return summary, err
}

// findEndMarker returns storedSummary.endedEpoch.
func findEndMarker(index Index, stream store.StreamID, highestEpoch uint32) (uint32, error) {
	epoch := highestEpoch
	for range endSearchDepth {
		sequence, isFound, err := index.FindFloor(history.NewKey(stream, epoch, history.EndIndex))
		last := segment.Sequence(sequence)
		switch {
		case !isFound || err != nil:
			return 0, err
		case last.Index() == history.EndIndex || last.Index() == history.TerminationIndex:
			return last.Epoch(), nil
		case last.Epoch() < epoch: // epoch has only its description
			epoch = last.Epoch()
		case epoch > 0:
			epoch--
		}
	}
	return 0, nil
}

// findLastSequence returns the stream's last stored segment, or 0. After maxEmptyEpochCount epochs without one, it
// returns an upper bound.
func findLastSequence(index Index, stream store.StreamID) (segment.Sequence, error) {
	epoch := ^uint32(0)
	for range maxEmptyEpochCount {
		floor, isFound, err := index.FindFloor(history.NewKey(stream, epoch, history.MaxSegmentIndex))
		last := segment.Sequence(floor)
		if !isFound || err != nil {
			return 0, err
		} else if last.Index() <= history.MaxSegmentIndex {
			return last, nil
		}
		epoch = last.Epoch()
	}
	return segment.NewSequence(epoch, history.MaxSegmentIndex), nil
}
