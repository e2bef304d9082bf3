package delivery

import (
	"slices"
	"time"
)

const (
	// From longRoundTrip on, a new connection starts below the bitrate of common renditions. It counts as having a
	// backlog until its first probe, so that a catch-up cannot commit the path to seconds of media.
	longRoundTrip = 45 * time.Millisecond
	// minLongPathBacklog, in bytes, keeps a long path busy between two checks of the backlog.
	minLongPathBacklog = 4 * initialWindowSize
	// A forecast needs rateSampleCount samples of the delivery rate, at least rateSampleSpacing apart. After a stall of
	// the path, one of them is from before it or from after the recovery.
	rateSampleCount   = 4
	rateSampleSpacing = 100 * time.Millisecond
)

// rateMeter holds the latest delivery rates, in bytes per second, of a connection that has had a backlog throughout.
type rateMeter struct {
	samples   [rateSampleCount]float32 // oldest first; 0 if missing
	sampledAt time.Time
}

// addSample takes no rate below that of a new connection, which a restart of congestion control restores.
func (m *rateMeter) addSample(path Path, now time.Time) {
	copy(m.samples[:], m.samples[1:])
	m.samples[rateSampleCount-1] = float32(max(path.DeliveryRate, path.GetInitialRate()))
	m.sampledAt = now
}

// forecastTransfer returns how long size bytes take at the highest of the rates, or 0 if a sample is missing.
func (m *rateMeter) forecastTransfer(size int) time.Duration {
	if m.samples[0] == 0 {
		return 0
	}
	return time.Duration(float64(size) / float64(slices.Max(m.samples[:])) * float64(time.Second))
}

// sampleRate follows an update of the probe's backlog.
func (c *Connection) sampleRate() {
	p, now := &c.probe, c.worker.now
	if p.backlog == 0 {
		p.rates = rateMeter{}
	} else if p.isPathLong && now.Sub(p.rates.sampledAt) >= rateSampleSpacing {
		p.rates.addSample(c.measurePath(), now)
	}
}

// IsPathLong reports whether the latest measurement of x's connection found a round trip of longRoundTrip or more.
func (x *Exchange) IsPathLong() bool { return x.connection.probe.isPathLong }

// GetLongPathBacklog returns the argument of IsBacklogAbove that keeps a long path busy: half of the latest segment.
func (x *Exchange) GetLongPathBacklog() int {
	return max(x.connection.probe.completeSize/2, minLongPathBacklog)
}

// ForecastSegment returns how long the client would at least take to receive its backlog and another segment like
// the latest, as of the latest IsBacklogAbove. It returns 0 unless a long path has had a backlog for some time.
func (x *Exchange) ForecastSegment() time.Duration {
	p := &x.connection.probe
	return p.rates.forecastTransfer(p.backlog + p.completeSize)
}
