package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// These limits bound the memory and the file size of a run in which most viewers
// miss different segments.
const (
	// Above detailedAnomaliesPerShard, a viewer that certainly has a violation is
	// counted at once and not saved.
	detailedAnomaliesPerShard = 32
	// Above maxAnomaliesPerShard, every viewer is, so it gets no fault allowance.
	maxAnomaliesPerShard = 16384
)

// missCause is a set of observations about a hole. The empty set is silence.
type missCause uint8

const (
	causeLate missCause = 1 << iota
	causeGap
	causeCorrupt
)

func (c missCause) String() string {
	var names []string
	for bit, name := range []string{"late", "marked as a gap", "corrupt"} {
		if c&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return "never received"
	}
	return strings.Join(names, " or ")
}

// hole is a range of sequences none of which a viewer received on time. Only the
// broadcasters' records tell which of them were captured.
type hole struct {
	Range SequenceRange
	Cause missCause
}

// anomaly stands for Count viewers that had the same holes, falls and drops, and that
// the same faults can touch. History is that of the first of them.
type anomaly struct {
	History              history
	Admission, Departure time.Duration
	Holes                []hole
	Falls                []fall
	Count                int64
	Paths                pathPair
	// excusedWindows is set by tally.excuseStalls.
	excusedWindows []interval
}

// saveAnomaly keeps the finished viewer's detail if it may have missed a segment,
// resumed at a lower rendition or was dropped.
func (v *Viewer) saveAnomaly(departure time.Duration) {
	admission := v.history.Attachments[0].Span.From
	// The segments owed to the viewer are those captured in this interval.
	owed := interval{admission - SegmentDuration + 1, departure - DeliveryDeadline}
	v.countInterruption(v.getNextCapture(), owed.To)
	if owed.From > owed.To {
		v.holes = nil
	} else if !v.hasOnTime {
		v.addHole(0, math.MaxUint64)
	} else if v.lastOnTimeCapture+SegmentDuration <= owed.To || v.mayHaveMissedTakeover(departure) {
		v.addHole(v.lastOnTime+1, math.MaxUint64)
	}
	if len(v.holes) == 0 && len(v.history.Drops) == 0 && len(v.rendition.falls) == 0 {
		return
	}
	entry := &anomaly{History: v.history, Admission: admission, Departure: departure, Holes: v.holes, Count: 1}
	entry.Falls, entry.Paths = v.rendition.falls, v.paths
	key := v.makeAnomalyKey(entry, owed)
	if existing := v.shard.anomalies[key]; existing != nil {
		existing.Count++
	} else if count := len(v.shard.anomalies); count >= maxAnomaliesPerShard || count >= detailedAnomaliesPerShard && v.hasCertainMiss(owed) {
		v.countWithoutAllowance(owed)
	} else {
		v.shard.anomalies[key] = entry
		v.shard.tally.Anomalies = append(v.shard.tally.Anomalies, entry)
	}
}

// hasCertainMiss reports whether the viewer has a missed_segment violation whatever
// the other records say: a hole below an on-time segment, and no fault to excuse it.
func (v *Viewer) hasCertainMiss(owed interval) bool {
	s := v.shard.recorder.scenario
	if len(v.rendition.falls) > 0 || hasClassAllowance(s, v.paths) || v.shard.recorder.IsOnSeveralHosts {
		return false
	}
	for index, fault := range s.Faults {
		if fault.GetMaxMissed(v.history.Player) > 0 || fault.MayShed || s.ResolveTarget(index).Tier == scenario.TierBroadcaster {
			return false
		}
	}
	return len(v.history.Drops) == 0 && slices.ContainsFunc(v.holes, func(entry hole) bool {
		return v.isInLastEpoch(entry.Range.First) && v.isInLastEpoch(entry.Range.Last) && v.countOwed(entry, owed) > 0
	})
}

// mayHaveMissedTakeover reports whether a newer broadcast may have been live
// while the viewer kept receiving the superseded one on time.
func (v *Viewer) mayHaveMissedTakeover(departure time.Duration) bool {
	s := v.shard.recorder.scenario
	for index, fault := range s.Faults {
		if fault.Action != scenario.ActionTakeover {
			continue
		}
		channel, at := s.ResolveTarget(index).Channel, scenario.Seconds(fault.AtS)
		anchor := v.getCaptureTime(makeSequence(getEpoch(v.lastOnTime), 0))
		if anchor < at && at < departure && (channel == "" || channel == v.history.Name.Stream) {
			return true
		}
	}
	return false
}

// getCaptureTime extrapolates within the epoch of the last on-time segment.
func (v *Viewer) getCaptureTime(sequence uint64) time.Duration {
	return v.lastOnTimeCapture + (time.Duration(getIndex(sequence))-time.Duration(getIndex(v.lastOnTime)))*SegmentDuration
}

// makeAnomalyKey returns a key that is equal for viewers that Judge treats alike.
// When an origin fault makes a whole audience miss the same segments, it leaves
// one entry instead of millions.
func (v *Viewer) makeAnomalyKey(entry *anomaly, owed interval) string {
	key := fmt.Appendf(nil, "%q %d %v %v %v", entry.History.Name.Stream, entry.History.Player, entry.Holes, entry.History.Drops, entry.History.Faults)
	key = fmt.Appendf(key, " %v", entry.Paths)
	if len(entry.Holes) > 0 {
		// Admission matters only for a leading hole, and departure only for a hole
		// that is not followed by an on-time segment that was already due.
		if entry.Holes[0].Range.First == 0 || !v.isInLastEpoch(entry.Holes[0].Range.First) || v.getCaptureTime(entry.Holes[0].Range.First) < owed.From {
			key = fmt.Appendf(key, " admitted %d", entry.Admission)
		}
		last := entry.Holes[len(entry.Holes)-1].Range.Last
		if last == math.MaxUint64 || !v.isInLastEpoch(last+1) || v.getCaptureTime(last+1) > owed.To {
			key = fmt.Appendf(key, " departed %d", entry.Departure)
		}
	}
	if len(entry.Falls) > 0 {
		return string(fmt.Appendf(key, " %v %v %v", entry.Falls, entry.History.Attachments, entry.History.Dependencies))
	}
	s := v.shard.recorder.scenario
	for index, fault := range s.Faults {
		if (fault.GetMaxMissed(v.history.Player) > 0 || fault.MayShed) && s.ResolveTarget(index).Tier.IsRelay() {
			return string(fmt.Appendf(key, " %v %v", entry.History.Attachments, entry.History.Dependencies))
		}
	}
	return string(key)
}

func (v *Viewer) isInLastEpoch(sequence uint64) bool {
	return v.hasOnTime && getEpoch(sequence) == getEpoch(v.lastOnTime)
}

// countOwed returns the number of owed segments in a hole, assuming that the
// broadcast of the last on-time segment was live throughout.
func (v *Viewer) countOwed(entry hole, owed interval) (count int64) {
	if !v.hasOnTime {
		return int64((owed.To - owed.From) / SegmentDuration)
	}
	epoch := getEpoch(v.lastOnTime)
	last := min(entry.Range.Last, makeSequence(epoch, math.MaxUint32-1))
	for sequence := max(entry.Range.First, makeSequence(epoch, 0)); sequence <= last && v.getCaptureTime(sequence) <= owed.To; sequence++ {
		if v.getCaptureTime(sequence) >= owed.From {
			count++
		}
	}
	return count
}

// countWithoutAllowance judges a viewer that is not saved, without the
// broadcaster's record or the fault log.
func (v *Viewer) countWithoutAllowance(owed interval) {
	const reason = "counted by the load worker with no fault allowance, to bound the size of its record"
	var missedCount int64
	for _, entry := range v.holes {
		count := v.countOwed(entry, owed)
		if entry.Range.First > 0 && !v.isInLastEpoch(entry.Range.First) {
			count = max(count, 1) // The length of an earlier epoch is unknown here.
		}
		missedCount += count
	}
	departure := owed.To + DeliveryDeadline
	if missedCount > 0 {
		v.shard.tally.addClassCounts(v.paths, classCounts{Missed: missedCount})
		v.shard.tally.Findings.addViolation(MissedSegment, missedCount, cmp.Or(v.firstMissDue, departure), func() Example {
			return v.history.newExample("missed %d segments before its departure at %s, from %s on (%s); %s",
				missedCount, formatTime(departure), formatSequence(v.holes[0].Range.First), v.holes[0].Cause, reason)
		})
	}
	for _, entry := range v.rendition.falls {
		v.shard.tally.Findings.addFall(&v.history, entry, entry.At, 1)
	}
	for _, entry := range v.history.Drops {
		v.addViolation(SessionDropped, entry.Span.From, "%s by %s; %s", entry.Cause, entry.Relay, reason)
	}
}
