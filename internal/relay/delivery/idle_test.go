package delivery

import (
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestUnreadResponsesCountAsIdleConnections(t *testing.T) {
	for name, request := range map[string]func(*virtualRelay) *fakeSocket{
		"no window": func(r *virtualRelay) *fakeSocket {
			c := r.addHTTP2Client(0)
			c.writeRequest("/10", true)
			c.exchangeFrames()
			c.writeRequest("/unanswered", true)
			c.exchangeFrames()
			return c.fakeSocket
		},
		"full socket": func(r *virtualRelay) *fakeSocket {
			s := r.addSocket(false)
			s.room = 0
			s.send(formatRequest("/10"))
			return s
		},
	} {
		r := newVirtualRelay(t, nil)
		r.maxIdleCount.Store(2)
		viewer := r.addHTTP2Client(0)
		viewer.writeRequest("/live", true)
		viewer.exchangeFrames()
		r.Do(func() { r.pending[0].StartStream(NewStreamHead(), newBody(10)) })
		oldest := request(r)
		r.run(minEvictionAge + maxSweepDelay)
		second := request(r)
		r.run(minEvictionAge + maxSweepDelay)
		if request(r); viewer.isClosed || !oldest.isClosed || second.isClosed {
			t.Errorf("%s: isClosed is %v, %v and %v, expected only the second", name, viewer.isClosed, oldest.isClosed, second.isClosed)
		}
	}
}

func TestResponsesEndAfterWriteTimeoutInSpiteOfProgress(t *testing.T) {
	r := newVirtualRelay(t, nil)
	c := r.addHTTP2Client(0)
	for range maxStreamCount {
		c.writeRequest("/1000", true)
	}
	c.exchangeFrames()
	r.run(writeTimeout - time.Second)
	c.addWindow(1, 1)
	if c.exchangeFrames(); c.streams[1].isReset {
		t.Fatal("the stream was reset before writeTimeout")
	}
	r.run(time.Second + 2*maxSweepDelay)
	c.exchangeFrames()
	for streamID, stream := range c.streams {
		if !stream.isReset {
			t.Fatalf("stream %d is open after writeTimeout", streamID)
		}
	}
}

func TestLaterRequestMustCompleteInTime(t *testing.T) {
	r := newVirtualRelay(t, nil)
	plain, idle, multiplexed := r.addSocket(false), r.addSocket(false), r.addHTTP2Client(100)
	plain.send(formatRequest("/1"))
	idle.send(formatRequest("/1"))
	multiplexed.writeRequest("/1", true)
	multiplexed.exchangeFrames()
	r.run(2 * firstRequestTimeout)
	plain.send("GET /1 HTTP/1.1\r\nHost")
	multiplexed.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: multiplexed.encodeRequest("/1")})
	multiplexed.exchangeFrames()
	if r.run(firstRequestTimeout); plain.isClosed || multiplexed.isClosed {
		t.Fatal("a connection was closed before its request's timeout")
	}
	if r.run(2 * maxSweepDelay); !plain.isClosed || !multiplexed.isClosed || idle.isClosed {
		t.Errorf("isClosed is %v for HTTP/1.1, %v for HTTP/2 and %v without a request", plain.isClosed, multiplexed.isClosed, idle.isClosed)
	}
}
