package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Request asks the relay for egress capacity for one broadcaster's connection.
type Request struct {
	Cost    float64            // wire bytes per second; see ComputeCost
	Resume  bool               // the broadcaster is admitted and has a valid resume ticket
	Handoff wire.HandoffReason // set if the resume follows a handoff, so the broadcaster still has another connection
	Pinned  bool               // do not redirect
	Hops    int                // redirects so far
	Waited  time.Duration      // since the first arrival, by the queue ticket
	Early   time.Duration      // what remains of the queue ticket's hint; 0 for a punctual retry
}

// Decision answers a Request. If it neither admits nor redirects, it queues.
type Decision struct {
	Admit         bool          // Cost is reserved until Release
	RedirectURL   string        // base URL of another relay
	RetryAfter    time.Duration // hint for a queued broadcaster
	EstimatedWait time.Duration
	Unavailable   bool // in place of queueing: this relay cannot serve (draining, not activated), another may
}

// Capacity is the relay's admission control. Its methods are called concurrently and must not block.
type Capacity interface {
	Admit(Request) Decision
	// Release returns the Cost of an admitted Request.
	Release(cost float64)
	// PickFallbacks returns base URLs of other relays for one broadcaster to resume at, in the order to try them.
	PickFallbacks() []string
}

// What ComputeCost assumes about a broadcaster's traffic.
const (
	chunksPerSecond     = 4
	chunkOverhead       = 36 + 22 // frame and chunk headers, and a TLS record
	partOverhead        = 3
	statusesPerSecond   = 3
	statusSize          = 16
	bytesPerTCPAck      = 2 * 1448
	reportAcksPerSecond = 1 // per hall, for Stored reports
)

// ComputeCost returns the egress that a broadcast takes at its gateway, in wire bytes
// per second: a copy for each hall, and status records and TCP acknowledgements to the broadcaster.
func ComputeCost(broadcast *segment.Broadcast) float64 {
	copyRate := budget.GetWireRate(broadcast.SumBitrates(), chunksPerSecond, chunkOverhead+partOverhead*len(broadcast.Renditions))
	tcpAcksPerSecond := max(copyRate/bytesPerTCPAck, chunksPerSecond)
	return float64(len(topology.Halls))*(copyRate+reportAcksPerSecond*budget.AckCost) +
		tcpAcksPerSecond*budget.AckCost + statusesPerSecond*float64(budget.GetWireSize(statusSize))
}
