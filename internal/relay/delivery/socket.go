package delivery

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
)

// Socket is a client's transport. No method blocks. TCPSocket is the real one; the owner of any other calls
// Connection.HandleReady when it has input, has room again, or has failed.
type Socket interface {
	// Read returns 0 and no error if there is no input, and io.EOF after the last.
	Read(data []byte) (size int, err error)
	// Write sends head and body, keeps what the transport does not take, and returns the bytes that it took. It is not
	// called while GetUnsentSize is positive. If isShared, head and body never change. It may use and grow scratch.
	Write(head, body []byte, isShared bool, scratch *[]byte) (written int, err error)
	// Flush retries a partial write.
	Flush() (written int, err error)
	// GetUnsentSize returns the bytes that Flush has yet to write.
	GetUnsentSize() int
	// GetBacklog returns the written bytes that the peer has not acknowledged.
	GetBacklog() int
	// GetBusyTime returns the total time during which the backlog was not empty.
	GetBusyTime() time.Duration
	// IsPeerUnreachable tells a peer that is gone from one that only does not read.
	IsPeerUnreachable() bool
	// IsReceiverFull reports whether the peer's own window, and not the path, holds the backlog back.
	IsReceiverFull() bool
	// TuneForLongPath is called before live media, or another response that needs several round trips, and again
	// when congestion control should forget its estimate.
	TuneForLongPath()
	// Close ends the connection. With isAbort, it also discards the backlog.
	Close(isAbort bool)
}

// TCPSocket is a Socket on a TCP connection, with or without TLS.
type TCPSocket struct {
	rawsocket.Socket
	hasBBR bool
}

// Read implements Socket.
func (s *TCPSocket) Read(data []byte) (int, error) {
	size, err := s.Socket.Read(data)
	if err != nil && errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	return size, err
}
