//go:build linux

package main

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

var errRefused = errors.New("the server refused the viewer with status 503")

// viewer is one client connection.
type viewer struct {
	audience           *audience
	index, streamIndex int
	socket             *polledConn
	conn               net.Conn // socket, or TLS on it
	markAdmitted       func()

	closed  atomic.Bool
	stalled atomic.Bool // it reads nothing more
}

func (v *viewer) close() {
	if !v.closed.Swap(true) {
		v.socket.Close()
	}
}

func readResponse(reader *bufio.Reader) (*http.Response, error) {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return nil, err
	}
	return response, checkStatus(response.StatusCode)
}

// requestStream returns the records of the viewer protocol.
func (v *viewer) requestStream() (*bufio.Reader, error) {
	request := wire.WatchRequest{Stream: formatStream(v.streamIndex), Pinned: true, Parts: v.audience.server.hasParts}
	if v.audience.server.usesHTTP2 {
		body, err := requestOverHTTP2(v.conn, request.FormatTarget())
		if err != nil {
			return nil, err
		}
		v.markAdmitted()
		return bufio.NewReaderSize(body, 512), nil
	}
	if _, err := fmt.Fprintf(v.conn, "GET %s HTTP/1.1\r\nHost: %s\r\nAccept: */*\r\n\r\n", request.FormatTarget(), serverName); err != nil {
		return nil, err
	}
	reader := bufio.NewReaderSize(v.conn, 512)
	if _, err := readResponse(reader); err != nil {
		return nil, err
	}
	v.markAdmitted()
	return reader, nil
}

// watchPush reads whole segments.
func watchPush(v *viewer) error {
	reader, err := v.requestStream()
	if err != nil {
		return err
	}
	var cursor segment.Sequence
	var header [wire.SegmentOverhead]byte
	for !v.stalled.Load() {
		if _, err := io.ReadFull(reader, header[:wire.FrameHeaderSize]); err != nil {
			return err
		}
		bodySize := int(binary.BigEndian.Uint32(header[1:]))
		if recordType := wire.Type(header[0]); recordType != wire.TypeSegment {
			if recordType == wire.TypeGap {
				cursor = 0
				v.audience.gapCount.Add(1)
			}
			reader.Discard(bodySize) // an error repeats at the next read
			continue
		}
		if _, err := io.ReadFull(reader, header[wire.FrameHeaderSize:]); err != nil {
			return err
		}
		received, _ := wire.ParseSegment(header[wire.FrameHeaderSize:]) // it has the whole header
		if cursor != 0 && received.Sequence != cursor+1 {
			return fmt.Errorf("segment %v follows %v without a gap record", received.Sequence, cursor)
		}
		cursor = received.Sequence
		if err := v.readPayload(reader, cursor, bodySize-wire.SegmentHeaderSize, received.CaptureTime.Add(received.Duration)); err != nil {
			return err
		}
	}
	return nil
}

func newPayloadKey(streamIndex int, sequence segment.Sequence) synthetic.Key {
	return synthetic.NewKey(topology.HashString(formatStream(streamIndex)), sequence, 0)
}

var payloadBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// readPayload verifies every byte of a segment, and records its delivery.
func (v *viewer) readPayload(reader io.Reader, sequence segment.Sequence, size int, endedAt time.Time) error {
	if expected := v.audience.server.segmentSizes[v.streamIndex]; size != expected {
		return fmt.Errorf("segment %v has %d bytes, expected %d", sequence, size, expected)
	}
	return v.readBytes(reader, sequence, 0, size, endedAt)
}

// readBytes verifies a segment's bytes from offset to end, and records their delivery.
func (v *viewer) readBytes(reader io.Reader, sequence segment.Sequence, offset, end int, endedAt time.Time) error {
	buffer := payloadBuffers.Get().(*[256 << 10]byte)
	defer payloadBuffers.Put(buffer)
	key := newPayloadKey(v.streamIndex, sequence)
	for offset < end {
		count, err := io.ReadFull(reader, buffer[:min(len(buffer), end-offset)])
		if err != nil {
			return err
		}
		if !key.Matches(buffer[:count], offset) {
			return fmt.Errorf("segment %v differs within %d bytes of offset %d", sequence, count, offset)
		}
		offset += count
	}
	v.audience.recordDelivery(delivery{viewer: v, endedAt: endedAt, receivedAt: time.Now()})
	return nil
}
