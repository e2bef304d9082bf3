package demand

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

const (
	// partitionSize is the peak audience of one partition of the named channels.
	// Partitions are planned one after another, which bounds the working memory.
	partitionSize = 32768
	// switchWindow is the most time between a departure from a switch_from channel
	// and the arrival that it becomes.
	switchWindow = time.Second
)

type viewerSink func(id int64, span session, channel int, identity identity)

func drawViewerSession(now time.Duration, distribution *scenario.Session, random *rand.Rand) session {
	if distribution == nil {
		return newSession(now, scenario.MaxDurationS)
	}
	return newSession(now, distribution.MedianS*math.Exp(distribution.Sigma*random.NormFloat64()))
}

// sessionRef locates a session of a named channel within one partition.
type sessionRef struct{ channel, index int }

// planNamedViewers emits the sessions of the named channels and returns their number.
func (p *Plan) planNamedViewers(emit viewerSink) (sessionCount int64) {
	s := p.scenario
	partitionCount := 1
	for _, channel := range s.Channels {
		partitionCount = max(partitionCount, int(math.Ceil(channel.Viewers.FindPeak()/partitionSize)))
	}
	sessions, firstIDs := make([][]session, len(s.Channels)), make([]int64, len(s.Channels))
	for partition := range partitionCount {
		for index, channel := range s.Channels {
			random := newRandom(s.Seed, domainNamedViewers, uint64(index)<<32|uint64(partition))
			sessions[index] = followSteps(listSteps(channel.Viewers, partition, partitionCount), s.Duration(), random,
				func(now time.Duration) session { return drawViewerSession(now, channel.Session, random) })
			firstIDs[index] = sessionCount
			sessionCount += int64(len(sessions[index]))
		}
		predecessors := matchSwitches(s, sessions)
		for channel := range sessions {
			for index, span := range sessions[channel] {
				first := sessionRef{channel, index}
				for previous, found := predecessors[first]; found; previous, found = predecessors[first] {
					first = previous
				}
				emit(firstIDs[channel]+int64(index), span, channel, identity{
					id: firstIDs[first.channel] + int64(first.index), regionShares: p.sampler.channelRegionShares[first.channel],
				})
			}
		}
	}
	return sessionCount
}

// matchSwitches maps each arrival at a channel with switch_from to the leaver
// that it continues, if one leaves at that time. A leaver switches at most once.
func matchSwitches(s *scenario.Scenario, sessions [][]session) map[sessionRef]sessionRef {
	predecessors, hasSwitched := map[sessionRef]sessionRef{}, map[sessionRef]bool{}
	for channel := range s.Channels {
		source := s.FindChannel(s.Channels[channel].SwitchFrom)
		if source < 0 {
			continue
		}
		var departures []sessionRef
		for index, span := range sessions[source] {
			if departed := (sessionRef{source, index}); span.end < s.Duration() && !hasSwitched[departed] {
				departures = append(departures, departed)
			}
		}
		getSession := func(departed sessionRef) session { return sessions[source][departed.index] }
		slices.SortStableFunc(departures, func(a, b sessionRef) int { return cmp.Compare(getSession(a).end, getSession(b).end) })
		for index, arrival := range sessions[channel] {
			for len(departures) > 0 && getSession(departures[0]).end < arrival.start-switchWindow {
				departures = departures[1:]
			}
			// A predecessor starts strictly earlier, so a chain of switches has no cycle.
			if len(departures) > 0 && getSession(departures[0]).end <= arrival.start+switchWindow && getSession(departures[0]).start < arrival.start {
				predecessors[sessionRef{channel, index}], hasSwitched[departures[0]] = departures[0], true
				departures = departures[1:]
			}
		}
	}
	return predecessors
}

// planLongTail emits the long tail's sessions with IDs from firstID.
func (p *Plan) planLongTail(firstID int64, emit viewerSink) {
	s, tail := p.scenario, p.scenario.LongTail
	if tail == nil {
		return
	}
	random := newRandom(s.Seed, domainLongTail, 0)
	sessions := followSteps(listSteps(tail.Viewers, 0, 1), s.Duration(), random, func(now time.Duration) session {
		p.ranking.seek(now)
		if p.ranking.liveCount == 0 {
			return session{start: now, end: p.ranking.getNextChange(s.Duration()), channel: noChannel}
		}
		channel := p.ranking.findChannel(p.ranking.drawRank(random))
		span := drawViewerSession(now, tail.Session, random)
		span.channel, span.end = int32(channel), min(span.end, p.Broadcasters[channel].End)
		return span
	})
	for index, span := range sessions {
		id := firstID + int64(index)
		emit(id, span, int(span.channel), identity{
			id: id, regionShares: p.sampler.edgeShares,
			homeShare: tail.HomeRegionShare, homeRegion: p.Broadcasters[span.channel].Region,
		})
	}
}
