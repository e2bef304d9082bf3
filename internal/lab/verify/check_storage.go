package verify

import (
	"maps"
	"slices"
	"sort"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// checkBroadcasterDrops counts session_dropped for broadcasters.
func (r *run) checkBroadcasterDrops() {
	for _, record := range r.clients.Broadcasters {
		for _, entry := range record.History.Drops {
			// While a fault silences the broadcaster, its stream is not live.
			isSilenced := slices.ContainsFunc(r.listOwnContacts(&record.History), func(c contact) bool {
				return interval{c.span.From, c.span.To + allowanceAfter}.contains(entry.Span.From)
			})
			// A record holds no time of the newer grant, so its session's start bounds it.
			isSuperseded := slices.ContainsFunc(r.broadcasters[record.History.Name.Stream], func(other *broadcasterRecord) bool {
				return other != record && other.Span.From <= entry.Span.From+r.maxClockSkew && other.Span.To >= record.Span.From
			})
			if !(entry.Cause == dropEnded && isSilenced || entry.Cause == dropSuperseded && isSuperseded) {
				r.addDrop(&record.History, entry, 1)
			}
		}
	}
}

// stopsNode reports whether the fault is a kill, a pause or a partition from all.
func stopsNode(fault *scenario.Fault) bool {
	return fault.Action == scenario.ActionKill || fault.Action == scenario.ActionPause ||
		fault.Action == scenario.ActionPartition && slices.Contains(fault.From, scenario.FromAll)
}

// checkEarlyAcks counts the segments that were acked while a hall could not have
// stored them: their capture ended after the fault began.
func (r *run) checkEarlyAcks() {
	outages := slices.DeleteFunc(slices.Clone(r.faults), func(entry nodeFault) bool {
		return entry.node.Tier != scenario.TierOrigin || !stopsNode(entry.fault)
	})
	visitAcked(r.clients.Broadcasters, func(record *broadcasterRecord, b *broadcast, offset int) {
		captureEnd, ackedAt := b.getCaptureTime(offset+1), b.getAckTime(offset)
		for index := range outages {
			outage := &outages[index]
			if captureEnd > outage.span.From+r.maxClockSkew && ackedAt < outage.span.To-r.maxClockSkew && r.isOriginOf(outage.node, record.History.Name.Stream) {
				r.clients.Findings.addViolation(EarlyAck, 1, ackedAt, func() Example {
					return record.History.newExample("segment %s, whose capture ended at %s, was acked during the %s of %s from %s to %s",
						formatSequence(b.getSequence(offset)), formatTime(captureEnd), outage.fault.Action, outage.node.Name,
						formatTime(outage.span.From), formatTime(outage.span.To))
				})
				return
			}
		}
	})
}

var halls = []string{"a", "b"}

// checkReadBack counts the selected segments that either hall failed to return,
// and those that it returned with other bytes.
func (r *run) checkReadBack(details *Details) {
	type key struct{ stream, hall string }
	results := map[key]ReadBackResult{}
	for _, host := range r.hosts {
		for _, result := range host.ReadBack {
			previous := results[key{result.Stream, result.Hall}]
			result.Correct = normalizeRanges(slices.Concat(previous.Correct, result.Correct))
			result.Mismatched = normalizeRanges(slices.Concat(previous.Mismatched, result.Mismatched))
			result.Error = previous.Error + result.Error
			results[key{result.Stream, result.Hall}] = result
		}
	}
	for _, stream := range slices.Sorted(maps.Keys(r.selected)) {
		hallResults := []ReadBackResult{results[key{stream, halls[0]}], results[key{stream, halls[1]}]}
		for _, selected := range normalizeRanges(r.selected[stream]) {
			for sequence := selected.First; sequence <= selected.Last; sequence++ {
				details.SegmentsReadBack++
				r.checkStoredSegment(stream, sequence, hallResults)
			}
		}
	}
}

func (r *run) checkStoredSegment(stream string, sequence uint64, hallResults []ReadBackResult) {
	var lostIn, mismatchedIn []string
	readErrors := ""
	for index, result := range hallResults {
		isMismatched := containsSequence(result.Mismatched, sequence)
		if isMismatched {
			mismatchedIn = append(mismatchedIn, halls[index])
		}
		if isMismatched || !containsSequence(result.Correct, sequence) {
			lostIn = append(lostIn, halls[index])
			if result.Error != "" {
				readErrors += "; " + result.Error
			}
		}
	}
	if lostIn == nil {
		return
	}
	for _, record := range r.broadcasters[stream] {
		for _, b := range record.Broadcasts {
			offset := int(getIndex(sequence)) - int(b.FirstIndex)
			if b.Epoch != getEpoch(sequence) || offset < 0 || offset >= len(b.AckDelays) || b.AckDelays[offset] == 0 {
				continue
			}
			r.clients.Findings.addViolation(AckedSegmentLost, 1, b.getAckTime(offset), func() Example {
				return record.History.newExample("acked segment %s was not returned by hall %v of shard %d%s", formatSequence(sequence), lostIn, r.shards[stream], readErrors)
			})
			if mismatchedIn != nil {
				r.clients.Findings.addViolation(ContentMismatch, 1, b.getAckTime(offset), func() Example {
					return record.History.newExample("segment %s in hall %v differs from the broadcaster's", formatSequence(sequence), mismatchedIn)
				})
			}
		}
	}
}

// containsSequence searches ranges, which must be normalized.
func containsSequence(ranges []SequenceRange, sequence uint64) bool {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Last >= sequence })
	return index < len(ranges) && ranges[index].First <= sequence
}
