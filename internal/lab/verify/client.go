package verify

import (
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// clientName identifies a viewer or broadcaster in examples.
type clientName struct {
	IsBroadcaster bool
	ID            int64
	Stream        string
}

func (n clientName) String() string {
	if n.IsBroadcaster {
		return fmt.Sprintf("broadcaster %d", n.ID)
	}
	return fmt.Sprintf("viewer %d", n.ID)
}

// history is the part of a client's record that viewers and broadcasters share.
type history struct {
	Name        clientName
	Player      scenario.Player
	Attachments []attachment
	// Dependencies lists an HLS player's other attachments, which may overlap: see Viewer.RecordDependencies.
	Dependencies []attachment
	// Faults lists the faults that targeted this client.
	Faults []clientFault
	// Drops lists the times that the server ended or queued the admitted session.
	Drops []drop
}

type clientFault struct {
	Index, RepetitionIndex int
	At                     time.Duration
}

type dropCause uint8

const (
	dropQueued dropCause = iota
	dropRefused
	dropEnded
	dropSuperseded
)

func (c dropCause) String() string {
	switch c {
	case dropQueued:
		return "put in the queue"
	case dropRefused:
		return "refused without a hint"
	case dropEnded:
		return "ended"
	}
	return "told that it is superseded"
}

// drop is an interval during which a previously admitted client had no session.
type drop struct {
	// Span.To is the next accept, or never.
	Span  interval
	Cause dropCause
	Relay string
}

func (h *history) newExample(format string, arguments ...any) Example {
	example := newExample(h.Name.String(), h.Name.Stream, h.Attachments, format, arguments...)
	example.Player = h.Player
	return example
}

func (h *history) isAdmitted() bool { return len(h.Attachments) > 0 }

func (h *history) isAttached() bool {
	return h.isAdmitted() && h.Attachments[len(h.Attachments)-1].Span.To == never
}

func (h *history) isDropped() bool {
	return len(h.Drops) > 0 && h.Drops[len(h.Drops)-1].Span.To == never
}

// client implements the events that viewers and broadcasters share. All its
// fields are guarded by shard.mutex.
type client struct {
	shard      *shard
	history    history
	isFinished bool
}

// lockIfRunning takes the lock and returns true, unless the client is finished:
// events after Finish are ignored.
func (c *client) lockIfRunning() bool {
	c.shard.mutex.Lock()
	if c.isFinished {
		c.shard.mutex.Unlock()
		return false
	}
	return true
}

func (c *client) unlock() { c.shard.mutex.Unlock() }

// RecordDisconnect records that the current connection was reset, closed by the
// relay or abandoned after a silence. A followed handoff needs no call.
func (c *client) RecordDisconnect(now time.Duration) {
	if c.lockIfRunning() {
		defer c.unlock()
		if c.history.isAttached() {
			c.shard.tally.Counters.ConnectionsLost++
		}
		c.detach(now, true)
	}
}

// RecordDeclinedHandoff records that the target of an optional handoff did not
// accept, and that the client stays on its old connection. That is no drop.
func (c *client) RecordDeclinedHandoff() {
	if c.lockIfRunning() {
		defer c.unlock()
		c.shard.tally.Counters.HandoffsDeclined++
	}
}

// MarkTargeted records that the fault with the given index in the scenario hits
// this client now. For a takeover, mark the first broadcaster only.
// repetitionIndex counts the firings of a fault with repeat, from 0.
func (c *client) MarkTargeted(now time.Duration, faultIndex, repetitionIndex int) {
	if c.lockIfRunning() {
		defer c.unlock()
		c.history.Faults = append(c.history.Faults, clientFault{faultIndex, repetitionIndex, now})
		c.shard.tally.markClientFault(faultIndex, now)
	}
}

func (c *client) attach(now time.Duration, relay string) {
	if c.history.isAttached() {
		c.shard.tally.Counters.Handoffs++
		c.detach(now, false)
	}
	if c.history.isDropped() {
		c.history.Drops[len(c.history.Drops)-1].Span.To = now
	}
	c.history.Attachments = append(c.history.Attachments, attachment{Relay: relay, Span: interval{now, never}})
}

func (c *client) detach(now time.Duration, isLost bool) {
	if !c.history.isAttached() {
		return
	}
	current := &c.history.Attachments[len(c.history.Attachments)-1]
	current.Span.To, current.Lost = max(now, current.Span.From), isLost
	usage := c.shard.tally.getRelay(current.Relay)
	usage.addOccupancy(occupancy{current.Span, c.history.Name, isLost, current.Span.From})
	if !c.history.Name.IsBroadcaster {
		usage.ViewerTime += current.Span.To - current.Span.From
	}
}

func (c *client) refuse(now time.Duration, relay string, hasHint bool) {
	cause := dropQueued
	if !hasHint {
		cause = dropRefused
		c.addViolation(RefusalWithoutHint, now, "%s refused with no retry hint", relay)
	}
	c.dropSession(now, relay, cause)
}

// dropSession records one drop per outage, however often the client retries.
func (c *client) dropSession(now time.Duration, relay string, cause dropCause) {
	if c.history.isAdmitted() && !c.history.isDropped() {
		c.detach(now, false)
		c.history.Drops = append(c.history.Drops, drop{interval{now, never}, cause, relay})
	}
}

func (c *client) endSession(now time.Duration, cause dropCause) {
	if c.history.isAdmitted() {
		c.dropSession(now, c.history.Attachments[len(c.history.Attachments)-1].Relay, cause)
	}
}

func (c *client) addViolation(violation Violation, now time.Duration, format string, arguments ...any) {
	c.shard.tally.Findings.addViolation(violation, 1, now, func() Example { return c.history.newExample(format, arguments...) })
}
