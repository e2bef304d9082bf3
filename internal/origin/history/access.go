package history

import (
	"cmp"
	"context"
	"errors"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

type replayTokenKey struct{}

// WithReplayToken returns a context whose reads and listings present a viewer's token. A relay's need one.
func WithReplayToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, replayTokenKey{}, token)
}

func getReplayToken(ctx context.Context) string {
	token, _ := ctx.Value(replayTokenKey{}).(string)
	return token
}

// needsToken reports whether the peer may read only what its viewers may. A relay with the shared certificate is
// believed instead, as in the release from which it has it: that passes on no token.
func (s *session) needsToken() bool {
	return s.conn.Peer.Role == topology.RoleRelay && !s.conn.Peer.IsShared()
}

// findRight returns what the peer, or else token, may read of stream.
func (s *session) findRight(token string, stream store.StreamID) (auth.ReplayRight, error) {
	if !s.needsToken() {
		return auth.ReplayRight{}, nil
	}
	right, err := s.Keys.VerifyReplayToken(token)
	if err == nil && right.Stream != auth.AnyStream && store.HashStream(right.Stream) != stream {
		err = errors.New("the replay token is for another stream")
	}
	return right, err
}

// authorizeRead returns an error unless the peer, or else token, may read each of ranges.
func (s *session) authorizeRead(token string, ranges ...store.Range) error {
	for _, keys := range ranges {
		right, err := s.findRight(token, keys.Stream)
		span := segment.Span{First: segment.Sequence(keys.First), Last: segment.Sequence(keys.Last)}
		if err = cmp.Or(err, right.CheckSpan(span)); err != nil {
			return err
		}
	}
	return nil
}
