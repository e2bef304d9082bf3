package resource

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

func TestQuotaIsReducedByOtherProcessesOfTheCgroup(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "cgroup.procs"), fmt.Appendf(nil, "%d\n%d\n", os.Getpid(), os.Getpid()+1), 0o600); err != nil {
		t.Fatal(err)
	}
	for otherCores, expected := range map[float64]float64{0: 2, 0.2: 1.7, 2: 1} {
		var elapsed time.Duration
		sharers := quotaSharers{getCPUTime: func(int) (time.Duration, bool) { return time.Hour + time.Duration(otherCores*float64(elapsed)), true }}
		var available float64
		for ; elapsed < 10*time.Second; elapsed += time.Second / 4 {
			sharers.discover(directory)
			available = sharers.getAvailableCores(time.Unix(0, 0).Add(elapsed), 2)
		}
		if math.Abs(available-expected) > 0.01 {
			t.Errorf("the other process uses %v of 2 cores: %v are available, expected %v", otherCores, available, expected)
		}
	}
	if cpuTime, exists := GetProcessCPUTime(os.Getpid()); runtime.GOOS == "linux" && (!exists || cpuTime <= 0) {
		t.Errorf("this process has CPU time %v, exists: %v", cpuTime, exists)
	}
}
