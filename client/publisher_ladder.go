package client

import (
	"cmp"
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

// ErrNextEpochWaits is the Err of a PublisherDisconnected that follows a switch to a ladder which is not admitted yet.
var ErrNextEpochWaits = publishing.ErrNextEpochWaits

// These types describe a change of ladder that the caller does not wait for; see RequestLadder.
type (
	LadderRequest   = publishing.LadderRequest
	LadderState     = publishing.LadderState
	PublisherStatus = publishing.Status
)

// The values of LadderState.
const (
	LadderNone    = publishing.LadderNone
	LadderPending = publishing.LadderPending
	LadderQueued  = publishing.LadderQueued
	LadderReady   = publishing.LadderReady
)

var errLadderReplaced = errors.New("a later call of PrepareLadder or CancelLadder replaced this one")

// GetRenditions returns the renditions that the next chunk is sent in; see PublisherOptions.AcceptLower.
func (p *Publisher) GetRenditions() []Rendition {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.machine.GetRenditions())
}

// PrepareLadder reserves capacity for other renditions, while the broadcast continues with the present ones. It
// retries until the cluster admits them, refuses them for good, or ctx ends. The reservation lasts until SwitchLadder,
// CancelLadder or the next PrepareLadder. OnEvent must not call it.
//
// Only the halls decide, for 255 changes. The next one needs the directory, for another grant.
//
// Viewers of a rendition continue on the one that has its name, so keep the names of those that remain.
func (p *Publisher) PrepareLadder(ctx context.Context, renditions []Rendition) error {
	return p.prepareEpoch(ctx, LadderRequest{Renditions: renditions})
}

// PrepareWithdrawal is PrepareLadder for some of the present renditions, when the others can no longer be produced.
// It does not wait until their viewers fit at a higher bitrate: those who do not are queued.
func (p *Publisher) PrepareWithdrawal(ctx context.Context, remaining []Rendition) error {
	return p.prepareEpoch(ctx, LadderRequest{Renditions: remaining, IsWithdrawal: true})
}

// RequestLadder is PrepareLadder without the wait; GetStatus has the cluster's answer. A source that can no longer
// produce the present renditions calls SwitchLadder at once. Its chunks then wait for the admission.
func (p *Publisher) RequestLadder(request LadderRequest) error { return p.requestLadder(request, nil) }

// requestLadder sends the cluster's answer to result, unless that is nil or there is an error.
func (p *Publisher) requestLadder(request LadderRequest, result chan error) error {
	request.Renditions = slices.Clone(request.Renditions)
	broadcast := segment.Broadcast{Format: p.options.Format, Renditions: request.Renditions}
	err := broadcast.Validate()
	if err != nil {
		return err
	}
	p.callMachine(func(time.Duration) {
		p.answerLadderLocked(errLadderReplaced)
		if err = p.machine.RequestLadder(request); err == nil {
			p.ladderResult = result
		} else if err == publishing.ErrNoEpoch {
			err = cmp.Or(p.err, ErrPublisherClosed)
		}
	})
	return err
}

// GetStatus returns the state of the broadcast and of its changes of ladder.
func (p *Publisher) GetStatus() PublisherStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := p.machine.GetStatus(time.Since(p.startedAt))
	status.Err = p.err
	return status
}

func (p *Publisher) prepareEpoch(ctx context.Context, request LadderRequest) error {
	result := make(chan error, 1)
	if err := p.requestLadder(request, result); err != nil {
		return err
	}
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
// the network. It fails until PublisherLadderChanged has reported the previous switch, or for 3 s. After an error,
// nothing has changed.
func (p *Publisher) SwitchLadder() error {
	return p.extendTimeline(func(now time.Duration) error {
		if p.ladderResult != nil { // PrepareLadder has not returned
			return ErrNoLadder
		}
		return p.machine.SwitchLadder(now)
	})
}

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
