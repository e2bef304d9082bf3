package publishing

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// earlierTimeout is as long as a segment of a running epoch can stay unacknowledged.
const earlierTimeout = wire.MaxPendingSegments * segment.FullDuration

// earlierEpoch holds the segments that were unacknowledged when a change of ladder fenced their epoch, as they are
// while a hall is down. Later epochs' connections ask what has become of them.
type earlierEpoch struct {
	epoch     uint32
	indexes   []uint32 // ascending
	expiresAt time.Duration
}

// take removes indexes, and returns those that e had.
func (e *earlierEpoch) take(indexes wire.IndexRanges) (taken wire.IndexRanges) {
	for index := range indexes.All {
		if position, isFound := slices.BinarySearch(e.indexes, index); isFound {
			e.indexes = slices.Delete(e.indexes, position, position+1)
			taken.Add(index)
		}
	}
	return taken
}

func (e *earlierEpoch) getRanges() (ranges wire.IndexRanges) {
	for _, index := range e.indexes {
		ranges.Add(index)
	}
	return ranges
}

func (s *Show) addEarlier(previous *epoch) {
	earlier := &earlierEpoch{epoch: previous.GetEpoch(), expiresAt: s.switchedAt + earlierTimeout}
	for _, buffered := range previous.buffer.segments {
		earlier.indexes = append(earlier.indexes, buffered.index)
	}
	if len(earlier.indexes) > 0 {
		s.earlier = append(s.earlier, earlier)
	}
}

func (s *Show) countEarlier() (count int) {
	for _, earlier := range s.earlier {
		count += len(earlier.indexes)
	}
	return count
}

// expireEarlier gives up the oldest epochs that exceed earlierTimeout or the protocol's limits.
func (s *Show) expireEarlier(now time.Duration) {
	for len(s.earlier) > 0 {
		oldest := s.earlier[0]
		isOverLimit := len(s.earlier) > wire.MaxEarlierEpochs || s.countEarlier() > wire.MaxPendingSegments
		if now < oldest.expiresAt && !isOverLimit {
			return
		}
		s.earlier = s.earlier[1:]
		s.observer.OnLoss(s.GetRelay(), oldest.epoch, oldest.getRanges())
	}
}

// appendEarlierPending names the earlier epochs once on each connection of the epoch that is on air.
func (s *Show) appendEarlierPending(connection *Connection, output []byte) []byte {
	isOnAir := connection == s.current.current && s.previous == nil
	if !isOnAir || connection.isClosed || connection.hasNamedEarlier {
		return output
	}
	connection.hasNamedEarlier = true
	for _, earlier := range s.earlier {
		output = wire.IngestEarlierPending{Epoch: earlier.epoch, Indexes: earlier.getRanges()}.AppendFrame(output)
	}
	return output
}

func (s *Show) applyEarlierStatus(connection *Connection, frame wire.Frame) error {
	status, err := wire.ParseIngestEarlierStatus(frame)
	position := slices.IndexFunc(s.earlier, func(e *earlierEpoch) bool { return e.epoch == status.Epoch })
	if err != nil || position < 0 {
		return err
	}
	earlier := s.earlier[position]
	acked, lost := earlier.take(status.Acked), earlier.take(status.Lost)
	if len(earlier.indexes) == 0 {
		s.earlier = slices.Delete(s.earlier, position, position+1)
	}
	if len(acked) > 0 {
		s.observer.OnAck(connection.Relay, status.Epoch, acked)
	}
	if len(lost) > 0 {
		s.observer.OnLoss(connection.Relay, status.Epoch, lost)
	}
	return nil
}
