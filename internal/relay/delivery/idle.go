package delivery

import (
	"slices"
	"time"
)

// isAdmitted reports whether a limit of x's producer bounds the number and the duration of such exchanges.
func (x *Exchange) isAdmitted() bool { return x.hasOwnDeadline }

func (c *Connection) leaveIdleList() {
	if c.idleElement != nil {
		c.worker.idle.Remove(c.idleElement)
		c.idleElement = nil
	}
}

// enterIdleList counts a connection that waits for its client to send or to read, unless that client is admitted. It
// closes the oldest beyond the limit. Refusing the newest instead would let clients that stay silent lock out those
// that send at once.
func (c *Connection) enterIdleList() {
	w := c.worker
	if c.idleElement != nil || c.isKept || c.isClosed() || slices.ContainsFunc(c.exchanges, (*Exchange).isAdmitted) {
		return
	}
	c.idleElement = w.idle.PushBack(c)
	for maxCount := int(w.maxIdleCount.Load()); w.idle.Len() > maxCount; {
		oldest := w.idle.Front().Value.(*Connection)
		if w.now.Sub(oldest.activeAt) < minEvictionAge && w.idle.Len() <= 2*maxCount {
			return
		}
		w.evictedCount.Add(1)
		oldest.close(CloseStalled, oldest.isBlocked)
	}
}

// closeStalled ends the responses that the client does not take in time.
func (c *Connection) closeStalled(now time.Time) {
	hasSession := c.isKept || c.state != nil
	if hasSession && !c.isBlocked {
		return
	}
	if c.isBlocked && c.socket.GetUnsentSize() > 0 {
		// An exchange closes once its response is framed, which may leave the end of that response unsent.
		isOverdue := !hasSession && !c.hasStream && c.IsIdle() && now.Sub(c.activeAt) > writeTimeout
		if isOverdue || now.Sub(c.wroteAt) > stallTimeout {
			c.close(CloseStalled, true)
		}
	}
	isStalled := func(x *Exchange) bool {
		isOverdue := !hasSession && !x.hasOwnDeadline && x.hasResponse && now.Sub(x.respondedAt) > writeTimeout
		return isOverdue || len(x.body) > 0 && c.framer.getWindow(x) <= 0 && now.Sub(x.queuedAt) > stallTimeout
	}
	for index := slices.IndexFunc(c.exchanges, isStalled); index >= 0; index = slices.IndexFunc(c.exchanges, isStalled) {
		c.exchanges[index].abort(CloseStalled)
	}
}

// isIdleTooLong reports whether a connection without an exchange has sent no request in time, or has not completed one.
func (c *Connection) isIdleTooLong(now time.Time) bool {
	idleTime := now.Sub(c.activeAt)
	return idleTime > c.idleTimeout || !c.incompleteAt.IsZero() && min(idleTime, now.Sub(c.incompleteAt)) > firstRequestTimeout
}
