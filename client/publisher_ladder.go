package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// ErrNoLadder is returned by SwitchLadder if no ladder is prepared, or if the cluster has ended its reservation.
var ErrNoLadder = publishing.ErrNoLadder

var errLadderReplaced = errors.New("a later call of PrepareLadder or CancelLadder replaced this one")

// GetRenditions returns the renditions that the next chunk is sent in; see PublisherOptions.AcceptLower.
func (p *Publisher) GetRenditions() []Rendition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.machine.GetRenditions())
}

// PrepareLadder reserves capacity for other renditions, while the broadcast continues with the present ones. It
// retries until the cluster admits them, refuses them for good, or ctx ends. The reservation lasts until SwitchLadder,
// CancelLadder or the next PrepareLadder. It needs the directory, and a Token that is not revoked. OnEvent must not call it.
//
// Viewers of a rendition continue on the one that has its name, so keep the names of those that remain.
func (p *Publisher) PrepareLadder(ctx context.Context, renditions []Rendition) error {
	return p.prepareEpoch(ctx, renditions, p.machine.PrepareLadder)
}

// PrepareWithdrawal is PrepareLadder for some of the present renditions, when the others can no longer be produced.
// It does not wait until their viewers fit at a higher bitrate: those who do not are queued.
func (p *Publisher) PrepareWithdrawal(ctx context.Context, remaining []Rendition) error {
	return p.prepareEpoch(ctx, remaining, p.machine.PrepareWithdrawal)
}

func (p *Publisher) prepareEpoch(ctx context.Context, renditions []Rendition, prepare func([]Rendition)) error {
	broadcast := segment.Broadcast{Format: p.options.Format, Renditions: slices.Clone(renditions)}
	if err := broadcast.Validate(); err != nil {
		return err
	}
	result := make(chan error, 1)
	p.callMachine(func(time.Duration) {
		p.answerLadderLocked(errLadderReplaced)
		p.ladderResult = result
		prepare(broadcast.Renditions)
	})
	select {
	case err := <-result:
		return err
	case <-p.stopped:
		return p.err
	case <-ctx.Done():
	}
	p.callMachine(func(time.Duration) {
		if p.ladderResult == result {
			p.answerLadderLocked(fmt.Errorf("preparing a ladder for stream %q: %w", p.options.Stream, ctx.Err()))
			p.machine.CancelLadder()
		}
	})
	return <-result
}

// CancelLadder releases the reservation of PrepareLadder. OnEvent must not call it.
func (p *Publisher) CancelLadder() {
	p.callMachine(func(time.Duration) {
		p.answerLadderLocked(errLadderReplaced)
		p.machine.CancelLadder()
	})
}

// SwitchLadder makes the next Write start a new epoch, with one part for each prepared rendition, on the same
// timeline. Call it between two segments, before a keyframe; an incomplete segment is ended as it is. It never waits for
// the network. It fails until PublisherLadderChanged has reported the previous switch. After an error, nothing has changed.
func (p *Publisher) SwitchLadder() error { return p.extendTimeline(p.machine.SwitchLadder) }

func (p *Publisher) answerLadderLocked(err error) {
	if p.ladderResult != nil {
		p.ladderResult <- err
		p.ladderResult = nil
	}
}

func (p publisherObserver) OnLadderReady() { p.answerLadderLocked(nil) }

func (p publisherObserver) OnLadderLost(refusal *Refusal) {
	p.answerLadderLocked(convertRefusal(refusal))
}

func (p publisherObserver) OnLadderChange(relay string, epoch uint32, renditions []Rendition) {
	p.queueEvent(PublisherEvent{Kind: PublisherLadderChanged, Relay: relay, First: segment.NewSequence(epoch, 0), Renditions: slices.Clone(renditions)})
}
