package directory

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

func readSocketState(conn *net.TCPConn) (socket socketState) {
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			if info, err := rawio.GetTCPInfo(int(descriptor)); err == nil {
				socket.isClosed = info.State != unix.BPF_TCP_ESTABLISHED
				socket.silence = time.Duration(info.Last_data_recv) * time.Millisecond
				socket.roundTripTime = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	socket.isClosed = socket.isClosed || err != nil
	return socket
}
