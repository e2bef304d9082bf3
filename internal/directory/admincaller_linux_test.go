package directory

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestAbandonedRequestIsDetectedWithoutItsContext(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	conn, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer conn.Close()
	ctx := addSocket(t.Context(), conn)
	_, err = io.WriteString(caller, "request")
	testutil.RequireNoError(t, err)
	time.Sleep(maxRequestAge + 100*time.Millisecond)
	testutil.RequireNoError(t, checkWaitingCaller(ctx, false))
	if checkWaitingCaller(ctx, true) == nil {
		t.Error("a request older than maxRequestAge passes")
	}
	caller.Close()
	_, err = io.ReadAll(conn)
	testutil.RequireNoError(t, err)
	if checkWaitingCaller(ctx, false) == nil {
		t.Error("the request of a closed connection passes")
	}
}
