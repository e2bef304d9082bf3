package directory

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
)

const (
	// maxRequestAge is how long a change without an ID may wait for one. Its caller may have given up without closing
	// the connection, as behind a proxy.
	maxRequestAge = 1500 * time.Millisecond
	// After a partition, a caller's close follows its retransmitted request by a round trip. These bound the wait for it.
	minCloseDelay = 10 * time.Millisecond
	maxCloseDelay = 500 * time.Millisecond
)

// socketState is the kernel's record of a connection, which it also keeps while the process is paused.
type socketState struct {
	isClosed               bool
	silence, roundTripTime time.Duration // silence is the age of the last received byte
}

// socketKey is the context key of an admin request's TCP connection.
type socketKey struct{}

// addSocket is an http.Server.ConnContext.
func addSocket(ctx context.Context, conn net.Conn) context.Context {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return context.WithValue(ctx, socketKey{}, conn)
}

// checkWaitingCaller returns an error if the caller of the request of ctx may have abandoned it before this call.
func checkWaitingCaller(ctx context.Context, checksAge bool) error {
	conn := ctx.Value(socketKey{}).(*net.TCPConn)
	socket := readSocketState(conn)
	if checksAge && socket.silence > maxRequestAge {
		return fmt.Errorf("%w: the request has waited %v for the directory, and has had no effect; repeat it", state.ErrUnavailable, socket.silence)
	}
	time.Sleep(min(minCloseDelay+2*socket.roundTripTime, maxCloseDelay))
	if readSocketState(conn).isClosed {
		return fmt.Errorf("%w: the caller has closed its connection, so the request has had no effect", state.ErrUnavailable)
	}
	return ctx.Err()
}
