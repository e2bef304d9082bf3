package rtmp

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	protocolVersion = 3
	handshakeSize   = 1536
	readBufferSize  = 32 << 10
	maxCommandSize  = 16 << 10 // also bounds all memory before the publish command is accepted
	windowSize      = 2_500_000
	// ffmpeg adopts the server's chunk size, and makes two system calls for each chunk. See journal/video-packaging.md.
	announcedChunkSize = 64 << 10

	controlChunkStream = 2
	commandChunkStream = 3
	mediaStreamID      = 1
)

// connection is the server's side of one publisher's connection. It is a media.Source.
type connection struct {
	transport io.ReadWriter
	messages  *messageReader
	demultiplexer
	nextSample int // index into samples
	accepted   bool
	chunkSize  int // of outgoing messages

	receivedSize, acknowledgedSize, peerWindowSize uint32
}

func newConnection(transport io.ReadWriter) *connection {
	c := &connection{transport: transport, chunkSize: defaultChunkSize}
	c.messages = newMessageReader(bufio.NewReaderSize(c, readBufferSize), maxCommandSize)
	return c
}

// Read counts the bytes received, and acknowledges them if the peer has asked for that.
func (c *connection) Read(buffer []byte) (int, error) {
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

// readStreamKey answers commands up to publish, and returns that command's stream key, which may hold a token.
func (c *connection) readStreamKey() (string, error) {
	if err := c.exchangeHandshake(); err != nil {
		return "", err
	}
	for {
		name, values, err := c.readCommand()
		if err != nil {
			return "", err
		}
		switch name {
		case "connect":
			err = c.acceptConnect(values[1])
		case "createStream":
			err = c.sendCommand(0, "_result", values[1], nil, float64(mediaStreamID))
		case "play":
			err = media.NewInputError("this server takes RTMP publishers only: watch over HTTP")
		case "publish":
			if len(values) > 3 {
				if key, ok := values[3].(string); ok {
					return key, nil
				}
			}
			err = media.NewInputError("the publish command has no stream key")
		}
		if err != nil {
			return "", err
		}
	}
}

// readCommand handles one message. If that is a command, it returns the name and
// all values, of which the second is the transaction ID.
func (c *connection) readCommand() (name string, values amf0.Data, err error) {
	m, err := c.messages.readMessage()
	if err != nil {
		return "", nil, err
	}
	switch m.messageType {
	case typeAudio, typeVideo:
		if c.accepted {
			err = c.addMessage(m)
		}
	case typeData:
		c.setMetadata(m.body)
	case typeWindowSize:
		if len(m.body) >= 4 {
			c.peerWindowSize = binary.BigEndian.Uint32(m.body)
		}
	case typeCommand, typeCommandAMF3:
		if m.messageType == typeCommandAMF3 && len(m.body) > 0 {
			m.body = m.body[1:] // a format selector precedes ordinary AMF0
		}
		if len(m.body) <= maxCommandSize {
			values, _ = amf0.Unmarshal(m.body) // its errors could quote a token
		}
		if len(values) < 2 {
			return "", nil, fmt.Errorf("command of %d bytes is malformed or above the limit of %d", len(m.body), maxCommandSize)
		}
		name, _ = values[0].(string)
	}
	return name, values, err
}

func (c *connection) acceptConnect(transactionID any) error {
	const limitTypeDynamic, capabilityMultitrack, capabilityModEx = 2, 2, 4
	control := appendControl(appendControl(nil, typeWindowSize, windowSize), typeSetPeerBandwidth, windowSize, limitTypeDynamic)
	c.chunkSize = announcedChunkSize
	if _, err := c.transport.Write(appendControl(control, typeSetChunkSize, announcedChunkSize)); err != nil {
		return err
	}
	properties := amf0.Object{{Key: "capabilities", Value: 31.0}, {Key: "capsEx", Value: float64(capabilityMultitrack | capabilityModEx)}}
	status := append(newStatus("status", "NetConnection.Connect.Success", "Connected."), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0})
	return c.sendCommand(0, "_result", transactionID, properties, status)
}

// ReadSample implements media.Source. Its first call accepts the publish command.
func (c *connection) ReadSample() (media.Sample, error) {
	if !c.accepted {
		c.accepted, c.messages.sizeLimit = true, segment.MaxPayloadSize
		if err := c.sendStatus("status", "NetStream.Publish.Start", "Publishing."); err != nil {
			return media.Sample{}, err
		}
	}
	for c.nextSample == len(c.samples) {
		clear(c.samples)
		c.samples, c.nextSample = c.samples[:0], 0
		name, _, err := c.readCommand()
		if err != nil {
			return media.Sample{}, err
		}
		if name == "FCUnpublish" || name == "deleteStream" || name == "closeStream" {
			return media.Sample{}, io.EOF
		}
	}
	c.nextSample++
	return c.samples[c.nextSample-1], nil
}

func (c *connection) sendStatus(level, code, description string) error {
	return c.sendCommand(mediaStreamID, "onStatus", 0.0, nil, newStatus(level, code, description))
}

func newStatus(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}

func (c *connection) sendCommand(messageStreamID uint32, values ...any) error {
	body, err := amf0.Data(values).Marshal()
	if err == nil {
		_, err = c.transport.Write(appendMessage(nil, commandChunkStream, messageStreamID, c.chunkSize, message{messageType: typeCommand, body: body}))
	}
	return err
}

func appendControl(buffer []byte, messageType byte, value uint32, suffix ...byte) []byte {
	body := append(binary.BigEndian.AppendUint32(nil, value), suffix...)
	return appendMessage(buffer, controlChunkStream, 0, defaultChunkSize, message{messageType: messageType, body: body})
}
