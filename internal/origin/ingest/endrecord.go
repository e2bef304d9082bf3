package ingest

import (
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// handleEndLocked applies a Close with Ended, and answers it once the end is durable.
func (h *Hall) handleEndLocked(closed *attachment, request wire.Close) {
	stream, epoch := closed.stream, closed.broadcast.Epoch
	switch {
	case closed.state == attachmentOpening:
		h.detachLocked(closed, true, closeRequested)
		closed.sendEndResult(false)
		return
	case closed.state == attachmentStopped:
		isFenced := epoch < stream.lowestEpoch
		closed.sendEndResult(isFenced)
		return
	case closed.state == attachmentAccepted && request.LastUnacked.Epoch() == epoch:
		h.announceLocked(stream, request.LastUnacked)
		h.appendLocked(stream, history.EncodeUnacked(stream.name, request.LastUnacked, request.Unacked), func(error) {})
	}
	isRepeat := closed.state == attachmentStandby && closed.followsItsEnd()
	stream.ending = append(stream.ending, closed)
	h.detachLocked(closed, true, closeRequested)
	if isRepeat { // the first append may have failed
		h.storeEndLocked(stream, epoch)
	}
	stream.dismissEnds()
}

// storeEndLocked appends the end of epoch, and answers stream.ending when that is durable.
func (h *Hall) storeEndLocked(stream *streamState, epoch uint32) {
	ending := stream.ending
	stream.ending = nil
	finishLocked := func(isStored bool) {
		if stream.unsyncedEndEpoch == epoch {
			stream.unsyncedEndEpoch = 0
		}
		for _, closed := range ending {
			closed.sendEndResult(isStored)
		}
	}
	h.appendLocked(stream, history.EncodeMarker(stream.name, epoch, history.EndIndex), func(err error) {
		if err != nil {
			finishLocked(false)
			return
		}
		h.options.Store.ReadIndex(func(index Index) {
			report, hasUnacked := h.readRecording(index, stream.name, epoch)
			h.mutex.Lock()
			defer h.mutex.Unlock()
			if hasUnacked {
				h.recordings.update(report, h.options.Now())
			}
			finishLocked(true)
		})
	})
}

// dismissEnds answers the ends that need no record, unless one still depends on a takeover that is on standby.
func (s *streamState) dismissEnds() {
	if s.hasDeferredEnd {
		return
	}
	for _, closed := range s.ending {
		closed.sendEndResult(true)
	}
	s.ending = nil
}

// isEndUnsynced reports whether the stream has ended for its viewers, and a power loss could still undo that.
func (s *streamState) isEndUnsynced() bool {
	return s.State == wire.StateEnded && s.unsyncedEndEpoch == s.Broadcast.Epoch
}

// isReportedInterrupted also holds while the end of a resume that sent nothing else is unsynced. That is no recovery.
func (s *streamState) isReportedInterrupted() bool {
	return s.State == wire.StateInterrupted || s.isEndUnsynced() && s.lacksInput
}

func (a *attachment) sendEndResult(isStored bool) {
	a.gateway.conn.Send(wire.EndResult{ID: a.id, IsStored: isStored})
}
