package history

import (
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
)

func (s *session) listBroadcasts(request listRequest) (Listing, error) {
	listing := Listing{CaughtUp: s.HasCaughtUp()}
	if !listing.CaughtUp {
		listing.CachedPeerID = s.GetComparedPeerID()
	}
	listing.MayLackRecords = s.MayLackRecords()
	if completeness := s.getCompleteness(store.HashStream(request.Stream)); completeness != Complete {
		s.Archive.RequestStream(request.Stream)
		if completeness == Rebuilding {
			return listing, errRebuilding
		}
		listing.MayLackRecords = true
	}
	if view := s.GetView(); view != nil {
		for _, assignment := range view.GetShardTable().ListAssignments(request.Stream)[1:] {
			listing.ShardEpochs = append(listing.ShardEpochs, assignment.FirstEpoch)
		}
	}
	stream, lowestEpoch := store.HashStream(request.Stream), max(request.LowestEpoch, 1)
	lowestShow := uint32(0) // with LatestShow, of the listed broadcasts
	if request.LowestEpoch == LatestShow {
		lowestEpoch, lowestShow = 1, LatestShow
	}
	for epoch := request.HighestEpoch; epoch > 0 && len(listing.Broadcasts) < MaxListedBroadcasts; epoch-- {
		if err := s.Pacer.Wait(s.ctx, s.class, 3*operationSize); err != nil { // the index, the description and the first header
			return listing, err
		}
		highest, found, err := s.records.FindFloor(NewKey(stream, epoch, DescriptionIndex))
		if epoch = segment.Sequence(highest).Epoch(); !found || epoch < lowestEpoch {
			return listing, err
		}
		info, err := s.describeBroadcast(stream, epoch)
		if err != nil {
			return listing, err
		}
		key, isFound, err := FindTimelineKey(s.records, request.Stream, segment.NewSequence(epoch, MaxSegmentIndex))
		if err != nil {
			return listing, err
		}
		info.HasTimeline = isFound && segment.Sequence(key.Sequence).Epoch() == epoch
		s.Pacer.Charge(time.Now(), s.class, entrySize*info.SegmentCount)
		if info.SegmentCount == 0 {
			continue
		}
		if listing.Broadcasts = append(listing.Broadcasts, info); epoch < lowestShow && lowestShow != LatestShow {
			break
		}
		lowestShow = min(lowestShow, info.Show)
	}
	return listing, nil
}

func (s *session) describeBroadcast(stream store.StreamID, epoch uint32) (BroadcastInfo, error) {
	info := BroadcastInfo{Broadcast: segment.Broadcast{Epoch: epoch}}
	keys := store.Range{Stream: stream, First: NewKey(stream, epoch, 0).Sequence, Last: NewKey(stream, epoch, DescriptionIndex).Sequence}
	for listed, err := range s.records.IterateEntries(keys) {
		switch index := uint32(listed.Key.Sequence); {
		case err != nil:
		case index == EndIndex || index == TerminationIndex:
			info.Ended = true
		case index == ShowIndex && listed.HasDigest():
			info.Show = uint32(listed.Digest)
		case index == DescriptionIndex:
			err = s.readInto(&info, listed)
		case listed.State != store.Expired && index <= MaxSegmentIndex:
			if info.SegmentCount == 0 {
				info.FirstIndex, err = index, s.readInto(&info, listed)
			}
			info.SegmentCount, info.LastIndex = info.SegmentCount+1, index
		}
		if err != nil {
			return info, err
		}
	}
	return info, nil
}

// readInto sets the description or the start time of info from a record, if that is readable.
func (s *session) readInto(info *BroadcastInfo, listed store.Entry) error {
	record, _, err := s.readRecord(listed, HeadersOnly)
	if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrExpired) {
		return nil
	} else if err != nil {
		return err
	}
	if uint32(record.Sequence) == DescriptionIndex {
		var show uint32
		info.Broadcast, show, err = DecodeDescription(record)
		info.Show = max(info.Show, show)
		return err
	}
	set, _, err := decodeSegment(record)
	if len(set) > 0 && !set[0].CaptureTime.After(segment.MaxCaptureTime) { // release 547cd82 stores times that JSON cannot encode
		info.StartTime = set[0].CaptureTime
	}
	return err
}
