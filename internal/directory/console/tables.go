package console

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/vokalo-live/vokalo/client/admin"
)

// Tiers lists the keys of admin.Status.Tiers, from the viewers inwards.
var Tiers = []string{"edge", "cloud", "central", "origin"}

// These keep a hot stream's description, and a mass failure, on one screen.
const (
	maxRelayRows   = 20
	maxProblemRows = 5
)

// PrintStatus prints the cluster's summary.
func PrintStatus(output io.Writer, status admin.Status) {
	printProblems(output, status)
	if status.Leader == "" {
		return
	}
	if len(status.RecentIncidents) > 0 {
		fmt.Fprintln(output, "Ended in the last hour; `vokalo incidents` lists all:")
		PrintIncidents(output, status.RecentIncidents)
		fmt.Fprintln(output)
	}
	if status.Partial {
		fmt.Fprint(output, "A new leader is collecting the nodes' reports, so the figures below are incomplete.\n\n")
	}
	readiness := "yes"
	if !status.Ready {
		readiness = "no: " + status.NotReadyReason
	}
	summary := newTable(output, "Ready", readiness)
	summary.addRow("Leader", fmt.Sprintf("%s (term %d)", status.Leader, status.Term))
	var replicas []string
	for _, replica := range status.Replicas {
		replicas = append(replicas, fmt.Sprintf("%s (%s)", cmp.Or(replica.ID, replica.Address), cmp.Or(replica.Phase, "unknown")))
	}
	summary.addRow("Replicas", strings.Join(replicas, ", "))
	summary.addRow("Streams", fmt.Sprintf("%d open, %d queued", status.StreamCount, status.QueuedStreamCount))
	if status.StalledViewerCount > 0 {
		summary.addRow("Without video", fmt.Sprintf("%d viewers", status.StalledViewerCount))
	}
	for _, region := range status.LateViewers {
		summary.addRow("Late viewers", formatText(region.String()))
	}
	if status.CDNViewerCount > 0 {
		summary.addRow("On the CDN", fmt.Sprintf("about %d viewers", status.CDNViewerCount))
	}
	summary.addRow("Demand", formatRate(status.Demand))
	if status.SiteLink != nil {
		summary.addRow("Site link", formatSiteLink(status.SiteLink))
	}
	if autoscaler := status.Autoscaler; autoscaler == nil {
		summary.addRow("Autoscaler", "off")
	} else {
		summary.addRow("Autoscaler", fmt.Sprintf("target %d, needed %d, quota %d, booting %d", autoscaler.TargetCount, autoscaler.NeededCount, autoscaler.Quota, len(autoscaler.Booting)))
		if autoscaler.LastAction != "" {
			summary.addRow("Last action", formatTime(autoscaler.LastActionAt)+" "+autoscaler.LastAction)
		}
	}
	summary.Flush()
	fmt.Fprintln(output)
	tiers := newTable(output, "TIER", "LIVE", "BOOTING", "DRAINING", "SEALED", "VIEWERS", "BROADCASTERS", "ENCODERS", "QUEUED", "LIMIT", "RESERVED", "DELAY", "UNACKED")
	for _, name := range Tiers {
		tier := status.Tiers[name]
		tiers.addRow(name, fmt.Sprintf("%d/%d", tier.LiveCount, tier.NodeCount), tier.BootingCount, tier.DrainingCount, tier.SealedCount, tier.ViewerCount,
			tier.BroadcasterCount, tier.EncoderCount, tier.QueuedViewerCount+tier.QueuedBroadcasterCount, formatRate(tier.Limit),
			formatShare(tier.Reserved, tier.Limit), formatSeconds(tier.DeliveryDelaySeconds), tier.AckBacklog)
	}
	tiers.Flush()
}

func formatSiteLink(link *admin.SiteLink) string {
	text := formatRate(link.Estimate)
	if link.IsLowerBound {
		text = "at least " + text
	}
	text += fmt.Sprintf("; copies %s, viewers %s", formatRate(link.Copies), formatRate(link.Viewers))
	if link.Blocked != "" {
		blocked := strings.ReplaceAll(link.Blocked, "_", " ")
		text += fmt.Sprintf("; full for %s, %d queued", blocked, link.WaitingViewerCount)
	}
	return text
}

// printProblems prints each kind's effect and runbook entry once, under its first few problems.
func printProblems(output io.Writer, status admin.Status) {
	if len(status.Problems) == 0 {
		fmt.Fprint(output, "No problems.\n\n")
	}
	for _, group := range admin.GroupProblems(status.Problems) {
		for _, problem := range group[:min(len(group), maxProblemRows)] {
			fmt.Fprintf(output, "%-9s %s\n", strings.ToUpper(string(problem.Severity)), formatText(problem.Summary))
		}
		if omittedCount := len(group) - maxProblemRows; omittedCount > 0 {
			fmt.Fprintf(output, "%9s and %d more; --json lists all\n", "", omittedCount)
		}
		fmt.Fprintf(output, "%9s %s\n%9s Runbook: %s\n\n", "", group[0].Effect, "", group[0].Runbook)
	}
}

// PrintNodes prints one row per node.
func PrintNodes(output io.Writer, nodes []admin.Node) {
	rows := newTable(output, "ID", "TIER", "LOCATION", "STATE", "VIEWERS", "BROADCASTERS", "ENCODERS", "SLOTS", "LIMIT", "RESERVED", "DISK FREE")
	for _, node := range nodes {
		report, location, states, diskFree := cmp.Or(node.LastReport, &admin.Report{}), node.Region, []string{node.State}, ""
		if node.Hall != "" {
			location = "hall " + node.Hall
		}
		if node.IsOrigin() {
			location, diskFree = fmt.Sprintf("hall %s, shard %d", node.Hall, node.Shard), formatSI(float64(report.DiskFreeBytes), "B")
		}
		if !node.Live && node.IsInService() {
			states, report, diskFree = append(states, "silent"), &admin.Report{}, ""
		} else if report.Repairing {
			states = append(states, "not in sync")
		} else if report.EncoderCount > 0 {
			states = append(states, "holds encoders")
		}
		rows.addRow(node.ID, node.Tier, location, strings.Join(states, ", "), report.ViewerCount, report.BroadcasterCount, report.EncoderCount, node.SlotCount,
			formatRate(report.Limit), formatShare(report.Reserved, report.Limit), diskFree)
	}
	rows.Flush()
}

// PrintStreams prints one row per stream.
func PrintStreams(output io.Writer, streams []admin.Stream) {
	rows := newTable(output, "NAME", "STATE", "VIEWERS", "EPOCH", "SHARD", "HOLDERS")
	for _, stream := range streams {
		rows.addRow(stream.Name, stream.State, stream.ViewerCount, stream.Epoch, stream.Shard, len(stream.Holders))
	}
	rows.Flush()
}

// StreamDetail is a stream with the relays that carry it.
type StreamDetail struct {
	admin.Stream
	Relays []admin.StreamRelay `json:"relays"`
}

// PrintStream prints a stream's input, placement, audience and events.
func PrintStream(output io.Writer, stream StreamDetail) {
	summary := newTable(output, "Stream", stream.Name)
	summary.addRow("State", stream.State)
	summary.addRow("Epoch", stream.Epoch)
	summary.addRow("Shard", fmt.Sprintf("%d (group %d)", stream.Shard, stream.Group))
	summary.addRow("Viewers", stream.ViewerCount)
	if ingest := stream.Ingest; ingest != nil && ingest.QueueReason != "" {
		summary.addRow("Queued at", ingest.Gateway+": "+ingest.QueueReason)
	} else if ingest != nil {
		summary.addRow("Gateway", ingest.Gateway)
		if ingest.SilenceSeconds > 0 {
			summary.addRow("No input for", formatSeconds(ingest.SilenceSeconds))
		}
		if ingest.SlowSpeed > 0 {
			summary.addRow("Too slow", fmt.Sprintf("the input arrives at %.2f times real time", ingest.SlowSpeed))
		}
		summary.addRow("Bitrate", formatSI(float64(ingest.Bitrate), "bit/s"))
		if ingest.FrameRate > 0 {
			summary.addRow("Frame rate", fmt.Sprintf("%.1f/s", ingest.FrameRate))
		}
		summary.addRow("Keyframe interval", formatSeconds(ingest.KeyframeIntervalSeconds))
		summary.addRow("Unacked segments", ingest.AckBacklog)
	}
	if !stream.RevokedAt.IsZero() {
		summary.addRow("Revoked", "publish tokens issued up to "+formatTime(stream.RevokedAt))
	}
	summary.Flush()
	fmt.Fprintln(output)
	holders := newTable(output, "SLOT", "HOLDER", "TOKEN")
	for _, holder := range stream.Holders {
		holders.addRow(holder.Slot, holder.Node, holder.Token)
	}
	holders.Flush()
	fmt.Fprintln(output)
	relays := newTable(output, "RELAY", "TIER", "REGION", "VIEWERS", "TO RELAYS")
	for _, relay := range stream.Relays[:min(len(stream.Relays), maxRelayRows)] {
		relays.addRow(relay.Node, relay.Tier, relay.Region, relay.ViewerCount, formatRate(relay.ParentRate))
	}
	relays.Flush()
	if omittedCount := len(stream.Relays) - maxRelayRows; omittedCount > 0 {
		fmt.Fprintf(output, "and %d more; --json lists all\n", omittedCount)
	}
	fmt.Fprintln(output)
	printStreamIncidents(output, stream.Incidents)
	events := newTable(output, "TIME", "NODE", "EVENT")
	for _, event := range stream.Events {
		events.addRow(formatTime(event.Time), event.Node, strings.TrimSpace(event.Message+"  "+event.Detail))
	}
	events.Flush()
}

// PrintSales prints one row per sale.
func PrintSales(output io.Writer, sales []admin.Sale) {
	rows := newTable(output, "ID", "STREAM", "OPENS", "ENDS", "EXPECTED VIEWERS")
	for _, sale := range sales {
		rows.addRow(sale.ID, sale.Stream, formatTime(sale.Opens), formatTime(sale.Ends), sale.ExpectedViewers)
	}
	rows.Flush()
	for _, sale := range sales {
		if sale.Warning != "" {
			fmt.Fprintf(output, "Warning for %q: %s\n", sale.ID, sale.Warning)
		}
	}
}
