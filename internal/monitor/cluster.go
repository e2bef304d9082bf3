package monitor

import (
	"github.com/prometheus/client_golang/prometheus"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
)

// RegisterClusterStatus exports the totals of the whole cluster while getStatus succeeds, which it does on the
// directory leader only. registerer may be nil.
func RegisterClusterStatus(registerer prometheus.Registerer, getStatus func() (admin.Status, bool)) {
	if registerer == nil {
		return
	}
	registerer.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		if status, ok := getStatus(); ok {
			collectStatus(metrics, status)
		}
	}))
}

func collectStatus(metrics chan<- prometheus.Metric, status admin.Status) {
	addGauge := func(name, help string, labels prometheus.Labels, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("vokalo_cluster_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	addGauge("ready", "1 while every group has a holder, every shard both halls, and no problem is critical.", nil, convertFlag(status.Ready))
	counts := map[admin.Problem]int{} // a node can have two certificates that expire
	for _, problem := range status.Problems {
		problem.Summary, problem.Since = "", time.Time{}
		counts[problem]++
	}
	for problem, count := range counts {
		addGauge("problem", "Active problems, as in `vokalo status`.", prometheus.Labels{
			"kind": problem.Kind, "severity": string(problem.Severity), "node": problem.Node, "effect": problem.Effect, "runbook": problem.Runbook,
		}, float64(count))
	}
	addGauge("streams", "Open streams.", nil, float64(status.StreamCount))
	addGauge("demand_bytes_per_second", "Admitted plus queued load at the requested renditions.", nil, status.Demand)
	for name, tier := range status.Tiers {
		labels := prometheus.Labels{"tier": name}
		addGauge("limit_bytes_per_second", "Admission limit of the live nodes.", labels, tier.Limit)
		addGauge("reserved_bytes_per_second", "Reserved rate of the live nodes.", labels, tier.Reserved)
		for state, count := range map[string]int{
			"known": tier.NodeCount, "live": tier.LiveCount, "booting": tier.BootingCount, "draining": tier.DrainingCount, "sealed": tier.SealedCount,
		} {
			addGauge("nodes", "Nodes by state; the states overlap.", prometheus.Labels{"tier": name, "state": state}, float64(count))
		}
	}
	for _, region := range status.LateViewers {
		for _, cause := range region.ListCauses() {
			labels := prometheus.Labels{"region": region.Region, "cause": cause.Name}
			addGauge("late_viewers", "Viewers that miss segments or are about to.", labels, float64(cause.ViewerCount))
		}
	}
	if autoscaler := status.Autoscaler; autoscaler != nil {
		addGauge("cloud_target_instances", "Instances that the autoscaler aims for.", nil, float64(autoscaler.TargetCount))
		addGauge("cloud_provider_failing", "1 while the provider's last launch or list failed.", nil, convertFlag(autoscaler.ProviderError != ""))
	}
}

func convertFlag(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}
