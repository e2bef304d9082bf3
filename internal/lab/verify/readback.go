package verify

import (
	"cmp"
	"hash/crc32"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	// fullReadBackLimit is the number of acked segments above which a sample is read.
	fullReadBackLimit = 1_000_000
	// sampleRunLength is the number of consecutive segments that are sampled together.
	sampleRunLength = 8
	// nearFault is how close to a fault's start or end an ack is always read back.
	nearFault = 2 * time.Second
)

// PlanReadBack lists the acked segments to read back for the given workers, whose
// recorders must have been saved into directory, after WriteManifest. Each
// stream has at most one request. Judge repeats the selection, and counts every
// selected segment that a hall did not return as lost.
func PlanReadBack(directory string, workerIndexes []int) ([]ReadBackRequest, error) {
	s, manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	selected := map[string][]SequenceRange{}
	omitted := map[string]map[uint32]int{}
	for _, workerIndex := range workerIndexes {
		var worker tally
		if err := readRecord(joinIndexed(directory, workerPattern, workerIndex), &worker); err != nil {
			return nil, err
		}
		selectReadBack(s, manifest.WorkerCount, worker.Broadcasters, selected)
		for _, record := range worker.Broadcasters {
			for _, b := range record.Broadcasts {
				if stream := record.History.Name.Stream; b.OmittedRenditions > 0 {
					if omitted[stream] == nil {
						omitted[stream] = map[uint32]int{}
					}
					omitted[stream][b.Epoch] = b.OmittedRenditions
				}
			}
		}
	}
	var requests []ReadBackRequest
	for _, stream := range slices.Sorted(maps.Keys(selected)) {
		requests = append(requests, ReadBackRequest{stream, normalizeRanges(selected[stream]), omitted[stream]})
	}
	return requests, nil
}

func readManifest(directory string) (*scenario.Scenario, Manifest, error) {
	var manifest Manifest
	if err := readRecord(filepath.Join(directory, manifestFile), &manifest); err != nil {
		return nil, manifest, err
	}
	s, err := scenario.Load(filepath.Join(directory, scenarioFile))
	return s, manifest, err
}

// selectReadBack adds one worker's selection to selected. It depends on no other
// worker, so that each host can plan alone. The last acked segment of every
// broadcast is always selected, so that every stream's shard is reported.
func selectReadBack(s *scenario.Scenario, workerCount int, broadcasters []*broadcasterRecord, selected map[string][]SequenceRange) {
	ackedCount := 0
	visitAcked(broadcasters, func(*broadcasterRecord, *broadcast, int) { ackedCount++ })
	sampleShare := 1.0
	if s.Broadcasters.Count.Integrate(0, s.DurationS) > fullReadBackLimit {
		sampleShare = fullReadBackLimit / float64(workerCount) / float64(max(1, ackedCount))
	}
	var nearFaults []interval
	for _, fault := range s.Faults {
		start := scenario.Seconds(fault.AtS)
		for _, instant := range []time.Duration{start, start + getNominalLength(fault)} {
			nearFaults = append(nearFaults, interval{instant - nearFault, instant + nearFault})
		}
	}
	visitAcked(broadcasters, func(record *broadcasterRecord, b *broadcast, offset int) {
		stream, sequence := record.History.Name.Stream, b.getSequence(offset)
		hash := hashValues(uint64(s.Seed), uint64(crc32.ChecksumIEEE([]byte(stream))), sequence/sampleRunLength)
		isLast := offset+1 == len(b.AckDelays) || b.AckDelays[offset+1] == 0
		if isLast || float64(hash>>11)/(1<<53) < sampleShare || containsInstant(nearFaults, b.getAckTime(offset)) {
			selected[stream] = AppendSequence(selected[stream], sequence)
		}
	})
}

// getNominalLength returns how long a fault lasts according to the scenario.
func getNominalLength(fault scenario.Fault) time.Duration {
	if fault.RestartAfterS != nil {
		return scenario.Seconds(*fault.RestartAfterS)
	}
	return scenario.Seconds(fault.ForS)
}

func visitAcked(broadcasters []*broadcasterRecord, visit func(record *broadcasterRecord, b *broadcast, offset int)) {
	for _, record := range broadcasters {
		for _, b := range record.Broadcasts {
			for offset, delay := range b.AckDelays {
				if delay != 0 {
					visit(record, b, offset)
				}
			}
		}
	}
}

func containsInstant(intervals []interval, instant time.Duration) bool {
	return slices.ContainsFunc(intervals, func(i interval) bool { return i.contains(instant) })
}

// normalizeRanges sorts ranges in place and merges those that overlap.
func normalizeRanges(ranges []SequenceRange) []SequenceRange {
	slices.SortFunc(ranges, func(a, b SequenceRange) int { return cmp.Compare(a.First, b.First) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.First <= merged[last].Last {
			merged[last].Last = max(merged[last].Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
