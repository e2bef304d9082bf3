package relay

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/control"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// scannedHeapGrowth is the bytes that are allocated between two garbage collections for each byte that they scan.
const scannedHeapGrowth = 2

// runControlLoop is the one goroutine that passes the directory's updates and the measurements to the control core.
func (r *relay) runControlLoop(ctx context.Context, registerer prometheus.Registerer) {
	ticker := alarm.NewTicker(admission.TickInterval)
	defer ticker.Stop()
	descriptors := descriptorTable{size: descriptorTableSize}
	meter := resource.NewMeter()
	defer meter.Close()
	siblings := resource.StartSiblingMeter(ctx, string(topology.RoleRelay))
	resource.LimitCollector(meter.Read(time.Now()))
	collector := resource.CollectorTuner{MinPercent: 25, MaxPercent: 400}
	usage := promauto.With(registerer).NewGaugeVec(prometheus.GaugeOpts{
		Name: "vokalo_relay_usage_ratio", Help: "Estimated need of the admitted load, as a share of what it may use.",
	}, []string{"resource"})
	cpuUsage, memoryUsage, descriptorUsage := usage.WithLabelValues("cpu"), usage.WithLabelValues("memory"), usage.WithLabelValues("descriptors")
	for {
		changed := r.directory.WatchChanges()
		r.gateway.ForwardCues(r.directory.TakeCues())
		r.ApplyDirectory()
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-ticker.C:
			var observed control.Observations
			observed.Resources = meter.Read(time.Now())
			// Cached media costs a collection nothing, and so needs no equal amount of garbage beside it.
			minGrowth := min(scannedHeapGrowth*resource.GetScannedSize(), observed.Resources.Memory)
			collector.Update(observed.Resources, max(minGrowth, encoderHeapGrowth*float64(r.encoderCount.Load())))
			observed.Resources.Siblings = siblings.GetSiblings()
			observed.Resources.ElasticTime = r.public.GetBusyTime()
			observed.Connections.Served, observed.Connections.Closed = r.public.CountEntryConnections()
			resources := r.Tick(&observed)
			cpuUsage.Set(resources.Usage.CPU)
			memoryUsage.Set(resources.Usage.Memory)
			descriptorUsage.Set(resources.Usage.Descriptors)
			observed.Resources.CoreLimit = resources.IntakeCores
			r.updateIntake(observed.Resources, resources.RefusalCores)
			_, clientCount := r.Admission.GetIntakeHeadroom()
			descriptors.reserveDescriptors(descriptorsPerClient * clientCount)
		}
	}
}
