package forwarding

import (
	"cmp"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// maxControlSize bounds the body of a record that is not a chunk.
	maxControlSize = 16 << 10
	// maxSkipsPerSecond, beyond the first wire.MaxPendingSegments, bounds the queries that a connection can cause.
	maxSkipsPerSecond = 4
	// Records that no bitrate limit covers may have overheadRate bytes per second, plus padding or the answers to
	// requests that have lapsed.
	// Each counts as at least minOverheadSize bytes.
	overheadRate    = 32 << 10
	overheadBurst   = 256 << 10
	minOverheadSize = 64
	// maxForwardLag stops a stalled link from collecting a burst, while the other hall is reachable.
	maxForwardLag = time.Second
)

// receiver enforces one broadcaster's declaration, and forwards its chunks.
type receiver struct {
	session      *Session
	startedAt    time.Time
	maxChunkSize int

	clock                      wire.MediaClock
	liveBitrate, resendBitrate wire.BitrateLimiter
	resendSize                 int           // of the requested segment so far
	overhead                   *rate.Limiter // bytes; see overheadRate
	skippedCount               int
	meter                      inputMeter
	delay                      delayMeter
	uplink                     uplinkMeter
	lateAt                     time.Time // see recordLateInput
	isSkipping                 bool      // the rest of the present segment; see isBacklogLocked

	chunk     segment.Chunk
	forwarded forwardedChunk
}

func newReceiver(s *Session, now time.Time) *receiver {
	limiter := s.newBitrateLimiter()
	return &receiver{session: s, startedAt: now, maxChunkSize: limiter.GetMaxChunkSize(), clock: wire.NewMediaClock(now), liveBitrate: limiter, resendBitrate: limiter,
		overhead: rate.NewLimiter(rate.Limit(overheadRate+wire.IngestPaddingFactor*s.broadcast.SumBitrates()/8), overheadBurst+maxSkipsPerSecond*limiter.GetMaxChunkSize()),
		meter:    inputMeter{chunkAt: now, chunkDuration: segment.FullDuration, isStandby: s.isBackfill || s.ladder.Continues != 0 && !s.isResume}}
}

// CheckHeader reports whether the body of a record with this frame header may be read. If not, the session has failed.
func (s *Session) CheckHeader(header []byte) bool {
	frameType, size, err := wire.ParseFrameHeader(header)
	limit := maxControlSize
	if frameType == wire.TypeIngestChunk {
		limit = s.receiver.maxChunkSize
	}
	if size > limit {
		err = fmt.Errorf("record of type %d has %d bytes, limit %d for the declared bitrates", frameType, size, limit)
	}
	if err != nil {
		s.fail(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()})
	}
	return err == nil
}

// HandleFrame applies a record of the broadcaster. After an end record it returns true, and the driver calls Close.
func (s *Session) HandleFrame(now time.Time, frame wire.Frame) (isEnded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return false
	}
	var err error
	switch frame.Type {
	case wire.TypeIngestChunk:
		s.heardAt = now
		s.receivedCount++
		if s.hasPartDemandLocked() {
			s.wake()
		}
		err = s.receiver.handleChunkLocked(frame, now)
	case wire.TypeIngestPending:
		s.heardAt = now
		err = cmp.Or(s.receiver.handlePendingLocked(frame, now), s.receiver.chargeOverhead(now, len(frame.Body)))
	case wire.TypeIngestEnd:
		s.closeReason = closeFinished
		if s.broadcast.Format == segment.FormatFMP4 && !s.isBackfill {
			s.shard.gateway.recentEnds.addEnd(recordedEnd{s.stream, s.broadcast.Epoch, now})
		}
		return true
	case wire.TypeIngestPadding:
		s.receiver.delay.addPadding(now)
		err = s.receiver.chargeOverhead(now, len(frame.Body))
	default:
		err = s.receiver.chargeOverhead(now, len(frame.Body))
	}
	if err != nil {
		s.failLocked(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()})
	}
	return false
}

func (r *receiver) chargeOverhead(now time.Time, size int) error {
	if !r.overhead.AllowN(now, max(size, minOverheadSize)) {
		return fmt.Errorf("pending, unknown and unrequested records exceed the limit of %.0f bytes per second", r.overhead.Limit())
	}
	return nil
}

func (r *receiver) handlePendingLocked(frame wire.Frame, now time.Time) error {
	s := r.session
	pending, err := wire.ParseIngestPending(frame)
	if err != nil {
		return err
	}
	r.delay.addPending(now, len(pending.Skipped)+len(pending.Abandoned) == 0)
	limit := wire.MaxPendingSegments
	if !s.isBackfill {
		limit += int(maxSkipsPerSecond * now.Sub(r.startedAt).Seconds())
	}
	for index := range pending.Skipped.All {
		if r.skippedCount++; r.skippedCount > limit {
			return fmt.Errorf("pending records name more than %d skipped segments on one connection", limit)
		}
		s.tracker.addSkipped(index)
		r.recordLateInput(now)
		s.wake()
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
	if extraSize := len(frame.Body) - len(encoded); err == nil && (prefix.Requested || extraSize > minOverheadSize) {
		err = r.chargeOverhead(now, extraSize)
	}
	if err != nil {
		return err
	}
	if err := s.chunks.checkChunk(chunk, prefix.Requested); err != nil {
		return err
	}
	r.forwarded = forwardedChunk{prefix: wire.ChunkPrefix{ID: s.id, Age: prefix.Age}, encoded: encoded, endsSegment: chunk.EndsSegment()}
	if prefix.Requested {
		return r.forwardRequestedLocked(now)
	} else if s.isBackfill {
		return fmt.Errorf("a chunk of segment %d has requested = 0, expected 1 in a backfill", chunk.Anchor.Index)
	}
	if err := r.liveBitrate.Charge(chunk); err != nil {
		return err
	}
	isLive, err := r.clock.Charge(chunk, now)
	if err != nil {
		return err
	}
	r.measureDelay(now, chunk, prefix.Age)
	r.uplink.addLiveChunk(now, &r.delay)
	if prefix.Age+r.delay.delay > lateChunkAge {
		r.recordLateInput(now)
	}
	r.meter.addChunk(chunk, s.broadcast.Format, now)
	if s.cues.lastID != 0 {
		s.cues.readChunk(chunk.Parts[0])
	}
	r.forwarded.prefix.Age += r.delay.getTransitDelay()
	var liveUntil time.Time
	if isLive && !r.isBacklogLocked(chunk, prefix.Age+r.delay.delay) {
		s.writeTimelineLocked(now, chunk, prefix.Age)
		if err := s.forwardLiveLocked(chunk, &r.forwarded); err != nil {
			return err
		}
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
		return r.chargeOverhead(now, len(r.forwarded.encoded))
	}
	pending.resendOffset += chunk.Duration
	r.uplink.addRequestedChunk(now, pending.resendAt)
	// Requested segments need not be consecutive, so each has its own burst allowance.
	if chunk.Offset == 0 {
		r.resendBitrate, r.resendSize = s.newBitrateLimiter(), 0
	}
	if err := r.resendBitrate.Charge(chunk); err != nil {
		return err
	}
	var isStored [hallCount]bool
	for hall, report := range pending.reports {
		isStored[hall] = report.state == reportStored
	}
	// A request is budgeted as one second of the declared bitrate, but its answer can hold over ten.
	byteRate, previousSize := float64(s.broadcast.SumBitrates())/8, r.resendSize
	for _, part := range chunk.Parts {
		r.resendSize += len(part)
	}
	if excessSize := float64(r.resendSize) - max(float64(previousSize), byteRate); excessSize > 0 {
		s.resendAt = s.resendAt.Add(time.Duration(excessSize / byteRate * float64(minResendInterval)))
	}
	r.forwarded.prefix.Backfill = pending.resend == resendBackfill
	s.forwardLocked(&r.forwarded, isStored)
	if chunk.EndsSegment() {
		s.tracker.addForwarded(chunk.Anchor.Index, now, time.Time{})
	}
	return nil
}

// forwardedChunk is a chunk on its way to the halls. Links copy it when it is sent.
type forwardedChunk struct {
	prefix      wire.ChunkPrefix
	encoded     []byte
	endsSegment bool
}

// AppendFrame implements wire.Message.
func (c *forwardedChunk) AppendFrame(buffer []byte) []byte {
	return append(c.prefix.AppendPrefix(buffer, len(c.encoded)), c.encoded...)
}

// forwardLocked queues message on each hall's link, except where skip is set. It never blocks.
func (s *Session) forwardLocked(message *forwardedChunk, skip [hallCount]bool) {
	for hall, state := range s.halls {
		if state.conn == nil || skip[hall] || getLag(state.conn) > maxForwardLag && isReachable(s.halls[1-hall].conn) {
			continue
		}
		// Unless relays request parts, an origin can do nothing with a segment before its last chunk.
		if state.hasPartDemand && !message.prefix.Backfill {
			state.conn.Send(message)
		} else if message.endsSegment {
			state.conn.SendSpaced(message)
		} else {
			state.conn.SendDeferred(message)
		}
	}
}
