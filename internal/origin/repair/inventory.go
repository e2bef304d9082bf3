package repair

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// planInventory follows a page whose appends are complete.
func (s *Session) planInventory(now time.Time) (Request, error) {
	r := s.repairer
	if len(s.fences) > 0 {
		r.OnFences(s.fences)
	}
	differing, err := findDiffering(r.Store, s.copiedPage)
	if s.copiedPage, s.fences = nil, nil; err != nil || len(differing) == 0 {
		return Request{Kind: s.inventoryStep}, err
	}
	r.Logger.Warn("the halls' digests differ", "ranges", len(differing), "first_sequence", segment.Sequence(differing[0].First))
	s.inventory.start(differing, visitUnverified)
	return s.planTask(&s.inventory, now)
}

// HandleInventory takes the answer to RequestInventory.
func (s *Session) HandleInventory(ranges []store.Range, now time.Time) {
	s.copiedPage = ranges
	s.inventory.start(slices.Clone(ranges), visitMissing)
	if len(ranges) > 0 {
		return
	}
	// Expired records come last: they include those that expired during the copy, and make the store refuse lower keys.
	if s.inventoryStep = RequestExpired; s.peerStatus.ProtocolVersion == 0 {
		s.finishComparison(now)
	}
}

// HandleExpired takes the answer to RequestExpired.
func (s *Session) HandleExpired(ranges []store.Range, now time.Time) {
	s.fences = map[store.StreamID]uint32{}
	s.inventory.start(slices.Clone(ranges), visitDamaged) // the peer's inventory omits them, and its answer makes them gone
	for _, keys := range ranges {
		isNew, err := isExpiryNew(s.repairer.Store, keys)
		if s.recordFailure(err); isNew {
			s.fences[keys.Stream] = max(s.fences[keys.Stream], segment.Sequence(keys.Last).Epoch())
			s.appendPlaceholder(&s.inventory, store.NewExpiredPlaceholder(keys))
		}
	}
	if len(ranges) == 0 {
		s.finishComparison(now)
	}
}

func (s *Session) finishComparison(now time.Time) {
	r := s.repairer
	if s.failure.Load() != nil {
		return
	}
	if err := r.Store.MarkVerified(); err != nil {
		r.Logger.Warn("cannot record the comparison with the peer hall", "error", err)
	}
	r.reportPeerExpiry()
	r.comparedPeerID.Store(&s.peer.ID)
	s.isCompared.Store(true)
	r.Logger.Info("caught up with the peer hall", "peer", s.peer.ID,
		"records", r.GetRepairedCount()-s.countBefore, "duration", now.Sub(s.startedAt))
}
