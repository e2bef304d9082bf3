package player

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestFilesAreCompressedAndRevalidated(t *testing.T) {
	mux := http.NewServeMux()
	AddRoutes(mux)
	for _, path := range []string{FormatWatchPath("shop"), "/player/player.js"} {
		fetchFile := func(name, value string) *httptest.ResponseRecorder {
			request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
			request.Header.Set(name, value)
			mux.ServeHTTP(response, request)
			return response
		}
		plain, compressed := fetchFile("Accept-Encoding", "identity"), fetchFile("Accept-Encoding", "gzip, br")
		reader, err := gzip.NewReader(compressed.Body)
		testutil.RequireNoError(t, err)
		if content, _ := io.ReadAll(reader); len(content) == 0 || !bytes.Equal(content, plain.Body.Bytes()) {
			t.Errorf("%s has %d bytes, and %d after decompression", path, plain.Body.Len(), len(content))
		}
		for entityTag, expected := range map[string]int{plain.Header().Get("ETag"): 304, `W/"0"`: 200} {
			if status := fetchFile("If-None-Match", entityTag).Code; status != expected {
				t.Errorf("%s has status %d for the tag %s, expected %d", path, status, entityTag, expected)
			}
		}
	}
}
