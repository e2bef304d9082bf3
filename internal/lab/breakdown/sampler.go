package breakdown

import (
	"maps"
	"os"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// HostSample holds a host's counters, in seconds since an arbitrary start. It is one line of HostSamplePattern.
type HostSample struct {
	Second float64 `json:"second"`
	// CPU is summed over the cores that the run may use.
	CPU CPUTime `json:"cpu"`
	// DiskBusyS is the time in which each disk had a request in flight.
	DiskBusyS map[string]float64 `json:"disk_busy_s"`
	// Processes is summed by kind of process.
	Processes map[string]ProcessTime `json:"processes"`
}

// CPUTime is the cores' time by state, in seconds or as shares.
type CPUTime struct {
	User     float64 `json:"user"`
	Kernel   float64 `json:"kernel"`
	DiskWait float64 `json:"disk_wait"`
	Steal    float64 `json:"steal"`
	Idle     float64 `json:"idle"`
}

// ProcessTime is how long threads ran, and how long they were runnable without a core.
type ProcessTime struct {
	RunningS float64 `json:"running_s"`
	WaitingS float64 `json:"waiting_s"`
}

// Sampler reads this host's counters from /proc.
type Sampler struct {
	proc  procfs.FS
	disks blockdevice.FS
	cores []uint64
	// threads has each thread's counters at the previous sample, so that totals outlive processes.
	threads map[int]procfs.ProcSchedstat
	totals  map[string]ProcessTime
}

// NewSampler fails on a system without /proc.
func NewSampler() (*Sampler, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	self, err := proc.Proc(os.Getpid())
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, err
	}
	disks, err := blockdevice.NewDefaultFS()
	return &Sampler{proc: proc, disks: disks, cores: status.CpusAllowedList, totals: map[string]ProcessTime{}}, err
}

// TakeSample reads the counters. kinds maps the ID of each process to its kind. A counter that cannot be read, such as
// that of a process that has just exited, adds nothing.
func (s *Sampler) TakeSample(second float64, kinds map[int]string) HostSample {
	sample := HostSample{Second: second, DiskBusyS: map[string]float64{}}
	stat, _ := s.proc.Stat()
	for _, index := range s.cores {
		core := stat.CPU[int64(index)]
		sample.CPU.User += core.User + core.Nice
		sample.CPU.Kernel += core.System + core.IRQ + core.SoftIRQ
		sample.CPU.DiskWait += core.Iowait
		sample.CPU.Steal += core.Steal
		sample.CPU.Idle += core.Idle
	}
	disks, _ := s.disks.ProcDiskstats()
	for _, disk := range disks {
		if disk.IOsTotalTicks > 0 && !strings.HasPrefix(disk.DeviceName, "loop") {
			sample.DiskBusyS[disk.DeviceName] = float64(disk.IOsTotalTicks) / 1000
		}
	}
	s.addProcessTimes(kinds)
	sample.Processes = maps.Clone(s.totals)
	return sample
}

func (s *Sampler) addProcessTimes(kinds map[int]string) {
	previousThreads := s.threads
	s.threads = map[int]procfs.ProcSchedstat{}
	for processID, kind := range kinds {
		threads, _ := s.proc.AllThreads(processID)
		total := s.totals[kind]
		for _, thread := range threads {
			current, err := thread.Schedstat()
			if err != nil {
				continue
			}
			previous := previousThreads[thread.PID]
			total.RunningS += max(0, float64(current.RunningNanoseconds)-float64(previous.RunningNanoseconds)) / 1e9
			total.WaitingS += max(0, float64(current.WaitingNanoseconds)-float64(previous.WaitingNanoseconds)) / 1e9
			s.threads[thread.PID] = current
		}
		s.totals[kind] = total
	}
}
