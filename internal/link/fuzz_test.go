package link

import (
	"bytes"
	"crypto/tls"
	"net"
	"testing"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// FuzzReceive feeds a connection what a peer may send after the TLS handshake.
func FuzzReceive(f *testing.F) {
	e := wire.BeginFrame(nil, wire.TypeLinkHello)
	e.PutString(string(ServiceLive))
	e.PutString("edge-1")
	e.PutDuration(0)
	f.Add(wire.End{}.AppendFrame(append(wire.AppendFrameHeader(e.EndFrame(), wire.TypeLinkHeartbeat, 3), 1, 2, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		socket, peer := net.Pipe()
		defer peer.Close()
		c := newConn(socket, func(s net.Conn) *tls.Conn { return tls.Server(s, &tls.Config{}) })
		defer c.Close()
		c.reader, c.options.Keys = wire.NewFrameReader(bytes.NewReader(data)), new(auth.Keys)
		_, err := c.readHello()
		if c.PeerRole != "" {
			t.Errorf("the peer has role %q without a certificate", c.PeerRole)
		}
		for frame := (wire.Frame{}); err == nil; {
			if frame, err = c.Receive(); frame.Type == wire.TypeLinkHeartbeat {
				t.Error("a heartbeat reached the caller")
			}
		}
	})
}
