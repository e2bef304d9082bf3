package state

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	maxTerminationCount = 1024 // every node holds these in its view
	maxSaleCount        = 10_000
	maxExpectedViewers  = 1_000_000_000
	saleRetention       = 24 * time.Hour
)

// MaxStreamCount is the number of stream records above which the leader forgets idle ones.
const MaxStreamCount = 100_000

// findStream returns the record of a stream, or else one that covers every epoch that it can have had.
func (s *State) findStream(name string) (stream Stream, found bool) {
	if stream, found = s.Streams[name]; !found {
		stream.Epoch = s.EpochFloor
	}
	return stream, found
}

// CanForgetStream reports whether a stream has a record that is not revoked, has no open show, and whose latest grant is too old to be in a queue.
func (s *State) CanForgetStream(name string) bool {
	stream, found := s.Streams[name]
	_, hasShow := s.Shows[name]
	return found && !hasShow && stream.RevokedAt == 0 && s.OpenCount-stream.OpenNumber >= MaxStreamCount/2
}

func (s *State) forgetStreams(names []string) {
	for _, name := range names {
		if s.CanForgetStream(name) {
			s.EpochFloor = max(s.EpochFloor, s.Streams[name].Epoch)
			delete(s.Streams, name)
			s.streamLog.add(name)
		}
	}
}

// IsRevoked reports whether the stream refuses a publish token that was issued at issuedAt, in Unix seconds.
func (s Stream) IsRevoked(issuedAt int64) bool {
	return s.RevokedAt != 0 && (issuedAt <= s.RevokedAt || issuedAt == s.RevokedIssueTime || issuedAt == s.EarlierRevokedIssueTime)
}

func (s *State) openStream(open Open) (uint32, error) {
	stream, _ := s.findStream(open.Stream)
	switch err := segment.ValidateStreamName(open.Stream); {
	case err != nil:
		return 0, fmt.Errorf("%w: %w", ErrInvalid, err)
	case stream.IsRevoked(open.TokenIssuedAt):
		return 0, topology.ErrRevoked
	case s.CheckAdoption() != nil:
		return 0, s.CheckAdoption()
	case max(stream.Epoch, s.InheritedEpochBound) == math.MaxUint32:
		return 0, fmt.Errorf("%w: stream %q has used all epochs", ErrInvalid, open.Stream)
	}
	s.OpenCount++
	s.HasEpochRanges = s.HasEpochRanges || open.EpochCount > 0
	firstEpoch := s.selectNextEpoch(open.Stream, stream.Epoch)
	stream.UnusedCount = s.limitEpochCount(open.Stream, firstEpoch, open.EpochCount) - 1
	stream.Epoch, stream.OpenNumber = firstEpoch+stream.UnusedCount, s.OpenCount
	stream.TokenIssuedAt = max(stream.TokenIssuedAt, open.TokenIssuedAt)
	if open.NamesShow && stream.Show == 0 {
		stream.Show = firstEpoch
	}
	s.setStream(open.Stream, stream)
	s.raiseEpochBound(stream.Epoch)
	return firstEpoch, nil
}

// GetGrantedShow returns the show of a stream's next grant. That follows an operator's end at once, before the
// EventEnded that advances Stream.Show.
func (s *State) GetGrantedShow(name string) uint32 {
	if show := s.Streams[name].Show; show != 0 {
		return max(show, s.Terminated[name].Epoch+1)
	}
	return 0
}

// GetUsedEpoch returns epoch, or for the bound up to which an operator's end has fenced, the last one that the stream had.
func (s *State) GetUsedEpoch(name string, epoch uint32) uint32 {
	if used := s.Streams[name].UsedEpoch; used != 0 && epoch == s.InheritedEpochBound {
		return used
	} else if stream := s.Streams[name]; epoch == stream.Epoch {
		return stream.GetLatestEpoch()
	}
	return epoch
}

func (s *State) endStream(end End) (uint32, error) {
	if err := segment.ValidateStreamName(end.Stream); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	stream, found := s.findStream(end.Stream)
	if !found && end.RevokeAt == 0 {
		return 0, fmt.Errorf("%w: stream %q", ErrNotFound, end.Stream)
	}
	if stream.Epoch < s.InheritedEpochBound && s.HasVersion(Version3) {
		stream.UsedEpoch, stream.UnusedCount = stream.GetLatestEpoch(), 0
	}
	stream.Epoch = max(stream.Epoch, s.InheritedEpochBound)
	if end.RevokeAt != 0 {
		s.revokeTokens(&stream, end.RevokeAt)
	}
	if stream.RevokedAt != 0 && s.IsUpgraded() {
		stream.RevokedEpoch = stream.Epoch
	}
	s.setStream(end.Stream, stream)
	if end.RevokeAt != 0 || s.IsUpgraded() {
		s.appendCheckpointChange(checkpointChange{stream: end.Stream, endedEpoch: stream.Epoch})
	}
	if stream.Epoch > s.Terminated[end.Stream].Epoch {
		s.recordChange(change{kind: changedTermination, name: end.Stream})
		s.Terminated[end.Stream] = Termination{Epoch: stream.Epoch, Revision: s.Revision}
	}
	if len(s.Terminated) > maxTerminationCount {
		oldest, oldestRevision := "", uint64(math.MaxUint64)
		for name, termination := range s.Terminated {
			if termination.Revision < oldestRevision {
				oldest, oldestRevision = name, termination.Revision
			}
		}
		delete(s.Terminated, oldest)
		s.streamLog.add(oldest)
		s.recordChange(change{kind: changedTermination, name: oldest})
	}
	return stream.Epoch, nil
}

func (s *State) addSale(addition SaleAddition) error {
	sale := addition.Sale
	switch err := segment.ValidateStreamName(sale.Stream); {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	case sale.ID == "" || len(sale.ID) > maxTextLength:
		return fmt.Errorf("%w: id has %d bytes, expected 1 to %d", ErrInvalid, len(sale.ID), maxTextLength)
	case sale.Opens.IsZero() || !sale.Ends.After(sale.Opens):
		return fmt.Errorf("%w: opens (%s) is required and must be before ends (%s)", ErrInvalid,
			sale.Opens.Format(time.RFC3339), sale.Ends.Format(time.RFC3339))
	case sale.ExpectedViewers < 1 || sale.ExpectedViewers > maxExpectedViewers:
		return fmt.Errorf("%w: expected_viewers %d is outside 1 to %d", ErrInvalid, sale.ExpectedViewers, maxExpectedViewers)
	case len(sale.Bitrates) > segment.MaxRenditions || len(sale.Bitrates) > 0 && (slices.Min(sale.Bitrates) == 0 || slices.Max(sale.Bitrates) > segment.MaxBitrate):
		return fmt.Errorf("%w: bitrates must list at most %d values from 1 to %d bit/s", ErrInvalid, segment.MaxRenditions, segment.MaxBitrate)
	}
	maps.DeleteFunc(s.Sales, func(_ string, old Sale) bool { return addition.Now.Sub(old.Ends) > saleRetention })
	if _, found := s.Sales[sale.ID]; !found && len(s.Sales) >= maxSaleCount {
		return fmt.Errorf("%w: the calendar already has %d sales", ErrConflict, maxSaleCount)
	}
	s.Sales[sale.ID] = sale
	s.appendCheckpointChange(checkpointChange{isSales: true})
	return nil
}

func (s *State) removeSale(id string) error {
	if _, found := s.Sales[id]; !found {
		return fmt.Errorf("%w: sale %q", ErrNotFound, id)
	}
	delete(s.Sales, id)
	s.appendCheckpointChange(checkpointChange{isSales: true})
	return nil
}
