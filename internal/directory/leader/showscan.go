package leader

import (
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/directory/state"
)

// showScan is what PlanShows remembers, so that it examines only the streams that may have an event. A stream is
// settled if it has none, and can get one only by a change of its record, its input or its speed.
type showScan struct {
	basis       showScanBasis
	logPosition uint64
	inputs      map[string]inputReport
	unsettled   []string
}

// showScanBasis is what the events of all streams depend on.
type showScanBasis struct {
	replicated          *state.State
	version             int
	inheritedEpochBound uint32
}

// listShowCandidates returns the streams to examine, with their inputs, and remembers inputs. The caller must not hold
// Tracker.Lock, and then sets showScan.unsettled.
func (t *Tracker) listShowCandidates(replicated *state.State, inputs map[string]inputReport) map[string]inputReport {
	previous := t.showScan
	t.Lock.Lock()
	basis := showScanBasis{replicated, replicated.Version, replicated.InheritedEpochBound}
	names, logPosition, isLogComplete := replicated.ListChangedStreams(previous.logPosition)
	names = slices.AppendSeq(names, maps.Keys(t.streamSets.irregular))
	openShows := replicated.Shows
	t.Lock.Unlock()
	t.showScan = showScan{basis: basis, logPosition: logPosition, inputs: inputs}

	if basis != previous.basis || !isLogComplete {
		previous.inputs = nil
		for name := range scan.Locking(t.Lock, maps.All(openShows)) {
			names = append(names, name)
		}
	}
	candidates := map[string]inputReport{}
	for _, name := range slices.Concat(names, previous.unsettled) {
		candidates[name] = inputs[name]
	}
	keptCount := 0
	for name, input := range inputs {
		previousInput, wasReported := previous.inputs[name]
		if wasReported {
			keptCount++
		}
		if !wasReported || input != previousInput {
			candidates[name] = input
		}
	}
	if keptCount < len(previous.inputs) {
		for name := range previous.inputs {
			if _, isReported := inputs[name]; !isReported {
				candidates[name] = inputReport{}
			}
		}
	}
	return candidates
}
