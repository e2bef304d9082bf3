package audit

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A change of ladder starts after ladderSegmentCount segments.
	ladderSegmentCount = 4
	// backfillTimeout is the time without an ack after which a backfill gives up, as the product's publisher does.
	backfillTimeout  = 2 * time.Minute
	endRecordTimeout = 3 * time.Second
)

// succession says how a publisher's epoch follows another, and how it leaves the air. With the zero value it runs until
// shouldEnd is set, and then sends the end record once everything is acked.
type succession struct {
	segmentLimit       int           // 0 for none
	ackTimeout         time.Duration // after the last segment; 0 for none
	omitsEnd           bool          // the next broadcast is a takeover
	incoming, outgoing *ladderChange // each is nil unless the epoch starts or ends with a change of ladder
	onAccept           func()        // if not nil, called after the first attach
	isReleased         bool          // the earlier epoch of incoming has left the air
}

// ladderChange coordinates the two epochs of "Ladders" in docs/reference/ingest-protocol.md.
type ladderChange struct {
	due           chan struct{} // the earlier epoch closes it after setting previousEpoch
	previousEpoch uint64
	isAttached    atomic.Bool               // set by the later epoch
	captureStart  atomic.Pointer[time.Time] // of the later epoch; set when the earlier one has left the air
}

func (s *succession) isContinued() bool { return s.outgoing != nil && s.outgoing.isAttached.Load() }

// isHeld reports whether the epoch must not send chunks yet.
func (s *succession) isHeld() bool { return s.incoming != nil && !s.isReleased }

func (p *publisher) sendsEnd() bool { return !p.omitsEnd && !p.isContinued() && !p.isBackfill }

// advanceLadderChanges requests the next epoch when that is due, and starts this one when its predecessor has left.
func (p *publisher) advanceLadderChanges() {
	isDue := p.chunkCount > ladderSegmentCount*chunksPerSegment && !p.isBackfill
	if p.outgoing != nil && p.outgoing.previousEpoch == 0 && isDue {
		p.outgoing.previousEpoch = p.epoch.Load()
		close(p.outgoing.due)
	}
	if p.isHeld() {
		p.incoming.isAttached.Store(true)
		if captureStart := p.incoming.captureStart.Load(); captureStart != nil {
			p.captureStart, p.isReleased = *captureStart, true
		}
	}
}

// getCaptureEnd returns the end of the last complete segment.
func (p *publisher) getCaptureEnd() time.Time {
	return p.captureStart.Add(time.Duration(p.capturedCount.Load()) * segmentDuration)
}

// isDone reports whether the capture is over, and the publisher waits for no further ack.
func (p *publisher) isDone() bool {
	sinceCapture := time.Since(p.getCaptureEnd())
	switch {
	case p.isHeld() || !p.isCaptureOver():
		return false
	case len(p.unacked) == 0:
		return true
	case p.isBackfill:
		return time.Since(p.ackTime) > backfillTimeout
	case !p.isContinued():
		return p.ackTimeout != 0 && sinceCapture > p.ackTimeout
	}
	for _, buffered := range p.unacked {
		if !buffered.isLive {
			return sinceCapture > 2500*time.Millisecond
		}
	}
	return sinceCapture > 500*time.Millisecond
}

// leaveWhenDone sets the outcome of an epoch that sends no end record, or whose gateway does not answer it.
func (p *publisher) leaveWhenDone() {
	switch c := p.current; {
	case c != nil && c.isEndSent:
		if p.ackTimeout != 0 && time.Since(c.writeTime) > endRecordTimeout {
			p.outcome.Store(new(outcomeFinished))
		}
	case !p.isDone() || p.sendsEnd():
	case p.isContinued():
		p.outcome.Store(new(outcomeContinued))
	default:
		p.outcome.Store(new(outcomeLeft))
	}
}

// sendBackfill implements "Backfill" of docs/reference/ingest-protocol.md after publishStream, and records what stays unacked.
func (p *publisher) sendBackfill(ctx context.Context) {
	delete(p.unacked, p.capturedCount.Load()) // that segment is incomplete
	if len(p.unacked) == 0 {
		return
	}
	p.addOwnEvent(event{Kind: kindBackfill, Sequence: p.epoch.Load() << 32})
	p.isBackfill, p.ackTime = true, time.Now()
	p.outcome.Store(nil)
	p.runConnections(ctx, nil)
	if ctx.Err() != nil {
		return
	}
	for _, index := range slices.Sorted(maps.Keys(p.unacked)) {
		p.addOwnEvent(event{Kind: kindUnacked, Sequence: p.epoch.Load()<<32 | index, Detail: p.getOutcome()})
	}
}
