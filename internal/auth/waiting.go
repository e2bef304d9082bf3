package auth

import (
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// MaxWait is how long after its play token's expiry a viewer that was already waiting can still be admitted.
const MaxWait = 6 * time.Hour

// PermitsWaitingViewer reports whether token is a play token for stream that expired under MaxWait before now, if at
// all. Only a viewer with a queue ticket may be judged by it.
func (k *Keys) PermitsWaitingViewer(token, stream string, now time.Time) bool {
	earlier := jwt.WithTimeFunc(func() time.Time { return now.Add(-MaxWait) })
	c, err := parseClaims(k.getTokenKeys(ScopePlay), ScopePlay, token, jwt.WithExpirationRequired(), earlier)
	return err == nil && c.IssuedAt != nil && !k.IsInFuture(c.IssuedAt.Unix(), now) && (c.Subject == stream || c.Subject == AnyStream)
}
