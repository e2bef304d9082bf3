package delivery

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

// The server is a child process, since the kernel closes its sockets at a kill.
func TestHTTP10BodyEndsNormallyOnlyIfComplete(t *testing.T) {
	const childVariable, bodySize = "DELIVERY_TEST_HTTP10_SERVER", 8 * maxBufferedSize
	if os.Getenv(childVariable) != "" {
		fmt.Println(startServer(t, false, func(w http.ResponseWriter, r *http.Request) {
			w.Write(make([]byte, bodySize))
			if r.URL.Path == "/incomplete" {
				<-r.Context().Done()
			}
		}))
		time.Sleep(testutil.WaitTimeout)
		return
	}
	server := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	server.Env = append(os.Environ(), childVariable+"=1")
	output, err := server.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, server.Start())
	t.Cleanup(func() { server.Wait() })
	var address string
	_, err = fmt.Fscanln(output, &address)
	testutil.RequireNoError(t, err)
	openBody := func(path string) io.Reader {
		conn, err := net.Dial("tcp", address)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", path)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		testutil.RequireNoError(t, err)
		return response.Body
	}
	if size, err := io.Copy(io.Discard, openBody("/complete")); size != bodySize || err != nil {
		t.Errorf("the complete body has %d bytes and error %v, expected %d bytes", size, err, bodySize)
	}
	body := openBody("/incomplete")
	testutil.RequireNoError(t, server.Process.Kill())
	if size, err := io.Copy(io.Discard, body); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the incomplete body ended after %d bytes with error %v, expected a reset", size, err)
	}
}
