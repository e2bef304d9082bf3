package httpserver

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

const plainRequest = "GET / HTTP/1.1\r\nHost: test\r\n\r\n"

var logger = slog.New(slog.DiscardHandler)

var requireNoError = testutil.RequireNoError

// startServer returns a function that opens a connection and sends text.
func startServer(t *testing.T, limits Limits) func(text string) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	server := New(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), limits, logger)
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return func(text string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		requireNoError(t, err)
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(time.Minute))
		_, err = io.WriteString(conn, text)
		requireNoError(t, err)
		return conn
	}
}

func readResponse(t *testing.T, conn net.Conn) *http.Response {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	return response
}

func TestHeaderLimits(t *testing.T) {
	t.Parallel()
	sendText := startServer(t, Limits{MaxWaitingCount: 10, MaxRequestRate: 100})
	for size, expected := range map[int]int{maxHeaderBytes - 100: http.StatusOK, 2 * maxHeaderBytes: http.StatusRequestHeaderFieldsTooLarge} {
		if response := readResponse(t, sendText("GET / HTTP/1.1\r\nHost: test\r\nX: "+strings.Repeat("a", size)+"\r\n\r\n")); response.StatusCode != expected {
			t.Errorf("a header of %d bytes gave %s", size, response.Status)
		}
	}
	for _, conn := range []net.Conn{sendText("GET / HTTP/1.1\r\n"), sendText("POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 9\r\n\r\n")} {
		if _, err := io.ReadAll(conn); os.IsTimeout(err) {
			t.Error("an incomplete request was not closed")
		}
	}
}

func TestRateRefusalHasHint(t *testing.T) {
	sendText := startServer(t, Limits{MaxWaitingCount: 100, MaxRequestRate: 1})
	for range 100 {
		if response := readResponse(t, sendText(plainRequest)); response.StatusCode != http.StatusOK {
			if response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") != "1" {
				t.Errorf("refusal is %s %v", response.Status, response.Header)
			}
			return
		}
	}
	t.Error("no request was refused")
}

func TestRateLimiterAllowsBurstAndRefills(t *testing.T) {
	limiter := newRateLimiter(100)
	countAllowed := func(address string, now time.Duration) (count int) {
		for limiter.allowRequest(address, now) {
			count++
		}
		return count
	}
	if burst, refill := countAllowed("192.0.2.1:1", 0), countAllowed("192.0.2.1:2", time.Second); burst != 500 || refill != 100 {
		t.Errorf("burst is %d and refill is %d, expected 500 and 100", burst, refill)
	}
	if countAllowed("192.0.2.2:1", time.Second)+countAllowed("192.0.2.3:1", time.Second) == 0 {
		t.Error("other addresses are refused")
	}
	if limiter.getBucket(netip.MustParseAddr("2001:db8::1")) != limiter.getBucket(netip.MustParseAddr("2001:db8::2")) {
		t.Error("addresses of one /64 have different buckets")
	}
}

func TestOldestSilentConnectionIsEvicted(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		set := newWaitingSet(1, minEvictionAge, evictionResponse)
		addConn := func() (server net.Conn, received chan string) {
			server, client := net.Pipe()
			t.Cleanup(func() { server.Close() })
			received = make(chan string, 1)
			go func() {
				data, _ := io.ReadAll(client)
				received <- string(data)
			}()
			set.recordState(server, http.StateNew)
			synctest.Wait()
			return server, received
		}
		active, activeReceived := addConn()
		_, silentReceived := addConn()
		set.recordState(active, http.StateActive)
		time.Sleep(minEvictionAge)
		_, newestReceived := addConn()
		if len(activeReceived)+len(newestReceived) != 0 || !strings.HasPrefix(<-silentReceived, "HTTP/1.1 408") {
			t.Error("expected only the silent connection to be closed, with status 408")
		}
	})
}

// BenchmarkJoinOverhead measures what the limits add to one connection with one request.
func BenchmarkJoinOverhead(b *testing.B) {
	limiter, set, start, conn := newRateLimiter(1e9), newWaitingSet(1000, minEvictionAge, evictionResponse), time.Now(), new(net.TCPConn)
	for b.Loop() {
		set.recordState(conn, http.StateNew)
		set.recordState(conn, http.StateActive)
		limiter.allowRequest("198.51.100.17:54321", time.Since(start))
		set.recordState(conn, http.StateHijacked)
	}
}
