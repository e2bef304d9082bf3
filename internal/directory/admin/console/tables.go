package console

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/vokalo-live/vokalo/internal/directory/admin"
)

// Tiers lists the keys of admin.Status.Tiers, from the viewers inwards.
var Tiers = []string{"edge", "cloud", "central", "origin"}

// maxRelayRows keeps a hot stream's description on one screen.
const maxRelayRows = 20

// PrintStatus prints the cluster's summary.
func PrintStatus(output io.Writer, status admin.Status) {
	readiness := "yes"
	if !status.Ready {
		readiness = "no: " + status.NotReadyReason
	}
	summary := newTable(output, "Ready", readiness)
	summary.addRow("Leader", fmt.Sprintf("%s (term %d)", status.Leader, status.Term))
	summary.addRow("Streams", status.StreamCount)
	summary.addRow("Demand", formatRate(status.Demand))
	if autoscaler := status.Autoscaler; autoscaler == nil {
		summary.addRow("Autoscaler", "off")
	} else {
		summary.addRow("Autoscaler", fmt.Sprintf("target %d, booting %d", autoscaler.TargetCount, len(autoscaler.Booting)))
		if autoscaler.LastAction != "" {
			summary.addRow("Last action", formatTime(autoscaler.LastActionAt)+" "+autoscaler.LastAction)
		}
		if autoscaler.ProviderError != "" {
			summary.addRow("Provider error", autoscaler.ProviderError)
		}
	}
	summary.Flush()
	fmt.Fprintln(output)
	tiers := newTable(output, "TIER", "LIVE", "BOOTING", "DRAINING", "VIEWERS", "BROADCASTERS", "ENCODERS", "QUEUED", "LIMIT", "RESERVED", "DELAY", "UNACKED")
	for _, name := range Tiers {
		tier := status.Tiers[name]
		tiers.addRow(name, fmt.Sprintf("%d/%d", tier.LiveCount, tier.NodeCount), tier.BootingCount, tier.DrainingCount, tier.ViewerCount,
			tier.BroadcasterCount, tier.EncoderCount, tier.QueuedViewerCount+tier.QueuedBroadcasterCount, formatRate(tier.Limit),
			formatShare(tier.Reserved, tier.Limit), formatSeconds(tier.DeliveryDelaySeconds), tier.AckBacklog)
	}
	tiers.Flush()
}

// PrintNodes prints one row per node.
func PrintNodes(output io.Writer, nodes []admin.Node) {
	rows := newTable(output, "ID", "TIER", "LOCATION", "STATE", "VIEWERS", "BROADCASTERS", "ENCODERS", "SLOTS", "LIMIT", "RESERVED", "DISK FREE")
	for _, node := range nodes {
		report, location, states, diskFree := cmp.Or(node.LastReport, &admin.Report{}), node.Region, []string{node.State}, ""
		if node.Hall != "" {
			location, diskFree = fmt.Sprintf("hall %s, shard %d", node.Hall, node.Shard), formatSI(float64(report.DiskFreeBytes), "B")
		}
		if !node.Live && (node.State == admin.StateActive || node.State == admin.StateDraining) {
			states = append(states, "silent")
		} else if report.Repairing {
			states = append(states, "not in sync")
		}
		rows.addRow(node.ID, node.Tier, location, strings.Join(states, ", "), report.ViewerCount, report.BroadcasterCount, report.EncoderCount, node.SlotCount,
			formatRate(report.Limit), formatShare(report.Reserved, report.Limit), diskFree)
	}
	rows.Flush()
}

func getStreamState(stream admin.Stream) string {
	switch {
	case stream.Interrupted:
		return "interrupted"
	case stream.Open:
		return "live"
	}
	return "ended"
}

// PrintStreams prints one row per stream.
func PrintStreams(output io.Writer, streams []admin.Stream) {
	rows := newTable(output, "NAME", "STATE", "VIEWERS", "EPOCH", "SHARD", "HOLDERS")
	for _, stream := range streams {
		rows.addRow(stream.Name, getStreamState(stream), stream.ViewerCount, stream.Epoch, stream.Shard, len(stream.Holders))
	}
	rows.Flush()
}

// StreamDetail is a stream with the relays that carry it.
type StreamDetail struct {
	admin.Stream
	Relays []admin.StreamRelay `json:"relays"`
}

// PrintStream prints a stream's placement and audience.
func PrintStream(output io.Writer, stream StreamDetail) {
	summary := newTable(output, "Stream", stream.Name)
	summary.addRow("State", getStreamState(stream.Stream))
	summary.addRow("Epoch", stream.Epoch)
	summary.addRow("Shard", fmt.Sprintf("%d (group %d)", stream.Shard, stream.Group))
	summary.addRow("Viewers", stream.ViewerCount)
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
