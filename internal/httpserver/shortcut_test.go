package httpserver

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
)

func FuzzParseSimpleGet(f *testing.F) {
	f.Add("GET /v1/streams/a/live?pin=1 HTTP/1.1\r\nHost: a:1\r\nAccept: */*\r\n\r\n")
	f.Add("GET / HTTP/1.1\r\nHost: a\r\n\r\nGET / HTTP/1.1\r\nHost: a\r\n\r\n")
	f.Add("GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\n\r\n")
	f.Fuzz(func(t *testing.T, head string) {
		target, ok := parseSimpleGet(head)
		if !ok {
			return
		}
		reader := bufio.NewReader(strings.NewReader(head))
		request, err := http.ReadRequest(reader)
		if err != nil || request.RequestURI != target || request.ContentLength != 0 || reader.Buffered() != 0 {
			t.Errorf("accepted %q with target %q, which net/http reads as %+v with error %v", head, target, request, err)
		}
	})
}

func TestShortcutSharesListenerAndRateLimit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has the shortcut")
	}
	server := New(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "handler") }),
		Limits{MaxWaitingCount: 10, MaxRequestRate: 1}, slog.Default())
	defer server.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		listener, err = server.AddShortcut(listener, func(target string) func(int) {
			if target != "/short" {
				return nil
			}
			return func(descriptor int) {
				RespondAndClose(descriptor, func(w http.ResponseWriter) { io.WriteString(w, "shortcut") })
			}
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(listener)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	fetchBody := func(path string) string {
		response, err := client.Get(fmt.Sprintf("http://%s%s", listener.Addr(), path))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	if short, other := fetchBody("/short"), fetchBody("/other"); short != "shortcut" || other != "handler" {
		t.Errorf("bodies are %q and %q, expected shortcut and handler", short, other)
	}
	for range 100 {
		if strings.Contains(fetchBody("/short"), "exceeds the limit") {
			return
		}
	}
	t.Error("100 requests passed a limit of 1 per second")
}
