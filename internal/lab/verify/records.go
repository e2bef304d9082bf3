package verify

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// Manifest describes a run. Every host writes the same one.
type Manifest struct {
	// StartTime is the wall-clock time of the first client.
	StartTime time.Time `json:"start_time"`
	// HostCount and WorkerCount are the numbers of host records and of saved
	// recorders that Judge requires, over all hosts.
	HostCount   int `json:"host_count"`
	WorkerCount int `json:"worker_count"`
	// LinksShaped is false when the run had no traffic control. The report says so.
	LinksShaped bool `json:"links_shaped"`
}

// HostRecord is what the orchestrator observed on one host. Each node, fault
// event and instance appears in the record of the host that ran it.
type HostRecord struct {
	HostIndex int `json:"host_index"`
	// ClockOffset is this host's run time minus host 0's, after any correction.
	// ClockUncertainty is the error bound of that measurement.
	ClockOffset      time.Duration `json:"clock_offset_ns"`
	ClockUncertainty time.Duration `json:"clock_uncertainty_ns"`
	// Nodes lists the owned nodes; cloud nodes are in Ledger.
	Nodes  []Node       `json:"nodes"`
	Faults []FaultEvent `json:"faults"`
	Ledger []Instance   `json:"ledger"`
	// OriginReads may hold several samples per origin, such as one before a kill.
	OriginReads []OriginReads `json:"origin_reads"`
	// SiteBytes is what the link of site_mbps carried in scenario.Scenario.GetSiteWindow, with headers.
	SiteBytes int64 `json:"site_bytes,omitempty"`
	// DelayLine is zero unless the host emulated paths.
	DelayLine DelayLineRecord `json:"delay_line,omitzero"`
	// StreamShards optionally gives the shard of streams that have no ReadBackResult.
	// An origin fault's allowance does not apply to a stream whose shard is unknown.
	StreamShards map[string]int `json:"stream_shards,omitempty"`
	// Errors lists failures outside the scenario, such as a node that crashed by
	// itself. Each one fails the run.
	Errors []string `json:"errors"`
	// ReadBack answers the requests from PlanReadBack. It is saved in its own file.
	ReadBack []ReadBackResult `json:"-"`
}

// DelayLineRecord tells how exactly a host emulated the scenario's paths.
type DelayLineRecord struct {
	PacketCount uint64 `json:"packets"`
	// LatePacketCount of them may have been delayed by over MaxPathLateness more than their path, or were dropped
	// for lack of time.
	LatePacketCount uint64 `json:"late_packets"`
}

// Node identifies one process of the cluster.
type Node struct {
	Name   string        `json:"name"`
	Tier   scenario.Tier `json:"tier"`
	Region string        `json:"region,omitempty"`
	// Hall ("a" or "b") is set for origins, and by topology.halls. Shard is set for origins.
	Hall  string `json:"hall,omitempty"`
	Shard int    `json:"shard,omitempty"`
	// Addresses lists every host:port under which clients may record this relay.
	Addresses []string `json:"addresses,omitempty"`
	// Mbps is a relay's nominal link rate, before byte_divisor.
	Mbps float64 `json:"mbps,omitempty"`
}

// FaultEvent is one fault applied to one node. Faults on clients need no event:
// the load generator calls MarkTargeted instead. A fault with neither fails the run.
type FaultEvent struct {
	// FaultIndex is the index into the scenario's faults.
	FaultIndex int `json:"fault_index"`
	// Node is the name of the resolved target.
	Node string `json:"node"`
	// RepetitionIndex counts the firings of a fault with repeat on this node, from 0.
	RepetitionIndex int `json:"repetition_index,omitempty"`
	// Start is taken just after the fault is in effect.
	Start time.Duration `json:"start_ns"`
	// End is taken just before the fault is lifted: the restart, the SIGCONT, the
	// end of the partition or throttle, or the kill that completes a drain.
	// It is 0 if that never happened.
	End time.Duration `json:"end_ns"`
	// RemovableAt is when the system called a drained node removable; 0 if never.
	RemovableAt time.Duration `json:"removable_at_ns,omitempty"`
	// RejoinedAt is when a drained node was started again; 0 if never.
	RejoinedAt time.Duration `json:"rejoined_at_ns,omitempty"`
	// Skipped marks a same_as target that had already been removed.
	Skipped bool `json:"skipped,omitempty"`
	// Error is why the fault could not be applied. It fails the run.
	Error string `json:"error,omitempty"`
}

// Instance is one entry of the provider's ledger.
type Instance struct {
	Node Node `json:"node"`
	// LaunchedAt is zero or negative for an initial node.
	LaunchedAt time.Duration `json:"launched_at_ns"`
	// Booted reports whether the process was started, at BootedAt.
	Booted   bool          `json:"booted"`
	BootedAt time.Duration `json:"booted_at_ns"`
	// Terminated reports whether the instance was terminated, at TerminatedAt.
	Terminated   bool          `json:"terminated"`
	TerminatedAt time.Duration `json:"terminated_at_ns"`
}

// OriginReads is an origin's counter of the most times that it sent one
// rendition of one segment to relays. Judge adds the two halls of a shard, which
// gives an upper bound on origin_reads_per_segment.
type OriginReads struct {
	Hall     string `json:"hall"`
	Shard    int    `json:"shard"`
	MaxReads int    `json:"max_reads"`
}

// ReadBackRequest lists acked segments of one stream, in ascending order, that
// must be read from each hall alone after the run.
type ReadBackRequest struct {
	Stream string
	Ranges []SequenceRange
	// OmittedRenditions has, for each epoch that lacks some of the scenario's highest renditions, their number.
	OmittedRenditions map[uint32]int
}

// ReadBackResult is what one hall returned for one request. A requested
// sequence in neither list is lost.
type ReadBackResult struct {
	Stream string
	// Hall is "a" or "b".
	Hall string
	// Shard is the stream's shard. It tells Judge which origin faults touch the stream.
	Shard int
	// Correct lists the segments whose every rendition equals the broadcaster's bytes.
	Correct []SequenceRange
	// Mismatched lists the segments that were returned with other bytes.
	Mismatched []SequenceRange
	// Error describes the first failed read, for the report's examples.
	Error string
}

// AppendSequence adds sequence to ranges, extending the last range if it is adjacent.
func AppendSequence(ranges []SequenceRange, sequence uint64) []SequenceRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].Last+1 == sequence {
		ranges[last].Last = sequence
		return ranges
	}
	return append(ranges, SequenceRange{sequence, sequence})
}
