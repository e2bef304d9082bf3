package leader

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// ShowInterval is how often PlanShows should run.
	ShowInterval = 500 * time.Millisecond
	// reportDelay covers the time from an input's return until an origin's stream report has it.
	reportDelay = 3 * time.Second
	// maxShowChangeCount bounds one command. The rest follows in the next.
	maxShowChangeCount = 10_000
)

// inputReport is what the origins say about one stream.
type inputReport struct {
	epoch      uint32 // the highest that is on air, or 0
	isLive     bool   // an origin receives input of epoch
	endedEpoch uint32 // the highest that was ended explicitly, or 0
}

// showTimer measures how long a show has had neither input nor a new grant.
type showTimer struct {
	activeAt     time.Duration
	grantedEpoch uint32
}

// collectInputs merges the origins' reports, and says which shards have an origin that reports.
func (t *Tracker) collectInputs(now time.Duration) (inputs map[string]inputReport, isShardHeard map[int]bool) {
	inputs, isShardHeard = map[string]inputReport{}, map[int]bool{}
	for _, session := range t.sessions {
		if session.node.Role != topology.RoleOrigin || !session.IsLive(now) {
			continue
		}
		isShardHeard[session.node.Shard] = true
		for _, report := range session.streams {
			if input := inputs[report.Stream]; report.Epoch != 0 && report.Epoch >= input.epoch {
				input.epoch, input.isLive = report.Epoch, !report.Interrupted || input.isLive && report.Epoch == input.epoch
				inputs[report.Stream] = input
			}
		}
		for name, epoch := range session.endedEpochs {
			input := inputs[name]
			input.endedEpoch = max(input.endedEpoch, epoch)
			inputs[name] = input
		}
	}
	return inputs, isShardHeard
}

// PlanShows returns the changes of shows that the leader should commit now. A show ends after window without input.
// That time counts only in this term, and while an origin of the stream's shard reports: silence is not an end.
func (t *Tracker) PlanShows(replicated *state.State, window, now time.Duration, wallTime time.Time) (changes []state.ShowChange) {
	inputs, isShardHeard := t.collectInputs(now)
	for name := range replicated.Shows {
		if _, isReported := inputs[name]; !isReported {
			inputs[name] = inputReport{}
		}
	}
	timers := make(map[string]showTimer, len(replicated.Shows))
	for name, input := range inputs {
		stream, isKnown := replicated.Streams[name]
		if !isKnown {
			continue
		}
		situation := showSituation{
			inputReport: input, stream: stream, terminatedEpoch: replicated.Terminated[name].Epoch, isWarm: now >= warmUpDuration,
			isShardHeard: isShardHeard[replicated.FindStreamShard(name)],
		}
		situation.show, situation.isOpen = replicated.Shows[name]
		timer := t.showTimers[name]
		if input.isLive || !situation.isShardHeard || timer.grantedEpoch != stream.Epoch {
			timer = showTimer{activeAt: now, grantedEpoch: stream.Epoch}
		}
		situation.isExpired = now-timer.activeAt >= window+reportDelay
		if situation.isOpen {
			timers[name] = timer
		}
		if event := situation.findEvent(); event.Type != "" && len(changes) < maxShowChangeCount {
			event.Stream, event.Time = name, wallTime
			changes = append(changes, state.ShowChange{Event: event, GrantedEpoch: stream.Epoch})
		}
	}
	t.showTimers = timers
	return changes
}

// showSituation is all that decides one stream's next event.
type showSituation struct {
	inputReport
	stream          state.Stream
	show            state.Show // if isOpen
	terminatedEpoch uint32     // by an operator
	// isWarm: every origin has had time to report to this leader.
	isOpen, isWarm, isShardHeard, isExpired bool
}

// findEvent returns the next event without its stream and time, or the zero value.
func (s showSituation) findEvent() state.Event {
	id, endedEpoch := s.stream.Show, max(s.endedEpoch, s.terminatedEpoch)
	makeEvent := func(eventType, reason string, epoch uint32) state.Event {
		if id == 0 { // the grant is from a release without shows
			id = epoch
		}
		return state.Event{Type: eventType, Reason: reason, Show: id, Epoch: epoch}
	}
	switch {
	case !s.isOpen && id != 0 && s.endedEpoch >= id: // it began and ended between two reports
		return makeEvent(state.EventStarted, state.ReasonOpened, s.endedEpoch)
	case !s.isOpen && s.epoch > endedEpoch && (s.isLive || s.epoch >= id):
		return makeEvent(state.EventStarted, state.ReasonOpened, s.epoch)
	case !s.isOpen:
	case endedEpoch >= s.show.Epoch && endedEpoch == s.terminatedEpoch:
		return makeEvent(state.EventEnded, state.ReasonOperator, endedEpoch)
	case endedEpoch >= s.show.Epoch:
		return makeEvent(state.EventEnded, state.ReasonPublisher, endedEpoch)
	case s.isLive && s.show.IsInterrupted && s.epoch > s.show.Epoch:
		return makeEvent(state.EventRecovered, state.ReasonReconnected, s.epoch)
	case s.isLive && s.show.IsInterrupted:
		return makeEvent(state.EventRecovered, state.ReasonResumed, s.show.Epoch)
	case s.isLive:
	case s.isExpired:
		return makeEvent(state.EventEnded, state.ReasonTimeout, s.stream.Epoch)
	case s.show.IsInterrupted || s.epoch == 0 && !s.isWarm:
	case s.isShardHeard:
		return makeEvent(state.EventUnhealthy, state.ReasonInputLost, max(s.epoch, s.show.Epoch))
	default:
		return makeEvent(state.EventUnhealthy, state.ReasonOriginsUnreachable, s.show.Epoch)
	}
	return state.Event{}
}
