package admission

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
)

const (
	// waitPerClose is the time for which one closed connection stands for a waiting viewer. A round of attempts at
	// up to three relays takes timing.IntakeTimeout and a backoff of up to 4 s. See journal/unanswered-demand.md.
	waitPerClose = 1500 * time.Millisecond
	// A relay reports for maxUnansweredTime, which outlasts a boot, and regains that time at unansweredRecoveryShare of
	// the time without closes. By then a crowd has been answered and is in the queue, and a flood has not ended.
	maxUnansweredTime       = 2 * time.Minute
	unansweredRecoveryShare = 0.5
)

// ConnectionCounts are totals of the new connections to the entry port.
type ConnectionCounts struct {
	Served uint64 // got the CPU time for a handshake or an answer
	Closed uint64 // were closed for lack of it
}

// unansweredMeter estimates the viewers whose connections are closed before they can say what they want.
// The connections that are served are a sample of the same clients, and show which share of them are viewers.
type unansweredMeter struct {
	counts      ConnectionCounts
	observedAt  time.Time
	viewerCount float64 // first requests for streams that this relay carries, since observedAt

	servedRate, closedRate, viewerRate float64 // smoothed, per second
	peakViewerRate                     float64 // viewerRate that rises at once, since a crowd fills a link in seconds
	reportedTime                       time.Duration
}

func (m *unansweredMeter) recordRequest(request *ViewerRequest) {
	if request.Rates != nil && !request.Resume && (request.Waited == 0 || request.Hops > 0) {
		m.viewerCount++
	}
}

// ObserveConnections must be called once per Tick.
func (c *Controller) ObserveConnections(now time.Time, counts ConnectionCounts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m := &c.unanswered
	if elapsed := now.Sub(m.observedAt); elapsed > 0 && !m.observedAt.IsZero() {
		weight := ledger.GetSmoothingWeight(elapsed, rateSmoothing)
		m.servedRate += weight * (float64(counts.Served-m.counts.Served)/elapsed.Seconds() - m.servedRate)
		m.closedRate += weight * (float64(counts.Closed-m.counts.Closed)/elapsed.Seconds() - m.closedRate)
		m.viewerRate += weight * (m.viewerCount/elapsed.Seconds() - m.viewerRate)
		m.peakViewerRate = max(m.viewerCount/elapsed.Seconds(), (1-weight)*m.peakViewerRate)
		if m.closedRate >= 1 {
			m.reportedTime = min(m.reportedTime+elapsed, maxUnansweredTime)
		} else {
			m.reportedTime = max(m.reportedTime-time.Duration(unansweredRecoveryShare*float64(elapsed)), 0)
		}
	}
	m.counts, m.observedAt, m.viewerCount = counts, now, 0
	c.renewIntakeHold()
}

// getUnansweredRate returns the rate that the viewers of closed connections would request. It is at most the link's,
// so that a flood orders about one relay per relay that it hits.
func (c *Controller) getUnansweredRate() float64 {
	m := &c.unanswered
	if m.closedRate < 1 || m.reportedTime == maxUnansweredTime {
		return 0
	}
	viewerShare := min(m.viewerRate/max(m.servedRate, 1), 1)
	viewerCount := viewerShare * m.closedRate * waitPerClose.Seconds()
	return min(viewerCount*c.ledger.GetTypicalRate(), c.self.EgressRate)
}
