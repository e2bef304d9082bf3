package operations

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// silentEncoder publishes silence by RTMP, and keeps what it receives.
type silentEncoder struct {
	net.Conn
	received   []byte
	frameCount int64
}

var silenceConfig, _ = media.NewAudioConfig(48_000, 2, 0)

// sendMessage sends one chunk.
func (e *silentEncoder) sendMessage(messageType byte, timestamp time.Duration, body []byte) {
	const chunkStream = 3
	header := binary.BigEndian.AppendUint32(nil, chunkStream<<24|uint32(timestamp.Milliseconds()))
	header = binary.BigEndian.AppendUint32(header, uint32(len(body))<<8|uint32(messageType))
	e.Write(append(append(header, 0, 0, 0, 0), body...))
}

func startSilentEncoder(t *testing.T, address, streamKey string, capabilities float64) *silentEncoder {
	const handshakeSize, typeChunkSize, typeAudio, typeCommand = 1536, 1, 8, 20
	socket, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	e := &silentEncoder{Conn: socket}
	e.Write(append([]byte{3}, make([]byte, 2*handshakeSize)...))
	e.sendMessage(typeChunkSize, 0, []byte{0, 1, 0, 0})
	for _, command := range []amf0.Data{
		{"connect", 1.0, amf0.Object{{Key: "app", Value: "live"}, {Key: "capsEx", Value: capabilities}}},
		{"publish", 0.0, nil, streamKey, "live"},
	} {
		body, err := command.Marshal()
		requireNoError(t, err)
		e.sendMessage(typeCommand, 0, body)
	}
	e.sendMessage(typeAudio, 0, append([]byte{0xaf, 0}, silenceConfig.Record...))
	return e
}

// hasReceived sends a frame, and reads for as long as that lasts.
func (e *silentEncoder) hasReceived(text string) bool {
	const typeAudio = 8
	frame := append([]byte{0xaf, 1}, media.EncodeSilentFrame(silenceConfig)...)
	e.sendMessage(typeAudio, silenceConfig.GetAudioDuration(e.frameCount), frame)
	e.frameCount++
	e.SetReadDeadline(time.Now().Add(silenceConfig.GetAudioDuration(1)))
	buffer := make([]byte, 4096)
	size, _ := e.Read(buffer)
	e.received = append(e.received, buffer[:size]...)
	return bytes.Contains(e.received, []byte(text))
}

func TestDrainAsksAnEnhancedRTMPEncoderToReconnect(t *testing.T) {
	t.Parallel()
	const request = "NetConnection.Connect.ReconnectRequest"
	c := harness.StartCluster(t, 1)
	token, err := c.SignToken(auth.ScopePublish, auth.AnyStream)
	requireNoError(t, err)
	addresses := c.ListAddresses(scenario.TierCentral, cluster.GetRTMPAddress)
	legacy := startSilentEncoder(t, addresses[0], "legacy?token="+token, 0)
	enhanced := startSilentEncoder(t, addresses[0], "enhanced?token="+token, 1)
	for _, e := range []*silentEncoder{legacy, enhanced} {
		harness.WaitUntil(t, "an encoder is accepted", func() bool { return e.hasReceived("NetStream.Publish.Start") })
	}
	if !enhanced.hasReceived("avc1") || !enhanced.hasReceived("mp4a") || enhanced.hasReceived(request) {
		t.Errorf("expected the codecs and no request before the drain, got %q", enhanced.received)
	}
	_, err = c.Admin.DrainNode(t.Context(), "central-1")
	requireNoError(t, err)
	harness.WaitUntil(t, "the encoder is asked to reconnect", func() bool {
		if legacy.hasReceived(request) {
			t.Fatal("an encoder that has not offered to reconnect got the request")
		}
		return enhanced.hasReceived(request) && enhanced.hasReceived("/live")
	})
	// The other central relay is named, or an edge if that is too busy to answer.
	others := append(addresses[1:], c.ListAddresses(scenario.TierEdge, cluster.GetRTMPAddress)...)
	if !slices.ContainsFunc(others, func(address string) bool { return enhanced.hasReceived("rtmp://" + address + "/live") }) {
		t.Errorf("the request names none of %v: %q", others, enhanced.received)
	}
}
