package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/platform/rawio"
	"github.com/vokalo-live/vokalo/internal/platform/tlsrecord"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// sessionRefreshInterval renews a broadcaster's ticket and fallbacks.
	sessionRefreshInterval = 15 * time.Second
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
	if secure, isSecure := socket.(*tls.Conn); isSecure {
		if transport, isReplaceable := secure.NetConn().(*tlsrecord.CoalescingConn); isReplaceable {
			transport.Conn = adopt(transport.Conn)
		}
		return socket
	}
	return adopt(socket)
}

// serve runs an upgraded connection until it ends, and reports whether the broadcaster ended its broadcast.
func (s *session) serve(ctx context.Context, socket net.Conn) (isEnded bool) {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	now := time.Now()
	s.mutex.Lock()
	s.socket, s.heardAt = socket, now
	s.mutex.Unlock()
	readerDone, writerDone := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(writerDone)
		s.runWriter(readerDone)
	}()
	receiver := receiver{
		session: s, source: bufio.NewReader(socket), startedAt: now, clock: wire.NewMediaClock(now),
		liveBitrate: wire.NewBitrateLimiter(s.broadcast.Renditions), resendBitrate: wire.NewBitrateLimiter(s.broadcast.Renditions),
	}
	isEnded, err := receiver.readRecords()
	if err != nil {
		s.fail(&wire.Refusal{Code: wire.CodeBadRequest, Message: err.Error()})
		io.Copy(io.Discard, socket) // until the broadcaster or the writer closes it
	}
	close(readerDone)
	socket.Close()
	<-writerDone
	return isEnded
}

// runWriter sends a status whenever there is an acknowledgement, and at least every wire.IngestStatusInterval.
func (s *session) runWriter(readerDone <-chan struct{}) {
	defer s.socket.Close()
	gateway := s.shard.gateway
	timer := alarm.NewTimer(s.signal)
	defer timer.Stop()
	var refreshAt time.Time
	for output := []byte(upgradeResponse); ; output = output[:0] {
		now := time.Now()
		if !now.Before(refreshAt) {
			output, refreshAt = gateway.makeSessionRecord(s, now).AppendFrame(output), now.Add(sessionRefreshInterval)
			s.socket.SetWriteDeadline(refreshAt.Add(wire.IngestIdleTimeout))
		}
		s.mutex.Lock()
		status := s.takeStatusLocked(now)
		handoff, failure, heardAt := s.handoff, s.failure, s.heardAt
		s.handoff = nil
		s.mutex.Unlock()

		output = status.AppendFrame(output)
		if handoff != nil {
			output = wire.AppendJSONFrame(output, wire.TypeIngestHandoff, handoff)
		}
		timer.Reset(budget.AlignWake(now.Add(wire.IngestStatusInterval - budget.WakeInterval)))
		if failure != nil {
			gateway.options.Logger.Info("broadcast stopped", "stream", s.stream, "epoch", s.broadcast.Epoch, "code", failure.Code, "reason", failure.Message)
			gateway.metrics.refusals.WithLabelValues(failure.Code).Inc()
			output = wire.AppendJSONFrame(output, wire.TypeIngestError, failure)
		}
		isTimedOut := now.Sub(heardAt) > wire.IngestIdleTimeout
		if isTimedOut && gateway.options.HandleTimeout != nil {
			gateway.options.HandleTimeout(s.stream)
		}
		if _, err := s.socket.Write(output); err != nil || isTimedOut {
			return
		}
		if failure != nil {
			select {
			case <-readerDone:
			case <-time.After(lingerTimeout):
			}
			return
		}
		select {
		case <-readerDone:
			return
		case <-s.wake:
		}
	}
}
