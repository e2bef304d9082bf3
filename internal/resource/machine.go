package resource

import (
	"strconv"
	"strings"
	"time"
)

// statTick is the unit of /proc/stat.
const statTick = 10 * time.Millisecond

// coreTimes are sums over the cores that the process may run on. niced is the part of busy that threads with a
// positive nice value spent in user mode.
type coreTimes struct{ busy, niced, stolen time.Duration }

// parseCoreTimes reads the content of /proc/stat. isAllowed is nil if the process may run on every core.
func parseCoreTimes(stat string, isAllowed func(core int) bool) (times coreTimes, coreCount int) {
	for line := range strings.Lines(stat) {
		rest, isCPU := strings.CutPrefix(line, "cpu")
		if !isCPU || !strings.HasSuffix(line, "\n") {
			break
		}
		number, rest, _ := strings.Cut(rest, " ")
		if core, err := strconv.Atoi(number); err != nil || isAllowed != nil && !isAllowed(core) {
			continue
		}
		// The fields are user, nice, system, idle, iowait, irq, softirq and steal.
		fields := strings.Fields(rest)
		for _, index := range [...]int{0, 1, 2, 5, 6} {
			times.busy += time.Duration(parseField(fields, index)) * statTick
		}
		times.niced += time.Duration(parseField(fields, 1)) * statTick
		times.stolen += time.Duration(parseField(fields, 7)) * statTick
		coreCount++
	}
	return times, coreCount
}

// parseNiceness returns a process's nice value, given the content of its stat file. It is 0 for a negative value, and
// idleNiceness under SCHED_IDLE.
func parseNiceness(stat string) float64 {
	// The indexes count from the end of the command name, which may contain spaces and parentheses.
	const niceIndex, policyIndex, idlePolicy, idleNiceness = 16, 38, 5, 20
	fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])
	if parseField(fields, policyIndex) == idlePolicy {
		return idleNiceness
	}
	return parseField(fields, niceIndex)
}

// findCoreList returns the cores that a process may run on, given the content of its status file.
func findCoreList(status string) string {
	_, list, _ := strings.Cut(status, "Cpus_allowed_list:")
	list, _, _ = strings.Cut(list, "\n")
	return list
}

// parseCoreList returns a test for the cores in a list such as "0-3,8", or nil if the list is empty.
func parseCoreList(list string) func(core int) bool {
	var ranges [][2]int
	for part := range strings.SplitSeq(strings.TrimSpace(list), ",") {
		firstText, lastText, isRange := strings.Cut(part, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr == nil && lastErr == nil {
			ranges = append(ranges, [2]int{first, last})
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	return func(core int) bool {
		for _, bounds := range ranges {
			if bounds[0] <= core && core <= bounds[1] {
				return true
			}
		}
		return false
	}
}

// readMachine sets what other processes and the hypervisor have taken of the process's cores. The process waits for its
// part of the stolen time, although the kernel counts that as no thread's wait.
func (r *systemReader) readMachine(sample *Sample) {
	times, coreCount := parseCoreTimes(r.readText("proc/stat", r.statBuffer[:]), r.isCoreAllowed)
	busy, stolen := times.busy-r.coreTimes.busy, times.stolen-r.coreTimes.stolen
	if used := sample.CPUTime - r.cpuTime; coreCount == r.coreCount && busy >= 0 && stolen >= 0 {
		r.foreignTime += busy + stolen - used
		r.stolenTime += stolen
		if !r.isNiced { // otherwise the niced time includes work of the same or a higher priority
			r.lowPriorityTime += max(times.niced-r.coreTimes.niced, 0)
		}
		r.waitTime += time.Duration(float64(stolen) * float64(used) / float64(max(busy, used, 1)))
	}
	r.coreTimes, r.coreCount, r.cpuTime = times, coreCount, sample.CPUTime
	if coreCount > 0 {
		sample.CoreCount, sample.ForeignTime, sample.LowPriorityTime = float64(coreCount), r.foreignTime, r.lowPriorityTime
		sample.StolenTime = r.stolenTime
	}
}

// readPressure takes the wait time from the cgroup's pressure stall information, for kernels without schedstat.
func (r *systemReader) readPressure() {
	if len(r.cpuDirectories) == 0 {
		return
	}
	for _, field := range r.readFields(r.cpuDirectories[0] + "/cpu.pressure") {
		if text, isTotal := strings.CutPrefix(field, "total="); isTotal { // the first is that of "some"
			total := time.Duration(parseField([]string{text}, 0)) * time.Microsecond
			if r.pressureTime > 0 {
				r.waitTime += max(total-r.pressureTime, 0)
			}
			r.pressureTime = total
			return
		}
	}
}
