package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// After these times without a parent's answer the halls are asked, before a player's buffer has run out.
	parentCheckTimeout = time.Second
	parentReadTimeout  = 2 * time.Second
	// A parent waits for up to childTurnTimeout for the site's link, and as long for its own.
	childTurnTimeout = 600 * time.Millisecond
	// maxHallReadSize is above a batch of the largest payloads.
	maxHallReadSize = 64 << 20
	// parentRunLength consecutive segments have one parent, so a long recording is spread over all central relays.
	parentRunLength = 64
)

// parent is a central relay's cache.
type parent interface {
	// readCached returns nil to leave the request to the halls. Its only error is history.ErrSiteLinkFull.
	readCached(ctx context.Context, request history.CachedRequest) (*segment.Segment, error)
	// readIndex returns nil to leave the request to the halls.
	readIndex(ctx context.Context, request history.IndexRequest) *history.IndexAnswer
}

// findParent returns the central relay that all others ask for key, leaving out those that have lately failed. It
// returns nil if there is none, or if this relay, selfID, is central itself.
func (p *originPool) findParent(selfID string, key segmentKey) parent {
	view := p.getView()
	if view == nil || view.Nodes[selfID] == nil || view.Nodes[selfID].Tier == topology.TierCentral {
		return nil
	}
	run := topology.HashString(fmt.Sprint(key.stream, " ", uint64(key.sequence)/parentRunLength))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var best parent
	var bestScore uint64
	for _, node := range view.Nodes {
		if node.Tier != topology.TierCentral || !node.Alive || node.State != topology.StateActive {
			continue
		}
		candidate := p.getOriginLocked(node.Address, history.DialParent)
		if score := topology.MixHash(run ^ topology.HashString(node.ID)); score >= bestScore && !candidate.isAvoided() {
			best, bestScore = candidate, score
		}
	}
	return best
}

func (o *origin) readCached(
	ctx context.Context, request history.CachedRequest,
) (stored *segment.Segment, refusal error) {
	timeout := parentReadTimeout
	if request.IsCheck {
		timeout = parentCheckTimeout
	}
	err := o.callWithin(ctx, timeout, func(ctx context.Context, client *history.Client) (err error) {
		if stored, err = client.ReadCached(ctx, request); errors.Is(err, history.ErrSiteLinkFull) {
			refusal, err = err, nil
		}
		return err
	})
	if err != nil {
		return nil, nil
	}
	return stored, refusal
}

func (k segmentKey) newRequest(isCheck bool) history.CachedRequest {
	return history.CachedRequest{Stream: k.stream, Sequence: k.sequence, Rendition: uint8(k.rendition),
		IsCheck: isCheck}
}

// isStoredAtParent reports whether the relay has a parent, and that confirms the epoch of key.
func (s *Server) isStoredAtParent(ctx context.Context, key segmentKey) bool {
	source := s.findParent(key)
	if source == nil {
		return false
	}
	stored, _ := source.readCached(ctx, key.newRequest(true)) // a check is never refused
	return stored != nil
}

// readFromParent returns nil if the relay has no parent, or that leaves the segment to the halls.
func (s *Server) readFromParent(ctx context.Context, key segmentKey) (*segment.Segment, error) {
	source := s.findParent(key)
	if source == nil {
		return nil, nil
	}
	sets, err := s.reads.runRead(ctx, initialPayloadSize, func() ([]segment.Set, error) {
		stored, err := source.readCached(ctx, key.newRequest(false))
		if stored == nil {
			return nil, err
		}
		return []segment.Set{{*stored}}, nil
	})
	if len(sets) == 0 {
		return nil, err
	}
	return &sets[0][0], nil
}

// awaitSiteLink returns when a parent has charged wireSize bytes, which this relay is about to read from the halls, to
// the site's link, or when there is no parent that answers.
func (s *Server) awaitSiteLink(ctx context.Context, key segmentKey, wireSize int) error {
	request := key.newRequest(false)
	request.HallReadSize = uint32(wireSize)
	for source := s.findParent(key); source != nil && ctx.Err() == nil; source = s.findParent(key) {
		if _, err := source.readCached(ctx, request); err == nil { // a refusal has taken childTurnTimeout
			break
		}
	}
	return ctx.Err()
}

// ServeChild answers another relay's reads of recordings until conn fails.
func (s *Server) ServeChild(conn *link.Conn) {
	history.ServeCached(conn, s.readForChild, s.readIndexForChild, s.readPictureForChild)
}

// readForChild implements history.CachedReader. Children share the capacity of this relay's own players. Beyond it
// they read the halls, after awaitSiteLink.
func (s *Server) readForChild(ctx context.Context, request history.CachedRequest) (*segment.Segment, error) {
	key := segmentKey{request.Stream, request.Sequence, int(request.Rendition)}
	right, err := s.Keys.VerifyReplayRequest(request.Token, key.stream)
	if err = cmp.Or(err, right.CheckSpan(segment.Span{First: key.sequence, Last: key.sequence})); err != nil {
		return nil, nil // a viewer's token must not make the child avoid this relay; the halls decide
	}
	ctx = history.WithReplayToken(ctx, request.Token)
	if request.IsCheck && s.isEpochStored(ctx, key) {
		return &segment.Segment{}, nil
	} else if request.IsCheck {
		return nil, nil
	}
	siteTurn, cancel := context.WithTimeout(ctx, childTurnTimeout)
	defer cancel()
	hallReadSize := int(min(request.HallReadSize, maxHallReadSize))
	if s.childReads.awaitTurn(siteTurn, hallReadSize) != nil {
		return nil, history.ErrSiteLinkFull
	} else if hallReadSize > 0 || s.GetSpareRate() < minRate {
		s.Ledger.RecordHallRead(hallReadSize)
		return nil, nil
	}
	s.childReads.addDebt(initialResponseSize) // until the size is known
	defer s.childReads.addDebt(-initialResponseSize)
	cached, err := s.fetchSegment(ctx, key)
	if refusal, isRefusal := errors.AsType[*wire.Refusal](err); isRefusal && refusal.Code == wire.CodeNotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	wireSize := budget.GetWireSize(len(cached.Payload))
	if s.players.awaitTurn(ctx, wireSize, childTurnTimeout) != nil {
		return nil, nil
	}
	s.childReads.addDebt(wireSize)
	return cached.Segment, nil
}
