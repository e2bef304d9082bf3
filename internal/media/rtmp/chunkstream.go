package rtmp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/vokalo-live/vokalo/internal/media"
)

// Message types (RTMP specification, sections 5.4 and 7.1).
const (
	typeSetChunkSize     = 1
	typeAbort            = 2
	typeAcknowledgement  = 3
	typeUserControl      = 4
	typeWindowSize       = 5
	typeSetPeerBandwidth = 6
	typeAudio            = 8
	typeVideo            = 9
	typeDataAMF3         = 15
	typeCommandAMF3      = 17
	typeData             = 18
	typeCommand          = 20
	typeAggregate        = 22
)

const (
	defaultChunkSize    = 128
	maxChunkStreamCount = 64
	extendedTimestamp   = 0xffffff
)

// message is one reassembled RTMP message. The receiver owns body.
type message struct {
	messageType byte
	timestamp   uint32 // ms; wraps after 49.7 days
	body        []byte
}

// chunkStream holds the header fields that later chunks may omit, and a partly received message.
type chunkStream struct {
	message
	size     int
	delta    uint32
	extended bool
}

// messageReader reassembles messages from interleaved chunk streams.
type messageReader struct {
	source       *bufio.Reader
	sizeLimit    int // of all partly received messages together
	chunkSize    int
	streams      map[uint32]*chunkStream
	bufferedSize int
	// omitsExtension is set once a type 3 chunk has not repeated the extended timestamp. The 2009 specification
	// and librtmp omit it; the 2012 specification and ffmpeg repeat it.
	omitsExtension bool
}

func newMessageReader(source *bufio.Reader, sizeLimit int) *messageReader {
	return &messageReader{source: source, sizeLimit: sizeLimit, chunkSize: defaultChunkSize, streams: map[uint32]*chunkStream{}}
}

// readMessage returns the next message other than Set Chunk Size and Abort, which it applies itself.
func (r *messageReader) readMessage() (message, error) {
	for {
		stream, err := r.readChunk()
		if err != nil {
			return message{}, err
		}
		if len(stream.body) < stream.size {
			continue
		}
		complete := stream.message
		r.discardBody(stream)
		if complete.messageType != typeSetChunkSize && complete.messageType != typeAbort {
			return complete, nil
		}
		if len(complete.body) < 4 {
			return message{}, fmt.Errorf("control message of type %d has %d bytes, expected 4", complete.messageType, len(complete.body))
		}
		switch value := binary.BigEndian.Uint32(complete.body); {
		case complete.messageType == typeAbort:
			if aborted := r.streams[value]; aborted != nil {
				r.discardBody(aborted)
			}
		case value == 0 || value>>31 != 0:
			return message{}, fmt.Errorf("chunk size is %d, expected 1 to 2^31-1", value)
		default:
			r.chunkSize = int(value)
		}
	}
}

func (r *messageReader) discardBody(stream *chunkStream) {
	r.bufferedSize -= len(stream.body)
	stream.body = nil
}

// readField returns the next size bytes, which are valid until the next read.
func (r *messageReader) readField(size int) ([]byte, error) {
	field, err := r.source.Peek(size)
	if err == io.EOF {
		return nil, io.ErrUnexpectedEOF // a publisher that ends on purpose sends a command first
	} else if err != nil {
		return nil, err
	}
	_, err = r.source.Discard(size)
	return field, err
}

func (r *messageReader) readBasicHeader() (format byte, stream *chunkStream, err error) {
	field, err := r.readField(1)
	if err != nil {
		return 0, nil, err
	}
	format, id := field[0]>>6, uint32(field[0]&0x3f)
	if id < 2 { // the ID follows in id+1 little-endian bytes
		if field, err = r.readField(int(id) + 1); err != nil {
			return 0, nil, err
		}
		id = 64 + uint32(field[0]) + id*256*uint32(field[len(field)-1])
	}
	if stream = r.streams[id]; stream == nil {
		if len(r.streams) == maxChunkStreamCount {
			return 0, nil, fmt.Errorf("more than %d chunk streams", maxChunkStreamCount)
		}
		stream = &chunkStream{}
		r.streams[id] = stream
	}
	if format != 3 && len(stream.body) > 0 {
		return 0, nil, fmt.Errorf("chunk stream %d starts a message after %d of %d bytes of the previous one", id, len(stream.body), stream.size)
	}
	return format, stream, nil
}

func (r *messageReader) readChunk() (*chunkStream, error) {
	format, stream, err := r.readBasicHeader()
	if err != nil {
		return nil, err
	}
	header, err := r.readField([...]int{11, 7, 3, 0}[format])
	if err != nil {
		return nil, err
	}
	if format <= 2 {
		stream.delta = getUint24(header)
		stream.extended = stream.delta == extendedTimestamp
	}
	if format <= 1 {
		stream.size, stream.messageType = int(getUint24(header[3:])), header[6]
	}
	if isContinuation := len(stream.body) > 0; stream.extended && isContinuation {
		if err := r.skipRepeatedTimestamp(stream); err != nil {
			return nil, err
		}
	} else if stream.extended && (format != 3 || !r.omitsExtension) {
		if header, err = r.readField(4); err != nil {
			return nil, err
		}
		stream.delta = binary.BigEndian.Uint32(header)
	}
	if format == 0 {
		stream.timestamp = stream.delta
	} else if len(stream.body) == 0 {
		stream.timestamp += stream.delta
	}
	missingSize := stream.size - len(stream.body)
	if r.bufferedSize+missingSize > r.sizeLimit {
		return nil, media.NewInputError("RTMP message of type %d has %d bytes, limit %d: lower the bitrate", stream.messageType, stream.size, r.sizeLimit)
	}
	if stream.body == nil {
		const maxInitialCapacity = 256 << 10
		stream.body = make([]byte, 0, min(stream.size, maxInitialCapacity, 64*r.chunkSize))
	}
	size := min(missingSize, r.chunkSize)
	r.bufferedSize += size
	stream.body, err = media.AppendFull(stream.body, r.source, size)
	return stream, err
}

// skipRepeatedTimestamp consumes a continuation chunk's extended timestamp, if it has one. That is the message's
// delta or its absolute timestamp. It compares byte by byte, so as not to wait beyond the end of a short chunk.
func (r *messageReader) skipRepeatedTimestamp(stream *chunkStream) error {
	var delta, timestamp [4]byte
	binary.BigEndian.PutUint32(delta[:], stream.delta)
	binary.BigEndian.PutUint32(timestamp[:], stream.timestamp)
	for size := 1; size <= len(delta) && !r.omitsExtension; size++ {
		field, err := r.source.Peek(size)
		if err != nil && err != io.EOF {
			return err
		}
		r.omitsExtension = !bytes.Equal(field, delta[:size]) && !bytes.Equal(field, timestamp[:size])
	}
	if r.omitsExtension {
		return nil
	}
	_, err := r.source.Discard(len(delta))
	return err
}

func getUint24(field []byte) uint32 {
	return uint32(field[0])<<16 | uint32(field[1])<<8 | uint32(field[2])
}

// appendMessage appends m on chunkStreamID, which is below 64, in chunks of chunkSize.
func appendMessage(buffer []byte, chunkStreamID byte, messageStreamID uint32, chunkSize int, m message) []byte {
	field := min(m.timestamp, extendedTimestamp)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(chunkStreamID)<<24|field)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(m.body))<<8|uint32(m.messageType))
	buffer = binary.LittleEndian.AppendUint32(buffer, messageStreamID)
	for body := m.body; ; buffer = append(buffer, 3<<6|chunkStreamID) {
		if field == extendedTimestamp {
			buffer = binary.BigEndian.AppendUint32(buffer, m.timestamp)
		}
		size := min(len(body), chunkSize)
		if buffer, body = append(buffer, body[:size]...), body[size:]; len(body) == 0 {
			return buffer
		}
	}
}
