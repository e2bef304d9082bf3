package broadcasting

import (
	"slices"
	"time"
)

// takeoverReadTime is how long an input is read, without pacing, after a takeover. An encoder that stopped before the
// takeover gets no error, and its last media may still be unread, since input is deferred and paced.
const takeoverReadTime = 300 * time.Millisecond

// takeover holds back the chunks of a superseded show, until it is known whether its input had ended.
type takeover struct {
	err          error
	noticedAt    time.Time
	earlierCount int // chunks that the backlog had by then
}

// checkTakeover returns why the show is off the air, unless input may be of an encoder that had stopped by then.
func (m *Machine) checkTakeover(now time.Time, input *Input) error {
	if m.publisher == nil {
		return nil
	}
	if m.takeover == nil {
		status := m.publisher.GetStatus()
		if !status.IsStoring {
			return status.Err
		}
		m.takeover = &takeover{err: status.Err, noticedAt: now, earlierCount: len(m.backlog)}
	}
	learnsOfLoss := m.config.ConfirmsStorage || m.config.IsRecorded
	isStillSending := input.PackagedAt.Sub(m.takeover.noticedAt) > takeoverReadTime || m.exceedsBacklogLimit()
	if learnsOfLoss || (isStillSending && !input.IsFlushed) {
		m.backlog = slices.Delete(m.backlog, m.takeover.earlierCount, len(m.backlog))
		return m.takeover.err
	}
	return nil
}

// GetTakeoverError returns the error of a takeover that a chunk has followed, or nil.
func (m *Machine) GetTakeoverError() error {
	if m.takeover == nil {
		return nil
	}
	return m.takeover.err
}
