package gateway

import (
	"bufio"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxControlSize bounds the body of a record that is not a chunk.
	maxControlSize = 16 << 10
	// maxSkipsPerSecond, beyond the first wire.MaxPendingSegments, bounds the queries that a connection can cause.
	maxSkipsPerSecond = 4
)

// receiver reads one broadcaster's records, enforces its declaration, and forwards its chunks.
type receiver struct {
	session   *session
	source    *bufio.Reader
	startedAt time.Time

	clock                      wire.MediaClock
	liveBitrate, resendBitrate wire.BitrateLimiter
	resendSize                 int // of the requested segment so far
	skippedCount               int

	chunk     segment.Chunk
	forwarded forwardedChunk
}

// readRecords returns an error only for a violation of the protocol.
func (r *receiver) readRecords() (isEnded bool, err error) {
	frames := wire.NewFrameReader(r.source)
	maxChunkSize := r.liveBitrate.GetMaxChunkSize()
	for {
		header, err := r.source.Peek(wire.FrameHeaderSize)
		if err != nil {
			return false, nil
		}
		frameType, size, err := wire.ParseFrameHeader(header)
		if err != nil {
			return false, err
		}
		limit := maxControlSize
		if frameType == wire.TypeIngestChunk {
			limit = maxChunkSize
		}
		if size > limit {
			return false, fmt.Errorf("record of type %d has %d bytes, limit %d for the declared bitrates", frameType, size, limit)
		}
		frame, err := frames.ReadFrame()
		if err != nil {
			return false, nil
		}
		if frame.Type == wire.TypeIngestEnd {
			return true, nil
		}
		if err := r.handleRecord(frame, time.Now()); err != nil {
			return false, err
		}
	}
}

func (r *receiver) handleRecord(frame wire.Frame, now time.Time) error {
	s := r.session
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return nil
	}
	switch frame.Type {
	case wire.TypeIngestChunk:
		s.heardAt = now
		s.receivedCount++
		return r.handleChunkLocked(frame, now)
	case wire.TypeIngestPending:
		s.heardAt = now
		return r.handlePendingLocked(frame, now)
	}
	return nil
}

func (r *receiver) handlePendingLocked(frame wire.Frame, now time.Time) error {
	s := r.session
	pending, err := wire.ParseIngestPending(frame)
	if err != nil {
		return err
	}
	limit := wire.MaxPendingSegments + int(maxSkipsPerSecond*now.Sub(r.startedAt).Seconds())
	for index := range pending.Skipped.All {
		if r.skippedCount++; r.skippedCount > limit {
			return fmt.Errorf("pending records name more than %d skipped segments on one connection", limit)
		}
		s.tracker.addSkipped(index)
		s.signal()
	}
	for index := range pending.Abandoned.All {
		s.tracker.removeSegment(index)
	}
	return nil
}

func (r *receiver) handleChunkLocked(frame wire.Frame, now time.Time) error {
	s, chunk := r.session, &r.chunk
	prefix, encoded, err := wire.ParseIngestChunk(frame, chunk)
	if err == nil {
		err = chunk.Validate(len(s.broadcast.Renditions))
	}
	if err != nil {
		return err
	}
	r.forwarded = forwardedChunk{prefix: wire.ChunkPrefix{ID: s.id, Age: prefix.Age}, encoded: encoded, endsSegment: chunk.EndsSegment()}
	if prefix.Requested {
		return r.forwardRequestedLocked(now)
	}
	if err := r.liveBitrate.Charge(chunk); err != nil {
		return err
	}
	isLive, err := r.clock.Charge(chunk, now)
	if err != nil {
		return err
	}
	var liveUntil time.Time
	if isLive {
		s.forwardLocked(&r.forwarded, [hallCount]bool{})
		liveUntil = now.Add(wire.IngestLiveWindow - prefix.Age)
	}
	if chunk.EndsSegment() {
		s.tracker.addForwarded(chunk.Anchor.Index, now, liveUntil)
	}
	return nil
}

// forwardRequestedLocked forwards a chunk to the halls that lack its segment. It drops
// one that is not, or no longer, requested, so requests bound the rate of resends.
func (r *receiver) forwardRequestedLocked(now time.Time) error {
	s, chunk := r.session, &r.chunk
	pending := s.tracker.findSegment(chunk.Anchor.Index)
	if pending == nil || pending.resend == resendNone || chunk.Offset != pending.resendOffset {
		return nil
	}
	pending.resendOffset += chunk.Duration
	// Requested segments need not be consecutive, so each has its own burst allowance.
	if chunk.Offset == 0 {
		r.resendBitrate, r.resendSize = wire.NewBitrateLimiter(s.broadcast.Renditions), 0
	}
	if err := r.resendBitrate.Charge(chunk); err != nil {
		return err
	}
	var isStored [hallCount]bool
	for hall, report := range pending.reports {
		isStored[hall] = report.state == reportStored
	}
	// A request is budgeted as one second of the declared bitrate, but its answer can hold over ten.
	rate, previousSize := float64(s.broadcast.SumBitrates())/8, r.resendSize
	for _, part := range chunk.Parts {
		r.resendSize += len(part)
	}
	if excessSize := float64(r.resendSize) - max(float64(previousSize), rate); excessSize > 0 {
		s.resendAt = s.resendAt.Add(time.Duration(excessSize / rate * float64(minResendInterval)))
	}
	r.forwarded.prefix.Backfill = pending.resend == resendBackfill
	s.forwardLocked(&r.forwarded, isStored)
	if chunk.EndsSegment() {
		s.tracker.addForwarded(chunk.Anchor.Index, now, time.Time{})
	}
	return nil
}
