package deterministic

import (
	"cmp"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/resource"
)

// CPU time on one server core; see docs/internals/deterministic-simulation.md.
const (
	transferCost       = 14 * time.Microsecond // of one read or write
	transferByteCost   = 0.4                   // nanoseconds
	requestCost        = 70 * time.Microsecond
	dropCost           = 20 * time.Microsecond // of a connection that is closed unanswered
	ecdsaHandshakeCost = 600 * time.Microsecond
	rsaHandshakeCost   = 1950 * time.Microsecond
	// machineCoreCount is what a node without a quota reports.
	machineCoreCount = 16
)

// Wire bytes that a relay sends for a connection besides its data, and for a handshake with one intermediate certificate.
const (
	connectionWireSize     = 264
	ecdsaHandshakeWireSize = 1700
	rsaHandshakeWireSize   = 2900
)

func getTransferCost(size int) time.Duration {
	return transferCost + time.Duration(transferByteCost*float64(size))
}

// getConnectionCost returns what a new client connection costs a relay, without its request.
func getConnectionCost(tls *scenario.TLS) (cpuTime time.Duration, wireSize int) {
	switch {
	case tls == nil:
		return 0, connectionWireSize
	case tls.Key == scenario.KeyRSA2048:
		return rsaHandshakeCost, connectionWireSize + rsaHandshakeWireSize
	}
	return ecdsaHandshakeCost, connectionWireSize + ecdsaHandshakeWireSize
}

// readResources stands for resource.Meter.Read. Memory and descriptors are unlimited.
func (p *nodeProcess) readResources() resource.Sample {
	used, throttled := p.process.GetCPUTimes()
	return resource.Sample{At: p.process.Now(), CPUTime: used, ThrottledTime: throttled, CoreLimit: cmp.Or(p.host.CPUCores, machineCoreCount)}
}
