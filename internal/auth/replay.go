package auth

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// ScopeClip permits the replay of the one clip that its token names. It is a scope of its own, since a node of an
// earlier release would ignore that limit in a token of ScopeReplay.
const ScopeClip Scope = "clip.v1"

// replayGrace is how long after its token's expiry an origin still serves a download. The relay refuses to start one.
const replayGrace = 12 * time.Hour

// ReplayRight is what a token of ScopeReplay or ScopeClip permits.
type ReplayRight struct {
	Stream    string       // may be AnyStream, except for a clip
	Clip      segment.Span // zero for every recording
	ExpiresAt time.Time
}

// IsClip reports whether r is limited to one clip.
func (r *ReplayRight) IsClip() bool { return r.Clip != segment.Span{} }

// CheckSpan returns an error unless r permits the segments of span.
func (r *ReplayRight) CheckSpan(span segment.Span) error {
	if r.IsClip() && !r.Clip.Contains(span) {
		return fmt.Errorf("the %s token opens only clip %v", ScopeClip, r.Clip)
	}
	return nil
}

// SignClipToken issues a token for one clip of stream. It needs the keys of LoadSigningKeys.
func (k *Keys) SignClipToken(stream, clipID string, now time.Time, lifetime time.Duration) (string, error) {
	clip, err := segment.ParseSpan(clipID)
	if err = cmp.Or(segment.ValidateStreamName(stream), err); err != nil {
		return "", err
	}
	return signClaims(k.tokenPrivate, ScopeClip, stream, claims{Clip: clip, RegisteredClaims: jwt.RegisteredClaims{
		IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(lifetime)),
	}})
}

// VerifyReplayRequest is a relay's check of a viewer's token for stream.
func (k *Keys) VerifyReplayRequest(token, stream string) (ReplayRight, error) {
	right, isVerified := k.verifiedReplayRights.find(token) // a player presents it for every segment
	if isVerified && (right.Stream == stream || right.Stream == AnyStream) && time.Now().Before(right.ExpiresAt) {
		return right, nil
	}
	scope := findReplayScope(token)
	c, err := k.verifyClaims(token, scope, stream, jwt.WithExpirationRequired())
	if err == nil {
		right, err = newReplayRight(scope, &c)
	}
	if err != nil {
		return ReplayRight{}, err
	}
	k.verifiedReplayRights.add(strings.Clone(token), right)
	return right, nil
}

// VerifyReplayToken is an upstream node's check of a token that a relay has passed on.
func (k *Keys) VerifyReplayToken(token string) (ReplayRight, error) {
	scope, options := findReplayScope(token),
		[]jwt.ParserOption{jwt.WithExpirationRequired(), jwt.WithLeeway(replayGrace)}
	c, err := parseClaims(k.getTokenKeys(scope), scope, token, options...)
	if err != nil {
		return ReplayRight{}, fmt.Errorf("invalid %s token: %w", scope, err)
	}
	return newReplayRight(scope, &c)
}

// findReplayScope returns the scope for which token is to be verified.
func findReplayScope(token string) Scope {
	var unverified struct {
		jwt.RegisteredClaims
		Clip any `json:"clip"`
	}
	jwt.NewParser().ParseUnverified(token, &unverified) // verification reports a malformed token
	if slices.Contains(unverified.Audience, string(ScopeClip)) || unverified.Clip != nil {
		return ScopeClip
	}
	return ScopeReplay
}

func newReplayRight(scope Scope, c *claims) (ReplayRight, error) {
	right := ReplayRight{Stream: c.Subject, Clip: c.Clip, ExpiresAt: c.ExpiresAt.Time}
	if scope == ScopeClip && (!right.IsClip() || cmp.Or(c.Subject, AnyStream) == AnyStream) {
		return ReplayRight{},
			errors.New("invalid clip.v1 token: claim sub must name one stream, and claim clip its clip")
	}
	return right, nil
}
