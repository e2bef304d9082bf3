package replay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/panics"
	"github.com/vokalo-live/vokalo/internal/segment"
)

var errOutdatedIndex = errors.New("the index of the file is outdated")

// isPartial reports whether the request needs the file's size. Media elements ask for "bytes=0-" by default, which a whole response satisfies.
func (e *exchange) isPartial() bool {
	return e.Header.Get("Range") != "" && e.Header.Get("Range") != "bytes=0-"
}

// serveFileRange serves the request's byte ranges of the file that m makes of ranges.
func (e *exchange) serveFileRange(m remuxer, ranges []selection) error {
	pieces, err := e.listPieces(m, ranges)
	if err != nil {
		return err
	}
	last := &pieces[len(pieces)-1]
	e.output.response.Header().Set("ETag", fmt.Sprintf(`"%08x-%d"`, last.fileChecksum, len(pieces)))
	reader := &fileReader{exchange: e, pieces: pieces}
	e.serveContent(io.NewSectionReader(reader, 0, last.end))
	if errors.Is(reader.err, errOutdatedIndex) {
		e.output.server.indexes.removeIndex(e.formatIndexKey(m, ranges))
	}
	e.output.hasStarted = true // the head has been written
	return reader.err
}

// fileReader is an io.ReaderAt that remuxes one piece at a time.
type fileReader struct {
	*exchange
	pieces  []piece
	current *piece
	data    []byte // of current
	err     error
}

func (r *fileReader) ReadAt(destination []byte, offset int64) (size int, err error) {
	// For several ranges, http.ServeContent reads on a goroutine of its own.
	defer panics.Recover(func(recovered *panics.Error) {
		r.output.server.Logger.Error("replay panicked", "cause", recovered.Cause, "stack", recovered.Stack)
		r.err, err = recovered, recovered
	})
	for size < len(destination) && r.err == nil {
		position, _ := slices.BinarySearchFunc(r.pieces, offset+1, func(p piece, end int64) int { return cmp.Compare(p.end, end) })
		if p := &r.pieces[position]; p != r.current {
			r.current, r.err = p, r.loadPiece(p)
			continue
		}
		copied := copy(destination[size:], r.data[int64(len(r.data))-(r.current.end-offset):])
		size, offset = size+copied, offset+int64(copied)
	}
	return size, r.err
}

func (r *fileReader) loadPiece(p *piece) error {
	var stored *segment.Segment
	err := r.readFileRanges([]selection{p.source}, func(read *segment.Segment) error {
		stored = read
		return nil
	})
	if err != nil || stored == nil {
		return cmp.Or(err, fmt.Errorf("segment %v is no longer stored: %w", p.source.first, errOutdatedIndex))
	}
	m := p.before
	if r.data, err = m.appendSegment(r.data[:0], stored); err == nil && segment.ComputeChecksum(r.data) != p.checksum {
		err = fmt.Errorf("segment %v has changed: %w", p.source.first, errOutdatedIndex)
	}
	return err
}

// pacedResponse is the exchange's response, with its body paced.
type pacedResponse struct {
	http.ResponseWriter
	output *pacedWriter
}

func (r pacedResponse) Write(data []byte) (int, error) { return r.output.Write(data) }

// serveContent answers with content, or with the request's ranges of it.
func (e *exchange) serveContent(content io.ReadSeeker) {
	http.ServeContent(pacedResponse{e.output.response, e.output}, e.Request, "", time.Time{}, content)
}

func (e *exchange) serveBytes(body []byte) { e.serveContent(bytes.NewReader(body)) }
