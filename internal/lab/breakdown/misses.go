package breakdown

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// maxMissRowCount limits each table to its largest groups. report.json has every count.
const maxMissRowCount = 8

// missGroup is the interruptions that share a key.
type missGroup struct {
	name  string
	count int64
	// firstS and lastS are when its first and last segment were due.
	firstS, lastS int
	largest       verify.Interruption
}

func (r *run) groupMisses(getName func(verify.Interruption) string) []*missGroup {
	groups := map[string]*missGroup{}
	for _, entry := range r.Interruptions {
		name := getName(entry)
		if groups[name] == nil {
			groups[name] = &missGroup{name: name, firstS: entry.Second}
		}
		group := groups[name]
		group.count += entry.Count
		group.lastS = entry.Second
		if entry.Count > group.largest.Count {
			group.largest = entry
		}
	}
	sorted := slices.SortedFunc(maps.Values(groups), func(a, b *missGroup) int {
		return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(a.name, b.name))
	})
	return sorted[:min(len(sorted), maxMissRowCount)]
}

// describeLargest names the relay and second of a group's largest count, with the state of that relay's host while
// those segments were on their way.
func (r *run) describeLargest(group *missGroup) []string {
	largest := group.largest
	hostIndex, isKnown := r.hostIndexes[largest.Relay]
	steal, idle := "not measured", "not measured"
	dueS := float64(largest.Second)
	usage, isMeasured := measureHost(r.hostSamples[hostIndex], dueS-verify.DeliveryDeadline.Seconds(), dueS)
	if isKnown && isMeasured {
		steal, idle = formatPercent(usage.Steal), formatPercent(usage.Idle)
	}
	return []string{fmt.Sprintf("%d at %s, %d s", largest.Count, largest.Relay, largest.Second), steal, idle}
}

func (r *run) tabulateMisses(column string, groups []*missGroup) Table {
	table := Table{
		Title:   "Segments that were not on time, allowed ones included: the most by " + column,
		Columns: []string{"By " + column, "Segments", "Due, s", "Most in one second", "That host: stolen", "Idle"},
	}
	for _, group := range groups {
		row := []string{group.name, fmt.Sprint(group.count), fmt.Sprintf("%d to %d", group.firstS, group.lastS)}
		table.Rows = append(table.Rows, append(row, r.describeLargest(group)...))
	}
	return table
}

func (r *run) tabulateMissesBySecond() Table {
	const bucketS = 5
	getBucket := func(entry verify.Interruption) string { return fmt.Sprint(entry.Second / bucketS * bucketS) }
	groups := r.groupMisses(getBucket)
	slices.SortFunc(groups, func(a, b *missGroup) int { return cmp.Compare(a.firstS, b.firstS) })
	return r.tabulateMisses("5 s", groups)
}

func (r *run) tabulateMissesByRelay() Table {
	return r.tabulateMisses("relay", r.groupMisses(func(entry verify.Interruption) string { return entry.Relay }))
}

func (r *run) tabulateMissesByHost() Table {
	if len(r.hostSamples) < 2 {
		return Table{}
	}
	getHost := func(entry verify.Interruption) string { return fmt.Sprint(r.hostIndexes[entry.Relay]) }
	return r.tabulateMisses("host", r.groupMisses(getHost))
}
