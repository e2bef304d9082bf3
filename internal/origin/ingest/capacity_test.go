package ingest

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const testBroadcastRate = 50e3

// rush offers a table 100 new broadcasts a second on a machine that the test models.
type rush struct {
	*table
	now          time.Time
	observations Observations
	offeredCount int
	lastRefusal  wire.OpenResult
}

func newRush(coreLimit float64) *rush {
	broadcasts, _ := newObservedTable(1e12)
	return &rush{table: broadcasts, now: time.Unix(0, 0), observations: Observations{Resources: resource.Sample{CoreLimit: coreLimit}}}
}

// run calls measure before each tick, which adds that tick's use to observations.
func (r *rush) run(duration time.Duration, measure func()) {
	for end := r.now.Add(duration); r.now.Before(end); {
		r.now = r.now.Add(TickInterval)
		measure()
		r.observations.Resources.At = r.now
		r.capacity.observe(r.now, r.observations, r.attached, false)
		r.queue = waitingQueue{} // those who were refused do not return
		for range int(100 * TickInterval.Seconds()) {
			r.offeredCount++
			if result := r.open(r.makeRequest(fmt.Sprint(r.offeredCount), 1, testBroadcastRate, r.now), r.now); result.Outcome != wire.OpenAccepted {
				r.lastRefusal = result
			}
		}
	}
}

func scaleTick(share float64) time.Duration { return time.Duration(share * float64(TickInterval)) }

func TestNewBroadcastsAreQueuedBeforeTheCPUIsFull(t *testing.T) {
	const coreLimit = 0.25
	for _, coresPerBroadcast := range []float64{100e-6, 250e-6, 600e-6} {
		r, peakShare := newRush(coreLimit), 0.0
		r.run(time.Minute, func() {
			cores := 0.004 + coresPerBroadcast*float64(r.attached.count)
			peakShare = max(peakShare, cores/coreLimit)
			r.observations.Resources.CPUTime += scaleTick(min(cores, coreLimit))
		})
		if peakShare < 0.5 || peakShare > 0.8 || r.lastRefusal.Limit != wire.LimitCPU {
			t.Errorf("%v cores per broadcast: %.2f of the CPU was needed, expected 0.5 to 0.8; the last refusal is %+v", coresPerBroadcast, peakShare, r.lastRefusal)
		}
		resume := r.makeRequest("resumed", 1, testBroadcastRate, r.now)
		if resume.isResume = true; r.open(resume, r.now).Outcome != wire.OpenAccepted {
			t.Error("a resume was refused")
		}
	}
}

func TestNewBroadcastsAreQueuedBeforeTheDiskIsFull(t *testing.T) {
	const diskRate = 1000 * testBroadcastRate
	r := newRush(0)
	r.run(time.Minute, func() { r.observations.Disk.WriteTime += scaleTick(min(r.attached.rate/diskRate, 1)) })
	if share := r.attached.rate / diskRate; share < 0.75 || share > 0.9 || r.lastRefusal.Limit != wire.LimitDiskRate {
		t.Errorf("%.2f of the disk's rate was admitted, expected 0.75 to 0.9; the last refusal is %+v", share, r.lastRefusal)
	}
}

func TestStalledDiskQueuesNewBroadcastsUntilItRecovers(t *testing.T) {
	r := newRush(0)
	countAdmissions := func(duration time.Duration) int {
		before := r.reserved.count
		r.run(duration, func() {})
		return r.reserved.count - before
	}
	startedAt := r.now
	r.capacity.disk.startAppend(startedAt)
	countAdmissions(maxAppendDelay)
	if countAdmissions(TickInterval) == 0 {
		t.Error("a stall without a backlog queued new broadcasts")
	}
	for range minBacklogCount {
		r.capacity.disk.startAppend(r.now)
	}
	if count := countAdmissions(3 * time.Second); count != 0 {
		t.Errorf("%d broadcasts were admitted while an append was stalled", count)
	}
	for range minBacklogCount + 1 {
		r.capacity.disk.finishAppend(r.now, startedAt)
	}
	if countAdmissions(3*time.Second) == 0 {
		t.Error("no broadcast was admitted after the disk had recovered")
	}
	r.observations.Disk = store.Activity{QueueShare: 0.6}
	if count := countAdmissions(time.Second); count != 0 {
		t.Errorf("%d broadcasts were admitted with the write queue 60%% full", count)
	}
}
