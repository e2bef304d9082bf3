package rtmp

import (
	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/vokalo-live/vokalo/internal/media"
)

// The bits of capsEx, and of the codec maps, in Enhanced RTMP's connect command and its result.
const (
	capabilityReconnect  = 1
	capabilityMultitrack = 2
	capabilityModEx      = 4
	codecCanForward      = 4
)

// listCapabilities returns the properties of the result of a connect command.
func listCapabilities() amf0.Object {
	return amf0.Object{
		{Key: "capabilities", Value: 31.0},
		{Key: "capsEx", Value: float64(capabilityReconnect | capabilityMultitrack | capabilityModEx)},
		{Key: "videoFourCcInfoMap", Value: amf0.Object{{Key: "avc1", Value: float64(codecCanForward)}}},
		{Key: "audioFourCcInfoMap", Value: amf0.Object{{Key: "mp4a", Value: float64(codecCanForward)}}},
	}
}

func offersReconnect(connect command) bool {
	capabilities, _ := connect.properties.GetFloat64("capsEx")
	return int64(capabilities)&capabilityReconnect != 0
}

// GetReconnecter returns nil unless source is that of a Handler, and its encoder has offered to reconnect. The result
// asks the encoder to continue at a server such as "rtmp://host:1935", with its present application and stream key.
// It is safe for concurrent use, and the request is sent with the next sample that is read.
func GetReconnecter(source media.Source) func(server string) {
	p, isPublication := source.(*publication)
	if !isPublication || !p.connection.offersReconnect {
		return nil
	}
	return func(server string) { p.nextServer.Store(&server) }
}

func (c *connection) sendReconnectRequest(server string) error {
	status := newStatus("status", "NetConnection.Connect.ReconnectRequest", "This relay is draining.")
	status = append(status, amf0.ObjectEntry{Key: "tcUrl", Value: server + "/" + c.application})
	return c.sendCommand(0, "onStatus", 0.0, nil, status)
}
