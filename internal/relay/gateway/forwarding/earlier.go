package forwarding

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// earlierEpoch tracks the segments that were unacknowledged when a change of ladder fenced their epoch. Nobody can
// resend them, so they are acknowledged only if repair copies them from one hall to the other.
type earlierEpoch struct {
	ackTracker
	epoch uint32
}

// takeLost returns the segments that both halls have lacked for longer than a write takes.
func (e *earlierEpoch) takeLost(now time.Time) (lost wire.IndexRanges) {
	mayHaveSegment := func(report hallReport) bool {
		return report.state != reportMissing || now.Sub(report.missingSince) < unrepairableDelay
	}
	e.segments = slices.DeleteFunc(e.segments, func(pending pendingSegment) bool {
		if slices.ContainsFunc(pending.reports[:], mayHaveSegment) {
			return false
		}
		lost.Add(pending.index)
		return true
	})
	return lost
}

func (s *Session) findEarlierLocked(epoch uint32) *earlierEpoch {
	for _, earlier := range s.earlier {
		if earlier.epoch == epoch {
			return earlier
		}
	}
	return nil
}

func (r *receiver) handleEarlierPendingLocked(frame wire.Frame) error {
	s := r.session
	pending, err := wire.ParseIngestEarlierPending(frame)
	switch {
	case err != nil:
		return err
	case pending.Epoch >= s.broadcast.Epoch || s.findEarlierLocked(pending.Epoch) != nil:
		return fmt.Errorf("earlier epoch %d is named twice, or is not below %d", pending.Epoch, s.broadcast.Epoch)
	case len(s.earlier) == wire.MaxEarlierEpochs:
		return fmt.Errorf("more than %d earlier epochs are named on one connection", wire.MaxEarlierEpochs)
	}
	earlier := &earlierEpoch{epoch: pending.Epoch}
	s.earlier = append(s.earlier, earlier)
	for index := range pending.Indexes.All {
		if r.earlierCount++; r.earlierCount > wire.MaxPendingSegments {
			return fmt.Errorf("more than %d segments of earlier epochs are named on one connection", wire.MaxPendingSegments)
		}
		earlier.addSkipped(index)
	}
	return nil
}

func (s *Session) handleEarlierAnswerLocked(now time.Time, hall int, answer wire.EarlierAnswer) {
	earlier := s.findEarlierLocked(answer.Epoch)
	if earlier == nil {
		return
	}
	if !answer.IsStored {
		earlier.recordMissing(hall, wire.Missing{First: answer.Index, Count: 1}, now)
	} else if _, err := earlier.recordStored(hall, answer.Index, answer.Digest); err != nil {
		s.failLocked(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()})
	}
}

// appendEarlierStatusLocked sends the queries that are due, and appends what the broadcaster has not been told yet.
func (s *Session) appendEarlierStatusLocked(buffer []byte, now time.Time) []byte {
	for _, earlier := range s.earlier {
		for hall, state := range s.halls {
			if !state.isReachable() {
				continue
			}
			for _, span := range earlier.takeQueries(hall, now) {
				state.conn.SendLazily(wire.EarlierQuery{ID: s.id, Epoch: earlier.epoch, First: span.First, Count: span.Count})
			}
		}
		status := wire.IngestEarlierStatus{Epoch: earlier.epoch, Lost: earlier.takeLost(now)}
		if status.Acked = earlier.takeReports().Acked; len(status.Acked)+len(status.Lost) > 0 {
			buffer = status.AppendFrame(buffer)
		}
	}
	return buffer
}
