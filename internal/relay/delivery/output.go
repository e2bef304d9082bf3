package delivery

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/platform/readiness"
)

// flush sends the connection's output in one write, of which pacedLimit bytes may be paced.
func (c *Connection) flush(pacedLimit int) {
	c.isUrgent = false
	if c.isClosed() {
		return
	}
	if c.socket.GetUnsentSize() > 0 && !c.recordWrite(c.socket.Flush()) {
		return
	}
	if c.socket.GetUnsentSize() == 0 {
		if c.isBlocked {
			c.restartWaits()
		}
		if !c.writeOutput(c.framer.takeOutput(pacedLimit)) {
			return
		}
	}
	if c.probe.isMarked {
		c.probe.recordSegment(c.worker.now)
		c.requestSweep(c.probe.dueAt)
	}
	c.settle()
}

// restartWaits keeps the time for which the client has held output back out of the write lag.
func (c *Connection) restartWaits() {
	for _, x := range c.exchanges {
		if c.framer.getWindow(x) > 0 {
			x.queuedAt = c.worker.now
		}
	}
}

// writeOutput reports whether the connection is still open.
func (c *Connection) writeOutput(head, body []byte, isShared bool) bool {
	if len(head)+len(body) == 0 {
		return true
	}
	w := c.worker
	written, isSent := 0, false
	if isShared && c.tcp != nil {
		written, isSent = w.mirrors.send(c.tcp, head, body, w.now)
	}
	var err error
	if !isSent {
		written, err = c.socket.Write(head, body, isShared, &w.ciphertext)
	}
	c.probe.openSize += written + c.socket.GetUnsentSize()
	c.wroteAt = w.now
	return c.recordWrite(written, err)
}

// recordWrite reports whether the connection is still open.
func (c *Connection) recordWrite(written int, err error) bool {
	if err != nil {
		c.close(CloseWriteError, true)
		return false
	}
	if written > 0 {
		c.wroteAt = c.worker.now
		c.worker.unchargedSize += budget.GetWireSize(written)
		c.addOutputCredit(written)
	}
	return true
}

// settle finishes the exchanges that are complete, and arranges for the rest of the output.
func (c *Connection) settle() {
	isSocketFull := c.socket.GetUnsentSize() > 0
	c.isBlocked = isSocketFull
	hasSendableBody := false
	for index := len(c.exchanges) - 1; index >= 0; index-- {
		x := c.exchanges[index]
		switch {
		case x.isFramed:
			c.framer.finishExchange(x)
		case len(x.body) > 0 && c.framer.getWindow(x) <= 0:
			x.isPaced = true
			c.isBlocked = true
		case len(x.body) > 0:
			x.isPaced = x.isPaced || !c.isUrgent
			hasSendableBody = true
		case x.awaitsDrain && !isSocketFull && x.producer != nil:
			x.awaitsDrain = false
			x.producer.HandleDrained()
		}
	}
	if hasSendableBody && !isSocketFull {
		c.worker.Schedule(&c.task, c.findDeadline())
	} else {
		c.task.Cancel()
	}
	if isSocketFull && c.interest != 0 && c.worker.poller.setInterest(c, readInterest|readiness.Write) != nil {
		c.close(CloseWriteError, true)
	}
	switch {
	case c.isBlocked:
		c.enterIdleList()
	case c.isClosed() || len(c.exchanges) > 0:
	case c.isLast:
		c.framer.shutDown()
	default:
		c.enterIdleList()
	}
}

// findDeadline returns that of the most urgent body. Without one it returns the zero time, so the rest of a write goes
// before overdue media: a viewer gives up after 800 ms of silence within a record.
func (c *Connection) findDeadline() (deadline time.Time) {
	for _, x := range c.exchanges {
		if len(x.body) > 0 && c.framer.getWindow(x) > 0 {
			deadline = selectEarlier(deadline, x.deadline)
		}
	}
	return deadline
}
