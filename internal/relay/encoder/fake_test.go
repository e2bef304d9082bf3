package encoder

import (
	"context"
	"errors"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// fakeEpoch applies a gateway's limits, and keeps the complete segments.
type fakeEpoch struct {
	renditions      []segment.Rendition
	admittedAt      time.Time
	limiter         wire.BitrateLimiter
	clock           wire.MediaClock
	writtenAt       time.Time
	next            segment.Chunk
	cutter          *segment.Cutter
	segments        []segment.Segment
	worstAge        time.Duration // of a segment's end when it was written
	lastAge         time.Duration
	storedOnlyCount int // segments
	ended           bool
}

// settleFunc reports a complete segment as acknowledged or lost. nil acknowledges it at once.
type settleFunc func(index int, report func(client.PublisherEvent))

// fakePublisher adds its epochs to a testRun.
type fakePublisher struct {
	run           *testRun
	onEvent       func(client.PublisherEvent)
	current, next *fakeEpoch
}

func newFakeEpoch(renditions []segment.Rendition, admittedAt time.Time) *fakeEpoch {
	return &fakeEpoch{
		renditions: renditions, admittedAt: admittedAt, limiter: wire.NewBitrateLimiter(renditions),
		clock:  wire.NewMediaClock(time.Now()),
		cutter: segment.NewCutter(segment.Broadcast{Format: client.FormatFMP4, Renditions: renditions}),
	}
}

func (p *fakePublisher) GetStatus() client.PublisherStatus {
	r, now := p.run, time.Now()
	status := client.PublisherStatus{Epoch: 1, FirstNumber: r.firstNumber, FirstDiscontinuity: 2 * r.firstNumber}
	status.IsAdmitted = !now.Before(p.current.admittedAt)
	if r.supersededAt > 0 && now.Sub(r.start) > r.supersededAt {
		status.Err, status.IsStoring = client.ErrSuperseded, true
	}
	status.CanSwitch = (status.IsAdmitted || status.IsStoring) && now.Sub(r.start) >= r.switchesAt
	switch {
	case p.next == nil:
	case r.isFull:
		status.Ladder = client.LadderQueued
	case now.Before(p.next.admittedAt):
		status.Ladder = client.LadderPending
	default:
		status.Ladder = client.LadderReady
	}
	return status
}

func (p *fakePublisher) RequestLadder(request client.LadderRequest) error {
	r := p.run
	r.requestCount++
	p.next = newFakeEpoch(request.Renditions, time.Now().Add(max(r.openDelay, time.Until(r.start.Add(r.reopensAt)))))
	return (&segment.Broadcast{Format: client.FormatFMP4, Renditions: request.Renditions}).Validate()
}

func (p *fakePublisher) CancelLadder() { p.next = nil }

func (p *fakePublisher) SwitchLadder() error {
	if p.next == nil || !p.GetStatus().CanSwitch {
		return errors.New("SwitchLadder was called against the status")
	}
	p.next.next.Anchor.CaptureTime = p.current.next.Anchor.CaptureTime
	p.current, p.next = p.next, nil
	p.run.epochs = append(p.run.epochs, p.current)
	return nil
}

func (p *fakePublisher) Suspend(context.Context) error { return nil }

func (p *fakePublisher) Close(context.Context) error {
	p.current.ended = true
	return nil
}

func (p *fakePublisher) RestartTimeline(captureTime time.Time) error {
	p.current.next.Anchor.CaptureTime = captureTime
	return nil
}

func (p *fakePublisher) Write(c client.Chunk) error {
	e := p.current
	chunk := e.next
	chunk.Duration, chunk.BeforeKeyframe, chunk.Last, chunk.Parts = c.Duration, c.BeforeKeyframe, c.Last, c.Parts
	e.next.Anchor, e.next.Offset = chunk.GetNextPosition()
	var clockErr error
	if c.Delay < wire.IngestLiveWindow && !p.GetStatus().IsStoring {
		_, clockErr = e.clock.Charge(&chunk, time.Now())
	} else if chunk.Offset == 0 {
		e.storedOnlyCount++
	}
	if time.Since(e.writtenAt) > 2*silenceTimeout { // the publisher was detached, and resumes on a new connection
		e.clock = wire.NewMediaClock(time.Now())
	}
	e.writtenAt = time.Now()
	prefixes, cutErr := e.cutter.Cut(&chunk)
	if set := prefixes.GetSet(); set != nil {
		e.segments = append(e.segments, set[0])
		if p.run.settleSegment != nil {
			p.run.settleSegment(len(e.segments)-1, p.onEvent)
		} else {
			p.onEvent(client.PublisherEvent{Kind: client.PublisherAcked})
		}
		e.lastAge = time.Since(e.next.Anchor.CaptureTime)
		e.worstAge = max(e.worstAge, e.lastAge)
	}
	return errors.Join(e.limiter.Charge(&chunk), clockErr, cutErr)
}

// closeRecorder is a showPublisher that sends the time of its Close.
type closeRecorder struct {
	showPublisher
	ended chan<- time.Time
}

func (closeRecorder) GetStatus() client.PublisherStatus {
	return client.PublisherStatus{Epoch: 1, IsAdmitted: true}
}

func (closeRecorder) Write(client.Chunk) error        { return nil }
func (closeRecorder) RestartTimeline(time.Time) error { return nil }
func (closeRecorder) Suspend(context.Context) error   { return nil }

func (r closeRecorder) Close(context.Context) error {
	r.ended <- time.Now()
	return nil
}
