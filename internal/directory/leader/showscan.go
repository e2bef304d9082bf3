package leader

import (
	"maps"
	"slices"

	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// showScan is what PlanShows remembers, so that it examines only the streams that may have an event. A stream is
// settled if it has none, and can get one only by a change of its record, its input or its speed.
type showScan struct {
	basis       showScanBasis
	logPosition uint64
	origins     map[string]originInputs // by node ID
	unsettled   []string
}

// showScanBasis is what the events of all streams depend on.
type showScanBasis struct {
	replicated          *state.State
	version             int
	inheritedEpochBound uint32
}

// originInputs is all that mergeInputs reads of one live origin. Its slices and maps are immutable.
type originInputs struct {
	streams, previousStreams []topology.StreamReport
	endedEpochs              map[string]uint32
	storedEnds               map[string]topology.StoredEnd
	isCurrent                bool // its report cannot be stale
}

// listShowCandidates returns the streams to examine, and remembers origins. The caller must not hold Tracker.Lock, and
// then sets showScan.unsettled.
func (t *Tracker) listShowCandidates(replicated *state.State, origins map[string]originInputs) []string {
	previous := t.showScan
	t.Lock.Lock()
	basis := showScanBasis{replicated, replicated.Version, replicated.InheritedEpochBound}
	names, logPosition, isLogComplete := replicated.ListChangedStreams(previous.logPosition)
	names = slices.AppendSeq(names, maps.Keys(t.streamSets.slow))
	openShows := replicated.Shows
	t.Lock.Unlock()
	t.showScan = showScan{basis: basis, logPosition: logPosition, origins: origins}

	if basis != previous.basis || !isLogComplete {
		previous.origins = nil
		for name := range scan.Locking(t.Lock, maps.All(openShows)) {
			names = append(names, name)
		}
	}
	for id, inputs := range origins {
		names = appendChangedInputs(names, previous.origins[id], inputs)
	}
	for id, inputs := range previous.origins {
		if _, isLive := origins[id]; !isLive {
			names = appendChangedInputs(names, inputs, originInputs{})
		}
	}
	return append(names, previous.unsettled...)
}

// appendChangedInputs appends at least every stream about which before and after differ.
func appendChangedInputs(names []string, before, after originInputs) []string {
	if before.isCurrent != after.isCurrent {
		names = appendNames(names, after.streams)
	}
	if !slices.Equal(before.previousStreams, after.previousStreams) {
		names = appendNames(appendNames(names, before.previousStreams), after.previousStreams)
	}
	names = appendChangedKeys(names, before.endedEpochs, after.endedEpochs)
	names = appendChangedKeys(names, before.storedEnds, after.storedEnds)
	return appendChangedReports(names, before.streams, after.streams)
}

func appendNames(names []string, reports []topology.StreamReport) []string {
	for index := range reports {
		names = append(names, reports[index].Stream)
	}
	return names
}

// appendChangedReports needs before and after in name order.
func appendChangedReports(names []string, before, after []topology.StreamReport) []string {
	if len(before) > 0 && len(before) == len(after) && &before[0] == &after[0] { // no report has arrived since
		return names
	}
	for len(before) > 0 && len(after) > 0 {
		switch {
		case before[0] == after[0]:
			before, after = before[1:], after[1:]
		case before[0].Stream < after[0].Stream:
			names, before = append(names, before[0].Stream), before[1:]
		default:
			names, after = append(names, after[0].Stream), after[1:]
		}
	}
	return appendNames(appendNames(names, before), after)
}

func appendChangedKeys[Value comparable](names []string, before, after map[string]Value) []string {
	for name, value := range after {
		if previous, isKnown := before[name]; !isKnown || previous != value {
			names = append(names, name)
		}
	}
	for name := range before {
		if _, isKept := after[name]; !isKept {
			names = append(names, name)
		}
	}
	return names
}
