package ingest

import (
	"fmt"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Shares of the ingress, of the disk's write time and of the usable CPU and memory.
const (
	// ingestShare is open to new broadcasts. The rest lets a returning hall catch up.
	ingestShare = 0.85
	// takeoverShare lets a broadcaster on a full origin reopen with higher bitrates.
	takeoverShare = 0.9
)

const (
	// saturationHoldTime bridges the ticks in which a saturated process happens to keep up.
	saturationHoldTime = time.Second
	// lateLinkStaleness, on most gateways' links at once, means that this process reads them late.
	lateLinkStaleness = link.DefaultHeartbeatInterval + 100*time.Millisecond

	// cpuShareFactor lowers the shares of the CPU. An origin cannot shed a broadcast, and on a shared host
	// the cost of one varied by half within a minute; see journal/ingest-overload.md.
	cpuShareFactor = 0.85

	// The disk is slow while an append takes maxAppendDelay, or the write queue is filled to maxQueueShare of its limit.
	maxAppendDelay = 500 * time.Millisecond
	maxQueueShare  = 0.5
	// A slow disk queues newcomers only from one of these backlogs. Below, it is merely a stall, which they do not prolong.
	minBacklogShare = 1.0 / 64
	minBacklogCount = 256
	// Below minMeasuredWriteShare, too few writes are timed to give the disk's rate.
	minMeasuredWriteShare = 0.25
	writeAveragingTime    = 2 * time.Second
)

// Classes of the resource model.
const (
	classBroadcast    = iota // count
	classIngestByte          // declared wire bytes per second
	classSubscription        // count
	classEgressByte          // promised wire bytes per second
)

// initialCosts are those of docs/performance.md. The model corrects them while the origin runs.
var initialCosts = []resource.Cost{
	classBroadcast:    {Cores: 100e-6, Memory: 8 << 10},
	classIngestByte:   {Cores: 1.5e-9, Memory: 5},
	classSubscription: {Cores: 20e-6, Memory: 1 << 10},
	classEgressByte:   {Cores: 1e-9},
}

// broadcastLoad is a number of broadcasts, and the sum of their declared wire bytes per second.
type broadcastLoad struct {
	count int
	rate  float64
}

// diskEstimator judges from appends and the time spent in writes whether the disk can take more. It reads no clock.
type diskEstimator struct {
	activity   store.Activity
	observedAt time.Time
	// Moving averages of the share of time spent in writes, and of the declared rate that caused them.
	writeShare, attachedRate float64

	unsyncedCount int
	progressAt    time.Time     // of the latest completion, or of the append that found the queue empty
	appendDelay   time.Duration // of the latest completion
}

func (d *diskEstimator) startAppend(now time.Time) {
	if d.unsyncedCount++; d.unsyncedCount == 1 {
		d.progressAt = now
	}
}

func (d *diskEstimator) finishAppend(now, startedAt time.Time) {
	d.unsyncedCount--
	d.progressAt, d.appendDelay = now, now.Sub(startedAt)
}

func (d *diskEstimator) observe(now time.Time, activity store.Activity, attachedRate float64) {
	if elapsed := now.Sub(d.observedAt); !d.observedAt.IsZero() && elapsed > 0 {
		weight := 1 - math.Exp(-elapsed.Seconds()/writeAveragingTime.Seconds())
		d.writeShare += weight * ((activity.WriteTime-d.activity.WriteTime).Seconds()/elapsed.Seconds() - d.writeShare)
		d.attachedRate += weight * (attachedRate - d.attachedRate)
	}
	d.activity, d.observedAt = activity, now
}

func (d *diskEstimator) isSlow(now time.Time) bool {
	sinceProgress := now.Sub(d.progressAt)
	return d.activity.QueueShare > maxQueueShare || d.unsyncedCount > 0 && sinceProgress > maxAppendDelay ||
		d.appendDelay > maxAppendDelay && sinceProgress < writeAveragingTime
}

func (d *diskEstimator) isBehind(now time.Time) bool {
	return d.isSlow(now) && (d.activity.QueueShare >= minBacklogShare || d.unsyncedCount >= minBacklogCount)
}

// getRate returns the declared rate that would keep the disk writing all the time.
func (d *diskEstimator) getRate() float64 {
	if d.writeShare < minMeasuredWriteShare || d.attachedRate < 1 {
		return math.Inf(1)
	}
	return d.attachedRate / d.writeShare
}

// capacity is the minimum over an origin's link, disk, CPU and memory. It reads no clock.
type capacity struct {
	ingressRate float64
	model       *resource.Model
	disk        diskEstimator
	egressLoad  resource.Load
	saturatedAt time.Time // of the latest tick that found no spare CPU
}

func newCapacity(ingressRate float64) capacity {
	return capacity{ingressRate: ingressRate, model: resource.NewModel(initialCosts, TickInterval)}
}

func (c *capacity) makeLoad(broadcasts broadcastLoad) resource.Load {
	load := c.egressLoad
	load[classBroadcast], load[classIngestByte] = float64(broadcasts.count), broadcasts.rate
	return load
}

// observe learns from one tick. attached is the broadcasts that are sending.
func (c *capacity) observe(now time.Time, observations Observations, attached broadcastLoad, isLate bool) history.Utilization {
	c.egressLoad = resource.Load{classSubscription: float64(observations.Subscriptions), classEgressByte: observations.EgressRate}
	condition := c.model.Observe(observations.Resources, c.makeLoad(attached), isLate)
	c.disk.observe(now, observations.Disk, attached.rate)
	utilization := history.Utilization{CPU: c.model.GetUsage(c.makeLoad(attached)).CPU, Disk: c.disk.writeShare, Cores: c.model.GetCores()}
	if condition == resource.Starved && isLate {
		utilization.CPU = max(utilization.CPU, 1)
	}
	if utilization.CPU >= 1 {
		c.saturatedAt = now
	}
	if c.disk.isSlow(now) {
		utilization.Disk = 1
	}
	return utilization
}

// getFreeRate returns the rate of further broadcasts like unit that fits beside reserved, within share of every
// resource, and the resource that sets it. unit.rate must be positive.
func (c *capacity) getFreeRate(now time.Time, reserved, unit broadcastLoad, share float64) (freeRate float64, limit wire.Limit) {
	switch {
	case c.disk.activity.IsSpaceLow:
		return 0, wire.LimitDiskSpace
	case c.disk.isBehind(now):
		return 0, wire.LimitDiskRate
	}
	freeRate, limit = share*c.ingressRate-reserved.rate, wire.LimitLink
	if diskRate := share*c.disk.getRate() - reserved.rate; diskRate < freeRate {
		freeRate, limit = diskRate, wire.LimitDiskRate
	}
	unitLoad := resource.Load{classBroadcast: float64(unit.count), classIngestByte: unit.rate}
	if cpuRate := unit.rate * c.model.GetHeadroom(c.makeLoad(reserved), unitLoad, cpuShareFactor*share); cpuRate < freeRate {
		freeRate, limit = cpuRate, wire.LimitCPU
	}
	return freeRate, limit
}

func describeShortage(limit wire.Limit, freeRate, neededRate float64, queueLength int) string {
	if limit == wire.LimitDiskSpace {
		return "the origin's disk is nearly full"
	}
	name := map[wire.Limit]string{wire.LimitLink: "link", wire.LimitCPU: "CPU and memory", wire.LimitDiskRate: "disk"}[limit]
	return fmt.Sprintf("the origin's %s can take %.0f more bytes/s, %d streams are queued, and the broadcast needs %.0f bytes/s",
		name, max(freeRate, 0), queueLength, neededRate)
}
