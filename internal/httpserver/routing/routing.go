// Package routing logs the routes of a listener, so that they can be compared with its description in docs/openapi.
package routing

import (
	"log/slog"
	"net/http"
)

// Registrar is a *Mux or an *http.ServeMux.
type Registrar interface {
	Handle(pattern string, handler http.Handler)
	HandleFunc(pattern string, handle func(http.ResponseWriter, *http.Request))
}

// Mux is an http.ServeMux that logs each pattern at level debug.
type Mux struct {
	*http.ServeMux
	api    string
	logger *slog.Logger
}

// NewMux returns a mux for the API that docs/openapi describes under the name api.
func NewMux(api string, logger *slog.Logger) *Mux { return &Mux{http.NewServeMux(), api, logger} }

// Handle is http.ServeMux.Handle.
func (m *Mux) Handle(pattern string, handler http.Handler) {
	m.logger.Debug("route added", "api", m.api, "pattern", pattern)
	m.ServeMux.Handle(pattern, handler)
}

// HandleFunc is http.ServeMux.HandleFunc.
func (m *Mux) HandleFunc(pattern string, handle func(http.ResponseWriter, *http.Request)) {
	m.Handle(pattern, http.HandlerFunc(handle))
}
