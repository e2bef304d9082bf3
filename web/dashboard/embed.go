// Package dashboard embeds the operator's dashboard. Its files hold no data: the page asks the admin API for
// everything, with the admin token.
package dashboard

import (
	"embed"
	"net/http"
)

//go:embed *.html *.css *.js
var files embed.FS

// NewHandler serves the page at "/".
func NewHandler() http.Handler {
	fileServer := http.FileServerFS(files)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		// The page calls other replicas when this one fails, and learns their addresses only after it has loaded.
		header.Set("Content-Security-Policy", "default-src 'self'; connect-src http: https:; img-src data:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}
