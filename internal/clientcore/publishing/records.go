package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxOutputSize ends an output, so that later chunks of a burst carry a fresh age.
const maxOutputSize = 64 << 10

// HandleFrame passes on a record that followed status 101. It does not retain frame.
func (m *Machine) HandleFrame(now time.Duration, connection *Connection, frame wire.Frame) {
	if connection.isClosed {
		return
	}
	if err := m.applyFrame(now, connection, frame); err != nil {
		m.HandleFailure(now, connection, err)
	}
	m.advanceRound(now)
}

func (m *Machine) applyFrame(now time.Duration, c *Connection, frame wire.Frame) error {
	if c != m.current && (frame.Type != wire.TypeIngestSession || c.Request.Grant == "") {
		return fmt.Errorf("the first record has type %d, expected a session record for a grant", frame.Type)
	}
	switch frame.Type {
	case wire.TypeIngestSession:
		session, err := wire.ParseJSONFrame[wire.IngestSession](frame)
		if err != nil {
			return err
		}
		session.Fallbacks = race.FilterAllowedURLs(session.Fallbacks, m.config.Entries[0])
		c.session = session
		if c != m.current {
			m.accept(now, c)
		}
	case wire.TypeIngestStatus:
		status, err := wire.ParseIngestStatus(frame)
		if err != nil {
			return err
		}
		m.applyStatus(now, &status)
	case wire.TypeIngestHandoff:
		handoff, err := wire.ParseJSONFrame[wire.Handoff](frame)
		if err != nil {
			return err
		}
		c.handoff = &handoff
	case wire.TypeIngestError:
		refusal, err := wire.ParseJSONFrame[wire.Refusal](frame)
		if err != nil {
			return err
		} else if !isFinal(&refusal) {
			return &refusal
		}
		m.finish(&refusal)
	}
	return nil
}

func (m *Machine) applyStatus(now time.Duration, status *wire.IngestStatus) {
	c := m.current
	m.pause.RecordInput()
	if c.sharesFault {
		m.skipIfLongSilent(now)
		c.sharesFault = false
		// The chunks in transit are still to be confirmed, and a new connection would repeat them.
		c.progress.sharedUntil = now + timing.SteadyTime
		m.requestOutput()
	}
	c.progress.recordStatus(now, status.ReceivedCount, status.IsPrompt)
	c.progress.audience = status.Audience
	c.transit.recordStatus(now, status.ReceivedCount, m.buffer.sumUnsent(&c.cursor))
	if m.state == stateResuming && m.findFault(now) == nil {
		m.stopRacing() // a false alarm
	}
	if m.state == stateAttached && now-c.connectedAt > stallRepeatWindow+2*c.progress.timeout {
		c.progress.timeout, c.replacesStalled = wire.IngestSilenceTimeout, false
	}
	if len(status.Acked)+len(status.Live) > 0 {
		m.progressAt = now
	}
	if acked := m.buffer.applyStatus(status, &c.cursor); len(acked) > 0 {
		m.observer.OnAck(c.Relay, acked)
	}
	if lost := m.buffer.lost; len(lost) > 0 {
		m.buffer.lost = nil
		m.observer.OnLoss(c.Relay, lost)
	}
	if m.defersResends(now, c) {
		c.cursor.requested = nil
	}
	hasWaitingSegment := c.cursor.limit.isSet && c.cursor.limit.freeDuration < 0
	if hasWaitingSegment || len(status.Resend) > 0 {
		m.requestOutput()
	}
}

// skipIfLongSilent returns to the live edge after a fault that all broadcasters share. The gateway asks for the rest
// within its budget.
func (m *Machine) skipIfLongSilent(now time.Duration) {
	c := m.current
	switch silence := now - c.progress.lastHeard; {
	case !c.sharesFault:
	case silence >= fullSkipDelay:
		m.buffer.skipCompleteThrough(now)
	case silence >= skipDelay:
		// One that had ended by lastHeard may have been in transit.
		m.buffer.skipCompleteThrough(c.progress.lastHeard + timing.NominalSegmentDuration)
	}
}

func (m *Machine) requestOutput() {
	if c := m.current; c != nil && !c.isClosed {
		m.driver.RequestOutput(c)
	}
}

// AppendOutput appends the whole records to write to c now.
func (m *Machine) AppendOutput(now time.Duration, c *Connection, output []byte) []byte {
	if c != m.current || c.isClosed || c.isEndSent {
		return output
	}
	start := len(output)
	if len(c.unsent) == 0 {
		var pending wire.IngestPending
		// In the kernel, a backlog could no longer be skipped.
		isWaiting := c.sharesFault && now-c.progress.lastHeard >= holdDelay
		if !m.isHeld && !isWaiting {
			c.cursor.limit = m.getSendLimit(c)
			c.unsent, pending = m.buffer.collect(&c.cursor, now, c.unsent)
		}
		for _, chunk := range c.unsent {
			c.progress.recordSend(now, chunk.duration)
			c.transit.recordSend(now, &chunk.bufferedChunk)
		}
		if c.isSourceLate {
			output, c.isSourceLate, c.isIdle = wire.IngestPending{}.AppendFrame(output), false, false
		}
		if c.isIdle || len(pending.Skipped)+len(pending.Abandoned) > 0 {
			output = pending.AppendFrame(output)
		}
	}
	count := 0
	for ; count < len(c.unsent) && len(output)-start < maxOutputSize; count++ {
		chunk := &c.unsent[count]
		output = wire.IngestChunkPrefix{Requested: chunk.isRequested, Age: now - chunk.captureEnd}.AppendChunk(output, chunk.encoded)
	}
	c.unsent = slices.Delete(c.unsent, 0, count)
	if count > 0 && len(c.unsent) == 0 && c.paddingSize > 0 {
		output = wire.AppendIngestPadding(output, c.paddingSize)
		c.transit.paddingSize, c.paddingSize = c.paddingSize, 0
	}
	if len(output) == start && m.isEnding {
		output, c.isEndSent = wire.AppendFrameHeader(output, wire.TypeIngestEnd, 0), true
	}
	if len(output) > start {
		c.keepaliveAt, c.isIdle = now+wire.IngestKeepaliveInterval, false
	}
	return output
}
