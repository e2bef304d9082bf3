package directory

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
)

// moderatorRoutes matches the changes that auth.ScopeModerate permits.
var moderatorRoutes = func() *http.ServeMux {
	routes := http.NewServeMux()
	routes.Handle("POST /v1/streams/{name}/end", http.NotFoundHandler())
	return routes
}()

// getRequiredScope returns the least scope that permits request.
func getRequiredScope(request *http.Request) auth.Scope {
	if !isChange(request) {
		return auth.ScopeRead
	}
	if _, pattern := moderatorRoutes.Handler(request); pattern != "" {
		return auth.ScopeModerate
	}
	return auth.ScopeAdmin
}

// requireAdminToken passes on a request whose token permits it.
func (s *server) requireAdminToken(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(requestTimeout)) // both HTTP versions support it
		if _, isSellerToken := s.verifySellerToken(request); !isSellerToken {
			scope, err := s.keys.VerifyOperatorToken(auth.GetRequestToken(request))
			if err != nil {
				writer.Header().Set("WWW-Authenticate", "Bearer")
				writeJSON(writer, http.StatusUnauthorized, admin.Error{Message: auth.ExplainAdminTokenError(err)})
				return
			}
			if required := getRequiredScope(request); !scope.Includes(required) {
				kind, _, _ := strings.Cut(string(required), ".")
				message := fmt.Sprintf("This token has the scope %s. This request needs one from `vokalo token %s`.", scope, kind)
				writeJSON(writer, http.StatusForbidden, admin.Error{Message: message})
				return
			}
		}
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		handler.ServeHTTP(writer, request.WithContext(ctx))
	})
}
