package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vokalo-live/vokalo/client/admin"
)

// RegisterExperience exports the percentiles of getSummary, by region and by stream. registerer may be nil.
func RegisterExperience(registerer prometheus.Registerer, getSummary func() admin.ExperienceSummary) {
	if registerer == nil {
		return
	}
	registerer.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		summary := getSummary()
		collectExperience(metrics, "", "", summary.Total)
		for _, region := range summary.Regions {
			if region.Name != "" {
				collectExperience(metrics, region.Name, "", region)
			}
		}
		for _, stream := range summary.Streams {
			collectExperience(metrics, "", stream.Name, stream)
		}
	}))
}

func collectExperience(metrics chan<- prometheus.Metric, region, stream string, e admin.Experience) {
	for _, measure := range []struct {
		name, help   string
		distribution *admin.Distribution
	}{
		{"first_frame_seconds", "Time to the first frame", e.FirstFrameSeconds},
		{"stall_ratio", "Share of the time in stalls", e.StallShare},
		{"stalls_per_minute", "Stalls", e.StallsPerMinute},
		{"bitrate_bits_per_second", "Bitrate of the rendition", e.Bitrate},
		{"delay_seconds", "Time from capture to the screen", e.DelaySeconds},
	} {
		d := measure.distribution
		if d == nil {
			continue
		}
		help := measure.help + ", as viewers have reported it in the last minute."
		description := prometheus.NewDesc("vokalo_experience_"+measure.name, help,
			[]string{"region", "stream", "quantile"}, nil)
		for quantile, value := range map[string]float64{"0.05": d.P5, "0.5": d.Median, "0.95": d.P95} {
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, region, stream,
				quantile)
		}
	}
}
