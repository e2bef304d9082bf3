package resource

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// discoveryInterval is how often the threads, the cgroup and the memory limit are looked up again.
const discoveryInterval = 2 * time.Second

// systemReader reads Linux's /proc and cgroup files, and finds nothing on other systems.
// The files of every sample stay open, which also keeps them readable when descriptors run out.
type systemReader struct {
	root       string
	files      map[string]*os.File // by path below root; nil for a file that does not exist
	buffer     [1024]byte
	statBuffer [32 << 10]byte // holds the lines of about 400 cores

	discoveredAt                      time.Time
	membership                        string   // content of /proc/self/cgroup
	cpuDirectories, memoryDirectories []string // of the process's cgroup and its ancestors
	memoryLimit                       float64
	threadWaitTimes                   map[string]time.Duration // by path of the thread's schedstat
	throttledCounts                   map[string]float64       // by cgroup directory
	waitTime, throttledTime           time.Duration
	sharers                           quotaSharers

	isCoreAllowed                      func(core int) bool // nil for all
	coreCount                          int
	lowPriorityTime, stolenTime        time.Duration
	isNiced                            bool
	coreTimes                          coreTimes
	cpuTime, foreignTime, pressureTime time.Duration
}

func newSystemReader(root string) *systemReader {
	return &systemReader{
		root: root, files: map[string]*os.File{}, threadWaitTimes: map[string]time.Duration{}, throttledCounts: map[string]float64{},
		sharers: quotaSharers{getCPUTime: GetProcessCPUTime},
	}
}

func (r *systemReader) close() {
	for path := range r.files {
		r.closeFile(path)
	}
}

func (r *systemReader) closeFile(path string) {
	if file := r.files[path]; file != nil {
		file.Close()
	}
	delete(r.files, path)
}

// readFields returns the words at the start of a file, or nil if it cannot be read.
func (r *systemReader) readFields(path string) []string {
	if text := r.readText(path, r.buffer[:]); text != "" {
		return strings.Fields(text)
	}
	return nil
}

// readText returns as much of the start of a file as fits buffer, or "" if it cannot be read.
func (r *systemReader) readText(path string, buffer []byte) string {
	file, isKnown := r.files[path]
	if !isKnown {
		var err error
		if file, err = os.Open(filepath.Join(r.root, path)); err == nil || os.IsNotExist(err) {
			r.files[path] = file
		}
	}
	if file == nil {
		return ""
	}
	size, err := unix.Pread(int(file.Fd()), buffer, 0)
	if err != nil {
		return ""
	}
	return string(buffer[:size])
}

// parseField returns 0 for a field that is missing, negative or "max", which is how the kernel writes "no limit".
func parseField(fields []string, index int) float64 {
	if index >= len(fields) {
		return 0
	}
	value, _ := strconv.ParseUint(fields[index], 10, 64)
	return float64(value)
}

func parseNamedField(fields []string, name string) float64 {
	if index := slices.Index(fields, name); index >= 0 {
		return parseField(fields, index+1)
	}
	return 0
}

// selectLimit returns the lower of two limits, of which 0 means none.
func selectLimit(a, b float64) float64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

func (r *systemReader) fillSample(sample *Sample) {
	if sample.At.Sub(r.discoveredAt) >= discoveryInterval {
		r.discoveredAt = sample.At
		r.discover()
	}
	for path, previous := range r.threadWaitTimes {
		fields := r.readFields(path)
		if fields == nil { // the thread has ended
			r.closeFile(path)
			delete(r.threadWaitTimes, path)
			continue
		}
		r.threadWaitTimes[path] = time.Duration(parseField(fields, 1))
		r.waitTime += max(r.threadWaitTimes[path]-previous, 0)
	}
	if len(r.threadWaitTimes) == 0 {
		r.readPressure()
	}
	r.readMachine(sample)
	for depth, directory := range r.cpuDirectories {
		fields := r.readFields(directory + "/cpu.max")
		if fields == nil { // version 1
			if fields = r.readFields(directory + "/cpu.cfs_quota_us"); parseField(fields, 0) > 0 {
				fields = append(fields, r.readFields(directory+"/cpu.cfs_period_us")...)
			}
		}
		quota, period := parseField(fields, 0), parseField(fields, 1) // microseconds
		if quota == 0 || period == 0 {
			continue
		}
		cores := quota / period
		if depth == 0 {
			if r.discoveredAt == sample.At {
				r.sharers.discover(filepath.Join(r.root, directory))
			}
			cores = r.sharers.getAvailableCores(sample.At, cores)
		}
		sample.CoreLimit = selectLimit(sample.CoreLimit, cores)
		if cores > 0 {
			sample.CoreLimitWithChildren = min(sample.CoreLimitWithChildren, cores)
		}
		count := parseNamedField(r.readFields(directory+"/cpu.stat"), "nr_throttled")
		if previous, isKnown := r.throttledCounts[directory]; isKnown {
			r.throttledTime += time.Duration(max(count-previous, 0)*period) * time.Microsecond
		}
		r.throttledCounts[directory] = count
	}
	sample.WaitTime, sample.ThrottledTime, sample.MemoryLimit = r.waitTime, r.throttledTime, r.memoryLimit
}

func (r *systemReader) discover() {
	// A file that was missing appears when its cgroup controller is enabled.
	maps.DeleteFunc(r.files, func(_ string, file *os.File) bool { return file == nil })
	threads, _ := os.ReadDir(filepath.Join(r.root, "proc/self/task"))
	for _, thread := range threads {
		path := "proc/self/task/" + thread.Name() + "/schedstat"
		if _, isKnown := r.threadWaitTimes[path]; !isKnown {
			r.threadWaitTimes[path] = time.Duration(parseField(r.readFields(path), 1))
		}
	}
	if membership, err := os.ReadFile(filepath.Join(r.root, "proc/self/cgroup")); err == nil && string(membership) != r.membership {
		if mounts, err := os.ReadFile(filepath.Join(r.root, "proc/self/mountinfo")); err == nil {
			r.close()
			r.membership = string(membership)
			r.cpuDirectories = findCgroupDirectories(r.membership, string(mounts), "cpu")
			r.memoryDirectories = findCgroupDirectories(r.membership, string(mounts), "memory")
		}
	}
	r.isCoreAllowed = parseCoreList(findCoreList(r.readText("proc/self/status", r.statBuffer[:])))
	r.isNiced = parseNiceness(r.readText("proc/self/stat", r.statBuffer[:])) > 0
	r.memoryLimit = 1024 * parseNamedField(r.readFields("proc/meminfo"), "MemTotal:")
	for _, directory := range r.memoryDirectories {
		for _, name := range [...]string{"/memory.max", "/memory.high", "/memory.limit_in_bytes"} {
			r.memoryLimit = selectLimit(r.memoryLimit, parseField(r.readFields(directory+name), 0))
		}
	}
}

// findCgroupDirectories returns the directories of the process's cgroup for controller and of its visible ancestors,
// given the contents of /proc/self/cgroup and /proc/self/mountinfo. A controller that version 1 has is not in version
// 2.
func findCgroupDirectories(membership, mounts, controller string) (directories []string) {
	hasController := func(list string) bool { return slices.Contains(strings.Split(list, ","), controller) }
	group, fileSystem := "", ""
	for line := range strings.Lines(membership) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); len(fields) == 3 && hasController(fields[1]) {
			group, fileSystem = fields[2], "cgroup"
		} else if len(fields) == 3 && fields[1] == "" && fileSystem == "" {
			group, fileSystem = fields[2], "cgroup2"
		}
	}
	for line := range strings.Lines(mounts) {
		before, after, _ := strings.Cut(line, " - ")
		mount, source := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(source) < 3 || source[0] != fileSystem || fileSystem == "cgroup" && !hasController(source[2]) {
			continue
		}
		// A container's mount starts at its own cgroup.
		relative, err := filepath.Rel(mount[3], group)
		if err != nil || !filepath.IsLocal(relative) {
			continue
		}
		for ; relative != "."; relative = filepath.Dir(relative) {
			directories = append(directories, filepath.Join(mount[4], relative))
		}
		return append(directories, mount[4])
	}
	return nil
}
