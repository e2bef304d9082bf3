package resource

import "strings"

const (
	// A process has up to baseThreadCount threads, and threadsPerProcessor more for each processor: one runs it while
	// another is preempted in a system call or a signature. Each maps a stack of RLIMIT_STACK, or defaultStackSize.
	baseThreadCount     = 8
	threadsPerProcessor = 2
	defaultStackSize    = 8 << 20
	// minHeapLimit keeps a process whose data limit is all but used from reading that as no limit.
	minHeapLimit = 16 << 20
)

// readHeapLimit returns Sample.HeapLimit, given the bytes that the Go runtime has mapped. RLIMIT_DATA also counts
// mappings that are never touched, which are over 100 MB, and the runtime crashes if it cannot start a thread.
func (r *systemReader) readHeapLimit(runtimeSize float64, processorCount int) float64 {
	limits := r.readText("proc/self/limits", r.statBuffer[:])
	dataLimit := parseValueAfter(limits, "Max data size")
	if dataLimit == 0 {
		return 0
	}
	stackSize := parseValueAfter(limits, "Max stack size")
	if stackSize == 0 {
		stackSize = defaultStackSize
	}
	status := r.readText("proc/self/status", r.statBuffer[:])
	otherSize := max(1024*parseValueAfter(status, "VmData:")-runtimeSize, 0)
	expectedThreadCount := float64(baseThreadCount + threadsPerProcessor*processorCount)
	futureThreadCount := max(expectedThreadCount-parseValueAfter(status, "Threads:"), 1)
	return max(dataLimit-otherSize-futureThreadCount*stackSize, minHeapLimit)
}

// parseValueAfter returns the number that follows label in text, or 0.
func parseValueAfter(text, label string) float64 {
	_, rest, _ := strings.Cut(text, label)
	line, _, _ := strings.Cut(rest, "\n")
	return parseField(strings.Fields(line), 0)
}

// GetProcessMemoryLimit returns the lower of MemoryLimit and HeapLimit, or 0 if there is neither.
func (s *Sample) GetProcessMemoryLimit() float64 { return selectLimit(s.MemoryLimit, s.HeapLimit) }
