package delivery

import "time"

// A connection pays one credit for each request, each frame and each read that completes neither, and is not read while
// it has none. Request bodies are free: flow control limits them. Credit is earned by being served, and only a little
// by time. So a client can send what its responses take, and any other costs next to nothing, whatever it sends.
const (
	initialCredit = maxStreamCount + 28
	maxCredit     = 400
	// A response earns responseCredit, a refusal that waited for the budget refusalCredit, and creditedOutputSize bytes
	// one.
	responseCredit     = 4
	refusalCredit      = 2
	creditedOutputSize = 2 << 10
	// Each creditInterval earns one credit, and resetsPerInterval resets of open streams. Only time earns those: a
	// stream may begin with a whole segment, which would otherwise pay for the next.
	creditInterval    = 500 * time.Millisecond
	resetsPerInterval = 5
	maxResetCredit    = maxStreamCount
)

func (c *Connection) hasCredit() bool { return c.credit > 0 && c.resetCredit > 0 }

func (c *Connection) addCredit(credit, resetCredit int) {
	hadCredit := c.hasCredit()
	c.credit = min(c.credit+credit, maxCredit)
	c.resetCredit = min(c.resetCredit+resetCredit, maxResetCredit)
	if !hadCredit && c.hasCredit() {
		c.markReadable()
	}
}

func (c *Connection) addOutputCredit(size int) {
	size += c.uncreditedSize
	c.uncreditedSize = size % creditedOutputSize
	c.addCredit(size/creditedOutputSize, 0)
}

// addTimeCredit adds what has been earned until now.
func (c *Connection) addTimeCredit(now time.Time) {
	intervalCount := now.Sub(c.creditedAt) / creditInterval
	c.creditedAt = c.creditedAt.Add(intervalCount * creditInterval)
	c.addCredit(int(intervalCount), int(intervalCount)*resetsPerInterval)
	if !c.hasCredit() {
		c.requestSweep(c.creditedAt.Add(creditInterval))
	}
}
