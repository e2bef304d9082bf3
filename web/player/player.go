// Package player embeds and serves the browser player with its watch page, and the page that goes live.
package player

import (
	"embed"
	"net/http"
	"path"

	"github.com/vokalo-live/vokalo/internal/httpserver/routing"
	"github.com/vokalo-live/vokalo/internal/segment"
)

//go:embed *.js watch.html broadcast.html
var files embed.FS

// FormatWatchPath returns the path of the page that plays stream.
func FormatWatchPath(stream string) string { return "/watch/" + stream }

// FormatBroadcastPath returns the path of the page that publishes stream from a camera.
func FormatBroadcastPath(stream string) string { return "/broadcast/" + stream }

// AddRoutes serves both pages, and the modules under /player/ for pages of any origin.
func AddRoutes(mux routing.Registrar) {
	for name, formatPath := range map[string]func(string) string{
		"watch.html": FormatWatchPath, "broadcast.html": FormatBroadcastPath,
	} {
		handle := func(w http.ResponseWriter, request *http.Request) { servePage(w, request, name) }
		mux.HandleFunc("GET "+formatPath("{stream}"), handle)
		mux.HandleFunc("GET "+formatPath("{stream}/{$}"), handle)
	}
	mux.HandleFunc("GET /player/{name}", func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if name := request.PathValue("name"); path.Ext(name) == ".js" {
			serveFile(w, request, name, "text/javascript; charset=utf-8")
		} else {
			http.NotFound(w, request)
		}
	})
}

func servePage(w http.ResponseWriter, request *http.Request, name string) {
	if err := segment.ValidateStreamName(request.PathValue("stream")); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Security-Policy", "script-src 'self'; object-src 'none'; base-uri 'none'")
	serveFile(w, request, name, "text/html; charset=utf-8")
}
