// Package player embeds and serves the browser player and its watch page.
package player

import (
	"embed"
	"net/http"
	"path"

	"github.com/vokalo-live/vokalo/internal/segment"
)

//go:embed *.js watch.html
var files embed.FS

// FormatWatchPath returns the path of the page that plays stream.
func FormatWatchPath(stream string) string { return "/watch/" + stream }

// AddRoutes serves /watch/STREAM, and the player's modules under /player/ for pages of any origin.
func AddRoutes(mux *http.ServeMux) {
	mux.HandleFunc("GET "+FormatWatchPath("{stream}"), serveWatchPage)
	mux.HandleFunc("GET "+FormatWatchPath("{stream}/{$}"), serveWatchPage)
	mux.HandleFunc("GET /player/{name}", func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		if name := request.PathValue("name"); path.Ext(name) == ".js" {
			serveFile(w, request, name, "text/javascript; charset=utf-8")
		} else {
			http.NotFound(w, request)
		}
	})
}

func serveWatchPage(w http.ResponseWriter, request *http.Request) {
	if err := segment.ValidateStreamName(request.PathValue("stream")); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Security-Policy", "script-src 'self'; object-src 'none'; base-uri 'none'")
	serveFile(w, request, "watch.html", "text/html; charset=utf-8")
}
