package resource

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Shares of Sample.CoreCount.
const (
	// usableHostShare may be busy before new load is refused. Close to all of it, every process waits for a core at once.
	usableHostShare = usableCPUShare
	// That limit applies once a process, its siblings and the hypervisor take minSiblingHostShare. The scheduler takes
	// less than that from any batch work, which must not keep newcomers out. It can take nothing from the hypervisor.
	minSiblingHostShare = 1.0 / 3
)

const (
	// peakDecayTime is the time constant with which Model.peakBusyCores falls. Load that is admitted in each dip stays.
	peakDecayTime   = 5 * time.Second
	siblingInterval = time.Second
	// inspectionCount readings of a new process's arguments outlast a wrapper that has yet to call exec.
	inspectionCount = 3
)

// Siblings are the other processes that run the same subcommand on the same cores. They admit load against the same idle time.
type Siblings struct {
	Count int
	Cores float64 // that they use together
	// LowPriorityCores are used by processes on the same cores that are no siblings, and have a higher parseNiceness
	// or a lower cgroup weight.
	LowPriorityCores float64
}

// SiblingMeter measures Siblings on a goroutine of its own, since reading another process's arguments can block.
type SiblingMeter struct {
	latest atomic.Pointer[Siblings]

	root, subcommand string
	cgroupRoot       string // to which the mount points in root are relative
	ownID            int
	getCPUTime       func(processID int) (time.Duration, bool)
	processes        map[int]*hostProcess // by process ID
	measuredAt       time.Time
}

type hostProcess struct {
	inspectedCount int
	runsSubcommand bool
	coreList       string   // empty unless runsSubcommand, or its parseNiceness was positive, or it was in another cgroup
	cgroups        []string // see findCgroupDirectories
	cpuTime        time.Duration
}

// StartSiblingMeter measures the processes whose first argument is subcommand, until ctx ends. It finds none without
// Linux's /proc, or outside its own PID namespace.
func StartSiblingMeter(ctx context.Context, subcommand string) *SiblingMeter {
	m := &SiblingMeter{root: "/proc", cgroupRoot: "/", subcommand: subcommand, ownID: os.Getpid(), getCPUTime: GetProcessCPUTime}
	m.latest.Store(&Siblings{})
	go func() {
		for {
			m.measure(time.Now())
			select {
			case <-ctx.Done():
				return
			case <-time.After(siblingInterval):
			}
		}
	}()
	return m
}

// GetSiblings returns the latest measurement. It does not block.
func (m *SiblingMeter) GetSiblings() Siblings { return *m.latest.Load() }

func (m *SiblingMeter) measure(now time.Time) {
	m.listProcesses()
	var siblings Siblings
	if own := m.processes[m.ownID]; own != nil && own.coreList != "" {
		ownNiceness := m.readNiceness(m.ownID)
		for processID, process := range m.processes {
			if processID == m.ownID || process.coreList != own.coreList {
				continue
			}
			if cpuTime, exists := m.getCPUTime(processID); exists {
				cores := 0.0
				if process.cpuTime > 0 {
					cores = max(cpuTime-process.cpuTime, 0).Seconds() / now.Sub(m.measuredAt).Seconds()
				}
				if process.runsSubcommand {
					siblings.Count++
					siblings.Cores += cores
				} else if cores > 0 && (m.readNiceness(processID) > ownNiceness || hasLowerWeight(m.cgroupRoot, process.cgroups, own.cgroups)) {
					siblings.LowPriorityCores += cores
				}
				process.cpuTime = cpuTime
			}
		}
	}
	m.measuredAt = now
	m.latest.Store(&siblings)
}

func (m *SiblingMeter) readNiceness(processID int) float64 {
	return parseNiceness(m.readProcessFile(processID, "stat"))
}

// readProcessFile returns "" if the process has ended.
func (m *SiblingMeter) readProcessFile(processID int, name string) string {
	content, _ := os.ReadFile(filepath.Join(m.root, strconv.Itoa(processID), name))
	return string(content)
}

func (m *SiblingMeter) listProcesses() {
	directory, err := os.Open(m.root)
	if err != nil {
		return
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(-1)
	processes := make(map[int]*hostProcess, len(names))
	mounts := m.readProcessFile(m.ownID, "mountinfo")
	findCgroups := func(processID int) []string {
		return findCgroupDirectories(m.readProcessFile(processID, "cgroup"), mounts, "cpu")
	}
	ownCgroups := findCgroups(m.ownID)
	for _, name := range names {
		processID, err := strconv.Atoi(name)
		if err != nil {
			continue
		}
		process := m.processes[processID]
		if process == nil {
			process = &hostProcess{}
		}
		if processes[processID] = process; process.runsSubcommand || process.inspectedCount == inspectionCount {
			continue
		}
		process.inspectedCount++
		_, arguments, _ := strings.Cut(m.readProcessFile(processID, "cmdline"), "\x00")
		process.runsSubcommand, process.cgroups = strings.HasPrefix(arguments, m.subcommand+"\x00"), findCgroups(processID)
		if process.runsSubcommand || m.readNiceness(processID) > 0 || !slices.Equal(process.cgroups, ownCgroups) {
			process.coreList = findCoreList(m.readProcessFile(processID, "status"))
		}
	}
	if own := processes[m.ownID]; own != nil {
		own.cgroups = ownCgroups
	}
	m.processes = processes
}

func (m *Model) isHostShared() bool {
	siblings, coreCount := m.sample.Siblings, m.sample.CoreCount
	return siblings.Count > 0 && coreCount > 0 && m.used+siblings.Cores+m.stolen >= minSiblingHostShare*coreCount
}

// GetSustainableCores returns the part of GetCoresForElasticWork that each sibling could use at the same time.
func (m *Model) GetSustainableCores() float64 {
	if !m.isHostShared() {
		return m.GetCoresForElasticWork()
	}
	return min(m.GetCoresForElasticWork(), m.sample.CoreCount/float64(1+m.sample.Siblings.Count))
}

// GetHostHeadroom returns how many times unit can be added to load before the cores that the process shares with its
// siblings are busy for limitFactor times usableHostShare. Each could get its share of one core, but not all of them at
// once. Each takes an equal part of what is free, less what it has added since that was measured.
// It is never negative, since load that moves to a sibling frees nothing, and +Inf if the siblings are no limit.
func (m *Model) GetHostHeadroom(load, unit Load, limitFactor float64) float64 {
	step := m.cpu.getMarginal(&unit)
	if !m.isHostShared() || step <= 0 {
		return math.Inf(1)
	}
	freeCores := limitFactor*usableHostShare*m.sample.CoreCount - m.peakBusyCores
	unmeasuredCores := m.cpu.getMarginal(&load) - m.cpu.getMarginal(&m.measuredLoad)
	return max(freeCores/float64(1+m.sample.Siblings.Count)-unmeasuredCores, 0) / step
}
