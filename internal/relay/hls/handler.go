package hls

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// handleResource passes an HTTP/1.1 connection to a worker, and answers other requests itself.
func (s *Server) handleResource(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 1 {
		if conn, buffered, err := http.NewResponseController(w).Hijack(); err == nil {
			s.takeOverConnection(conn, buffered.Reader, r)
			return
		}
	}
	request, err := parseTarget(r.URL.RequestURI())
	if err != nil {
		s.writeResponse(w, r, newClientError(wire.CodeBadRequest, err))
		return
	}
	var e exchange
	answer := s.begin(&e, request, r.Method == http.MethodHead, getInstant())
	for ; answer == nil; answer = s.answer(&e, getInstant()) {
		select {
		case <-e.waitsFor.replaced:
		case <-time.After(e.deadline - getInstant()):
		case <-r.Context().Done():
			s.handleCancel(e.session, getInstant())
			return
		}
	}
	s.writeResponse(w, r, answer)
}

// writeResponse sends answer through net/http, paced as a worker would pace it.
func (s *Server) writeResponse(w http.ResponseWriter, r *http.Request, answer *response) {
	statusLine, fields, _ := strings.Cut(string(answer.head), "\r\n")
	status, _ := strconv.Atoi(statusLine[len("HTTP/1.1 "):][:3])
	header, body := w.Header(), answer.body
	for line := range strings.SplitSeq(fields, "\r\n") {
		// In HTTP/2, Connection: close would end the streams of a page's other players.
		if name, value, isField := strings.Cut(line, ": "); isField && name != "Connection" {
			header[name] = []string{value}
		}
	}
	// Apple's authoring specification requires gzip, and its players use HTTP/2.
	if len(body) > minCompressedSize && header.Get("Content-Type") == PlaylistType && strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		body = compressPlaylist(body)
		header["Content-Encoding"], header["Content-Length"] = []string{"gzip"}, []string{strconv.Itoa(len(body))}
	}
	header["Date"] = nil
	w.WriteHeader(status)
	if r.Method == http.MethodHead {
		body = nil
	}
	s.Limiter.Charge(time.Now(), budget.GetWireSize(len(answer.head)))
	for len(body) > 0 {
		size := min(len(body), s.Limiter.GetBatchSize())
		if len(answer.body) > maxUnqueuedSize {
			s.waitForLink(size)
		} else {
			s.Limiter.Charge(time.Now(), size)
		}
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(connectionTimeout)) // every net/http writer supports it
		if _, err := w.Write(body[:size]); err != nil {
			return
		}
		body = body[size:]
	}
}

// waitForLink returns when size bytes may be written, and charges them. Waiters go one at a time, in about their order of arrival.
func (s *Server) waitForLink(size int) {
	queuedAt := time.Now()
	s.linkMutex.Lock()
	defer s.linkMutex.Unlock()
	for allowance, delay := s.Limiter.GetAllowance(time.Now()); allowance <= 0; allowance, delay = s.Limiter.GetAllowance(time.Now()) {
		time.Sleep(delay)
	}
	s.Limiter.Charge(time.Now(), budget.GetWireSize(size))
	s.recordWriteLag(time.Since(queuedAt))
}

// minCompressedSize exempts the playlists of one relay's whole segments, which are the most frequent, and for which gzip would save no packet.
const minCompressedSize = 700

var compressors = sync.Pool{New: func() any {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	return compressor
}}

func compressPlaylist(body []byte) []byte {
	var buffer bytes.Buffer
	compressor := compressors.Get().(*gzip.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&buffer)
	compressor.Write(body) // a buffer does not fail
	compressor.Close()
	return buffer.Bytes()
}
