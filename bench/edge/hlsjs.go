//go:build linux

package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/h2client"
	"github.com/vokalo-live/vokalo/internal/lab/hlsplayer"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// hlsBrowser plays HLS over HTTP/2 with the requests that hls.js makes in Chromium. Any error ends it.
type hlsBrowser struct {
	viewer *viewer
	start  time.Time
	// getHoldTime returns how long to withhold a blocking reload from a server that cannot block. It may be nil.
	getHoldTime func(*url.URL) time.Duration
	failed      chan error

	mutex      sync.Mutex
	player     *hlsplayer.Player
	timer      *time.Timer
	conns      map[string]*h2client.Conn
	sockets    []*polledConn
	isAdmitted bool
	isStopped  bool
}

// watchLikeHLSJS plays the multivariant playlist at target until the viewer fails or is closed.
func watchLikeHLSJS(v *viewer, target string, getHoldTime func(*url.URL) time.Duration) error {
	entry, err := url.Parse("https://" + v.audience.server.address.String() + target)
	if err = cmp.Or(err, completeHandshake(v.conn)); err != nil {
		return err
	}
	b := &hlsBrowser{
		viewer: v, start: time.Now(), getHoldTime: getHoldTime, failed: make(chan error, 1), conns: map[string]*h2client.Conn{},
	}
	b.runEvent(func(time.Duration) {
		b.addConn(entry.Host, v.conn)
		b.timer = time.AfterFunc(time.Hour, func() { b.runEvent(b.player.Advance) })
		config := hlsplayer.Config{Entries: []*url.URL{entry}, UseSteering: true, IgnorePreloadHints: true, Decoder: &hlsplayer.Decoder{}}
		b.player = hlsplayer.New(config, b, b)
	})
	return <-b.failed
}

// runEvent calls handle with the lock held, unless the browser has stopped.
func (b *hlsBrowser) runEvent(handle func(now time.Duration)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isStopped {
		return
	}
	handle(b.getNow())
	b.timer.Reset(min(b.player.GetDeadline()-b.getNow(), time.Second))
}

func (b *hlsBrowser) getNow() time.Duration { return time.Since(b.start) }

// fail ignores nil.
func (b *hlsBrowser) fail(err error) {
	if err == nil || b.isStopped {
		return
	}
	b.isStopped = true
	for _, socket := range b.sockets {
		socket.Close()
	}
	b.failed <- err
}

func (b *hlsBrowser) addConn(host string, socket net.Conn) {
	conn := h2client.NewConn(host, socket)
	b.conns[host] = conn
	go func() {
		input := make([]byte, maxRecordSize)
		for err := error(nil); err == nil; {
			var size int
			size, err = socket.Read(input)
			b.runEvent(func(time.Duration) { b.fail(cmp.Or(conn.Receive(input[:size]), err)) })
		}
	}()
}

// connect opens a connection to a further port of the server.
func (b *hlsBrowser) connect(host string) error {
	address, err := netip.ParseAddrPort(host)
	if err != nil {
		return err
	}
	socket, err := b.viewer.audience.testbed.poller.dial(address)
	if err != nil {
		return err
	}
	b.sockets = append(b.sockets, socket)
	session := tls.Client(socket, newBrowserTLSConfig())
	if err := completeHandshake(session); err != nil {
		return err
	}
	b.addConn(host, session)
	return nil
}

// hlsExchange is the Handle of an hlsplayer.Request, and its h2client.Handler.
type hlsExchange struct {
	browser     *hlsBrowser
	request     *hlsplayer.Request
	lastInputAt time.Duration
	isAnswered  bool
}

// Open implements hlsplayer.Driver.
func (b *hlsBrowser) Open(request *hlsplayer.Request) {
	exchange := &hlsExchange{browser: b, request: request, lastInputAt: b.getNow()}
	request.Handle = exchange
	if b.getHoldTime != nil {
		if holdTime := b.getHoldTime(request.URL); holdTime > 0 {
			time.AfterFunc(holdTime, func() { b.runEvent(exchange.send) })
			return
		}
	}
	exchange.send(0)
}

func (e *hlsExchange) send(time.Duration) {
	b, address := e.browser, e.request.URL
	if b.conns[address.Host] == nil && !b.isStopped {
		b.fail(b.connect(address.Host))
	}
	if !b.isStopped {
		e.lastInputAt = b.getNow()
		b.conns[address.Host].Get(address.RequestURI(), e)
	}
}

// Close implements hlsplayer.Driver.
func (b *hlsBrowser) Close(request *hlsplayer.Request) {
	if !request.Handle.(*hlsExchange).isAnswered {
		b.fail(fmt.Errorf("%s timed out: the cores are overloaded", request.URL.Path))
	}
}

// GetLastInput implements hlsplayer.Driver.
func (b *hlsBrowser) GetLastInput(request *hlsplayer.Request) time.Duration {
	return request.Handle.(*hlsExchange).lastInputAt
}

func (e *hlsExchange) HandleHead(head h2client.Head) {
	b := e.browser
	e.lastInputAt = b.getNow()
	if b.fail(checkStatus(head.Status)); !b.isStopped {
		response := hlsplayer.Response{Status: head.Status, IsHTTP2: true, IsGzip: head.IsGzip}
		b.player.HandleResponse(e.lastInputAt, e.request, response)
	}
}

func (e *hlsExchange) HandleData(data []byte, isLast bool) {
	if b := e.browser; !b.isStopped {
		e.lastInputAt, e.isAnswered = b.getNow(), isLast
		b.player.HandleBody(e.lastInputAt, e.request, data, isLast)
	}
}

func (e *hlsExchange) HandleReset(cause error) { e.browser.fail(cause) }

// OnAccept and the methods below implement hlsplayer.Observer.
func (b *hlsBrowser) OnAccept(string) {
	if !b.isAdmitted && !b.isStopped {
		b.isAdmitted = true
		b.viewer.markAdmitted()
	}
}

func (b *hlsBrowser) OnDependencies([]string) {}
func (b *hlsBrowser) OnRefusal(string, bool)  { b.fail(errRefused) }
func (b *hlsBrowser) OnDisconnect()           { b.fail(errors.New("a download failed")) }
func (b *hlsBrowser) OnError(*url.URL, int)   {}
func (b *hlsBrowser) OnEnd(cause string)      { b.fail(errors.New(cause)) }

func (b *hlsBrowser) OnPayload(sequence uint64, offset int, data []byte) {
	if !newPayloadKey(b.viewer.streamIndex, segment.Sequence(sequence)).Matches(data, offset) {
		b.fail(fmt.Errorf("segment %v differs within %d bytes of offset %d", segment.Sequence(sequence), len(data), offset))
	}
}

func (b *hlsBrowser) OnMedia(media hlsplayer.Media) {
	v := b.viewer
	if expected := v.audience.server.segmentSizes[v.streamIndex]; media.IsLast && media.Size != expected {
		b.fail(fmt.Errorf("segment %v has %d bytes, expected %d", segment.Sequence(media.Sequence), media.Size, expected))
	}
	endedAt := media.CapturedAt.Add(cmp.Or(media.End, time.Second))
	v.audience.recordDelivery(delivery{viewer: v, endedAt: endedAt, receivedAt: time.Now()})
}
