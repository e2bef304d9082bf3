package delivery

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/summerwind/h2spec"
	"github.com/summerwind/h2spec/config"

	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// bridge passes every request to an http.Handler.
type bridge struct{ http.Handler }

func (b bridge) ServeExchange(x *Exchange) {
	x.ServeHandler(&HandlerOptions{Handler: b.Handler, Logger: slog.New(slog.DiscardHandler)})
}

func (bridge) HandleRefusal(*Exchange, *Response) {}

// startServer serves handler on loopback, without TLS.
func startServer(t *testing.T, isMultiplexed bool, handler http.HandlerFunc) *net.TCPAddr {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	engine := StartEngine(t.Context(), nil, 2*workerRate)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if socket, err := rawsocket.Adopt(conn); err == nil {
				options := ConnectionOptions{Handler: bridge{handler}, IsMultiplexed: isMultiplexed}
				engine.AddConnection(&TCPSocket{Socket: socket}, options)
			}
		}
	}()
	return listener.Addr().(*net.TCPAddr)
}

func TestH2SpecPasses(t *testing.T) {
	t.Parallel()
	address := startServer(t, true, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		// Several cases send a second frame after a whole request, and take only the error that it causes for an
		// answer.
		time.Sleep(50 * time.Millisecond)
		io.WriteString(w, "a response of more than a few bytes")
	})
	hasPassed, err := h2spec.Run(&config.Config{
		Host: address.IP.String(), Port: address.Port, Path: "/",
		Timeout: 10 * time.Second, MaxHeaderLen: 4000, Strict: true,
	})
	if !hasPassed {
		t.Errorf("h2spec failed with error %v; its report is above", err)
	}
}

// runOnProtocols gives run a client of handler, and its URL.
func runOnProtocols(t *testing.T, handler http.HandlerFunc, run func(t *testing.T, client *http.Client, url string)) {
	for name, isMultiplexed := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			transport := &http.Transport{Protocols: new(http.Protocols), ExpectContinueTimeout: time.Hour}
			transport.Protocols.SetHTTP1(!isMultiplexed)
			transport.Protocols.SetUnencryptedHTTP2(isMultiplexed)
			defer transport.CloseIdleConnections()
			url := "http://" + startServer(t, isMultiplexed, handler).String()
			run(t, &http.Client{Transport: transport, Timeout: time.Minute}, url)
		})
	}
}

func fetchBody(client *http.Client, request *http.Request) (*http.Response, []byte, error) {
	response, err := client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}

func TestHandlerGetsAndSendsBodiesOfAnySize(t *testing.T) {
	echo := func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).SetReadDeadline(time.Time{})
		body, err := io.ReadAll(r.Body)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		if r.ContentLength > 0 {
			w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		}
		io.Copy(w, struct{ io.Reader }{bytes.NewReader(body)})
	}
	runOnProtocols(t, echo, func(t *testing.T, client *http.Client, url string) {
		for _, size := range []int{0, 1, maxBufferedSize + 1, 5 * maxUploadSize} {
			expected := newBody(size)
			unsized := struct{ io.Reader }{bytes.NewReader(expected)}
			for _, body := range []io.Reader{bytes.NewReader(expected), unsized} {
				request, _ := http.NewRequest(http.MethodPost, url, body)
				request.Header.Set("Expect", "100-continue")
				if _, echoed, err := fetchBody(client, request); err != nil || !bytes.Equal(echoed, expected) {
					t.Errorf("the echo of %d bytes from a %T has %d, and error %v", size, body, len(echoed), err)
				}
			}
		}
	})
}

func TestIncompleteResponseFailsAtTheClient(t *testing.T) {
	fail := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/short" {
			w.Header().Set("Content-Length", strconv.Itoa(3*maxBufferedSize))
		}
		if w.Write(newBody(2 * maxBufferedSize)); r.URL.Path == "/panic" {
			panic("failure")
		}
	}
	runOnProtocols(t, fail, func(t *testing.T, client *http.Client, url string) {
		for _, path := range []string{"/short", "/panic"} {
			request, _ := http.NewRequest(http.MethodGet, url+path, nil)
			if _, body, err := fetchBody(client, request); err == nil {
				t.Errorf("%s ended without an error after %d bytes", path, len(body))
			}
		}
	})
}

func TestHeadGetsTheLengthOfItsBody(t *testing.T) {
	serve := func(w http.ResponseWriter, r *http.Request) {
		size, _ := strconv.Atoi(r.URL.Path[1:])
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(newBody(size)))
	}
	runOnProtocols(t, serve, func(t *testing.T, client *http.Client, url string) {
		for _, size := range []int{10, 3 * maxBufferedSize} {
			request, _ := http.NewRequest(http.MethodHead, url+"/"+strconv.Itoa(size), nil)
			response, _, err := fetchBody(client, request)
			if testutil.RequireNoError(t, err); response.ContentLength != int64(size) {
				t.Errorf("ContentLength is %d, expected %d", response.ContentLength, size)
			}
		}
	})
}

func TestHandlerNoticesThatItsClientIsSilentOrGone(t *testing.T) {
	results := map[bool]chan error{false: make(chan error), true: make(chan error)}
	wait := func(w http.ResponseWriter, r *http.Request) {
		result := results[r.ProtoMajor == 2]
		http.NewResponseController(w).SetReadDeadline(time.Now())
		_, err := r.Body.Read(make([]byte, 1))
		result <- err
		<-r.Context().Done()
		result <- nil
	}
	runOnProtocols(t, wait, func(t *testing.T, client *http.Client, url string) {
		result := results[client.Transport.(*http.Transport).Protocols.UnencryptedHTTP2()]
		ctx, cancel := context.WithCancel(t.Context())
		silent, writer := io.Pipe()
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url, silent)
		go client.Do(request)
		if err := <-result; !os.IsTimeout(err) {
			t.Errorf("reading a silent body returned %v, expected a timeout", err)
		}
		cancel()
		writer.CloseWithError(context.Canceled)
		<-result
	})
}
