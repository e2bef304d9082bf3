package verify

import "github.com/vokalo-live/vokalo/internal/lab/scenario"

// Context is the part of a run's records that explains its verdict. It decides nothing, and is not in report.json.
type Context struct {
	Scenario *scenario.Scenario
	// Hosts is indexed by HostRecord.HostIndex.
	Hosts     []HostRecord
	Latencies []Latency
}

// Latency is the distribution of one kind of request's time, in seconds.
type Latency struct {
	Name                  string
	MedianS, P99S, WorstS float64
}

func (r *run) describeContext() Context {
	context := Context{Scenario: r.scenario, Hosts: r.hosts}
	addLatency := func(name string, times *histogram) {
		if sumCounts(times.Counts) == 0 {
			return
		}
		median, p99 := float64(times.getPercentile(50)), float64(times.getPercentile(99))
		context.Latencies = append(context.Latencies, Latency{name, median / 1000, p99 / 1000, float64(times.Max) / 1000})
	}
	addLatency("A join is answered", &r.clients.JoinAnswer)
	addLatency("The first segment arrives, the queue included", &r.clients.Wait)
	addLatency("A segment arrives, after the end of its capture", &r.clients.Delivery)
	addLatency("A part arrives, after its first frame", &r.clients.PartDelay)
	return context
}
