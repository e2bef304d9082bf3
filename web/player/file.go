package player

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

// cacheControl lets a browser start with its copy, and revalidate it in the background after five minutes.
const cacheControl = "public, max-age=300, stale-while-revalidate=86400"

// encodedFile is a file in both encodings.
type encodedFile struct {
	plain, compressed []byte
	entityTag         string // weak, so that it stands for both
}

// encodedFiles holds each file that has been requested and exists. Its mutex is held during a compression, which takes
// a megabyte, so that concurrent first requests share one.
var (
	encodedFiles      = map[string]*encodedFile{}
	encodedFilesMutex sync.Mutex
)

func getEncodedFile(name string) (*encodedFile, error) {
	encodedFilesMutex.Lock()
	defer encodedFilesMutex.Unlock()
	if file, isFound := encodedFiles[name]; isFound {
		return file, nil
	}
	content, err := readFile(name)
	if err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression) // the level is valid
	compressor.Write(content)                                               // a buffer does not fail
	compressor.Close()
	digest := sha256.Sum256(content)
	file := &encodedFile{content, compressed.Bytes(), fmt.Sprintf(`W/"%x"`, digest[:8])}
	encodedFiles[strings.Clone(name)] = file
	return file, nil
}

func serveFile(w http.ResponseWriter, request *http.Request, name, contentType string) {
	file, err := getEncodedFile(name)
	if err != nil {
		http.NotFound(w, request)
		return
	}
	header := w.Header()
	header.Set("Cache-Control", cacheControl)
	header.Set("ETag", file.entityTag)
	header.Set("Vary", "Accept-Encoding")
	if strings.Contains(request.Header.Get("If-None-Match"), strings.TrimPrefix(file.entityTag, "W/")) {
		w.WriteHeader(http.StatusNotModified)
		return
	}
	content := file.plain
	if delivery.AcceptsGzip(request.Header.Get("Accept-Encoding")) {
		content = file.compressed
		header.Set("Content-Encoding", "gzip")
	}
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(content)))
	delivery.WriteSharedBody(w, content)
}
