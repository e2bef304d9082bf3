// Package verify judges a run against the system's promises, from outside: it
// uses what clients sent and read, the fault log, the provider's ledger and a
// read-back from the origins. It imports no server package.
//
// A run directory is written by three calls: WriteManifest, Recorder.Save in
// each load worker, and WriteHostRecord on each host. Judge merges the files.
//
// Every instant is a time.Duration since the first client ("run time").
// A sequence is epoch<<32 | index. Segments last exactly SegmentDuration, so the
// first frame of a segment is captured at its broadcast's anchor + index seconds.
// A rendition is an index into scenario.Scenario.Renditions. A relay is
// identified by its Node.Name or by any of its Node.Addresses.
package verify

import (
	"fmt"
	"math"
	"time"
)

const (
	// SegmentDuration is the length of every synthetic segment.
	SegmentDuration = time.Second
	// DeliveryDeadline runs from the capture of a segment's first frame.
	DeliveryDeadline = 4 * time.Second
	// MaxGeneratorStall is the longest load generator stall that has no effect on the verdict.
	MaxGeneratorStall = 250 * time.Millisecond
	// MaxPathLateness may be exceeded by maxLatePacketShare of a delay line's packets in a valid run.
	MaxPathLateness    = 10 * time.Millisecond
	maxLatePacketShare = 0.02

	// A fault's allowance covers segments captured from allowanceBefore its start
	// until allowanceAfter its end.
	allowanceBefore = 4 * time.Second
	allowanceAfter  = 5 * time.Second
	// fairnessDeadline is the admission delay that group_fairness compares.
	fairnessDeadline = 10 * time.Second
	// anchorTolerance absorbs the rounding of capture times on the wire.
	anchorTolerance = 5 * time.Millisecond
	// never is later than any instant, and safe to add a duration to.
	never = time.Duration(math.MaxInt64 / 2)
)

// Violation names a way to break a promise. It is the key in report.json.
type Violation string

// The violations.
const (
	AckedSegmentLost   Violation = "acked_segment_lost"
	EarlyAck           Violation = "early_ack"
	ContentMismatch    Violation = "content_mismatch"
	OutOfOrder         Violation = "out_of_order"
	UnmarkedGap        Violation = "unmarked_gap"
	MissedSegment      Violation = "missed_segment"
	RefusalWithoutHint Violation = "refusal_without_hint"
	ForcedDowngrade    Violation = "forced_downgrade"
	SessionDropped     Violation = "session_dropped"
	DrainIncomplete    Violation = "drain_incomplete"
)

// Promise is a guarantee of the system and the violations that break it.
type Promise struct {
	Text       string
	Violations []Violation
}

// ListPromises returns the promises. Each violation belongs to exactly one.
func ListPromises() []Promise {
	return []Promise{
		{"Acknowledged segments are stored in both halls", []Violation{AckedSegmentLost, EarlyAck, ContentMismatch}},
		{"Sequences rise strictly and gaps are marked", []Violation{OutOfOrder, UnmarkedGap}},
		{"Admitted viewers stay within 4 s of live", []Violation{MissedSegment}},
		{"Overload never degrades an existing session", []Violation{RefusalWithoutHint, ForcedDowngrade, SessionDropped}},
		{"Scale-in hands every client off first", []Violation{DrainIncomplete}},
	}
}

// SequenceRange is the sequences from First to Last, both included.
type SequenceRange struct{ First, Last uint64 }

func makeSequence(epoch, index uint32) uint64 { return uint64(epoch)<<32 | uint64(index) }

func getEpoch(sequence uint64) uint32 { return uint32(sequence >> 32) }

func getIndex(sequence uint64) uint32 { return uint32(sequence) }

func formatSequence(sequence uint64) string {
	return fmt.Sprintf("%d:%d", getEpoch(sequence), getIndex(sequence))
}

func formatTime(instant time.Duration) string {
	if instant >= never {
		return "never"
	}
	return fmt.Sprintf("%.3f", instant.Seconds())
}

// interval is a closed interval of run time.
type interval struct{ From, To time.Duration }

func (i interval) contains(instant time.Duration) bool { return i.From <= instant && instant <= i.To }

func (i interval) overlaps(other interval) bool { return i.From <= other.To && other.From <= i.To }

// unite returns the shortest interval that contains both.
func (i interval) unite(other interval) interval {
	return interval{min(i.From, other.From), max(i.To, other.To)}
}
