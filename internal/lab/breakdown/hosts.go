package breakdown

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// slowStealShare of a host's time is stolen during slowWindowS if it counts as slow.
const (
	slowStealShare = 0.25
	slowWindowS    = 10
)

// hostUsage is a host's time in a window: shares of its cores and of its busiest disk, and cores by kind of process.
type hostUsage struct {
	CPUTime
	diskBusy  float64
	processes map[string]ProcessTime
}

// measureHost uses the shortest run of samples that covers fromS to toS, as far as there are samples.
func measureHost(samples []HostSample, fromS, toS float64) (usage hostUsage, isMeasured bool) {
	for len(samples) > 2 && samples[1].Second <= fromS {
		samples = samples[1:]
	}
	for len(samples) > 2 && samples[len(samples)-2].Second >= toS {
		samples = samples[:len(samples)-1]
	}
	if len(samples) < 2 {
		return usage, false
	}
	first, last := samples[0], samples[len(samples)-1]
	total, seconds := last.CPU.sum()-first.CPU.sum(), last.Second-first.Second
	if total <= 0 || seconds <= 0 {
		return usage, false
	}
	usage.addScaled(last.CPU, 1/total)
	usage.addScaled(first.CPU, -1/total)
	for disk, busyS := range first.DiskBusyS {
		usage.diskBusy = max(usage.diskBusy, (last.DiskBusyS[disk]-busyS)/seconds)
	}
	usage.processes = map[string]ProcessTime{}
	for kind, end := range last.Processes {
		start := first.Processes[kind]
		runningS, waitingS := end.RunningS-start.RunningS, end.WaitingS-start.WaitingS
		usage.processes[kind] = ProcessTime{runningS / seconds, waitingS / seconds}
	}
	return usage, true
}

func (t CPUTime) sum() float64 { return t.User + t.Kernel + t.DiskWait + t.Steal + t.Idle }

func (t *CPUTime) addScaled(other CPUTime, factor float64) {
	t.User += factor * other.User
	t.Kernel += factor * other.Kernel
	t.DiskWait += factor * other.DiskWait
	t.Steal += factor * other.Steal
	t.Idle += factor * other.Idle
}

func (r *run) measureDuringSale(hostIndex int) (hostUsage, bool) {
	return measureHost(r.hostSamples[hostIndex], float64(r.sale.openingS), float64(r.sale.fallS))
}

// describeHost names the tiers of a host's owned nodes.
func (r *run) describeHost(hostIndex int) string {
	var tiers []string
	for _, node := range r.Context.Hosts[hostIndex].Nodes {
		tiers = append(tiers, string(node.Tier))
	}
	if len(tiers) == 0 {
		return "no owned node"
	}
	slices.Sort(tiers)
	return strings.Join(slices.Compact(tiers), ", ")
}

// wasSlow reports whether the hypervisor took slowStealShare of the host in any slowWindowS of the sale.
func (r *run) wasSlow(hostIndex int) bool {
	for fromS := r.sale.openingS; fromS < r.sale.fallS; fromS += slowWindowS {
		usage, _ := measureHost(r.hostSamples[hostIndex], float64(fromS), float64(fromS+slowWindowS))
		if usage.Steal >= slowStealShare {
			return true
		}
	}
	return false
}

func (r *run) tabulateHosts() Table {
	groups := map[string][]int{}
	for index := range r.hostSamples {
		if _, isMeasured := r.measureDuringSale(index); isMeasured {
			groups[r.describeHost(index)] = append(groups[r.describeHost(index)], index)
		}
	}
	table := Table{
		Title: fmt.Sprintf("The hosts' time from %d to %d s", r.sale.openingS, r.sale.fallS),
		Columns: []string{
			"Hosts with", "Count", "Computing", "Kernel", "Waiting for disk", "Stolen", "Idle", "Disk busy",
			"A quarter stolen for 10 s",
		},
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		var mean hostUsage
		weight, slowCount := 1/float64(len(groups[name])), 0
		for _, index := range groups[name] {
			usage, _ := r.measureDuringSale(index)
			mean.addScaled(usage.CPUTime, weight)
			mean.diskBusy += weight * usage.diskBusy
			if r.wasSlow(index) {
				slowCount++
			}
		}
		row := []string{name, fmt.Sprint(len(groups[name]))}
		for _, share := range []float64{mean.User, mean.Kernel, mean.DiskWait, mean.Steal, mean.Idle, mean.diskBusy} {
			row = append(row, formatPercent(share))
		}
		table.Rows = append(table.Rows, append(row, fmt.Sprint(slowCount)))
	}
	return table
}

func (r *run) tabulateProcesses() Table {
	totals := map[string]ProcessTime{}
	for index := range r.hostSamples {
		usage, _ := r.measureDuringSale(index)
		for kind, cores := range usage.processes {
			totals[kind] = ProcessTime{totals[kind].RunningS + cores.RunningS, totals[kind].WaitingS + cores.WaitingS}
		}
	}
	table := Table{
		Title:   "The processes' time then, in cores",
		Columns: []string{"Processes", "Running", "Waiting for a core"},
	}
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		running, waiting := fmt.Sprintf("%.2f", totals[kind].RunningS), fmt.Sprintf("%.2f", totals[kind].WaitingS)
		table.Rows = append(table.Rows, []string{kind, running, waiting})
	}
	return table
}
