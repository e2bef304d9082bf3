package gateway_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// rawConnection is an ingest connection without a publisher, for sending what a publisher would not.
type rawConnection struct {
	net.Conn
	frames  *wire.FrameReader
	session wire.IngestSession
}

func (c *testCluster) makeRequest(stream string) wire.IngestRequest {
	grant, err := (&testDirectory{cluster: c}).RequestGrant(c.t.Context(), protocol.OpenRequest{Stream: stream})
	requireNoError(c.t, err)
	return wire.IngestRequest{Stream: stream, Token: c.signToken(stream), Grant: grant, Broadcast: segment.Broadcast{Format: "raw", Renditions: testRenditions}}
}

func (c *testCluster) attachOnce(t *testing.T, request wire.IngestRequest) (socket net.Conn, reader *bufio.Reader, refusal *wire.Refusal) {
	t.Helper()
	socket, err := net.Dial("tcp", c.gateways[0].public.address)
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	socket.SetDeadline(time.Now().Add(testTimeout))
	httpRequest, err := request.NewHTTPRequest(c.gateways[0].url + request.FormatTarget())
	requireNoError(t, errors.Join(err, httpRequest.Write(socket)))
	reader = bufio.NewReader(socket)
	response, err := http.ReadResponse(reader, httpRequest)
	requireNoError(t, err)
	if response.StatusCode != http.StatusSwitchingProtocols {
		requireNoError(t, json.NewDecoder(response.Body).Decode(&refusal))
	}
	return socket, reader, refusal
}

// attach returns a connection or a refusal. It retries while the links to the halls are opening.
func (c *testCluster) attach(t *testing.T, request wire.IngestRequest) (raw *rawConnection, refusal *wire.Refusal) {
	t.Helper()
	waitUntil(t, "the gateway is available", func() bool {
		var socket net.Conn
		var reader *bufio.Reader
		if socket, reader, refusal = c.attachOnce(t, request); refusal != nil {
			return refusal.Code != wire.CodeUnavailable
		}
		raw = &rawConnection{Conn: socket, frames: wire.NewFrameReader(reader)}
		raw.session = readJSONRecord[wire.IngestSession](t, raw, wire.TypeIngestSession)
		return true
	})
	return raw, refusal
}

func readJSONRecord[T any](t *testing.T, raw *rawConnection, frameType wire.Type) T {
	t.Helper()
	for {
		frame, err := raw.frames.ReadFrame()
		requireNoError(t, err)
		if frame.Type == frameType {
			value, err := wire.ParseJSONFrame[T](frame)
			requireNoError(t, err)
			return value
		}
	}
}

func checkRefusal(t *testing.T, refusal *wire.Refusal, code, text string) {
	t.Helper()
	if refusal == nil || refusal.Code != code || !strings.Contains(refusal.Message, text) {
		t.Errorf("refusal is %v, expected code %s and a message with %q", refusal, code, text)
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	c := startCluster(t, testLinkRate)
	playToken, err := c.keys[topology.RoleAdmin].SignToken(auth.ScopePlay, "shop", time.Now(), time.Hour)
	requireNoError(t, err)
	expiredToken, err := c.keys[topology.RoleAdmin].SignToken(auth.ScopePublish, "shop", time.Now().Add(-2*time.Hour), time.Hour)
	requireNoError(t, err)
	cappedToken, err := c.keys[topology.RoleAdmin].SignCompactToken("shop", auth.PublishRight{IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour), Bitrate: 1000})
	requireNoError(t, err)
	for _, test := range []struct {
		modify     func(*wire.IngestRequest)
		code, text string
	}{
		{func(r *wire.IngestRequest) { r.Token = "" }, wire.CodeUnauthorized, "token is required"},
		{func(r *wire.IngestRequest) { r.Token, r.Grant = "nonsense", "" }, wire.CodeUnauthorized, "invalid publish.v1 token"},
		{func(r *wire.IngestRequest) { r.Token = playToken }, wire.CodeUnauthorized, "audience"},
		{func(r *wire.IngestRequest) { r.Token = expiredToken }, wire.CodeUnauthorized, "expired"},
		{func(r *wire.IngestRequest) { r.Token = cappedToken }, wire.CodeUnauthorized, "the publish token permits 1000"},
		{func(r *wire.IngestRequest) { r.Token = c.signToken("other") }, wire.CodeUnauthorized, `stream "other"`},
		{func(r *wire.IngestRequest) { r.Grant = c.makeRequest("other").Grant }, wire.CodeUnauthorized, `grant is for stream "other"`},
		{func(r *wire.IngestRequest) { r.Grant = r.Token }, wire.CodeUnauthorized, "invalid grant"},
		{func(r *wire.IngestRequest) { r.Stream = "a b" }, wire.CodeBadRequest, "stream name"},
		{func(r *wire.IngestRequest) { r.Broadcast.Renditions = nil }, wire.CodeBadRequest, "0 renditions"},
	} {
		request := c.makeRequest("shop")
		test.modify(&request)
		_, refusal := c.attach(t, request)
		checkRefusal(t, refusal, test.code, test.text)
	}
	c.updateDirectory(func() { c.directoryErr = topology.ErrRevoked })
	refusal, _ := errors.AsType[*client.Refusal](c.newBroadcaster("shop").open())
	checkRefusal(t, refusal, wire.CodeUnauthorized, "revoked")
}

// encodeSeconds returns count one-second segments whose highest rendition has size bytes.
func encodeSeconds(count, size int) (records []byte) {
	for index := range count {
		records = wire.IngestChunkPrefix{}.AppendChunk(records, wire.EncodeChunk(&segment.Chunk{
			Anchor:   segment.Anchor{Index: uint32(index), CaptureTime: time.Unix(int64(1000+index), 0)},
			Duration: time.Second, Parts: [][]byte{nil, make([]byte, size)},
		}))
	}
	return records
}

func TestBadRecordsStopOnlyTheirSender(t *testing.T) {
	c := startCluster(t, testLinkRate)
	otherBroadcaster := c.openBroadcaster("bystander")
	manySkips := wire.IngestPending{Skipped: wire.IndexRanges{{Count: wire.MaxPendingSegments}}}
	for text, records := range map[string][]byte{
		"truncated":            append(wire.AppendFrameHeader(nil, wire.TypeIngestChunk, 2), 0, 0),
		"has 1000000 bytes":    wire.AppendFrameHeader(nil, wire.TypeIngestChunk, 1_000_000),
		"has 2000000000 bytes": wire.AppendFrameHeader(nil, wire.TypeIngestPending, 2_000_000_000),
		"has 1 parts":          wire.IngestChunkPrefix{}.AppendChunk(nil, wire.EncodeChunk(&segment.Chunk{Anchor: segment.Anchor{CaptureTime: time.Now()}, Duration: time.Second, Parts: [][]byte{nil}})),
		"above its declared":   encodeSeconds(4, 2*8000),
		"ahead of real time":   encodeSeconds(100, 10),
		"skipped segments":     manySkips.AppendFrame(manySkips.AppendFrame(nil)),
		"with different bytes": append(encodeSeconds(1, 10), encodeSeconds(1, 11)...),
	} {
		raw, refusal := c.attach(t, c.makeRequest("shop"))
		if refusal != nil {
			t.Fatal(refusal)
		}
		_, err := raw.Write(records)
		requireNoError(t, err)
		checkRefusal(t, new(readJSONRecord[wire.Refusal](t, raw, wire.TypeIngestError)), wire.CodeBadRequest, text)
		raw.Close()
	}
	otherBroadcaster.writeChunks(2, 0)
	otherBroadcaster.checkComplete()
}

func TestOnlyResumeTicketSkipsQueue(t *testing.T) {
	c := startCluster(t, testLinkRate)
	request := c.makeRequest("shop")
	admitted, _ := c.attach(t, request)
	var last forwarding.Request
	c.gateways[0].capacity.setDecide(func(r forwarding.Request) forwarding.Decision {
		last = r
		return forwarding.Decision{Admit: r.Resume, RetryAfter: time.Minute}
	})
	_, queued := c.attach(t, request)
	checkRefusal(t, queued, wire.CodeQueued, "no relay has capacity")

	request.Ticket = queued.Ticket
	_, refusal := c.attach(t, request)
	c.gateways[0].capacity.mutex.Lock()
	if refusal.Ticket != queued.Ticket || last.Early <= 0 {
		t.Errorf("an early retry was %v early and got ticket %q, expected the same ticket %q", last.Early, refusal.Ticket, queued.Ticket)
	}
	c.gateways[0].capacity.mutex.Unlock()

	request.Ticket = admitted.session.Ticket
	raised := request
	raised.Broadcast.Renditions = []segment.Rendition{{Name: "high", Bitrate: 1_000_000}}
	_, refusal = c.attach(t, raised)
	checkRefusal(t, refusal, wire.CodeQueued, "no relay has capacity")

	request.Token = ""
	if _, refusal = c.attach(t, request); refusal != nil {
		t.Errorf("a resume was refused: %v", refusal)
	}
}

func TestFullOriginQueuesUntilBroadcasterLeaves(t *testing.T) {
	c := startCluster(t, 18_000) // capacity for one broadcast
	first := c.openBroadcaster("first")
	second := c.newBroadcaster("second")
	opened := make(chan error, 1)
	go func() { opened <- second.open() }()
	if event := second.waitForEvent(client.PublisherQueued); event.RetryAfter <= 0 {
		t.Errorf("retry hint is %v, expected above 0", event.RetryAfter)
	}
	waitUntil(t, "the queued broadcaster is counted", func() bool { return c.gateways[0].GetCounts(time.Now()).QueuedByOrigins == 1 })
	requireNoError(t, first.Close(t.Context()))
	requireNoError(t, <-opened)
	second.writeChunks(2, 0)
	second.checkComplete()
	if second.Epoch() != 1 {
		t.Errorf("epoch is %d, expected 1: a queued broadcaster keeps its grant", second.Epoch())
	}
}

func TestNewBroadcastWaitsForDirectory(t *testing.T) {
	c := startCluster(t, testLinkRate)
	c.updateDirectory(func() { c.directoryErr = errDirectoryDown })
	b := c.newBroadcaster("shop")
	opened := make(chan error, 1)
	go func() { opened <- b.open() }()
	if event := b.waitForEvent(client.PublisherUnavailable); event.RetryAfter <= 0 {
		t.Errorf("retry hint is %v, expected above 0", event.RetryAfter)
	}
	c.updateDirectory(func() { c.directoryErr = nil })
	requireNoError(t, <-opened)
}

func TestOpenPassesSilentEntryAndFollowsRedirect(t *testing.T) {
	c := startCluster(t, testLinkRate)
	silent := startProxy(t, c.gateways[0].public.address)
	silent.setBlocked(true)
	c.gateways[0].capacity.setDecide(func(forwarding.Request) forwarding.Decision {
		return forwarding.Decision{RedirectURL: c.gateways[1].url}
	})
	c.gateways[1].capacity.setDecide(func(r forwarding.Request) forwarding.Decision {
		return forwarding.Decision{Admit: r.Hops == 1, Unavailable: true}
	})
	b := c.newBroadcaster("shop")
	b.options.Entries = []string{"http://" + silent.address, c.gateways[0].url}
	requireNoError(t, b.open())
	if relay := b.waitForEvent(client.PublisherConnected).Relay; relay != c.gateways[1].url {
		t.Errorf("the broadcaster is at %s, expected %s", relay, c.gateways[1].url)
	}
}

func TestFullOriginServesOldestTicketAndReturningSeller(t *testing.T) {
	c := startCluster(t, 18_000) // capacity for one broadcast
	interrupted := c.openBroadcaster("shop")
	interrupted.Abort()
	queued, opened := map[string]*testBroadcaster{}, make(chan string, 2)
	for _, stream := range []string{"older", "newer"} {
		b := c.newBroadcaster(stream)
		queued[stream] = b
		go func() {
			if b.open() == nil {
				opened <- stream
			}
		}()
		b.waitForEvent(client.PublisherQueued)
	}
	returned := c.openBroadcaster("shop")
	if events := returned.listEvents(client.PublisherQueued); len(events) > 0 {
		t.Errorf("the returning seller was queued: %v", events[0].Err)
	}
	requireNoError(t, returned.Close(t.Context()))
	for _, expected := range []string{"older", "newer"} {
		waitUntil(t, "a queued seller is admitted", func() bool { return len(opened) > 0 })
		if stream := <-opened; stream != expected {
			t.Fatalf("stream %q was admitted, expected %q", stream, expected)
		}
		queued[expected].writeChunks(2, 0)
		requireNoError(t, queued[expected].Close(t.Context()))
	}
}

func TestManyBroadcastersShareOnePoller(t *testing.T) {
	c := startCluster(t, testLinkRate)
	var broadcasters []*testBroadcaster
	for index := range 20 {
		broadcasters = append(broadcasters, c.openBroadcaster(fmt.Sprint("shop", index)))
	}
	for _, b := range broadcasters {
		b.writeChunks(4, 0)
	}
	for _, b := range broadcasters {
		b.checkComplete()
		requireNoError(t, b.Close(t.Context()))
	}
	waitUntil(t, "every connection is closed", func() bool { return c.gateways[0].GetCounts(time.Now()).Broadcasters == 0 })
}

// A broadcaster announces a short chunk, and answers the request for its segment with ten seconds of bytes.
func TestOversizedResendDelaysTheNextRequest(t *testing.T) {
	c := startCluster(t, testLinkRate)
	raw, refusal := c.attach(t, c.makeRequest("shop"))
	if refusal != nil {
		t.Fatal(refusal)
	}
	sendChunk := func(isRequested bool, chunk segment.Chunk) {
		chunk.Anchor.CaptureTime = time.Unix(1000, 0)
		_, err := raw.Write(wire.IngestChunkPrefix{Requested: isRequested}.AppendChunk(nil, wire.EncodeChunk(&chunk)))
		requireNoError(t, err)
	}
	waitForRequest := func() uint32 {
		for {
			frame, err := raw.frames.ReadFrame()
			requireNoError(t, err)
			_, err = raw.Write(wire.IngestPending{}.AppendFrame(nil))
			requireNoError(t, err)
			if status, _ := wire.ParseIngestStatus(frame); frame.Type == wire.TypeIngestStatus && len(status.Resend) > 0 {
				return status.Resend[0].First
			}
		}
	}
	start := time.Now()
	for index := range uint32(2) {
		sendChunk(false, segment.Chunk{Anchor: segment.Anchor{Index: index}, Offset: 980 * time.Millisecond, Duration: 10 * time.Millisecond, Parts: [][]byte{nil, nil}})
	}
	parts := [][]byte{make([]byte, 10*testRenditions[0].Bitrate/8), make([]byte, 10*testRenditions[1].Bitrate/8)}
	sendChunk(true, segment.Chunk{Anchor: segment.Anchor{Index: waitForRequest()}, Duration: 10 * time.Second, Parts: parts})
	waitForRequest()
	if elapsed := time.Since(start); elapsed < 3*time.Second {
		t.Errorf("the next request came after %v, expected at least 3 s for 10 s of bytes at three times the bitrate", elapsed)
	}
}

// A resume ticket gives access to the failover reserve, which one broadcaster must not be able to fill.
func TestConnectionsOfOneStreamAreLimited(t *testing.T) {
	c := startCluster(t, testLinkRate)
	request := c.makeRequest("shop")
	first, refusal := c.attach(t, request)
	if refusal != nil {
		t.Fatal(refusal)
	}
	request.Ticket = first.session.Ticket
	var connections []net.Conn
	waitUntil(t, "a connection is refused", func() bool {
		if len(connections) == 50 {
			t.Fatalf("%d connections were accepted", len(connections))
		}
		var socket net.Conn
		socket, _, refusal = c.attachOnce(t, request)
		if refusal == nil {
			connections = append(connections, socket)
		}
		return refusal != nil && strings.Contains(refusal.Message, "connections at this relay")
	})
	for _, socket := range connections {
		socket.Close()
	}
	if _, refusal := c.attach(t, request); refusal != nil {
		t.Errorf("refusal is %v after the connections were closed, expected none", refusal)
	}
}

func TestGrantExtendsAnExpiredTokenWithinItsLimits(t *testing.T) {
	c := startCluster(t, testLinkRate)
	expiredToken, err := c.keys[topology.RoleAdmin].SignToken(auth.ScopePublish, "shop", time.Now().Add(-2*time.Hour), time.Hour)
	requireNoError(t, err)
	for expectedText, extension := range map[string]auth.TokenExtension{
		"":                               {ExtendedUntil: time.Now().Add(time.Hour).Unix()},
		"expired":                        {ExtendedUntil: time.Now().Add(-time.Minute).Unix()},
		"the publish token permits 1000": {ExtendedUntil: time.Now().Add(time.Hour).Unix(), TokenBitrate: 1000},
	} {
		request := c.makeRequest("shop")
		request.Token = expiredToken
		request.Grant, err = c.keys[topology.RoleDirectory].SignGrant(auth.Grant{Stream: "shop", Epoch: 1, TokenExtension: extension})
		requireNoError(t, err)
		if _, refusal := c.attach(t, request); expectedText != "" {
			checkRefusal(t, refusal, wire.CodeUnauthorized, expectedText)
		} else if refusal != nil {
			t.Errorf("refusal is %v, expected none", refusal)
		}
	}
}
