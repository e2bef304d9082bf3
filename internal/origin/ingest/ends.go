package ingest

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// Clients choose the names of end lookups, so those get few of the disk's readers, and a bounded queue.
	maxEndReadCount   = 2
	maxEndLookupCount = 16384
	// minExpiryUptime lets the broadcasters of a hall's previous process return before their broadcasts count as expired.
	minExpiryUptime = 2 * gracePeriod
)

// endLookups is the subscribed streams whose last broadcast is to be read from the disk.
type endLookups struct {
	queued    []string
	deferred  []string // until minExpiryUptime
	isListed  map[string]bool
	readCount int
}

// LookUpEnd tells the subscribers of a stream that the hall does not know how its last stored broadcast ended, so that a
// viewer can resume at any later time and learn what it has missed. It does not wait for the disk.
func (h *Hall) LookUpEnd(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if ends := &h.ends; !ends.isListed[name] && len(ends.isListed) < maxEndLookupCount {
		ends.queued, ends.isListed[name] = append(ends.queued, name), true
		h.startEndReadsLocked(h.options.Now())
	}
}

func (h *Hall) startEndReadsLocked(now time.Time) {
	ends := &h.ends
	if len(ends.deferred) > 0 && now.Sub(h.startedAt) >= minExpiryUptime {
		ends.queued, ends.deferred = slices.Concat(ends.queued, ends.deferred), nil
	}
	for ; len(ends.queued) > 0 && ends.readCount < maxEndReadCount; ends.queued = ends.queued[1:] {
		name := ends.queued[0]
		ends.readCount++
		h.options.Store.ReadIndex(func(index Index) { h.applyStoredEnd(name, h.readEnd(index, name)) })
	}
}

// readEnd returns the status of the stream's highest stored epoch if that is not on air, or the zero status without a
// readable description of it.
func (h *Hall) readEnd(index Index, name string) (status wire.Status) {
	id := store.HashStream(name)
	highest, isFound, err := index.FindFloor(store.Key{Stream: id, Sequence: math.MaxUint64})
	if !isFound || err != nil {
		return status
	}
	epoch := segment.Sequence(highest).Epoch()
	listed, err := index.List(history.NewKey(id, epoch, history.DescriptionIndex).Range(), 1)
	if len(listed) == 0 || err != nil {
		return status
	}
	description, err := h.options.Store.Read(listed[0])
	if err != nil {
		return status
	}
	broadcast, _, err := history.DecodeDescription(description)
	endedEpoch, endErr := findEndMarker(index, id, epoch)
	last, lastErr := findLastSequence(index, id)
	unacked, unackedErr := index.List(history.NewKey(id, epoch, history.LastUnackedIndex).Range(), 1)
	if len(unacked) > 0 && unacked[0].HasDigest() {
		last = max(last, segment.Sequence(unacked[0].Digest))
	}
	if errors.Join(err, endErr, lastErr, unackedErr, broadcast.Validate()) != nil {
		return status
	}
	if status.State, status.Broadcast = wire.StateExpired, broadcast; endedEpoch == epoch {
		status.State = wire.StateEnded
	}
	extendLastSequence(&status, last)
	return status
}

// extendLastSequence makes the final gap of a broadcast that is over cover last. That is of an earlier epoch if the
// broadcast has no segment. One of a later epoch says only that the gap may reach the end of the broadcast's.
func extendLastSequence(status *wire.Status, last segment.Sequence) {
	status.LastSequence = max(status.LastSequence, min(last, segment.NewSequence(status.Broadcast.Epoch, math.MaxUint32)))
}

func (h *Hall) applyStoredEnd(name string, status wire.Status) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := h.options.Now()
	h.ends.readCount--
	defer h.startEndReadsLocked(now)
	if status.State == wire.StateExpired && now.Sub(h.startedAt) < minExpiryUptime {
		h.ends.deferred = append(h.ends.deferred, name)
		return
	}
	delete(h.ends.isListed, name)
	if known := h.table.byName[name]; known != nil && len(known.opening)+len(known.standby) > 0 {
		return
	} else if known != nil {
		extendLastSequence(&status, known.lastAnnounced)
	}
	stream := h.options.LiveTable.Acquire(name)
	defer stream.Release()
	if status.State != wire.StatePending && stream.GetStatus().State == wire.StateUnknown {
		stream.SetStatus(status)
	}
}

// announceLocked notes that a broadcaster has the segments up to last, which the final gap of its viewers must cover.
func (h *Hall) announceLocked(stream *streamState, last segment.Sequence) {
	if last <= stream.lastAnnounced {
		return
	}
	stream.lastAnnounced = last
	if stream.State.IsOnAir() || stream.live == nil {
		return
	}
	if status := stream.live.GetStatus(); status.Broadcast.Epoch >= last.Epoch() {
		extendLastSequence(&status, last)
		stream.live.SetStatus(status)
	}
}
