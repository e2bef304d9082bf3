package replay

import (
	"bytes"
	"compress/gzip"
	"context"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/delivery"
)

const (
	// documentLifetime is how long a document is served before it is built again. A deletion does not wait for that.
	documentLifetime = 500 * time.Millisecond
	// minCompressedSize exempts a document that fits one packet.
	minCompressedSize = 1400
)

// document is a playlist or a list of cues that all players share, whatever their tokens. It is immutable.
type document struct {
	text          []byte
	getCompressed func() []byte
	contentType   string
	showID        uint32
	bitrate       uint64     // of a media playlist, or 0
	oldest        segmentKey // the first segment, which a deletion of the document's show or stream removes
	builtAt       time.Time
	extraLifetime time.Duration // beyond documentLifetime
	event         *eventState   // nil unless it is an event playlist
}

// documentBuilder returns a new document. previous is the one that it replaces, or nil.
type documentBuilder func(e *exchange, previous *document) (*document, error)

func (e *exchange) newDocument(text []byte, contentType string, show []showEpoch) *document {
	built := document{contentType: contentType, showID: e.showID, oldest: segmentKey{e.stream, show[0].first, 0}}
	return built.replaceText(text)
}

// replaceText returns a copy of d with text.
func (d document) replaceText(text []byte) *document {
	d.text = text
	d.getCompressed = sync.OnceValue(func() []byte {
		var buffer bytes.Buffer
		compressor, _ := gzip.NewWriterLevel(&buffer, gzip.BestSpeed) // the level is valid, and a buffer does not fail
		compressor.Write(text)
		compressor.Close()
		return buffer.Bytes()
	})
	return &d
}

// getSelectingQuery returns the parameters on which a document depends.
func (e *exchange) getSelectingQuery() url.Values {
	query, selecting := e.URL.Query(), url.Values{}
	for _, name := range []string{"first", "last", "start", "end", "rendition"} {
		if value := query.Get(name); value != "" {
			selecting.Set(name, value)
		}
	}
	return selecting
}

// getDocumentKey is equal for the requests that differ only in their tokens.
func (e *exchange) getDocumentKey() string {
	return strings.Join([]string{e.Pattern, e.stream, e.getSelectingQuery().Encode(), e.PathValue("epoch")}, " ")
}

// bindBuilder returns a call of build that may outlive the request.
func (e *exchange) bindBuilder(build documentBuilder, previous *document) func(context.Context) (*document, error) {
	s := e.output.server
	return func(ctx context.Context) (*document, error) {
		if err := takeSlot(ctx, s.longSlots); err != nil {
			return nil, err
		}
		defer func() { <-s.longSlots }()
		built, err := build(s.newExchange(e.WithContext(ctx)), previous)
		if err == nil {
			built.builtAt = time.Now()
		}
		return built, err
	}
}

// fetchDocument returns a document whose recording was stored at some instant after the request arrived.
func (e *exchange) fetchDocument(build documentBuilder) (*document, error) {
	s, key := e.output.server, e.getDocumentKey()
	findFresh := func(ctx context.Context) *document {
		cached := s.documents.findValue(key)
		isFresh := cached != nil && time.Since(cached.builtAt) < documentLifetime+cached.extraLifetime
		if isFresh && s.isEpochStored(ctx, cached.oldest) {
			return cached
		}
		return nil
	}
	if cached := findFresh(e.Context()); cached != nil {
		return cached, nil
	}
	return s.documentReads.runShared(e.Context(), key, func(ctx context.Context) (*document, error) {
		if cached := findFresh(ctx); cached != nil { // the previous batch has built it
			return cached, nil
		}
		built, err := e.bindBuilder(build, s.documents.findValue(key))(ctx)
		if err == nil {
			s.documents.setValue(key, built, cap(built.text))
		}
		return built, err
	})
}

// serveDocument answers all players with the same bytes, unless they contain tokenMark.
func (e *exchange) serveDocument(build documentBuilder) error {
	shared, err := e.fetchDocument(build)
	if err == nil && shared.bitrate > 0 {
		err = e.admitPlaylist(shared.bitrate)
	}
	if err != nil {
		return err
	} else if shared.bitrate == 0 && bytes.Contains(shared.text, []byte(tokenMark)) {
		return e.writeWithToken(shared)
	}
	body, header := shared.text, e.output.response.Header()
	if len(body) > minCompressedSize && delivery.AcceptsGzip(e.Header.Get("Accept-Encoding")) {
		body = shared.getCompressed()
		header.Set("Content-Encoding", "gzip")
	}
	e.output.setShow(shared.showID)
	e.output.setContentType(shared.contentType)
	return e.output.sendShared(body)
}
