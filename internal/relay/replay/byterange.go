package replay

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// A fileIndex is kept for indexLifetime, since a player that seeks makes many requests. It takes 100 bytes a segment.
	indexLifetime = 10 * time.Minute
	maxIndexCount = 16
)

// fileIndex maps the bytes of a remuxed file to its segments. No stored size gives that: building it reads the whole file.
type fileIndex struct {
	key      string
	builtAt  time.Time
	pieces   []piece
	checksum uint32 // of the file
}

// piece is the bytes of one segment in the file.
type piece struct {
	source   selection
	before   remuxer
	end      int64
	checksum uint32
}

type indexCache struct {
	mutex   sync.Mutex
	indexes []*fileIndex // oldest first
}

func (c *indexCache) find(key string) *fileIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.indexes = slices.DeleteFunc(c.indexes, func(i *fileIndex) bool { return time.Since(i.builtAt) > indexLifetime })
	if position := slices.IndexFunc(c.indexes, func(i *fileIndex) bool { return i.key == key }); position >= 0 {
		return c.indexes[position]
	}
	return nil
}

func (c *indexCache) add(added *fileIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.indexes = append(slices.Delete(c.indexes, 0, max(len(c.indexes)+1-maxIndexCount, 0)), added)
}

func (c *indexCache) remove(removed *fileIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.indexes = slices.DeleteFunc(c.indexes, func(i *fileIndex) bool { return i == removed })
}

// isPartial reports whether the request needs the file's size. Media elements ask for "bytes=0-" by default, which a whole response satisfies.
func (e *exchange) isPartial() bool {
	return e.Header.Get("Range") != "" && e.Header.Get("Range") != "bytes=0-"
}

// serveFileRange serves the request's byte ranges of the file that m makes of ranges.
func (e *exchange) serveFileRange(m remuxer, ranges []selection) error {
	cache, key := &e.output.server.indexes, fmt.Sprint(e.archive.stream, ranges, m.start)
	index := cache.find(key)
	if index == nil {
		var err error
		if index, err = e.buildIndex(key, m, ranges); err != nil {
			return err
		}
		cache.add(index)
	}
	e.output.response.Header().Set("ETag", fmt.Sprintf(`"%08x-%d"`, index.checksum, len(index.pieces)))
	reader := &fileReader{exchange: e, index: index}
	e.serveContent(io.NewSectionReader(reader, 0, index.pieces[len(index.pieces)-1].end))
	if reader.err != nil {
		cache.remove(index)
		e.output.hasStarted = true // the head has been written
	}
	return reader.err
}

func (e *exchange) buildIndex(key string, m remuxer, ranges []selection) (*fileIndex, error) {
	index := &fileIndex{key: key, builtAt: time.Now()}
	var buffer []byte
	var end int64
	err := e.archive.readRanges(e.Context(), ranges, true, func(stored *segment.Segment) (err error) {
		before := m
		buffer, err = m.appendSegment(buffer[:0], stored)
		if before.videoConfig.IsEqual(m.videoConfig) {
			m.videoConfig = before.videoConfig // a configuration may alias its segment's payload
		}
		end, index.checksum = end+int64(len(buffer)), segment.ExtendChecksum(index.checksum, buffer)
		source := selection{stored.Sequence, stored.Sequence, int(stored.Rendition)}
		index.pieces = append(index.pieces, piece{source: source, before: before, end: end, checksum: segment.ComputeChecksum(buffer)})
		e.output.extendDeadline()
		return err
	})
	if err == nil && len(index.pieces) == 0 {
		err = newEmptyRangeRefusal(ranges[0])
	}
	return index, err
}

// fileReader is an io.ReaderAt that remuxes one piece at a time.
type fileReader struct {
	*exchange
	index   *fileIndex
	current *piece
	data    []byte // of current
	err     error
}

func (r *fileReader) ReadAt(destination []byte, offset int64) (size int, err error) {
	for size < len(destination) && r.err == nil {
		position, _ := slices.BinarySearchFunc(r.index.pieces, offset+1, func(p piece, end int64) int { return cmp.Compare(p.end, end) })
		if p := &r.index.pieces[position]; p != r.current {
			r.current, r.err = p, r.loadPiece(p)
			continue
		}
		copied := copy(destination[size:], r.data[int64(len(r.data))-(r.current.end-offset):])
		size, offset = size+copied, offset+int64(copied)
	}
	return size, r.err
}

func (r *fileReader) loadPiece(p *piece) error {
	stored, err := r.readSegment(p.source.first, p.source.rendition)
	if err != nil || stored == nil {
		return cmp.Or(err, fmt.Errorf("segment %v is no longer stored", p.source.first))
	}
	m := p.before
	if r.data, err = m.appendSegment(r.data[:0], stored); err == nil && segment.ComputeChecksum(r.data) != p.checksum {
		err = fmt.Errorf("segment %v has changed", p.source.first)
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
