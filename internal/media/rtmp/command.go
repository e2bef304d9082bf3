package rtmp

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bluenviron/gortmplib/pkg/amf0"
)

// Events of User Control messages (RTMP specification, section 7.1.7).
const (
	eventStreamBegin  = 0
	eventPingRequest  = 6
	eventPingResponse = 7
)

// command is a decoded command message. Its zero value stands for any other message.
type command struct {
	name          string
	transactionID float64     // 0 if the peer expects no _result
	properties    amf0.Object // the command object
	argument      string      // the first after the command object; a stream key, which may hold a token
}

func parseCommand(m message) (command, error) {
	if m.messageType == typeCommandAMF3 && len(m.body) > 0 {
		m.body = m.body[1:] // a format selector precedes ordinary AMF0
	}
	var values [4]any
	if len(m.body) <= maxCommandSize {
		copy(values[:], decodeValues(m.body))
	}
	var c command
	c.transactionID, _ = values[1].(float64)
	c.properties = convertToObject(values[2])
	c.argument, _ = values[3].(string)
	if c.name, _ = values[0].(string); c.name == "" {
		return c, fmt.Errorf("command of %d bytes has no name or is above the limit of %d", len(m.body), maxCommandSize)
	}
	return c, nil
}

func (c command) endsPublishing() bool {
	return c.name == "FCUnpublish" || c.name == "deleteStream" || c.name == "closeStream"
}

// answerCommand answers every command but publish and play. An encoder may wait for any transaction that it
// starts: HaishinKit does for releaseStream, FCPublish, FCUnpublish and deleteStream, and for closeStream's status.
func (c *connection) answerCommand(request command) error {
	var result any
	var err error
	switch request.name {
	case "connect":
		c.application, c.offersReconnect = getApplication(request), offersReconnect(request)
		return c.acceptConnect(request.transactionID)
	case "publish", "play", "_result", "_error", "onStatus":
		return nil
	case "createStream":
		return c.sendCommand(0, "_result", request.transactionID, nil, float64(mediaStreamID))
	case "FCPublish":
		err = c.sendCommand(0, "onFCPublish", 0.0, nil, newStatus("status", "NetStream.Publish.Start", "Ready for publish."))
	case "FCUnpublish":
		err = c.sendCommand(0, "onFCUnpublish", 0.0, nil, newStatus("status", "NetStream.Unpublish.Success", "Stopped."))
	case "closeStream", "deleteStream":
		err = c.sendStatus("status", "NetStream.Unpublish.Success", "Stopped.")
	case "getStreamLength":
		result = 0.0
	}
	if err != nil || request.transactionID == 0 {
		return err
	}
	// An unknown command gets _result too, since RootEncoder takes most _error responses for a failed connection.
	return c.sendCommand(0, "_result", request.transactionID, nil, result)
}

func (c *connection) acceptConnect(transactionID float64) error {
	const limitTypeDynamic = 2
	control := appendControl(appendControl(nil, typeWindowSize, windowSize), typeSetPeerBandwidth, windowSize, limitTypeDynamic)
	c.chunkSize = announcedChunkSize
	if _, err := c.transport.Write(appendControl(control, typeSetChunkSize, announcedChunkSize)); err != nil {
		return err
	}
	status := append(newStatus("status", "NetConnection.Connect.Success", "Connected."), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0})
	return c.sendCommand(0, "_result", transactionID, listCapabilities(), status)
}

func (c *connection) acceptPublish() error {
	if err := c.sendEvent(eventStreamBegin, mediaStreamID); err != nil {
		return err
	}
	return c.sendStatus("status", "NetStream.Publish.Start", "Publishing.")
}

// sendFailure reports failure with the statuses that encoders act on. OBS ignores NetStream.Publish.Failed,
// RootEncoder ignores NetStream.Failed, and both take BadName for a wrong stream key.
func (c *connection) sendFailure(failure error) error {
	if _, isKeyError := errors.AsType[KeyError](failure); isKeyError {
		return c.sendStatus("error", "NetStream.Publish.BadName", failure.Error())
	}
	return errors.Join(c.sendStatus("error", "NetStream.Publish.Failed", failure.Error()), c.sendStatus("error", "NetStream.Failed", failure.Error()))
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

func (c *connection) sendEvent(event uint16, value uint32) error {
	body := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(nil, event), value)
	_, err := c.transport.Write(appendMessage(nil, controlChunkStream, 0, defaultChunkSize, message{messageType: typeUserControl, body: body}))
	return err
}

func appendControl(buffer []byte, messageType byte, value uint32, suffix ...byte) []byte {
	body := append(binary.BigEndian.AppendUint32(nil, value), suffix...)
	return appendMessage(buffer, controlChunkStream, 0, defaultChunkSize, message{messageType: messageType, body: body})
}
