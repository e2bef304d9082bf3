package broadcasting

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

const (
	// maxLiveBacklog of the media that has waited for an epoch is shown. Anything older is only stored.
	maxLiveBacklog = 2 * time.Second
	// MaxBacklog leaves a third of the publisher's default resend buffer for the media that follows.
	MaxBacklog     = time.Minute
	maxBacklogSize = 32 << 20
)

// getFirstSegment returns the chunks that the backlog has of its first segment.
func (m *Machine) getFirstSegment() (chunks []media.Chunk, isComplete bool) {
	index := slices.IndexFunc(m.backlog, func(chunk media.Chunk) bool { return chunk.EndsSegment() })
	if index < 0 {
		return m.backlog, false
	}
	return m.backlog[:index+1], true
}

// IsBlocked reports whether a chunk waits for an epoch that only the cluster or the passing of time can bring.
func (m *Machine) IsBlocked() bool {
	if m.publisher == nil {
		return m.isOpening
	}
	_, isComplete := m.getFirstSegment()
	canBeSent := m.isInputEnded || (m.takeover == nil && (isComplete || m.next != nil))
	return m.sentCount < len(m.backlog) && canBeSent
}

// CountBacklogSegments returns the number of complete segments that no epoch has taken.
func (m *Machine) CountBacklogSegments() (count int64) {
	for index := range m.backlog {
		if m.backlog[index].EndsSegment() {
			count++
		}
	}
	return count
}

// GetBacklogDuration returns the media from the start of the oldest segment that is not sent whole.
func (m *Machine) GetBacklogDuration() time.Duration {
	if len(m.backlog) == 0 {
		return 0
	}
	return m.backlog[len(m.backlog)-1].GetEndTime() - m.backlog[0].StartTime
}

// GetDroppedDuration returns the media that TrimBacklog has dropped.
func (m *Machine) GetDroppedDuration() time.Duration { return m.droppedDuration }

// countStoredOnlySegments returns how many segments of the backlog start over maxLiveBacklog before its end.
func (m *Machine) countStoredOnlySegments() (count uint64) {
	liveStart := m.backlog[len(m.backlog)-1].GetEndTime() - maxLiveBacklog
	for index := range m.backlog {
		if chunk := &m.backlog[index]; chunk.Offset == 0 && chunk.StartTime < liveStart {
			count++
		}
	}
	return count
}

func (m *Machine) exceedsBacklogLimit() bool {
	size := 0
	for index := range m.backlog {
		size += m.backlog[index].GetSize()
	}
	return m.GetBacklogDuration() > MaxBacklog || size > maxBacklogSize
}

// IsBacklogFull reports whether more media waits for an epoch than is kept. A broadcast whose storage is not
// confirmed starts at its admission, so that a queue of encoders costs neither memory nor resends.
func (m *Machine) IsBacklogFull() bool {
	if m.GetBacklogDuration() <= maxLiveBacklog || !m.IsBlocked() {
		return false
	}
	return (m.isOpening && !m.config.ConfirmsStorage) || m.exceedsBacklogLimit()
}

// TrimBacklog drops the oldest segments of a full backlog. It follows each chunk, unless the input waits.
func (m *Machine) TrimBacklog() {
	for m.IsBacklogFull() {
		first, _ := m.getFirstSegment()
		m.droppedDuration += first[len(first)-1].GetEndTime() - first[0].StartTime
		m.backlog, m.current.splitChunks = slices.Delete(m.backlog, 0, len(first)), nil
	}
}
