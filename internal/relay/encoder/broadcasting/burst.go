package broadcasting

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/publishing"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A long group of pictures does not fit the bursts of its declaration, so the packager could not send it again after a
// still picture. While video has stopped, the machine therefore borrows a higher declaration, if the token permits it
// and the cluster has the capacity. It returns to its own once the repeats have passed.

const (
	// burstMargin allows for audio, and for what the rendition is already ahead of its bitrate.
	burstMargin = 1.2
	// borrowTimeout is how long the input is left unread for the cluster's answer, and borrowBackoff follows a refusal.
	borrowTimeout, borrowBackoff = 300 * time.Millisecond, 5 * time.Second
	// borrowDuration after the last repeat, its bytes have reached the viewers.
	borrowDuration = 10 * time.Second
)

// GetBurstSize is media.Packager.GetBurstSize.
func (m *Machine) GetBurstSize(renditionIndex int) int {
	declared := &m.current.declaration
	if m.current.state == epochGroupTooLarge && m.next != nil {
		declared = &m.next.declaration
	}
	renditions := declared.renditions[declared.derivedCount:]
	if renditionIndex >= len(renditions) {
		return 0
	}
	return int(float64(renditions[renditionIndex].Bitrate) / 8 * wire.IngestBurst.Seconds())
}

// IsBorrowing reports whether GetBurstSize may be about to rise. The driver should call Advance, and leave the input
// unread, for as long as that holds: the next picture may need it.
func (m *Machine) IsBorrowing() bool {
	return m.next != nil && m.next.kind == changeBorrowing && m.current.state == epochOpen
}

// fitBurstSizes returns d raised for media.Chunk.NeededBurstSizes, and false if that is above its limit or no raise.
func (d declaration) fitBurstSizes(neededSizes []int) (raised declaration, isRaised bool) {
	raised, raised.renditions = d, slices.Clone(d.renditions)
	for index, size := range neededSizes {
		rendition, neededBitrate := &raised.renditions[d.derivedCount+index], 8*float64(size)/wire.IngestBurst.Seconds()
		if neededBitrate > float64(d.limit) {
			return d, false
		} else if neededBitrate > float64(rendition.Bitrate) {
			rendition.Bitrate, isRaised = uint64(burstMargin*neededBitrate), true
		}
	}
	return raised.clamp(), isRaised
}

// borrowBurst requests the declaration that chunk, which the current epoch has just taken, says that it needs.
func (m *Machine) borrowBurst(now time.Time, chunk *media.Chunk) error {
	current := &m.current
	if chunk.NeededBurstSizes != nil || chunk.RepeatedSizes != nil {
		current.repeatedUntil = chunk.GetEndTime()
	}
	if chunk.NeededBurstSizes == nil || m.next != nil || m.isInputEnded || now.Before(m.borrowRetryAt) {
		return nil
	}
	raised, isRaised := current.fitBurstSizes(chunk.NeededBurstSizes)
	if !isRaised {
		return nil
	}
	next := current.continueWith(raised)
	if next.ownDeclaration == nil {
		next.ownDeclaration = new(current.declaration)
	}
	return m.requestEpoch(now, next, changeBorrowing, false)
}

// reviewBorrowing acts on the cluster's answer to borrowBurst.
func (m *Machine) reviewBorrowing(now time.Time) {
	if !m.IsBorrowing() {
		return
	}
	switch state := m.publisher.GetStatus().Ladder; {
	case state == publishing.LadderReady:
		m.current.state = epochGroupTooLarge
	case state != publishing.LadderPending || now.Sub(m.next.requestedAt) > borrowTimeout:
		m.config.Logger.Info("no higher bitrate was admitted, so pictures after the still picture may be dropped")
		m.cancelRequest()
		m.borrowRetryAt = now.Add(borrowBackoff)
	}
}
