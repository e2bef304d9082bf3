package ledger

import (
	"math"
	"net/netip"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// networkBucketCount is the number of groups into which client networks are hashed.
	networkBucketCount = 64
	// A path is impaired for impairmentTime after a segment took impairedDelay longer than usual, which one
	// retransmission timeout exceeds and a full queue does not, or after its lateness grew by impairedGrowth.
	impairmentTime = 4 * time.Second
	impairedDelay  = 120 * time.Millisecond
	impairedGrowth = 0.05
	// A path is proven once it has delivered provenSampleCount segments in a row on time.
	provenSampleCount = 3
	// The busy time of parts is the sum of ten shorter waits. Divided by this, it reacts to a queue as a whole
	// segment's does.
	partsDeliveryDivisor = 3
)

// HashNetwork identifies the /24 or /48 of a client's address.
func HashNetwork(address netip.Addr) uint64 {
	bitCount := 48
	if address = address.Unmap(); address.Is4() {
		bitCount = 24
	}
	prefix, _ := address.Prefix(bitCount) // the zero address gives the zero prefix
	bytes := prefix.Addr().As16()
	return topology.MixHash(topology.HashString(string(bytes[:])))
}

// PathMonitor tells whether one viewer's path has recently been worse than it usually is. A congested link drops
// packets of other viewers each second, and so soon impairs all; a congested carrier impairs the same ones throughout.
type PathMonitor struct {
	impairedAt     time.Time
	busyTime       time.Duration // as of the latest Observe
	usualBusyTime  time.Duration // per segment
	deliveryTime   time.Duration // busy time per segment between the latest two calls of Observe
	segmentCount   int32         // since the latest Observe
	onTimeCount    uint8         // of the latest samples; it stays at provenSampleCount
	hasObservation bool
}

// RecordSegment counts a segment that was written.
func (p *PathMonitor) RecordSegment() { p.segmentCount++ }

// Observe reports whether the path is impaired. busyTime is the total time during which the connection has had
// unacknowledged bytes. growth is as in Delivery.AddSample; isUndelivered says that none of the latest segment has
// arrived.
func (p *PathMonitor) Observe(now time.Time, busyTime time.Duration, growth float64, isUndelivered bool) bool {
	added, segmentCount := busyTime-p.busyTime, time.Duration(max(p.segmentCount, 1))
	if !p.hasObservation {
		p.usualBusyTime = added / segmentCount
	} else if added-segmentCount*p.usualBusyTime > impairedDelay || growth > impairedGrowth || isUndelivered {
		p.impairedAt = now
	}
	p.usualBusyTime = min(added/segmentCount, p.usualBusyTime+(added/segmentCount-p.usualBusyTime)/16)
	p.busyTime, p.deliveryTime, p.segmentCount, p.hasObservation = busyTime, added/segmentCount, 0, true
	return now.Sub(p.impairedAt) < impairmentTime
}

// RecordLateness takes that of Delivery.AddSample, and reports whether the path is proven; see provenSampleCount.
func (p *PathMonitor) RecordLateness(lateness float64) (isProven bool) {
	switch {
	case p.onTimeCount == provenSampleCount:
	case lateness > 0:
		p.onTimeCount = 0
	default:
		p.onTimeCount++
	}
	return p.onTimeCount == provenSampleCount
}

// GetDeliveryTime returns how long a segment stayed unacknowledged, as of the latest Observe.
func (p *PathMonitor) GetDeliveryTime() time.Duration { return p.deliveryTime }

// Delivery is what the fan-out observed since the previous observation. It leaves out viewers that do not read, and
// those that are catching up after a burst from upstream.
type Delivery struct {
	// Sums over samples of viewers whose delivery made progress; see AddSample.
	SampleCount, Lateness, Growth, SquaredGrowth float64

	// Sums over all samples; see AddPathSample.
	networks     [networkBucketCount]struct{ sampleCount, impairedCount float32 }
	pathLateness float64

	// Sums of AddProof.
	proofCount, provenCount float64

	// Sums of AddDeliveryTime, in seconds and samples.
	deliveryTime, deliveryCount float64

	WriteLag time.Duration // longest wait of a segment for its turn
	// SlowTimes sums, for each stream, the time for which its viewers' paths were too slow for their renditions.
	SlowTimes map[string]time.Duration
}

// AddSample records the share of a segment that was undelivered a fixed time
// after its write, and how much more that is than for the viewer's previous one.
func (d *Delivery) AddSample(lateness, growth float64) {
	d.SampleCount++
	d.Lateness += lateness
	d.Growth += growth
	d.SquaredGrowth += growth * growth
}

// AddPathSample records the result of PathMonitor.Observe for a viewer in network, a result of HashNetwork.
func (d *Delivery) AddPathSample(network uint64, isImpaired bool, lateness float64) {
	bucket := &d.networks[network%networkBucketCount]
	bucket.sampleCount++
	if isImpaired {
		bucket.impairedCount++
	}
	d.pathLateness += lateness
}

// AddProof records a result of PathMonitor.RecordLateness.
func (d *Delivery) AddProof(isProven bool) {
	if d.proofCount++; isProven {
		d.provenCount++
	}
}

func (d *Delivery) getProvenShare() float64 { return d.provenCount / max(d.proofCount, 1) }

// AddDeliveryTime records a result of PathMonitor.GetDeliveryTime for a viewer that is sent parts or whole segments.
func (d *Delivery) AddDeliveryTime(deliveryTime time.Duration, hasParts bool) {
	if hasParts {
		deliveryTime /= partsDeliveryDivisor
	}
	d.deliveryTime += deliveryTime.Seconds()
	d.deliveryCount++
}

// Add merges other into d.
func (d *Delivery) Add(other Delivery) {
	d.addScaled(&other, 1)
	for stream, slowTime := range other.SlowTimes {
		d.AddSlowTime(stream, slowTime)
	}
}

// AddSlowTime adds to SlowTimes.
func (d *Delivery) AddSlowTime(stream string, slowTime time.Duration) {
	if d.SlowTimes == nil {
		d.SlowTimes = map[string]time.Duration{}
	}
	d.SlowTimes[stream] += slowTime
}

func (d *Delivery) addScaled(other *Delivery, weight float64) {
	d.SampleCount += weight * other.SampleCount
	d.Lateness += weight * other.Lateness
	d.Growth += weight * other.Growth
	d.SquaredGrowth += weight * other.SquaredGrowth
	d.pathLateness += weight * other.pathLateness
	d.proofCount += weight * other.proofCount
	d.provenCount += weight * other.provenCount
	d.deliveryTime += weight * other.deliveryTime
	d.deliveryCount += weight * other.deliveryCount
	for index, bucket := range other.networks {
		d.networks[index].sampleCount += float32(weight) * bucket.sampleCount
		d.networks[index].impairedCount += float32(weight) * bucket.impairedCount
	}
	d.WriteLag = max(d.WriteLag, other.WriteLag)
}

func (d *Delivery) isCongested() bool {
	growth := d.Growth / d.SampleCount
	standardError := math.Sqrt(max(d.SquaredGrowth/d.SampleCount-growth*growth, 0) / d.SampleCount)
	isGrowing := growth > max(congestedGrowth, minStandardErrors*standardError)
	return isGrowing || d.Lateness > congestedLateness*d.SampleCount
}

// hasStandingQueue takes the usual delivery time of a segment in seconds, or 0 if that is not known.
func (d *Delivery) hasStandingQueue(baseline float64) bool {
	return baseline > 0 && d.Lateness > queuedLateness*d.SampleCount && d.deliveryTime > (baseline+queuedDelay.Seconds())*d.deliveryCount
}

// summarizePaths returns the share of the paths that are impaired, and the share of the bytes that were delivered in
// time.
// A network weighs the square root of its samples, so that one large network does not outvote the others.
func (d *Delivery) summarizePaths() (impairedShare, deliveredShare float64) {
	var sampleCount, totalWeight float64
	for _, bucket := range d.networks {
		if count := float64(bucket.sampleCount); count > 0 {
			weight := min(math.Sqrt(count), count)
			impairedShare += weight * float64(bucket.impairedCount) / count
			sampleCount, totalWeight = sampleCount+count, totalWeight+weight
		}
	}
	if sampleCount == 0 {
		return 0, 1
	}
	return impairedShare / totalWeight, 1 - d.pathLateness/sampleCount
}
