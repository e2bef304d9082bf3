package rtmp

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	protocolVersion = 3
	handshakeSize   = 1536
	mediaBufferSize = 96 << 10 // takes a chunk of deferred input in one call
	maxCommandSize  = 16 << 10 // also bounds all messages before the publish command is accepted
	windowSize      = 2_500_000
	// ffmpeg adopts the server's chunk size, and makes two system calls for each chunk. See journal/video-packaging.md.
	announcedChunkSize = 64 << 10

	controlChunkStream = 2
	commandChunkStream = 3
	mediaStreamID      = 1
)

// connection is the server's side of one publisher's connection.
type connection struct {
	transport io.ReadWriter
	messages  *messageReader
	demultiplexer
	limits          inputLimits
	application     string // of the connect command; it may hold a token
	offersReconnect bool
	isPublishing    bool
	chunkSize       int // of outgoing messages

	receivedSize, acknowledgedSize, peerWindowSize uint32
}

func newConnection(transport io.ReadWriter) *connection {
	c := &connection{transport: transport, chunkSize: defaultChunkSize}
	c.messages = newMessageReader(bufio.NewReader(c), maxCommandSize)
	return c
}

// Read counts the bytes received, and acknowledges them if the peer has asked for that.
func (c *connection) Read(buffer []byte) (int, error) {
	if err := c.limits.checkRead(c.receivedSize); err != nil {
		return 0, err
	}
	if c.peerWindowSize > 0 && c.receivedSize-c.acknowledgedSize >= c.peerWindowSize {
		c.acknowledgedSize = c.receivedSize
		if _, err := c.transport.Write(appendControl(nil, typeAcknowledgement, c.receivedSize)); err != nil {
			return 0, err
		}
	}
	size, err := c.transport.Read(buffer)
	c.receivedSize += uint32(size)
	return size, err
}

// exchangeHandshake performs the plain handshake. Its version field of 0 tells clients to expect no digest.
func (c *connection) exchangeHandshake() error {
	request, err := c.messages.readField(1)
	if err != nil {
		return err
	}
	if request[0] != protocolVersion {
		return fmt.Errorf("handshake has version %d, expected %d", request[0], protocolVersion)
	}
	if request, err = c.messages.readField(handshakeSize); err != nil {
		return err
	}
	response := make([]byte, 1+handshakeSize, 1+2*handshakeSize)
	response[0] = protocolVersion
	if _, err := c.transport.Write(append(response, request...)); err != nil {
		return err
	}
	_, err = c.messages.readField(handshakeSize)
	return err
}

// readStreamKey answers commands up to publish, and returns the result of joinAddress, which may hold a token.
func (c *connection) readStreamKey() (string, error) {
	for {
		switch request, err := c.handleMessage(); {
		case err != nil:
			return "", err
		case request.name == "play":
			return "", media.NewInputError("this server takes RTMP publishers only: watch over HTTP")
		case request.name == "publish":
			return joinAddress(c.application, request.argument), nil
		}
	}
}

// handleMessage reads and answers one message, and returns it if it is a command, even if the answer failed.
func (c *connection) handleMessage() (request command, err error) {
	m, err := c.messages.readMessage()
	if err != nil {
		return request, err
	}
	c.packetCount = 0
	switch m.messageType {
	case typeAudio, typeVideo:
		if c.isPublishing {
			err = c.addMessage(m)
		}
	case typeAggregate:
		if c.isPublishing {
			err = c.addAggregate(m)
		}
	case typeData, typeDataAMF3:
		if c.setMetadata(m.body); !c.isPublishing && len(c.samples) > 1 {
			c.samples = slices.Delete(c.samples, 0, len(c.samples)-1) // nothing reads them yet
		}
	case typeWindowSize:
		if len(m.body) >= 4 {
			c.peerWindowSize = binary.BigEndian.Uint32(m.body)
		}
	case typeUserControl:
		if len(m.body) >= 6 && binary.BigEndian.Uint16(m.body) == eventPingRequest {
			if err = c.limits.chargeRequest(time.Now()); err == nil {
				err = c.sendEvent(eventPingResponse, binary.BigEndian.Uint32(m.body[2:]))
			}
		}
	case typeCommand, typeCommandAMF3:
		if err = c.limits.chargeRequest(time.Now()); err != nil {
			return request, err
		}
		if request, err = parseCommand(m); err == nil {
			err = c.answerCommand(request)
		}
	}
	return request, err
}

// publication is the media of one publish command, as a media.Source. It does not use its connection after the
// encoder has unpublished, so the connection can go on to the next publish command.
type publication struct {
	connection            *connection
	onAccept, onUnpublish func()
	deferrer              rawio.Deferrer // may be nil

	nextServer                atomic.Pointer[string] // see GetReconnecter
	isAccepted, isUnpublished bool
	nextSample                int // index into connection.samples
}

// DeferInput implements rawio.Deferrer.
func (p *publication) DeferInput(delay time.Duration) {
	if p.deferrer != nil && !p.isUnpublished {
		p.deferrer.DeferInput(delay)
	}
}

// ReadSample implements media.Source. Its first call accepts the publish command.
func (p *publication) ReadSample() (media.Sample, error) {
	c := p.connection
	if p.isUnpublished {
		return media.Sample{}, io.EOF
	}
	if !p.isAccepted {
		p.isAccepted, c.isPublishing, c.messages.sizeLimit = true, true, segment.MaxPayloadSize
		c.limits.wasAccepted = true
		c.messages.source = bufio.NewReaderSize(c.messages.source, mediaBufferSize)
		p.onAccept()
		if err := c.acceptPublish(); err != nil {
			return media.Sample{}, err
		}
	}
	if p.nextServer.Load() != nil {
		if err := c.sendReconnectRequest(*p.nextServer.Swap(nil)); err != nil {
			return media.Sample{}, err
		}
	}
	for p.nextSample == len(c.samples) {
		clear(c.samples)
		c.samples, p.nextSample = c.samples[:0], 0
		if c.limits.mediaDeadline.IsZero() {
			c.limits.mediaDeadline = time.Now().Add(mediaTimeout)
		}
		request, err := c.handleMessage()
		if request.endsPublishing() { // err may only say that the encoder closed without reading the answer
			p.isUnpublished, c.isPublishing, c.demultiplexer = true, false, demultiplexer{}
			c.limits.mediaDeadline = time.Time{}
			p.onUnpublish()
			return media.Sample{}, io.EOF
		} else if err != nil {
			return media.Sample{}, err
		}
	}
	sample := c.samples[p.nextSample]
	if p.nextSample++; len(sample.Data) > 0 {
		c.limits.mediaDeadline = time.Time{}
	}
	return sample, nil
}
