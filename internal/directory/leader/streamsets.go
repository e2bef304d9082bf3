package leader

import (
	"maps"
	"slices"
)

// streamSets has the few streams that the periodic plans are about, so that those scan no others.
type streamSets struct {
	// irregular streams are slow, or no origin receives their input.
	irregular streamSet
	// slow streams have an input that falls behind real time.
	slow streamSet
	// watched streams are those that isHot accepts at watchedRate.
	watched     streamSet
	watchedRate float64
	// fannedOut streams have a ParentRate above fanOutLimit.
	fannedOut   streamSet
	fanOutLimit float64
}

type streamSet map[string]struct{}

// membership says which of the streamSets have a stream.
type membership struct{ isIrregular, isSlow, isWatched, isFannedOut bool }

func newStreamSets() streamSets {
	return streamSets{irregular: streamSet{}, slow: streamSet{}, watched: streamSet{}, fannedOut: streamSet{}}
}

func (s *streamSets) classifyTotal(total *StreamTotal) membership {
	return membership{
		isIrregular: total.reportCount > 0 && (total.OriginCount <= total.InterruptedCount || total.SlowCount > 0),
		isSlow:      total.SlowCount > 0,
		isWatched:   total.isHot(s.watchedRate),
		isFannedOut: float64(total.ParentRate) > s.fanOutLimit,
	}
}

func (s *streamSets) setMembership(name string, next membership) {
	s.irregular.setMember(name, next.isIrregular)
	s.slow.setMember(name, next.isSlow)
	s.watched.setMember(name, next.isWatched)
	s.fannedOut.setMember(name, next.isFannedOut)
}

func (s streamSet) setMember(name string, isMember bool) {
	if isMember {
		s[name] = struct{}{}
	} else {
		delete(s, name)
	}
}

func (s streamSet) listNames() []string { return slices.Collect(maps.Keys(s)) }

// listFannedOutStreams returns the streams whose ParentRate exceeds limit. After a change of limit it scans all
// streams, and releases Tracker.Lock between batches.
func (t *Tracker) listFannedOutStreams(limit float64) []string {
	if sets := &t.streamSets; limit != sets.fanOutLimit {
		sets.fanOutLimit = limit
		t.classifyAllStreams()
	}
	return t.streamSets.fannedOut.listNames()
}

// listWatchedStreams returns at least the streams that are hot at rate. After a change of rate by a factor of two it
// scans all streams, and releases Tracker.Lock between batches.
func (t *Tracker) listWatchedStreams(rate float64) []string {
	if sets := &t.streamSets; rate < sets.watchedRate || rate > 4*sets.watchedRate {
		sets.watchedRate = rate / 2
		t.classifyAllStreams()
	}
	return t.streamSets.watched.listNames()
}

func (t *Tracker) classifyAllStreams() {
	for name, total := range t.scanTotals() {
		t.streamSets.setMembership(name, t.streamSets.classifyTotal(total))
	}
}

// ListIrregularStreams returns the number of streams that are simply live, and the names of the other streams that a
// node reports or that have an open show. isKnown is false until PlanShows has listed the latter.
func (t *Tracker) ListIrregularStreams() (liveCount int, names []string, isKnown bool) {
	names = t.streamSets.irregular.listNames()
	liveCount = t.streams.Len() - len(names)
	for _, shows := range t.inputlessShows {
		for _, name := range shows {
			if t.streams.Get(name).reportCount == 0 {
				names = append(names, name)
			}
		}
	}
	return liveCount, names, t.inputlessShows != nil
}
