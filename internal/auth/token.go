package auth

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// Scope is what a token permits. It is the JWT's audience, and carries the format's version.
type Scope string

// Admin tokens name no stream.
const (
	ScopePublish Scope = "publish.v1"
	ScopePlay    Scope = "play.v1"
	ScopeReplay  Scope = "replay.v1"
	ScopeAdmin   Scope = "admin.v1"

	scopeGrant Scope = "grant.v1"
)

// AnyStream in a token permits every stream.
const AnyStream = "*"

// clockTolerance keeps a node with a stepped clock from refusing a valid token.
const clockTolerance = time.Minute

// ErrFutureIssueTime refuses a token that a revocation at this time would miss.
var ErrFutureIssueTime = errors.New("its issue time, in Unix seconds, is over a minute ahead of this node's clock")

// SetClockLag tells a replica's keys how far its wall clock is behind the cluster's. A relay has its TicketClock instead.
func (k *Keys) SetClockLag(lag time.Duration) { k.clockLag.Store(int64(lag)) }

// GetTokenTime returns the later of the local time now and the cluster's. A node whose clock is slow would otherwise
// refuse fresh tokens, and revoke too few.
func (k *Keys) GetTokenTime(now time.Time) time.Time {
	clusterTime, _ := k.TicketClock.Read(now)
	return now.Add(max(0, clusterTime.Round(0).Sub(now), time.Duration(k.clockLag.Load())))
}

// IsInFuture reports whether issuedAt, in Unix seconds, is too late for a token at the local time now.
func (k *Keys) IsInFuture(issuedAt int64, now time.Time) bool {
	return issuedAt > k.GetTokenTime(now).Add(clockTolerance).Unix()
}

type claims struct {
	jwt.RegisteredClaims
	Epoch      uint32 `json:"epoch,omitempty"`
	LaterCount uint32 `json:"later,omitempty"` // see Grant.LaterEpochCount
	Show       uint32 `json:"show,omitempty"`
	AddedShard int    `json:"shard,omitempty"`
	Bitrate    uint64 `json:"bitrate,omitempty"` // see PublishRight
	Headroom
	ReservedBitrate uint64 `json:"reserved,omitempty"` // see Grant
	TokenExtension

	Trust topology.Trust `json:"trust,omitzero"` // with scopeTrust
	Clip  segment.Span   `json:"clip,omitzero"`  // with ScopeClip
}

func signClaims(key ed25519.PrivateKey, scope Scope, stream string, c claims) (string, error) {
	if key == nil {
		return "", fmt.Errorf("these keys cannot sign for scope %s; use the key directory of the role that issues it", scope)
	}
	c.Audience, c.Subject = jwt.ClaimStrings{string(scope)}, stream
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, c).SignedString(key)
}

func parseClaims(keys []ed25519.PublicKey, scope Scope, token string, options ...jwt.ParserOption) (c claims, err error) {
	var set jwt.VerificationKeySet
	for _, key := range keys {
		set.Keys = append(set.Keys, key)
	}
	defaults := []jwt.ParserOption{
		jwt.WithValidMethods([]string{"EdDSA"}), jwt.WithAudience(string(scope)), jwt.WithLeeway(clockTolerance),
	}
	options = append(defaults, options...)
	_, err = jwt.ParseWithClaims(token, &c, func(*jwt.Token) (any, error) { return set, nil }, options...)
	return c, err
}

// SignToken issues a token for stream that expires after lifetime. It needs the keys of LoadSigningKeys.
func (k *Keys) SignToken(scope Scope, stream string, now time.Time, lifetime time.Duration) (string, error) {
	if scope.IsOperator() && k.Role == roleBackend {
		return "", fmt.Errorf("the backend key cannot sign for scope %s", scope)
	}
	return signClaims(k.tokenPrivate, scope, stream, claims{RegisteredClaims: jwt.RegisteredClaims{
		IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(lifetime)),
	}})
}

// VerifyToken checks that token permits scope on stream ("" for an operator's scope), and
// returns when it was issued, in whole seconds. Errors never contain the token.
func (k *Keys) VerifyToken(token string, scope Scope, stream string) (issuedAt time.Time, err error) {
	return k.verifyToken(token, scope, stream, jwt.WithExpirationRequired())
}

func (k *Keys) verifyToken(token string, scope Scope, stream string, option jwt.ParserOption) (issuedAt time.Time, err error) {
	c, err := k.verifyClaims(token, scope, stream, option)
	if err != nil {
		return time.Time{}, err
	}
	return c.IssuedAt.Time, nil
}

func (k *Keys) verifyClaims(token string, scope Scope, stream string, option jwt.ParserOption) (claims, error) {
	if token == "" {
		return claims{}, fmt.Errorf("a %s token is required", scope)
	}
	c, err := parseClaims(k.getTokenKeys(scope), scope, token, option)
	switch {
	case err != nil:
		return claims{}, fmt.Errorf("invalid %s token: %w", scope, err)
	case c.IssuedAt == nil:
		return claims{}, fmt.Errorf("invalid %s token: claim iat is required", scope)
	case k.IsInFuture(c.IssuedAt.Unix(), time.Now()):
		return claims{}, fmt.Errorf("invalid %s token: %w", scope, ErrFutureIssueTime)
	case c.Subject != stream && c.Subject != AnyStream:
		return claims{}, fmt.Errorf("the %s token is for stream %q, not %q", scope, c.Subject, stream)
	}
	return c, nil
}

// getTokenKeys returns the keys that may sign for scope. Each key that is tried costs a verification, so the likelier comes first.
func (k *Keys) getTokenKeys(scope Scope) []ed25519.PublicKey {
	if scope.IsOperator() {
		return k.tokenPublic
	}
	return slices.Concat(k.backendPublic, k.tokenPublic)
}

// GetRequestToken returns the bearer token of request, or else its token query parameter.
func GetRequestToken(request *http.Request) string {
	if token, found := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer "); found {
		return token
	}
	return request.URL.Query().Get("token")
}

// EpochRangeSize is the most epochs that one grant covers. See journal/epoch-ranges.md.
const EpochRangeSize = 256

// Grant is the directory's permission to write a range of epochs of a stream. It does
// not expire: it is fenced by a higher epoch, and by the end of one of its own.
type Grant struct {
	Stream string
	// Epoch is the first of the range, and LaterEpochCount more follow it.
	Epoch, LaterEpochCount uint32

	Show uint32 // ID of the show that was open, or next, when the grant was issued
	// AddedShard stores the epoch, or is 0 for the shard that the stream had when the cluster was created.
	// A node whose view lacks an addition therefore cannot send the epoch to the wrong shard.
	AddedShard int
	Headroom
	// ReservedBitrate is the sum of the bit/s of the broadcast that was on air when the grant was issued, or 0.
	ReservedBitrate uint64
	TokenExtension
}

// GetLastEpoch returns the highest epoch that g covers.
func (g *Grant) GetLastEpoch() uint32 { return g.Epoch + g.LaterEpochCount }

// HasEpoch reports whether g covers epoch.
func (g *Grant) HasEpoch(epoch uint32) bool { return g.Epoch <= epoch && epoch <= g.GetLastEpoch() }

// TokenExtension lets a grant that continues a running broadcast be attached with a publish token that has expired.
type TokenExtension struct {
	ExtendedUntil int64  `json:"token_until,omitempty"`   // in Unix seconds, or 0
	TokenBitrate  uint64 `json:"token_bitrate,omitempty"` // PublishRight.Bitrate
	// ContinuedEpoch, unless 0, says that the token had expired when the grant was issued. It is the first epoch of the
	// broadcaster's last grant from before that. The halls refuse the grant if that epoch or a later one has ended.
	ContinuedEpoch uint32 `json:"continues,omitempty"`
}

// Headroom is how far a grant's bitrates may exceed those of the broadcast that it replaces, given the stream's audience
// and the relays' loads when it was issued. Zero means no limit.
type Headroom struct {
	// ViewerBitrate is the increase, in bit/s, that the relays can carry for each viewer.
	ViewerBitrate uint64 `json:"viewer_headroom,omitempty"`
	// FanOutPercent is the increase that the stream's parents can carry.
	FanOutPercent uint64 `json:"fan_out_headroom,omitempty"`
}

// SignGrant encodes grant. It needs the directory's keys.
func (k *Keys) SignGrant(grant Grant) (string, error) {
	if len(k.grantPrivate) == 0 {
		return "", fmt.Errorf("the keys of %v cannot sign a grant", k.Identity)
	}
	return signClaims(k.grantPrivate[0], scopeGrant, grant.Stream, claims{
		Epoch: grant.Epoch, Show: grant.Show, AddedShard: grant.AddedShard, Headroom: grant.Headroom,
		ReservedBitrate: grant.ReservedBitrate, TokenExtension: grant.TokenExtension,
		LaterCount: grant.LaterEpochCount,
	})
}

// VerifyGrant decodes a grant signed by the directory.
func (k *Keys) VerifyGrant(encoded string) (Grant, error) {
	if grant, isVerified := k.verifiedGrants.find(encoded); isVerified { // a grant does not expire
		return grant, nil
	}
	c, err := parseClaims(k.grantPublic, scopeGrant, encoded)
	if err == nil && c.Epoch == 0 {
		err = errors.New("epoch is 0")
	}
	if err != nil {
		return Grant{}, fmt.Errorf("invalid grant: %w", err)
	}
	grant := Grant{
		Stream: c.Subject, Epoch: c.Epoch, Show: c.Show, AddedShard: c.AddedShard, Headroom: c.Headroom,
		ReservedBitrate: c.ReservedBitrate, TokenExtension: c.TokenExtension, LaterEpochCount: c.LaterCount,
	}
	k.verifiedGrants.add(encoded, grant)
	return grant, nil
}
