package link

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
)

// ErrProbeRefused means that the host is up, and that no process listens at the address.
var ErrProbeRefused = errors.New("the connection was refused")

// Probe returns nil if a running process serves links at address. It ends the connection without a handshake, and waits
// for Serve to do so too: the kernel alone would also accept for a process that is paused.
func Probe(ctx context.Context, address string) error {
	socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err == nil {
		defer socket.Close()
		defer context.AfterFunc(ctx, func() { socket.Close() })()
		if err = socket.(*net.TCPConn).CloseWrite(); err == nil {
			_, err = io.Copy(io.Discard, socket)
		}
	}
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return ErrProbeRefused
	case errors.Is(err, syscall.ECONNRESET): // Conn.Close does not linger
		return nil
	}
	return err
}
