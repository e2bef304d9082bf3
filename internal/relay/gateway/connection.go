package gateway

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/rawsocket"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// lingerTimeout lets the broadcaster read an error record before a close can reset the connection.
	lingerTimeout = time.Second
	// Up to unpolledSessionCount broadcasters cause fewer wake-ups than a poller's timer.
	unpolledSessionCount = 8
)

const upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + wire.IngestProtocol + "\r\n\r\n"

// prepareSocket moves a hijacked connection to the gateway's poller, if that saves wake-ups.
func (g *Gateway) prepareSocket(socket net.Conn) net.Conn {
	adopt := rawio.Wrap
	if g.sessionCount.Load() > unpolledSessionCount {
		adopt = g.poller.Adopt
	}
	return rawsocket.ReplaceTransport(socket, adopt)
}

// serveSession runs an upgraded connection until it ends, and closes session.
func (g *Gateway) serveSession(session *forwarding.Session, socket net.Conn, wake chan struct{}) {
	g.sessionCount.Add(1)
	defer g.sessionCount.Add(-1)
	socket = g.prepareSocket(socket)
	defer context.AfterFunc(g.lifetime, func() { socket.Close() })()
	readerDone, writerDone := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(writerDone)
		runWriter(session, socket, wake, readerDone)
	}()
	isEnded := readRecords(session, bufio.NewReader(socket))
	if isEnded {
		session.Close(forwarding.CloseDisconnected)
		io.Copy(io.Discard, socket) // until the writer closes the socket, or the broadcaster does
	}
	close(readerDone)
	socket.Close()
	<-writerDone
	if isEnded {
		return
	}
	reason := forwarding.CloseDisconnected
	if g.lifetime.Err() != nil {
		reason = forwarding.CloseShutdown
	}
	session.Close(reason)
}

// frameReaderPool lets sessions share a few buffers, which then stay in the processor's cache.
var frameReaderPool = sync.Pool{New: func() any { return wire.NewFrameReader(nil) }}

func readRecords(session *forwarding.Session, source *bufio.Reader) (isEnded bool) {
	for {
		header, err := source.Peek(wire.FrameHeaderSize)
		if err != nil {
			return false
		}
		if !session.CheckHeader(header) {
			io.Copy(io.Discard, source) // until the broadcaster or the writer closes the socket
			return false
		}
		frames := frameReaderPool.Get().(*wire.FrameReader)
		frames.Reset(source)
		frame, err := frames.ReadFrame()
		if err != nil || session.HandleFrame(time.Now(), frame) {
			return err == nil
		}
		frameReaderPool.Put(frames)
	}
}

// runWriter writes the session's records whenever it has some, and closes socket after the last.
func runWriter(session *forwarding.Session, socket net.Conn, wake chan struct{}, readerDone <-chan struct{}) {
	defer socket.Close()
	timer := alarm.NewTimer(func() { alarm.Signal(wake) })
	defer timer.Stop()
	var writeDeadline time.Time
	for buffer := []byte(upgradeResponse); ; {
		now := time.Now()
		if writeDeadline.Sub(now) < wire.IngestIdleTimeout { // setting it for each write would cost a timer update
			writeDeadline = now.Add(3 * wire.IngestIdleTimeout)
			socket.SetWriteDeadline(writeDeadline)
		}
		output := session.Poll(now, buffer)
		var err error
		if len(output.Records) > 0 { // an empty write to a net.Pipe would wait for its reader
			_, err = socket.Write(output.Records)
		}
		if err == nil && output.HasError {
			select {
			case <-readerDone:
			case <-time.After(lingerTimeout):
			}
		}
		if err != nil || output.Deadline.IsZero() {
			return
		}
		buffer = output.Records[:0]
		timer.Reset(budget.AlignWake(output.Deadline))
		select {
		case <-readerDone:
			return
		case <-wake:
		}
	}
}
