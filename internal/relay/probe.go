package relay

import (
	"net/http"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// answerPreflights permits every cross-origin request to handler.
func answerPreflights(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodOptions {
			handler.ServeHTTP(w, r)
			return
		}
		// Credentials are never cookies, so any origin may send any header. The wildcard does not cover Authorization.
		w.Header().Set("Access-Control-Allow-Headers", "Authorization, *")
		w.Header().Set("Access-Control-Allow-Methods", "GET, HEAD, POST, PUT, PATCH, DELETE")
		w.Header().Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	})
}

// addHeadRoutes answers HEAD where GET would admit a viewer. It checks only the token.
func addHeadRoutes(mux routing.Registrar, checkAccess func(token, stream string) *wire.Refusal) {
	for path, contentType := range map[string]string{"/v1/streams/{stream}/live": edge.ContentType, hls.FormatEntryPath("{stream}"): hls.PlaylistType} {
		mux.HandleFunc("HEAD "+path, func(w http.ResponseWriter, r *http.Request) {
			if err := segment.ValidateStreamName(r.PathValue("stream")); err != nil {
				(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()}).WriteResponse(w)
				return
			}
			if refusal := checkAccess(auth.GetRequestToken(r), r.PathValue("stream")); refusal != nil {
				refusal.WriteResponse(w)
				return
			}
			w.Header().Set("Content-Type", contentType)
			w.Header().Set("Cache-Control", "no-store")
		})
	}
}
