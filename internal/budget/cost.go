package budget

import (
	"math"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// This file prices every kind of traffic. A cost is wire bytes per second, with packet headers and TLS records.

const (
	// Packet geometry at an MTU of 1,500 with Ethernet, IPv4, TCP and timestamp headers.
	packetPayload  = 1448
	packetOverhead = 66
	bytesPerTCPAck = 2 * packetPayload

	tlsRecordPayload  = 16 << 10
	tlsRecordOverhead = 22

	// A node link's delivery of a segment or a part has this much framing.
	segmentDeliveryOverhead = 56
	partDeliveryOverhead    = 40

	// A broadcaster is assumed to send chunksPerSecond, each with a frame header, a chunk header and a length per rendition.
	chunksPerSecond        = 4
	chunkOverhead          = 36
	chunkRenditionOverhead = 3
	// Its gateway sends it status records, and acknowledges each hall's reports.
	statusesPerSecond = 3
	statusSize        = 16
	reportsPerSecond  = 1

	// An HLS viewer's playlist, response heads and acknowledgements for one segment, and for one part.
	hlsSegmentOverhead = 1100
	hlsPartOverhead    = 2400
	// A Low-Latency playlist has about 400 bytes in gzip.
	hlsCompressedPartOverhead = 1200
	// hlsPartRate is the most parts in a second of a playlist, whatever chunks the broadcaster sends.
	hlsPartRate = 6
)

// AckCost is the wire size of a bare TCP acknowledgement.
const AckCost = packetOverhead

// GetWireSize returns the bytes on the wire for one write of size bytes.
func GetWireSize(size int) int {
	return size + (size+packetPayload-1)/packetPayload*packetOverhead
}

// computeCost returns the cost of bitrate bit/s in writeRate writes a second, each with overhead more bytes.
func computeCost(bitrate uint64, writeRate, overhead int) float64 {
	size := int(math.Ceil(float64(bitrate)/8/float64(writeRate))) + overhead
	size += (size + tlsRecordPayload - 1) / tlsRecordPayload * tlsRecordOverhead
	return float64(writeRate * GetWireSize(size))
}

// ComputeViewerCost returns the egress of a native viewer of a rendition with bitrate.
func ComputeViewerCost(bitrate uint64, hasParts bool) float64 {
	if hasParts {
		return computeCost(bitrate, segment.NominalPartRate, wire.PartOverhead)
	}
	return computeCost(bitrate, 1, wire.SegmentOverhead)
}

// HLSMode is what an HLS viewer requests.
type HLSMode uint8

// A viewer of parts reloads its playlist for each, so their encoding matters.
const (
	HLSSegments HLSMode = iota
	HLSParts
	HLSPartsWithGzip
)

// ComputeHLSViewerCost returns the egress of an HLS viewer of a rendition with bitrate.
func ComputeHLSViewerCost(bitrate uint64, mode HLSMode) float64 {
	switch mode {
	case HLSParts:
		return computeCost(bitrate, hlsPartRate, hlsPartOverhead)
	case HLSPartsWithGzip:
		return computeCost(bitrate, hlsPartRate, hlsCompressedPartOverhead)
	}
	return computeCost(bitrate, 1, hlsSegmentOverhead)
}

// ComputeHLSPlaylistCost returns the egress of an HLS viewer's playlists alone. They name another relay or a CDN, which doubles their size.
func ComputeHLSPlaylistCost(mode HLSMode) float64 { return 1.5 * ComputeHLSViewerCost(0, mode) }

// ComputeSubscriptionCost returns the egress of another relay's subscription to a rendition with bitrate.
func ComputeSubscriptionCost(bitrate uint64, hasParts bool) float64 {
	if hasParts {
		return computeCost(bitrate, segment.NominalPartRate, partDeliveryOverhead)
	}
	return computeCost(bitrate, 1, segmentDeliveryOverhead)
}

// ComputeIngestCost returns one hall's copy of broadcast: egress at the gateway, and ingress at the origin.
func ComputeIngestCost(broadcast *segment.Broadcast) float64 {
	return computeCost(broadcast.SumBitrates(), chunksPerSecond, chunkOverhead+chunkRenditionOverhead*len(broadcast.Renditions))
}

// ComputeGatewayCost returns the egress of broadcast at its gateway: a copy for each
// hall, and status records and TCP acknowledgements to the broadcaster.
func ComputeGatewayCost(broadcast *segment.Broadcast) float64 {
	copyCost := ComputeIngestCost(broadcast)
	ackRate := max(copyCost/bytesPerTCPAck, chunksPerSecond)
	return float64(len(topology.Halls))*(copyCost+reportsPerSecond*AckCost) + ackRate*AckCost + statusesPerSecond*float64(GetWireSize(statusSize))
}

// HallIngressShare is the part of a hall's ingress link that live traffic and repair may use together.
// An idle hall reports that much as spare.
const HallIngressShare = 0.96
