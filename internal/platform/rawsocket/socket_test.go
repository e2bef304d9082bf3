package rawsocket

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/readiness"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

const testTimeout = 30 * time.Second

var requireNoError = testutil.RequireNoError

func listen(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	listener.SetDeadline(time.Now().Add(testTimeout))
	return listener
}

func acceptSocket(t *testing.T, listener *net.TCPListener, isSecure bool) *Socket {
	tcp, err := listener.AcceptTCP()
	requireNoError(t, err)
	tcp.SetWriteBuffer(32 << 10)
	var conn net.Conn = tcp
	if isSecure {
		certified := httptest.NewTLSServer(nil)
		certified.Close()
		secure := tls.Server(&CoalescingConn{Conn: tcp}, &tls.Config{Certificates: certified.TLS.Certificates})
		requireNoError(t, secure.Handshake())
		conn = secure
	}
	socket, err := Adopt(conn)
	requireNoError(t, err)
	return &socket
}

// connect returns both ends of a connection, with TLS of version unless that is 0.
func connect(t *testing.T, version uint16) (server *Socket, client, clientTCP net.Conn) {
	listener := listen(t)
	clientTCP, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	t.Cleanup(func() { clientTCP.Close() })
	clientTCP.SetDeadline(time.Now().Add(testTimeout))
	if client = clientTCP; version != 0 {
		secure := tls.Client(clientTCP, &tls.Config{InsecureSkipVerify: true, MaxVersion: version})
		go secure.Handshake() // an error repeats at the first read
		client = secure
	}
	return acceptSocket(t, listener, version != 0), client, clientTCP
}

var waitUntil = testutil.WaitUntil

// pollInput returns the result of DiscardInput after an event.
func pollInput(s *Socket) error {
	s.HandleEvent(readiness.Event{IsReadable: true})
	return s.DiscardInput()
}

func TestPartialWritesDeliverEveryByteAndACleanEnd(t *testing.T) {
	for _, version := range []uint16{0, tls.VersionTLS12, tls.VersionTLS13} {
		server, client, _ := connect(t, version)
		received := make(chan []byte)
		go func() {
			data, err := io.ReadAll(client)
			if err != nil {
				t.Errorf("version %x: the stream ends with %v", version, err)
			}
			received <- data
		}()
		io.WriteString(client, "unread input")
		random := rand.NewChaCha8([32]byte{})
		var expected, scratch []byte
		for _, sizes := range [][2]int{{0, 1}, {1, 0}, {200, 1 << 20}, {1 << 20, 200}, {0, 1 << 20}} {
			data := make([]byte, sizes[0]+sizes[1])
			random.Read(data)
			expected = append(expected, data...)
			_, err := server.Write(data[:sizes[0]], data[sizes[0]:], false, &scratch)
			requireNoError(t, err)
			clear(data)
			clear(scratch)
			for server.GetUnsentSize() > 0 {
				_, err := server.Flush()
				requireNoError(t, err)
			}
		}
		if server.Close(false); !bytes.Equal(<-received, expected) {
			t.Errorf("version %x: the client received other bytes", version)
		}
	}
}

func TestDiscardInputReportsTheEndOfAConnection(t *testing.T) {
	for name, act := range map[string]func(client, clientTCP net.Conn){
		"close_notify":   func(client, _ net.Conn) { client.(*tls.Conn).CloseWrite() },
		"FIN":            func(_, clientTCP net.Conn) { clientTCP.(*net.TCPConn).CloseWrite() },
		"invalid record": func(_, clientTCP net.Conn) { clientTCP.Write(append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...)) },
	} {
		server, client, clientTCP := connect(t, tls.VersionTLS13)
		io.WriteString(client, "\r\n")
		requireNoError(t, pollInput(server))
		act(client, clientTCP)
		waitUntil(t, name+" is reported", func() bool { return pollInput(server) != nil })
		server.Close(false)
		if _, err := client.Read(make([]byte, 1)); name == "invalid record" && !strings.Contains(err.Error(), "bad record MAC") {
			t.Errorf("after an invalid record the client reads %v, expected an alert", err)
		}
	}
}

func TestReleaseReturnsAWorkingConnection(t *testing.T) {
	for _, version := range []uint16{0, tls.VersionTLS13} {
		server, client, _ := connect(t, version)
		if _, err := server.Read(make([]byte, 1)); !errors.Is(err, unix.EAGAIN) {
			t.Errorf("a read without input returns %v, expected EAGAIN", err)
		}
		conn, err := server.Release()
		requireNoError(t, err)
		go func() {
			io.CopyN(conn, conn, 4)
			conn.Close()
		}()
		io.WriteString(client, "echo")
		if data, err := io.ReadAll(client); string(data) != "echo" || err != nil {
			t.Errorf("version %x: the client read %q with error %v", version, data, err)
		}
	}
}

// TestOpenSSLKeyUpdatesAndClose checks the records against another implementation.
func TestOpenSSLKeyUpdatesAndClose(t *testing.T) {
	if version, _ := exec.Command("openssl", "version").Output(); !bytes.HasPrefix(version, []byte("OpenSSL")) {
		testutil.SkipOutsideCI(t, "OpenSSL is not installed")
	}
	listener := listen(t)
	command := exec.CommandContext(t.Context(), "openssl", "s_client", "-tls1_3", "-msg", "-connect", listener.Addr().String())
	commands, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() { command.Wait() })
	server, lines := acceptSocket(t, listener, true), bufio.NewScanner(output)
	defer time.AfterFunc(testTimeout, func() { command.Process.Kill() }).Stop()
	var scratch []byte
	for index := range 3 {
		io.WriteString(commands, "K\n") // a KeyUpdate that requests one in return
		waitUntil(t, "the key update is answered", func() bool {
			requireNoError(t, pollInput(server))
			return len(server.getCoalescing().buffer) > 0
		})
		_, err := server.Write(nil, fmt.Appendf(nil, "\ndata %d\n", index), false, &scratch)
		requireNoError(t, err)
	}
	server.Close(false)
	var seen []string
	for lines.Scan() {
		line := lines.Text()
		if _, message, _ := strings.Cut(line, "], "); strings.HasPrefix(line, "<<<") && (message == "KeyUpdate" || strings.Contains(line, "Alert")) {
			seen = append(seen, message)
		} else if strings.HasPrefix(line, "data ") {
			seen = append(seen, line)
		}
	}
	transcript := strings.Join(seen, "; ")
	if strings.Count(transcript, "KeyUpdate") != 3 || strings.Count(transcript, "data ") != 3 || !strings.Contains(transcript, "warning close_notify") {
		t.Errorf("OpenSSL received %q, expected 3 key updates, 3 lines of data and close_notify", transcript)
	}
}

func TestHeldRecordsAreBounded(t *testing.T) {
	conn := &CoalescingConn{}
	conn.BeginCoalescing()
	for range maxHeldSize {
		if _, err := conn.Write(make([]byte, 27)); err != nil {
			return
		}
	}
	t.Error("every record was held")
}
