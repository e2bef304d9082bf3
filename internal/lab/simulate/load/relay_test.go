package load

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// mockCluster is three edges in front of one store: the first never answers, the
// second queues a viewer once and then redirects it, and the third serves.
type mockCluster struct {
	urls []string
	// alter, if set, may change each segment before it is stored.
	alter     func(*segment.Segment)
	nextEpoch atomic.Uint32
	// protocols has a key for each HTTP version in which a viewer was served.
	protocols sync.Map

	mutex   sync.Mutex
	streams map[string]*mockStream
}

type mockStream struct {
	epoch uint32
	sets  []segment.Set
}

// listenAsRelay listens on a public port of its own block, by which the clients tell relays apart.
func listenAsRelay(t *testing.T) net.Listener {
	loopback := network.NewLoopback()
	t.Cleanup(func() { loopback.Close() })
	link, err := loopback.Attach(0, network.Rates{})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", link.GetEndpoint().GetListenAddress(network.PublicPortOffset))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func startMockCluster(t *testing.T, s *scenario.Scenario, alter func(*segment.Segment)) *mockCluster {
	c := &mockCluster{alter: alter, streams: map[string]*mockStream{}}
	scheme, startServer := "http://", (*httptest.Server).Start
	if s.Topology.TLS != nil {
		scheme, startServer = "https://", (*httptest.Server).StartTLS
	}
	c.urls = []string{scheme + listenAsRelay(t).Addr().String()}
	for _, serveViewer := range []http.HandlerFunc{c.deferViewer, c.serveViewer} {
		mux := http.NewServeMux()
		mux.HandleFunc(wire.WatchPattern, serveViewer)
		mux.HandleFunc(wire.IngestPattern, c.serveBroadcaster)
		server := &httptest.Server{Listener: listenAsRelay(t), Config: &http.Server{Handler: mux, ErrorLog: log.New(io.Discard, "", 0)}}
		if s.UsesHTTP2() {
			server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
		}
		startServer(server)
		t.Cleanup(server.Close)
		c.urls = append(c.urls, server.URL)
	}
	return c
}

func (c *mockCluster) getStream(name string) *mockStream {
	if c.streams[name] == nil {
		c.streams[name] = &mockStream{}
	}
	return c.streams[name]
}

func (c *mockCluster) deferViewer(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Get("ticket") == "" {
		(&wire.Refusal{Code: wire.CodeQueued, RetryAfterMillis: 100, Ticket: "queue"}).WriteResponse(w)
		return
	}
	http.Redirect(w, r, c.urls[2]+r.RequestURI, http.StatusTemporaryRedirect)
}

func (c *mockCluster) serveViewer(w http.ResponseWriter, r *http.Request) {
	request, _ := wire.ParseWatchRequest(r.PathValue("stream"), r.URL.RawQuery)
	rendition := slices.Index([]string{"low", "high"}, request.Rendition)
	c.protocols.Store(r.Proto, true)
	w.Header().Set("Transfer-Encoding", "identity")
	output := wire.Session{Ticket: "resume", Rendition: rendition}.AppendFrame(nil)
	if request.Handoff == "" {
		// Viewers of the low rendition move; the others are declined by silence.
		output = wire.Handoff{URL: c.urls[2-2*rendition], Reason: wire.HandoffDrain}.AppendFrame(output)
	}
	for cursor := request.After; ; time.Sleep(100 * time.Millisecond) {
		c.mutex.Lock()
		sets := c.getStream(request.Stream).sets
		c.mutex.Unlock()
		for index, set := range sets {
			next := set[rendition]
			if next.Sequence <= cursor || cursor == 0 && index < len(sets)-1 {
				continue
			}
			if cursor != 0 && next.Sequence != cursor+1 {
				output = wire.AppendGap(output, segment.Gap{First: cursor + 1, Last: next.Sequence - 1, Reason: segment.GapRestart})
			}
			output, cursor = append(wire.AppendSegmentHeader(output, &next), next.Payload...), next.Sequence
		}
		w.Write(wire.Heartbeat{}.AppendFrame(output))
		if http.NewResponseController(w).Flush() != nil || r.Context().Err() != nil {
			return
		}
		output = output[:0]
	}
}

func (c *mockCluster) serveBroadcaster(w http.ResponseWriter, r *http.Request) {
	request, _ := wire.ParseIngestRequest(r.PathValue("stream"), r)
	if request.Grant == "" {
		epoch := c.nextEpoch.Add(1)
		grant, _ := json.Marshal(epoch)
		json.NewEncoder(w).Encode(wire.IngestGrant{Epoch: epoch, Grant: string(grant)})
		return
	}
	json.Unmarshal([]byte(request.Grant), &request.Broadcast.Epoch)
	socket, input, _ := http.NewResponseController(w).Hijack()
	defer socket.Close()
	socket.Write(wire.IngestSession{Epoch: request.Broadcast.Epoch}.AppendFrame([]byte("HTTP/1.1 101 Switching Protocols\r\n\r\n")))
	frames, cutter := wire.NewFrameReader(input), segment.NewCutter(request.Broadcast)
	for status := (wire.IngestStatus{}); ; status.Acked = nil {
		frame, err := frames.ReadFrame()
		if err != nil || frame.Type == wire.TypeIngestEnd {
			return
		}
		if frame.Type == wire.TypeIngestChunk {
			var chunk segment.Chunk
			wire.ParseIngestChunk(frame, &chunk)
			status.ReceivedCount++
			prefixes, _ := cutter.Cut(&chunk)
			set := prefixes.GetSet()
			if !c.storeSet(request, set) {
				socket.Write(wire.AppendJSONFrame(nil, wire.TypeIngestError, wire.Refusal{Code: wire.CodeSuperseded}))
				io.Copy(io.Discard, input)
				return
			} else if set != nil {
				status.Acked.Add(set[0].Sequence.Index())
			}
		}
		socket.Write(status.AppendFrame(nil))
	}
}

// storeSet returns false if the broadcast is superseded. set may be nil.
func (c *mockCluster) storeSet(request wire.IngestRequest, set segment.Set) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stream := c.getStream(request.Stream)
	if stream.epoch = max(stream.epoch, request.Broadcast.Epoch); stream.epoch != request.Broadcast.Epoch {
		return false
	}
	for index := range set {
		if c.alter != nil {
			c.alter(&set[index])
		}
	}
	if set != nil {
		stream.sets = append(stream.sets, set)
	}
	return true
}
