package broadcasting

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// There is one way to change the epoch: requestEpoch, and then switchEpoch between two chunks. A change that the chunks
// force is switched at once. An optional one is requested ahead, and switched only once the cluster has reserved it.

// changeKind says who has asked for a change.
type changeKind uint8

const (
	changeForced    changeKind = iota // the next chunk does not fit the current epoch
	changeLowering                    // see advanceLowering
	changeBorrowing                   // see borrowBurst
	changeLayout                      // see RequestLayout
)

// change is an epoch that has been requested.
type change struct {
	epoch
	kind        changeKind
	requestedAt time.Time
}

// requestEpoch replaces any earlier request. It leaves m.next nil while an earlier change is in the way.
func (m *Machine) requestEpoch(now time.Time, next epoch, kind changeKind, isWithdrawal bool) error {
	m.next = nil
	request := publishing.LadderRequest{Renditions: next.renditions, IsWithdrawal: isWithdrawal, KeepsLowest: true}
	err := m.publisher.RequestLadder(request)
	if err == nil {
		m.next = &change{epoch: next, kind: kind, requestedAt: now}
	} else if errors.Is(err, publishing.ErrChangeInProgress) {
		return nil
	}
	return err
}

func (m *Machine) cancelRequest() {
	m.next = nil
	m.publisher.CancelLadder()
}

// switchEpoch makes the requested epoch the current one. Nothing of the backlog may have been sent.
func (m *Machine) switchEpoch() (hasChanged bool, err error) {
	err = m.publisher.SwitchLadder()
	if errors.Is(err, publishing.ErrNoLadder) || errors.Is(err, publishing.ErrChangeInProgress) {
		return false, nil // the status has changed since it was read
	} else if err != nil {
		return false, err
	}
	previous, next := m.current, m.next
	m.current, m.next = next.epoch, nil
	if m.current.layout != previous.layout {
		m.discontinuityNumber++ // some index has another initialization segment
	}
	epoch := m.publisher.GetStatus().Epoch
	if next.kind == changeLayout {
		m.config.Logger.Info("changed the ladder", "epoch", epoch, "renditions", next.renditions)
	} else {
		m.config.Logger.Info("reopening the broadcast",
			"reason", previous.state, "epoch", epoch, "renditions", next.renditions)
	}
	return true, nil
}

// changeEpoch replaces the current epoch, which has refused the next chunk. It reports false while that has to wait.
func (m *Machine) changeEpoch(now time.Time) (hasChanged bool, err error) {
	if err := m.splitSegment(); err != nil {
		return false, err
	}
	status := m.publisher.GetStatus()
	if status.Err != nil && !status.IsStoring {
		return false, status.Err
	}
	m.reviewRequest(status.Ladder)
	if m.next == nil {
		next, isPlanned, err := m.planEpoch()
		if !isPlanned {
			return false, err
		}
		if err := m.requestEpoch(now, next, changeForced, false); m.next == nil {
			return false, err
		}
		status = m.publisher.GetStatus()
	}
	if !status.CanSwitch || (status.Ladder != publishing.LadderReady && m.awaitsDerived(now)) {
		return false, nil
	}
	return m.switchEpoch()
}

// reviewRequest forgets a request that does not serve the backlog's first chunk, given the cluster's answer.
func (m *Machine) reviewRequest(state publishing.LadderState) {
	next := m.next
	switch {
	case next == nil:
	case next.kind == changeLowering || next.layout != m.backlog[0].Layout,
		next.kind == changeBorrowing && m.current.state != epochGroupTooLarge:
		m.next = nil
	case m.canRemoveDerived() && (state == publishing.LadderQueued || state == publishing.LadderNone):
		m.removeDerived(next.layout)
		m.next = nil
	case state == publishing.LadderNone:
		m.next = nil
	}
}

// canRemoveDerived reports whether the requested epoch may be refused for transcoded renditions that it can do without.
func (m *Machine) canRemoveDerived() bool {
	isForRepeats := m.current.state == epochBurstExhausted || m.current.state == epochGroupTooLarge
	return m.next.derivedCount > 0 && !isForRepeats
}

// awaitsDerived reports whether the backlog waits for the answer about those renditions, while it is still live.
func (m *Machine) awaitsDerived(now time.Time) bool {
	return m.canRemoveDerived() && now.Sub(m.next.requestedAt) < wire.IngestLiveWindow
}

// planEpoch returns an epoch that takes the backlog's first chunk. A raise is measured on a whole segment, so isPlanned
// is false until that has arrived.
func (m *Machine) planEpoch() (next epoch, isPlanned bool, err error) {
	chunks, isComplete := m.getFirstSegment()
	first, declared, needsRaise := &chunks[0], m.current.declaration, false
	if first.Layout != m.current.layout {
		if declared, err = newDeclaration(chunks, m.config.Bitrates, m.config.TokenBitrate); err != nil {
			return epoch{}, false, err
		}
	} else {
		needsRaise = m.current.state == epochBitrateExceeded
	}
	if trial := newEpoch(first.Layout, declared); !trial.chargeChunk(first) {
		needsRaise = true
	}
	if !needsRaise && first.Layout == m.current.layout {
		return m.current.continueWith(declared), true, nil
	} else if !needsRaise {
		return newEpoch(first.Layout, declared), true, nil
	}
	if !isComplete && !m.isInputEnded {
		return epoch{}, false, nil
	}
	if split := m.current.splitChunks; first.Layout == m.current.layout {
		chunks = slices.Concat(split, chunks)
	}
	declared, err = declared.raise(chunks)
	return newEpoch(first.Layout, declared), err == nil, err
}

// removeDerived reduces the chunks of layout to their source.
func (m *Machine) removeDerived(layout *media.Layout) {
	m.refusedLayout = layout
	for index := range m.backlog {
		if chunk := &m.backlog[index]; chunk.Layout == layout {
			chunk.Parts, chunk.Layout = chunk.Parts[layout.DerivedCount:], layout.Source
		}
	}
}

// RequestLayout reserves an epoch for layout, which is the current one's source with other transcoded renditions or
// with none. Once IsLayoutReady, a chunk of layout that starts a segment changes to it without delay. It reports false
// if the show is not steady in such a layout. See wire.LadderTerms for isWithdrawal.
func (m *Machine) RequestLayout(now time.Time, layout *media.Layout, isWithdrawal bool) bool {
	current := &m.current
	isSteady := m.publisher != nil && m.next == nil && current.state == epochOpen
	if !isSteady || getSource(layout) != getSource(current.layout) {
		return false
	}
	next := newEpoch(layout, current.replaceDerived(layout).clamp())
	_ = m.requestEpoch(now, next, changeLayout, isWithdrawal) // the next chunk reports why the show is off the air
	return m.next != nil
}

func getSource(layout *media.Layout) *media.Layout { return cmp.Or(layout.Source, layout) }

// GetLayoutState returns the cluster's answer to RequestLayout. Any other change of epoch ends the request.
func (m *Machine) GetLayoutState() publishing.LadderState {
	if m.next == nil || m.next.kind != changeLayout {
		return publishing.LadderNone
	}
	return m.publisher.GetStatus().Ladder
}

// IsLayoutReady reports whether the next chunk may have the requested layout.
func (m *Machine) IsLayoutReady() bool {
	return m.GetLayoutState() == publishing.LadderReady && len(m.backlog) == 0 && m.publisher.GetStatus().CanSwitch
}

// CancelLayout releases the reservation of RequestLayout, if there is one.
func (m *Machine) CancelLayout() {
	if m.next != nil && m.next.kind == changeLayout {
		m.cancelRequest()
	}
}

// GetLayout returns that of the current epoch, or nil before the first.
func (m *Machine) GetLayout() *media.Layout { return m.current.layout }

// GetRefusedLayout returns the latest layout whose transcoded renditions the cluster had no capacity for, or nil.
func (m *Machine) GetRefusedLayout() *media.Layout { return m.refusedLayout }

// GetSourceBitrate returns the peak bit/s that is or would be declared for the highest rendition of chunk.
func (m *Machine) GetSourceBitrate(chunk *media.Chunk) uint64 {
	declared := m.current.declaration
	if m.current.layout != chunk.Layout {
		// AddChunk reports an error.
		declared, _ = newDeclaration([]media.Chunk{*chunk}, m.config.Bitrates, m.config.TokenBitrate)
	}
	return declared.renditions[len(declared.renditions)-1].Bitrate
}
