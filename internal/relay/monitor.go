package relay

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/monitor"
	"github.com/vokalo-live/vokalo/internal/relay/control"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// registerMonitoring exports the relay's report and its readiness. registerer may be nil.
func (r *relay) registerMonitoring(registerer prometheus.Registerer) {
	monitor.RegisterReadiness(registerer, r.checkReadiness)
	monitor.RegisterSessions(registerer, &r.sessions)
	r.registerSiteLinkMetrics(registerer)
	bbrAvailable := promauto.With(registerer).NewGauge(prometheus.GaugeOpts{Name: "vokalo_relay_bbr_available", Help: "1 if the relay may select BBR for distant viewers."})
	if err := delivery.CheckBBR(); err != nil {
		r.logger.Warn("BBR is not available, so distant viewers on lossy paths may fall behind", "error", err)
	} else {
		bbrAvailable.Set(1)
	}
	addGauge := func(name, help string, labels prometheus.Labels, getValue func(topology.Report) float64) {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{Name: "vokalo_relay_" + name, Help: help, ConstLabels: labels},
			func() float64 { return getValue(r.GetReport(false)) })
	}
	for duty, getRate := range map[string]func(topology.Report) float64{
		"edge":    func(report topology.Report) float64 { return report.ViewerRate },
		"gateway": func(report topology.Report) float64 { return report.GatewayRate },
		"parent":  func(report topology.Report) float64 { return report.ParentRate },
	} {
		addGauge("reserved_bytes_per_second", "Reserved egress.", prometheus.Labels{"duty": duty}, getRate)
	}
	for reason := range ledger.HoldReasonCount {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "vokalo_relay_held_bytes_per_second", Help: "Free egress that is kept for expected load.",
			ConstLabels: prometheus.Labels{"reason": reason.String()},
		}, func() float64 { return r.Admission.SumHolds(reason) })
	}
	addGauge("replay_players", "Admitted players of recordings.", nil,
		func(topology.Report) float64 { return float64(r.replay.CountPlayers()) })
	addGauge("limit_bytes_per_second", "Reserved egress up to which newcomers are admitted.", nil, func(report topology.Report) float64 { return report.Limit })
	addGauge("reserve_used_bytes_per_second", "Egress of the viewers in the failover reserve.", nil, func(report topology.Report) float64 { return report.ReserveUsed })
	addGauge("queued_bytes_per_second", "Egress that queued clients ask for.", nil, func(report topology.Report) float64 { return report.QueuedRate })
	addGauge("health_factor", "Share of its capacity for which the relay is trusted after its faults.", nil,
		func(report topology.Report) float64 {
			return cmp.Or(report.Health, &topology.HealthReport{Factor: 1}).Factor
		})
	addGauge("viewers", "Attached viewers.", nil, func(report topology.Report) float64 { return float64(report.Viewers) })
	addGauge("lowered_viewers", "Viewers below their rendition because relays were lost.", nil,
		func(report topology.Report) float64 { return float64(report.LoweredViewers) })
	addGauge("queued_viewers", "Estimated viewers in the queue.", nil, func(report topology.Report) float64 { return float64(report.QueuedViewers) })
	addGauge("queued_broadcasters", "Estimated broadcasters in the queue.", nil, func(report topology.Report) float64 { return float64(report.QueuedBroadcasters) })
	addGauge("encoders", "Connected RTMP, SRT, WHIP and POST encoders, which a drain waits for.", nil, func(report topology.Report) float64 { return float64(report.Encoders) })
	addGauge("subscriptions", "Subscriptions of downstream relays.", nil, func(report topology.Report) float64 { return float64(report.Subscriptions) })
	addGauge("delivery_delay_seconds", "Recent worst time from the end of a segment's capture to its write to a viewer.", nil,
		func(report topology.Report) float64 { return report.DeliveryDelay.Seconds() })
}

// checkReadiness returns nil while the relay takes clients. A full relay is ready: it redirects or queues them.
func (r *relay) checkReadiness() error {
	var state topology.NodeState
	if view := r.directory.GetView(); view != nil {
		state = control.GetOwnState(view, &r.self, r.directory.IsActivated())
	}
	switch {
	case state == "":
		return errors.New("the directory has not activated this relay")
	case state != topology.StateActive:
		return fmt.Errorf("the relay is %s", state)
	}
	return monitor.CheckFaults(r.listFaults(time.Now()))
}

func (r *relay) listFaults(now time.Time) []topology.Fault {
	faults := append(r.keys.ListFaults(now), r.certificate.ListFaults(now)...)
	if r.Upstream.IsIsolated() {
		faults = append(faults, topology.Fault{Kind: topology.FaultIsolated, Detail: "reaches no parent and no origin"})
	} else if r.Upstream.GetConditions()&link.ConditionShortage != 0 {
		faults = append(faults, topology.Fault{Kind: topology.FaultUpstreamShort,
			Detail: "gets less from its sources than its streams need"})
	}
	return faults
}

// makeHeartbeat implements topology.Reporter. Unlike GetReport, it has the relay's health.
func (r *relay) makeHeartbeat(includeStreams bool) topology.Report {
	report, now := r.GetReport(includeStreams), time.Now()
	report.WallTime, report.Faults, report.Events = now.UnixMilli(), r.listFaults(now), r.events.TakeEvents()
	report.Faults = append(report.Faults, r.Admission.ListHealthFaults()...)
	report.Faults = append(report.Faults, r.gateway.ListFaults(now)...)
	r.reportLadders(&report)
	report.RecentEnds = r.gateway.ListRecentEnds(now)
	if includeStreams {
		report.Streams = r.gateway.AddIngests(now, report.Streams)
		report.CountedStreams = r.whip.ListStreams()
	} else {
		report.ChangedIngests = r.gateway.ListChangedIngests(now)
	}
	if topology.FindFault(report.Faults, topology.FaultCertificateInvalid) != nil { // no client can connect
		report.Free, report.ReserveFree, report.Spare, report.Refill = 0, 0, 0, 0
		report.Limit = min(report.Limit, report.ViewerRate+report.GatewayRate+report.ParentRate)
	}
	return report
}
