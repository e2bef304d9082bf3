package delivery

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/http2"
)

const (
	// minCachedSize is where a copy costs more than the further TLS record that a cached body needs.
	minCachedSize = maxFrameSize
	// cachedBodyCount exceeds the renditions and forms of a popular stream that a worker writes in turns.
	cachedBodyCount = 8
)

// frameCache holds the DATA frames of the shared bodies that a worker has last written. The next connection's frames
// differ only in their headers, so the body is not copied again.
type frameCache struct {
	entries [cachedBodyCount]framedBody // the latest first
}

type framedBody struct {
	body   []byte // which never changes, and whose address cannot be reused while it is held here
	frames []byte
}

// frameBody returns the frames of body, which must not be empty and never changes. They are valid until the next call.
func (c *frameCache) frameBody(body []byte, streamID uint32, endsStream bool) []byte {
	isSame := func(e framedBody) bool { return len(e.body) == len(body) && &e.body[0] == &body[0] }
	index := slices.IndexFunc(c.entries[:], isSame)
	if index < 0 {
		index = len(c.entries) - 1
		c.entries[index] = framedBody{body, appendDataFrames(c.entries[index].frames[:0], streamID, body, false)}
	}
	found := c.entries[index]
	copy(c.entries[1:], c.entries[:index])
	c.entries[0] = found

	const flagsOffset, streamIDOffset = 4, 5
	var header []byte
	for start := 0; start < len(found.frames); start += frameHeaderSize + maxFrameSize {
		header = found.frames[start:]
		binary.BigEndian.PutUint32(header[streamIDOffset:], streamID)
	}
	if header[flagsOffset] = 0; endsStream {
		header[flagsOffset] = byte(http2.FlagDataEndStream)
	}
	return found.frames
}

// appendDataFrames appends at least one frame if endsStream.
func appendDataFrames(buffer []byte, streamID uint32, piece []byte, endsStream bool) []byte {
	for len(piece) > maxFrameSize {
		buffer = appendFrame(buffer, http2.FrameData, 0, streamID, piece[:maxFrameSize])
		piece = piece[maxFrameSize:]
	}
	if endsStream {
		return appendFrame(buffer, http2.FrameData, http2.FlagDataEndStream, streamID, piece)
	} else if len(piece) > 0 {
		return appendFrame(buffer, http2.FrameData, 0, streamID, piece)
	}
	return buffer
}
