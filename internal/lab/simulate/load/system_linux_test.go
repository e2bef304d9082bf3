package load

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestDroppingSocketAcknowledgesNothing(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	viewerEnd, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer viewerEnd.Close()
	relayEnd, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer relayEnd.Close()
	controlSocket := func(connection *net.TCPConn, control func(descriptor int) error) {
		raw, _ := connection.SyscallConn()
		if raw.Control(func(descriptor uintptr) { err = control(int(descriptor)) }); err != nil {
			t.Fatal(err)
		}
	}
	controlSocket(viewerEnd, func(descriptor int) error { return setDropping(descriptor, true) })
	relayEnd.Write([]byte("x"))
	for info := (&unix.TCPInfo{}); info.Retransmits == 0; time.Sleep(20 * time.Millisecond) {
		controlSocket(relayEnd, func(descriptor int) (err error) {
			info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			return err
		})
		if info.Unacked != 1 {
			t.Fatalf("the relay has %d unacknowledged packets, expected 1", info.Unacked)
		}
	}
	controlSocket(viewerEnd, func(descriptor int) error { return setDropping(descriptor, false) })
	if _, err := viewerEnd.Read(make([]byte, 1)); err != nil {
		t.Fatalf("read after the filter's removal: %v", err)
	}
}
