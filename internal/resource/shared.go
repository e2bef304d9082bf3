package resource

import (
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxSharerCount bounds the processes whose CPU time is read for each sample.
	maxSharerCount      = 256
	sharerAveragingTime = time.Second
	// sharerGrowthFactor allows for other processes that admit clients against the same quota at the same time.
	sharerGrowthFactor = 1.5
)

// quotaSharers measures the other processes in this process's cgroup, which use the same CPU quota.
type quotaSharers struct {
	getCPUTime func(processID int) (time.Duration, bool)
	cpuTimes   map[int]time.Duration // by process ID
	readAt     time.Time
	cores      float64 // moving average of their use
}

func (s *quotaSharers) discover(cgroupDirectory string) {
	listing, _ := os.ReadFile(filepath.Join(cgroupDirectory, "cgroup.procs"))
	cpuTimes := map[int]time.Duration{}
	for field := range strings.FieldsSeq(string(listing)) {
		processID, _ := strconv.Atoi(field)
		if processID <= 0 || processID == os.Getpid() || len(cpuTimes) == maxSharerCount {
			continue
		}
		cpuTime, isKnown := s.cpuTimes[processID]
		if !isKnown {
			cpuTime, _ = s.getCPUTime(processID)
		}
		cpuTimes[processID] = cpuTime
	}
	s.cpuTimes = cpuTimes
}

// getAvailableCores returns the part of quota that the others leave, or an equal share if that is more.
func (s *quotaSharers) getAvailableCores(now time.Time, quota float64) float64 {
	var used time.Duration
	for processID, previous := range s.cpuTimes {
		if cpuTime, exists := s.getCPUTime(processID); exists {
			used, s.cpuTimes[processID] = used+max(cpuTime-previous, 0), cpuTime
		}
	}
	if elapsed := now.Sub(s.readAt).Seconds(); elapsed > 0 {
		s.cores += (1 - math.Exp(-elapsed/sharerAveragingTime.Seconds())) * (used.Seconds()/elapsed - s.cores)
	}
	s.readAt = now
	return max(quota-sharerGrowthFactor*s.cores, quota/float64(1+len(s.cpuTimes)))
}

// GetProcessCPUTime reads the clock that clock_getcpuclockid(3) names on Linux.
func GetProcessCPUTime(processID int) (cpuTime time.Duration, exists bool) {
	const schedulerClock = 2
	var value unix.Timespec
	err := unix.ClockGettime(int32(^processID<<3|schedulerClock), &value)
	return time.Duration(value.Nano()), err == nil
}
