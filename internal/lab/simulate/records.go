package simulate

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
	"github.com/vokalo-live/vokalo/internal/lab/breakdown"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/report"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// Files of the output directory that serve debugging and not the verdict.
const (
	logDirectoryName = "logs"
	sampleFileName   = breakdown.NodeSampleFile
	usageFileName    = "usage.csv"
)

// outputPatterns matches the files of an earlier run that could be taken for this one's.
var outputPatterns = []string{
	logDirectoryName + "/*.log", sampleFileName, usageFileName, report.JSONFile, report.HTMLFile, report.PlotFile,
	"host-[0-9]*.json", "host-samples-[0-9]*.jsonl.gz", "clients-[0-9]*.gob.gz", "readback-[0-9]*.gob.gz",
}

func (r *run) describeNode(spec cluster.Spec) verify.Node {
	described := verify.Node{Name: spec.ID, Tier: spec.Tier, Region: spec.Region, Hall: spec.Hall, Shard: spec.Shard}
	if spec.Tier.IsRelay() {
		described.Mbps = spec.EgressMbps * r.Scenario.ByteDivisor
		if node := r.cluster.FindNode(spec.ID); node != nil {
			described.Addresses = []string{cluster.GetPublicAddress(node.Link.GetEndpoint())}
		}
	}
	return described
}

// recordNodes records this host's owned nodes and its provider's ledger.
func (r *run) recordNodes() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, node := range r.cluster.Layout.Nodes {
		if node.HostIndex == r.HostIndex {
			r.record.Nodes = append(r.record.Nodes, r.describeNode(node.Spec))
		}
	}
	for _, entry := range r.cluster.ListInstances() {
		instance := verify.Instance{
			Node:       r.describeNode(cluster.NewCloudSpec(r.Scenario, entry.ID)),
			LaunchedAt: entry.LaunchedAt, Terminated: entry.Terminated, TerminatedAt: entry.TerminatedAt,
		}
		if instance.Booted = len(instance.Node.Addresses) > 0 && entry.BootDelay != provider.NeverBoots; instance.Booted {
			instance.BootedAt = entry.LaunchedAt + entry.BootDelay
		}
		r.record.Ledger = append(r.record.Ledger, instance)
	}
}

// measureSiteBytes records the numerator of site_bits_ratio, if this host has the site. It returns at the window's end.
func (r *run) measureSiteBytes(ctx context.Context) error {
	window, hasWindow := r.Scenario.GetSiteWindow()
	if !hasWindow || r.cluster.Site == nil {
		return nil
	}
	var totals []uint64
	for _, second := range []float64{window.FromS, window.ToS} {
		// A window may end with the load, which also ends ctx.
		r.clock.waitUntil(ctx, scenario.Seconds(second))
		if r.clock.getElapsed() < scenario.Seconds(second) {
			return nil
		}
		_, outbound, err := r.cluster.Site.ReadCounters()
		if err != nil {
			return fmt.Errorf("read the counters of the site's link: %w", err)
		}
		totals = append(totals, outbound.Bytes)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.SiteBytes = int64(totals[1] - totals[0])
	return nil
}

type linkCounters struct{ inbound, outbound network.Counters }

// readLinkCounters returns the counters of the shaped links by node ID.
func (r *run) readLinkCounters() map[string]linkCounters {
	counters := map[string]linkCounters{}
	for _, node := range r.cluster.ListNodes() {
		if inbound, outbound, err := node.Link.ReadCounters(); err == nil {
			counters[node.ID] = linkCounters{inbound, outbound}
		}
	}
	if site := r.cluster.Site; site != nil {
		if inbound, outbound, err := site.ReadCounters(); err == nil {
			counters[string(scenario.TierSite)] = linkCounters{inbound, outbound}
		}
	}
	return counters
}

// writeUsage saves each process's CPU time and memory, and its link's traffic
// until the end of the load. Every process must have exited.
func (r *run) writeUsage(counters map[string]linkCounters) error {
	var table strings.Builder
	table.WriteString("node,tier,cpu_s,max_resident_mb,inbound_bytes,inbound_drops,outbound_bytes,outbound_drops\n")
	addRow := func(id, tier string, usage cluster.Usage) {
		link := counters[id]
		fmt.Fprintf(&table, "%s,%s,%.2f,%d,%d,%d,%d,%d\n", id, tier, usage.CPUTime.Seconds(), usage.MaxResidentBytes/1e6,
			link.inbound.Bytes, link.inbound.DroppedPackets, link.outbound.Bytes, link.outbound.DroppedPackets)
	}
	for _, node := range r.cluster.ListNodes() {
		addRow(node.ID, string(node.Tier), node.GetUsage())
	}
	if r.cluster.Site != nil {
		addRow(string(scenario.TierSite), string(scenario.TierSite), cluster.Usage{})
	}
	for index, command := range r.load.commands {
		addRow(fmt.Sprintf("load-%d", index), "load", cluster.Usage{}.Add(command.ProcessState))
	}
	return os.WriteFile(filepath.Join(r.OutputDirectory, usageFileName), []byte(table.String()), 0o644)
}
