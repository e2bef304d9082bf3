package experience

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// summaryLifetime outlasts two lost summaries.
	summaryLifetime = 3*SummaryInterval + time.Second
	maxRelayCount   = 4096
	// MaxListedStreamCount bounds admin.ExperienceSummary.Streams.
	MaxListedStreamCount = 100
	// resultLifetime bounds how often the summaries of all streams are merged, whatever the number of callers.
	resultLifetime = 2 * time.Second
)

// Table has the latest summary of each relay, which it decodes only for a query. It is safe for concurrent use, and
// its zero value is ready.
type Table struct {
	mutex   sync.Mutex
	byRelay map[string]storedSummary

	resultMutex sync.Mutex
	result      admin.ExperienceSummary
	resultAt    time.Time
}

type storedSummary struct {
	region     string
	entries    []byte
	receivedAt time.Time
}

// SetSummary keeps summary, a result of Collector.FinishPeriod.
func (t *Table) SetSummary(now time.Time, relayID string, summary []byte) {
	region, entries := cutField(summary)
	region = region[:min(len(region), segment.MaxNameLength)]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byRelay == nil {
		t.byRelay = map[string]storedSummary{}
	}
	if _, isKnown := t.byRelay[relayID]; !isKnown { // a cloud relay's ID is never used again
		t.removeExpiredLocked(now)
		if len(t.byRelay) >= maxRelayCount {
			return
		}
	}
	t.byRelay[relayID] = storedSummary{strings.ToValidUTF8(string(region), "?"), entries, now}
}

func (t *Table) removeExpiredLocked(now time.Time) {
	maps.DeleteFunc(t.byRelay, func(_ string, s storedSummary) bool { return now.Sub(s.receivedAt) > summaryLifetime })
}

func (t *Table) listSummaries(now time.Time) []storedSummary {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked(now)
	return slices.Collect(maps.Values(t.byRelay))
}

// DescribeStream returns the experience of the viewers of stream.
func (t *Table) DescribeStream(now time.Time, stream string) admin.ExperienceSummary {
	return describeByRegion(t.listSummaries(now), stream)
}

// DescribeCluster returns the experience of all viewers, with up to streamCount streams. It must not be modified.
func (t *Table) DescribeCluster(now time.Time, streamCount int) admin.ExperienceSummary {
	t.resultMutex.Lock()
	defer t.resultMutex.Unlock()
	if t.resultAt.IsZero() || now.Sub(t.resultAt) >= resultLifetime {
		summaries := t.listSummaries(now)
		t.result, t.resultAt = describeByRegion(summaries, ""), now
		t.result.Streams = describeTopStreams(summaries)
	}
	result := t.result
	result.Streams = result.Streams[:min(len(result.Streams), streamCount)]
	return result
}

func describeByRegion(summaries []storedSummary, name string) admin.ExperienceSummary {
	var total histogram
	regions := map[string]*histogram{}
	for _, summary := range summaries {
		for next := range iterateEntries(summary.entries) {
			if string(next.name) != name {
				continue
			}
			if regions[summary.region] == nil {
				regions[summary.region] = &histogram{}
			}
			regions[summary.region].addEntry(next)
			total.addEntry(next)
			break
		}
	}
	result := admin.ExperienceSummary{Total: total.describe(""), Regions: []admin.Experience{}}
	for _, region := range slices.Sorted(maps.Keys(regions)) {
		result.Regions = append(result.Regions, regions[region].describe(region))
	}
	return result
}

func describeTopStreams(summaries []storedSummary) (streams []admin.Experience) {
	type stream struct {
		name        string
		reportCount int
	}
	var ranked []stream
	indexes := map[string]int{}
	for _, summary := range summaries {
		for next := range iterateEntries(summary.entries) {
			if index, isKnown := indexes[string(next.name)]; isKnown {
				ranked[index].reportCount += next.reportCount
			} else if name := string(next.name); segment.ValidateStreamName(name) == nil {
				indexes[name], ranked = len(ranked), append(ranked, stream{name, next.reportCount})
			}
		}
	}
	slices.SortFunc(ranked, func(a, b stream) int {
		if a.reportCount != b.reportCount {
			return cmp.Compare(b.reportCount, a.reportCount)
		}
		return strings.Compare(a.name, b.name)
	})
	ranked = ranked[:min(len(ranked), MaxListedStreamCount)]
	sums := map[string]*histogram{}
	for _, top := range ranked {
		sums[top.name] = &histogram{}
	}
	for _, summary := range summaries {
		for next := range iterateEntries(summary.entries) {
			if sum := sums[string(next.name)]; sum != nil {
				sum.addEntry(next)
			}
		}
	}
	for _, top := range ranked {
		streams = append(streams, sums[top.name].describe(top.name))
	}
	return streams
}
