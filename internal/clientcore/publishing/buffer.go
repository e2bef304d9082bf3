package publishing

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// catchUpWindow replaces wire.IngestLiveWindow after a longer outage. A gap is
// then unavoidable, and older segments would only delay the return to live.
const catchUpWindow = 1500 * time.Millisecond

// maxLiveLead is how far a connection's live media may be ahead of real time at the start of a segment. Its last chunk
// then starts within wire.IngestMaxLead, above which the gateway ends the broadcast.
const maxLiveLead = (wire.IngestMaxLead - segment.FullDuration) * 100 / (wire.ClockRateTolerance * 100)

type bufferedChunk struct {
	encoded         []byte // immutable
	duration        time.Duration
	chargedDuration time.Duration // see wire.GetChargedDuration
	captureEnd      time.Duration
}

type bufferedSegment struct {
	index      uint32
	chunks     []bufferedChunk // nil once expired; the segment can still be acknowledged
	duration   time.Duration
	captureEnd time.Duration // of the latest chunk
	isComplete bool
	isSkipped  bool // never send it live again: a hall has it, or it is too old
	isLive     bool // a hall has it
}

// resendBuffer holds a broadcast's unacknowledged segments, and decides what a
// connection sends next. It performs no I/O and reads no clock.
type resendBuffer struct {
	capacity time.Duration     // of unacknowledged media, whatever its age
	segments []bufferedSegment // ascending; only the last may be incomplete
	lost     wire.IndexRanges  // given up, and not yet reported to the application
}

// sendCursor is one connection's position in a resendBuffer. The zero value resends everything that is due.
type sendCursor struct {
	index      uint32 // of the next segment to send live
	chunkCount int    // already sent of that segment
	requested  []uint32
	// mediaEnd is the instant until which the live chunks so far last, counted from the connection's start.
	mediaEnd time.Duration
	limit    sendLimit // for the next collect
}

// outgoingChunk is a chunk that a connection should send now.
type outgoingChunk struct {
	bufferedChunk
	isRequested bool
}

func (b *resendBuffer) findSegment(index uint32) (position int, isFound bool) {
	return slices.BinarySearchFunc(b.segments, index, func(s bufferedSegment, index uint32) int { return cmp.Compare(s.index, index) })
}

// addChunk appends chunk to segment index, and expires the oldest segments once the others fill the capacity.
func (b *resendBuffer) addChunk(index uint32, chunk bufferedChunk, endsSegment bool) {
	if count := len(b.segments); count == 0 || b.segments[count-1].index != index {
		if count == wire.MaxPendingSegments {
			b.lost.Add(b.segments[0].index)
			b.segments = slices.Delete(b.segments, 0, 1)
		}
		b.segments = append(b.segments, bufferedSegment{index: index, chunks: make([]bufferedChunk, 0, 4)})
	}
	last := &b.segments[len(b.segments)-1]
	last.chunks, last.captureEnd, last.isComplete = append(last.chunks, chunk), chunk.captureEnd, endsSegment
	last.duration += chunk.duration
	var laterDuration time.Duration
	for position := len(b.segments) - 1; position >= 0 && b.segments[position].chunks != nil; position-- {
		s := &b.segments[position]
		if laterDuration > b.capacity {
			s.chunks, s.isSkipped = nil, true
		}
		laterDuration += s.duration
	}
}

// skipCompleteThrough keeps the complete segments that ended by captureEnd from being sent live again.
func (b *resendBuffer) skipCompleteThrough(captureEnd time.Duration) {
	for position := range b.countComplete() {
		if s := &b.segments[position]; s.captureEnd <= captureEnd {
			s.isSkipped = true
		}
	}
}

// countComplete returns the number of segments that can still be acknowledged.
func (b *resendBuffer) countComplete() int {
	count := len(b.segments)
	if count > 0 && !b.segments[count-1].isComplete {
		count--
	}
	return count
}

// hasLiveBacklog reports whether a new connection could send a complete segment live.
func (b *resendBuffer) hasLiveBacklog() bool {
	return slices.ContainsFunc(b.segments[:b.countComplete()], func(s bufferedSegment) bool { return !s.isSkipped })
}

// sumUnsent returns the duration of the live chunks that cursor has yet to pass.
func (b *resendBuffer) sumUnsent(cursor *sendCursor) (duration time.Duration) {
	start, _ := b.findSegment(cursor.index)
	for _, s := range b.segments[start:] {
		if s.isSkipped {
			continue
		}
		chunks := s.chunks
		if s.index == cursor.index {
			chunks = chunks[cursor.chunkCount:]
		}
		for _, chunk := range chunks {
			duration += chunk.duration
		}
	}
	return duration
}

// applyStatus updates b and cursor, and returns the segments that are acknowledged for the first time.
func (b *resendBuffer) applyStatus(status *wire.IngestStatus, cursor *sendCursor) (acked wire.IndexRanges) {
	for index := range status.Acked.All {
		if position, isFound := b.findSegment(index); isFound && b.segments[position].isComplete {
			b.segments = slices.Delete(b.segments, position, position+1)
			acked.Add(index)
		}
	}
	for index := range status.Live.All {
		if position, isFound := b.findSegment(index); isFound && b.segments[position].isComplete {
			b.segments[position].isSkipped, b.segments[position].isLive = true, true
		}
	}
	for index := range status.Resend.All {
		if position, isFound := b.findSegment(index); isFound {
			b.segments[position].isLive = false
		}
		if len(cursor.requested) < wire.MaxPendingSegments {
			cursor.requested = append(cursor.requested, index)
		}
	}
	return acked
}

// collect advances cursor and appends to chunks what it passes: live chunks in
// order, then requested ones. pending names the segments that it passes over.
func (b *resendBuffer) collect(cursor *sendCursor, now time.Duration, chunks []outgoingChunk) (_ []outgoingChunk, pending wire.IngestPending) {
	window := wire.IngestLiveWindow
	start, _ := b.findSegment(cursor.index)
	for position := start; position < len(b.segments); position++ {
		s := &b.segments[position]
		if s.index != cursor.index {
			cursor.index, cursor.chunkCount = s.index, 0
		}
		if limit := cursor.limit; limit.isSet && cursor.chunkCount == 0 && !s.isSkipped {
			if limit.freeDuration < 0 {
				return chunks, pending
			}
			s.isSkipped = limit.maxStartAge > 0 && s.isComplete && now-s.captureEnd >= limit.maxStartAge
		}
		// A segment that is still being written can be too old already, if it is part of its source's backlog.
		isBeingSent := !s.isComplete && cursor.chunkCount > 0
		if !isBeingSent && !s.isSkipped && now-s.captureEnd >= window {
			s.isSkipped, window = true, catchUpWindow
		}
		s.isSkipped = s.isSkipped || cursor.chunkCount == 0 && cursor.mediaEnd-now > maxLiveLead
		if s.isSkipped && s.isComplete {
			pending.Skipped.Add(s.index)
		} else if !s.isSkipped {
			for _, chunk := range s.chunks[cursor.chunkCount:] {
				chunks = append(chunks, outgoingChunk{bufferedChunk: chunk})
				cursor.limit.freeDuration -= chunk.duration
				cursor.mediaEnd += time.Duration(float64(chunk.chargedDuration) / wire.ClockRateTolerance)
			}
			cursor.chunkCount = len(s.chunks)
		}
		if s.isComplete {
			cursor.index, cursor.chunkCount = s.index+1, 0
		}
	}
	for _, index := range cursor.requested {
		position, isFound := b.findSegment(index)
		switch {
		case !isFound:
			pending.Abandoned.Add(index)
		case b.segments[position].chunks == nil:
			pending.Abandoned.Add(index)
			b.lost.Add(index)
			b.segments = slices.Delete(b.segments, position, position+1)
		case b.segments[position].isComplete:
			for _, chunk := range b.segments[position].chunks {
				chunks = append(chunks, outgoingChunk{bufferedChunk: chunk, isRequested: true})
			}
		}
	}
	cursor.requested = cursor.requested[:0]
	return chunks, pending
}
