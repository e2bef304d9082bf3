package replay

import (
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// An edge builds its playlists from listings and outlines that it reads through a central relay, which shares each read
// among its children. No answer is cached, so each reflects the deletions that preceded its request.

// indexKey is equal for the requests that the halls answer alike.
type indexKey struct {
	history.IndexRequest              // without its token
	clip                 segment.Span // to which the token limits a listing
}

func (o *origin) readIndex(ctx context.Context, request history.IndexRequest) (answer *history.IndexAnswer) {
	err := o.callWithin(ctx, parentReadTimeout, func(ctx context.Context, client *history.Client) (err error) {
		answer, err = client.ReadIndex(ctx, request)
		return err
	})
	if err != nil {
		return nil
	}
	return answer
}

// readParentIndex returns nil if the relay has no parent, or that leaves the request to the halls.
func (s *Server) readParentIndex(ctx context.Context, request history.IndexRequest) *history.IndexAnswer {
	source := s.findParent(segmentKey{stream: request.Stream})
	if source == nil {
		return nil
	}
	return source.readIndex(ctx, request)
}

// childIndexTimeout lets a parent answer before its child takes it for silent, when it is the halls that are slow.
const childIndexTimeout = parentReadTimeout - 500*time.Millisecond

// readIndexForChild implements history.IndexReader. After a failure the halls give the child the cause.
func (s *Server) readIndexForChild(ctx context.Context, request history.IndexRequest) *history.IndexAnswer {
	right, err := s.Keys.VerifyReplayRequest(request.Token, request.Stream)
	isListing := request.Span == segment.Span{}
	if err != nil || segment.ValidateStreamName(request.Stream) != nil {
		return nil
	} else if !isListing && (right.CheckSpan(request.Span) != nil || !isWithinEpoch(request.Span)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(history.WithReplayToken(ctx, request.Token), childIndexTimeout)
	defer cancel()
	key := indexKey{request, right.Clip}
	key.Token = ""
	answer, _ := s.indexReads.runShared(ctx, key, func(ctx context.Context) (*history.IndexAnswer, error) {
		if err := takeSlot(ctx, s.childIndexSlots); err != nil {
			return nil, err
		}
		defer func() { <-s.childIndexSlots }()
		source := s.newArchive(request.Stream)
		if !isListing {
			outlines, err := source.readHallPages(ctx, selection{first: request.Span.First, last: request.Span.Last})
			if err != nil {
				return nil, err
			}
			return &history.IndexAnswer{Outlines: outlines}, nil
		}
		source.lowestEpoch = request.LowestEpoch
		broadcasts, err := source.listHallBroadcasts(ctx, request.HighestEpoch)
		if err != nil {
			return nil, err
		}
		return &history.IndexAnswer{Broadcasts: broadcasts}, nil
	})
	return answer
}

// isWithinEpoch reports whether a hall accepts span. Its refusal would make this relay avoid it.
func isWithinEpoch(span segment.Span) bool {
	epoch := span.First.Epoch()
	return epoch != 0 && epoch == span.Last.Epoch() && span.Last.Index() <= history.MaxSegmentIndex
}
