package delivery

import (
	"net"
	"testing"

	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestPathIsUnknownUntilDataHasBeenAcknowledged(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer server.Close()
	raw, err := server.(*net.TCPConn).SyscallConn()
	testutil.RequireNoError(t, err)
	measurePath := func() (path Path) {
		testutil.RequireNoError(t, raw.Control(func(descriptor uintptr) {
			path = (&TCPSocket{Socket: rawsocket.FromDescriptor(int(descriptor))}).MeasurePath()
		}))
		return path
	}
	if path := measurePath(); path != (Path{}) {
		t.Errorf("the path is %+v before any data, expected none", path)
	}
	buffer := []byte{0}
	for _, transfer := range []func([]byte) (int, error){server.Write, client.Read, client.Write, server.Read} {
		_, err := transfer(buffer)
		testutil.RequireNoError(t, err)
	}
	if path := measurePath(); path.MinRoundTrip <= 0 || path.DeliveryRate <= 0 || !path.IsSenderLimited {
		t.Errorf("the path is %+v after one byte, expected a round trip and a rate that the sender limited", path)
	}
}
