package admission

import (
	"cmp"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// Hints are sized so that punctual retries use refusalLinkShare of the link and refusalCPUShare of the CPU.
	refusalLinkShare = 0.015
	refusalCPUShare  = 0.15
	// defaultRefusalSize is that of plain HTTP, in wire bytes.
	defaultRefusalSize = 600
	maxRefusalRate     = 2000 // per second

	// intakeSpareShare of the unreserved link may go to handshakes and refusals. The rest lets late viewers catch up.
	intakeSpareShare = 0.8
	// maxIntakeHoldShare of the link is the most that newcomers leave for the answers to a crowd, which may be a flood.
	maxIntakeHoldShare = 0.1
	// intakeHoldFactor allows for hedged attempts, and for the part of a crowd that is not being answered.
	intakeHoldFactor = 1.5
)

// SetRefusalCost sets the measured cost of one refusal: the seconds for which it would occupy all of the relay's
// CPU capacity, and its wire bytes.
func (c *Controller) SetRefusalCost(seconds, wireSize float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue.refusalTime, c.queue.refusalSize = seconds, wireSize
	c.renewIntakeHold()
}

// getRefusalRate returns the retries per second that the relay can afford.
func (c *Controller) getRefusalRate() float64 {
	size := cmp.Or(c.queue.refusalSize, defaultRefusalSize)
	speed := min(refusalLinkShare*c.ledger.GetLinkRate()/size, maxRefusalRate)
	if c.queue.refusalTime > 0 {
		speed = min(speed, refusalCPUShare/c.queue.refusalTime)
	}
	return speed
}

// getIntakeHold returns the rate that newcomers must leave free, so that a full relay can still answer first attempts.
func (c *Controller) getIntakeHold() float64 {
	m, linkRate := &c.unanswered, c.ledger.GetLinkRate()
	answerSize := cmp.Or(c.queue.refusalSize, defaultRefusalSize)
	neededRate := intakeHoldFactor * m.peakViewerRate * answerSize / intakeSpareShare
	leftRate := (ledger.PaceShare - c.cluster.ownShares[ledger.PriorityNewcomer] - refusalLinkShare) * linkRate
	return min(max(neededRate-leftRate, 0), maxIntakeHoldShare*linkRate)
}

// GetIntakeHeadroom returns the link rate that reservations leave for handshakes and refusals, and the number of
// clients.
func (c *Controller) GetIntakeHeadroom() (linkRate float64, clientCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(intakeSpareShare*c.getSpareRate(), refusalLinkShare*c.ledger.GetLinkRate()), c.countClients()
}
