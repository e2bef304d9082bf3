package testutil

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A parser may take a base cost, and a cost for each byte.
const (
	baseCPUTime, cpuTimePerByte             = time.Second, 5 * time.Microsecond
	baseAllocatedSize, allocatedSizePerByte = 32 << 20, 64
)

// RequireProportionalCost ends the test if parse takes CPU time or allocates memory out of proportion to the size that
// it returns: the bytes of its input, and of any output that it must produce. It counts the time of the calling thread,
// which a busy host does not lengthen, and the allocations of the process, so no other test may run in parallel.
func RequireProportionalCost(t testing.TB, parse func() (size int)) {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startTime, startSize := readCost(t)
	size := parse()
	endTime, endSize := readCost(t)
	if limit := baseAllocatedSize + allocatedSizePerByte*size; endSize-startSize > limit {
		t.Fatalf("%d bytes caused allocations of %d bytes, limit %d", size, endSize-startSize, limit)
	}
	if limit := baseCPUTime + cpuTimePerByte*time.Duration(size); endTime-startTime > limit {
		t.Fatalf("%d bytes took %v of CPU time, limit %v", size, endTime-startTime, limit)
	}
}

func readCost(t testing.TB) (cpuTime time.Duration, allocatedSize int) {
	var clock unix.Timespec
	RequireNoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &clock))
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return time.Duration(clock.Nano()), int(samples[0].Value.Uint64())
}

// LimitCost returns a fuzz function that runs check under RequireProportionalCost.
func LimitCost(check func(t *testing.T, input []byte)) func(*testing.T, []byte) {
	return func(t *testing.T, input []byte) {
		RequireProportionalCost(t, func() int {
			check(t, input)
			return len(input)
		})
	}
}
