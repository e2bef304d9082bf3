package auth

import (
	"errors"
	"slices"

	"github.com/golang-jwt/jwt/v5"
)

// The scopes of the admin API beside ScopeAdmin. Their tokens name no stream.
const (
	ScopeRead     Scope = "read.v1"
	ScopeModerate Scope = "moderate.v1"
)

// operatorScopes are those of the admin API. Each permits what the earlier ones do.
var operatorScopes = []Scope{ScopeRead, ScopeModerate, ScopeAdmin}

// IsOperator reports whether s is a scope of the admin API, for which only the admin key signs.
func (s Scope) IsOperator() bool { return slices.Contains(operatorScopes, s) }

// Includes reports whether the operator scope s permits all that other does.
func (s Scope) Includes(other Scope) bool {
	return other.IsOperator() && slices.Index(operatorScopes, s) >= slices.Index(operatorScopes, other)
}

// VerifyOperatorToken returns the scope of a token for the admin API.
func (k *Keys) VerifyOperatorToken(token string) (scope Scope, err error) {
	for _, scope = range slices.Backward(operatorScopes) {
		if _, err = k.VerifyToken(token, scope, ""); !errors.Is(err, jwt.ErrTokenInvalidAudience) {
			break
		}
	}
	if err != nil {
		return "", err
	}
	return scope, nil
}

// ExplainAdminTokenError returns an error of VerifyOperatorToken as advice to an operator.
func ExplainAdminTokenError(err error) string {
	cause := "This is not a whole admin token"
	switch {
	case errors.Is(err, jwt.ErrTokenSignatureInvalid):
		cause = "This token is not an admin token of this cluster"
	case errors.Is(err, jwt.ErrTokenInvalidAudience):
		cause = "This token is for publishing, playback or replay"
	case errors.Is(err, ErrFutureIssueTime):
		cause = "The admin token was signed by a clock that is over a minute ahead of this replica's"
	case errors.Is(err, jwt.ErrTokenExpired):
		cause = "The admin token has expired"
	}
	return cause + ". Create one with `vokalo token admin`."
}
