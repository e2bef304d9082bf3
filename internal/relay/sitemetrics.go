package relay

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// registerSiteLinkMetrics registers a central relay's part of the site's link.
func (r *relay) registerSiteLinkMetrics(registerer prometheus.Registerer) {
	if r.self.Tier != topology.TierCentral {
		return
	}
	type report = topology.SiteLinkReport
	addGauge := func(name, help, purpose string, getValue func(*report) float64) {
		options := prometheus.GaugeOpts{Name: "vokalo_site_link_" + name, Help: help}
		if purpose != "" {
			options.ConstLabels = prometheus.Labels{"purpose": purpose}
		}
		promauto.With(registerer).NewGaugeFunc(options, func() float64 { return getValue(r.GetReport(false).SiteLink) })
	}
	addGauge("estimate_bytes_per_second", "Rate of the whole link, or 0 if it is neither declared nor measured.", "",
		func(site *report) float64 { return float64(site.Estimate) })
	addGauge("queue_ratio", "Share of the time in which the link queues, as this relay's subscribers see it.", "",
		func(site *report) float64 { return site.QueueShare })
	const reserved, reservedHelp = "reserved_bytes_per_second", "This relay's use of the link."
	addGauge(reserved, reservedHelp, "copies", func(site *report) float64 { return float64(site.CopyRate) })
	addGauge(reserved, reservedHelp, "viewers", func(site *report) float64 { return float64(site.ViewerRate) })
	const free, freeHelp = "free_bytes_per_second", "What this relay's share of the link leaves."
	addGauge(free, freeHelp, "newcomers", func(site *report) float64 { return float64(site.NewcomerFree) })
	addGauge(free, freeHelp, "displaced_viewers", func(site *report) float64 { return float64(site.ResumeFree) })
}
