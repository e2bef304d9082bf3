package client

import (
	"fmt"
	"net"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxIngestWriteSize ends a write, so that later chunks of a burst carry a fresh age.
const maxIngestWriteSize = 64 << 10

// ingestConnection is one attachment to a gateway, with a reading and a writing goroutine.
type ingestConnection struct {
	relay       string
	socket      net.Conn
	connectedAt time.Time
	wake        chan struct{}     // there may be something to send
	handoffs    chan wire.Handoff // the latest that has not been followed
	closed      chan struct{}     // closed by the reader, after it has set err
	err         error

	// Owned by the supervisor.
	upstreamLostAt  time.Time // of the latest such handoff
	replacesStalled bool

	// Guarded by Publisher.mutex.
	cursor   sendCursor
	progress progressMonitor
	session  wire.IngestSession
}

func (c *ingestConnection) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (p *Publisher) runReader(c *ingestConnection, frames *wire.FrameReader) {
	for c.err == nil {
		var frame wire.Frame
		if frame, c.err = frames.ReadFrame(); c.err == nil {
			c.err = p.handleFrame(c, frame)
		}
	}
	c.socket.Close()
	close(c.closed)
}

func (p *Publisher) handleFrame(c *ingestConnection, frame wire.Frame) error {
	switch frame.Type {
	case wire.TypeIngestStatus:
		status, err := wire.ParseIngestStatus(frame)
		if err == nil {
			p.applyStatus(c, &status)
		}
		return err
	case wire.TypeIngestSession:
		session, err := wire.ParseJSONFrame[wire.IngestSession](frame)
		if err == nil {
			p.mutex.Lock()
			c.session = session
			p.mutex.Unlock()
		}
		return err
	case wire.TypeIngestHandoff:
		handoff, err := wire.ParseJSONFrame[wire.Handoff](frame)
		if err == nil {
			select {
			case <-c.handoffs:
			default:
			}
			c.handoffs <- handoff
		}
		return err
	case wire.TypeIngestError:
		refusal, err := wire.ParseJSONFrame[Refusal](frame)
		if err == nil {
			return &refusal
		}
		return err
	}
	return nil
}

func (p *Publisher) applyStatus(c *ingestConnection, status *wire.IngestStatus) {
	p.mutex.Lock()
	c.progress.recordStatus(time.Now(), status.ReceivedCount)
	acked := p.buffer.applyStatus(status, &c.cursor)
	lost := p.buffer.lost
	p.buffer.lost = nil
	p.mutex.Unlock()
	p.emitRanges(PublisherAcked, c.relay, acked)
	p.emitRanges(PublisherLost, c.relay, lost)
	if len(status.Resend) > 0 {
		alarm.Signal(c.wake)
	}
	if len(acked)+len(lost) > 0 {
		alarm.Signal(p.settled)
	}
}

// runWriter sends what the resend buffer has for c, and a keepalive when that is nothing.
func (p *Publisher) runWriter(c *ingestConnection) {
	keepalive := time.NewTimer(wire.IngestKeepaliveInterval)
	defer keepalive.Stop()
	var chunks []outgoingChunk
	var output []byte
	for isIdle := false; ; {
		var pending wire.IngestPending
		now := time.Now()
		p.mutex.Lock()
		chunks, pending = p.buffer.collect(&c.cursor, now, chunks[:0])
		for _, chunk := range chunks {
			c.progress.recordSend(now, chunk.duration)
		}
		isEnding := p.isEnding
		p.mutex.Unlock()

		output = output[:0]
		if isIdle || len(pending.Skipped)+len(pending.Abandoned) > 0 {
			output = pending.AppendFrame(output)
		}
		for _, chunk := range chunks {
			if len(output) >= maxIngestWriteSize {
				c.write(output)
				output, now = output[:0], time.Now()
			}
			output = wire.IngestChunkPrefix{Requested: chunk.isRequested, Age: now.Sub(chunk.captureEnd)}.AppendChunk(output, chunk.encoded)
		}
		clear(chunks)
		if isEnding {
			c.write(wire.AppendFrameHeader(output, wire.TypeIngestEnd, 0))
			return
		}
		if len(output) > 0 {
			c.write(output)
			keepalive.Reset(wire.IngestKeepaliveInterval)
		}
		select {
		case <-c.wake:
			isIdle = false
		case <-keepalive.C:
			isIdle = true
		case <-c.closed:
			return
		}
	}
}

// write leaves a failure to the reader, which may still find the gateway's error record in the socket.
func (c *ingestConnection) write(data []byte) { c.socket.Write(data) }

// convertRefusal maps the refusals that an application acts on to this package's errors.
func convertRefusal(refusal *Refusal) error {
	switch refusal.Code {
	case wire.CodeSuperseded:
		return fmt.Errorf("%w (%w)", ErrSuperseded, refusal)
	case wire.CodeEnded:
		return fmt.Errorf("%w (%w)", ErrBroadcastEnded, refusal)
	}
	return refusal
}
