package resource

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

// collectorMemoryShare of the memory limit is where the garbage collector starts to work harder.
const collectorMemoryShare = 0.8

// Meter reads this process's resources. It is not safe for concurrent use.
type Meter struct {
	system         *systemReader
	runtimeMetrics []metrics.Sample
	heapLimit      float64
}

// NewMeter returns a meter, which holds descriptors until Close.
func NewMeter() *Meter {
	return &Meter{system: newSystemReader("/"), runtimeMetrics: []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}}
}

// Read returns the current values. Those that the system does not offer stay 0.
func (m *Meter) Read(now time.Time) Sample {
	sample := Sample{At: now, CoreLimit: float64(runtime.GOMAXPROCS(0)), CoreLimitWithChildren: float64(runtime.NumCPU()), DescriptorLimit: GetDescriptorLimit()}
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		sample.CPUTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	metrics.Read(m.runtimeMetrics)
	for _, metric := range m.runtimeMetrics {
		sample.Memory += float64(metric.Value.Uint64())
	}
	m.system.fillSample(&sample)
	if m.system.discoveredAt.Equal(now) {
		m.heapLimit = m.system.readHeapLimit(readRuntimeMetric("/memory/classes/total:bytes"), runtime.GOMAXPROCS(0))
	}
	sample.HeapLimit = m.heapLimit
	return sample
}

// Close releases the meter's descriptors.
func (m *Meter) Close() { m.system.close() }

// LimitCollector keeps garbage from taking the process over sample's memory limit, unless GOMEMLIMIT is set.
func LimitCollector(sample Sample) {
	if limit := sample.GetProcessMemoryLimit(); limit > 0 && debug.SetMemoryLimit(-1) == math.MaxInt64 {
		debug.SetMemoryLimit(int64(collectorMemoryShare * limit))
	}
}

// GetScannedSize returns the bytes of memory that have pointers. The cost of a garbage collection depends only on those.
func GetScannedSize() float64 { return readRuntimeMetric("/gc/scan/total:bytes") }

func readRuntimeMetric(name string) float64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64())
}

// GetDescriptorLimit returns the number of descriptors that the process may open.
func GetDescriptorLimit() float64 {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		panic(err) // it fails only for an unknown resource or a bad pointer
	}
	return float64(min(limit.Cur, 1<<30))
}

// CollectorTuner keeps the garbage collector's target within its bounds, unless the GOGC variable is set.
type CollectorTuner struct {
	MinPercent, MaxPercent int
	percent                int
}

// Update lets sample's memory grow by minGrowth bytes between two collections.
func (c *CollectorTuner) Update(sample Sample, minGrowth float64) {
	percent := c.MinPercent
	// Each change stops the world, so the target moves in steps of two.
	for percent < c.MaxPercent && sample.Memory*float64(percent)/100 < minGrowth {
		percent *= 2
	}
	if percent != c.percent && os.Getenv("GOGC") == "" {
		c.percent = percent
		debug.SetGCPercent(percent)
	}
}
