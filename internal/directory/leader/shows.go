package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// ShowInterval is how often PlanShows should run.
	ShowInterval = 500 * time.Millisecond
	// reportDelay covers the time from an input's return until an origin's stream report has it.
	reportDelay = 3 * time.Second
	// staleReportDuration is how long after a silence an origin's report of streams may still be from before it.
	staleReportDuration = 5 * time.Second
)

// inputReport is what the origins say about one stream.
type inputReport struct {
	epoch      uint32 // the highest that is on air, or 0
	storedShow uint32 // of epoch, or 0 if that is not known
	isLive     bool   // an origin receives input of epoch
	endedEpoch uint32 // the highest that was ended explicitly, or 0
	cutGateway string // see topology.StreamReport
	// isCurrent: isLive holds for an origin whose report cannot be stale. wasOpen: the previous directory had its show open.
	isCurrent, wasOpen bool
	// earlierShow, unless 0, preceded storedShow, and the previous directory may not have sent its end. earlierEpoch is of it.
	earlierShow, earlierEpoch uint32
}

// showTimer measures how long a show has had neither input nor a new grant.
type showTimer struct {
	activeAt     time.Duration
	lostAt       time.Duration // activeAt, without the time for which its gateway has been cut off
	grantedEpoch uint32
}

// originReports is a copy of the live origins' reports, which needs no lock.
type originReports struct {
	sessions     []Session
	inputs       map[string]originInputs // of sessions, by node ID
	isShardHeard [topology.MaxShardCount]bool
	// isShardCurrent: an origin's report cannot be stale, because it has been live for staleReportDuration.
	isShardCurrent [topology.MaxShardCount]bool
	// isComplete: every origin that is alive holds this directory's checkpoint, and has reported its broadcasts.
	isComplete bool
}

func (t *Tracker) copyOriginReports(replicated *state.State, now time.Duration) (reports originReports) {
	isAwaited := false
	currentSince := now - staleReportDuration
	reports.inputs = map[string]originInputs{}
	for _, node := range replicated.Nodes {
		if node.Role != topology.RoleOrigin {
			continue
		}
		session := t.GetSession(node)
		if !session.IsLive(now) {
			isAwaited = isAwaited || node.Alive
			continue
		}
		isCurrent := session.liveSince <= currentSince
		reports.isShardCurrent[node.Shard] = reports.isShardCurrent[node.Shard] || isCurrent
		reports.inputs[node.ID] = originInputs{
			streams: session.streams, previousStreams: session.previousStreams, isCurrent: isCurrent,
			endedEpochs: session.endedEpochs, storedEnds: session.storedEnds,
		}
		reports.sessions = append(reports.sessions, *session)
		reports.isShardHeard[node.Shard] = true
		stored := session.Report.Checkpoint
		hasCheckpoint := stored != nil && stored.DirectoryID == replicated.Lineage.DirectoryID
		isAwaited = isAwaited || !hasCheckpoint || !session.hasStreams
	}
	reports.isComplete = len(reports.sessions) > 0 && !isAwaited
	return reports
}

// mergeInputs returns the input of each of names, which may repeat.
func (r *originReports) mergeInputs(names []string) map[string]inputReport {
	inputs := map[string]inputReport{}
	for _, name := range names {
		inputs[name] = inputReport{}
	}
	if len(inputs) == 0 {
		return inputs
	}
	raiseEndedEpoch := func(name string, epoch uint32) {
		if input, isListed := inputs[name]; isListed {
			input.endedEpoch = max(input.endedEpoch, epoch)
			inputs[name] = input
		}
	}
	for _, session := range r.inputs {
		for index := range session.streams {
			report := &session.streams[index]
			input, isListed := inputs[report.Stream]
			if !isListed || report.Epoch == 0 || report.Epoch < input.epoch {
				continue
			}
			if report.Epoch > input.epoch {
				input = inputReport{epoch: report.Epoch, endedEpoch: input.endedEpoch}
			}
			input.storedShow = max(input.storedShow, report.Show)
			input.cutGateway = cmp.Or(input.cutGateway, report.CutGateway)
			input.isLive = input.isLive || !report.Interrupted
			input.isCurrent = input.isCurrent || !report.Interrupted && session.isCurrent
			inputs[report.Stream] = input
		}
		for name, epoch := range session.endedEpochs {
			raiseEndedEpoch(name, epoch)
		}
		for name, end := range session.storedEnds {
			raiseEndedEpoch(name, end.EndedEpoch)
		}
	}
	for _, session := range r.inputs {
		for _, report := range session.previousStreams {
			if input, isListed := inputs[report.Stream]; isListed && report.Epoch > input.epoch {
				inputs[report.Stream] = inputReport{epoch: report.Epoch, storedShow: report.Show, endedEpoch: input.endedEpoch, wasOpen: true}
			}
		}
	}
	for name, input := range inputs {
		// A grant that is issued just after an explicit end still names the ended show. Replay corrects it likewise.
		if input.storedShow != 0 && input.storedShow <= input.endedEpoch && input.endedEpoch < input.epoch {
			input.storedShow = input.endedEpoch + 1
			inputs[name] = input
		}
	}
	for _, session := range r.inputs {
		for _, report := range session.previousStreams {
			input, show := inputs[report.Stream], cmp.Or(report.Show, report.Epoch)
			isEarlier := report.Epoch < input.epoch && show < cmp.Or(input.storedShow, input.epoch)
			if isEarlier && (input.earlierShow == 0 || show < input.earlierShow) {
				input.earlierShow, input.earlierEpoch = show, report.Epoch
				inputs[report.Stream] = input
			}
		}
	}
	return inputs
}

// PlanShows returns what the leader should commit now, without Receivers. A show ends after window without input.
// That time counts only in this term, while an origin of the stream's shard reports, and while its gateway is not cut
// off: silence is not an end.
//
// The caller must not hold Tracker.Lock, and calls must not overlap.
func (t *Tracker) PlanShows(
	replicated *state.State, window, now time.Duration, wallTime time.Time,
) (update state.ShowUpdate) {
	t.Lock.Lock()
	reports := t.copyOriginReports(replicated, now)
	gateways := t.copyCutGateways(now)
	hasAuthority, isUpgraded := t.CheckAuthority(replicated) == nil, replicated.IsUpgraded()
	update.EndsAdoption = replicated.IsAdopting && hasAuthority && reports.isComplete
	t.Lock.Unlock()
	if !hasAuthority {
		return update
	}
	candidates := reports.mergeInputs(t.listShowCandidates(replicated, reports.inputs))
	cutContacts := gateways.findLastContacts()
	timers := make(map[string]showTimer, len(t.showTimers))
	update.Adopted = map[string]uint32{}
	inputlessShows, recordings := map[int][]string{}, reports.mergeRecordings()
	for name, input := range scan.Locking(t.Lock, maps.All(candidates)) {
		stream, isKnown := replicated.Streams[name]
		isAdopted := isUpgraded && input.epoch > stream.Epoch
		if !isKnown && !isAdopted {
			continue
		}
		if !isUpgraded {
			input.storedShow = 0
		}
		situation := showSituation{
			inputReport: input, stream: stream, terminatedEpoch: replicated.Terminated[name].Epoch,
			isWarm:       now >= warmUpDuration,
			isShardHeard: input.isLive || reports.isShardHeard[replicated.FindStreamShard(name)],
		}
		situation.isSlow = t.streams.Get(name).SlowCount > 0
		situation.show, situation.isOpen = replicated.Shows[name]
		situation.mayAdopt = stream.Show == 0 || (input.wasOpen || input.earlierShow != 0) && hasOnlyNewGrants(replicated, name)
		// A hall that returns from a pause still reports the input that it had before.
		if input.isLive && !input.isCurrent {
			isRecoveryInDoubt := situation.show.IsInterrupted && reports.isShardCurrent[replicated.FindStreamShard(name)]
			situation.isLive = situation.isOpen && !isRecoveryInDoubt
		}
		if situation.isOpen && !input.isLive {
			shard := replicated.FindStreamShard(name)
			inputlessShows[shard] = append(inputlessShows[shard], name)
			timer := t.showTimers[name]
			if !situation.isShardHeard || timer.grantedEpoch != stream.Epoch {
				timer = showTimer{activeAt: now, lostAt: now, grantedEpoch: stream.Epoch}
			}
			heardAt, isCut := cutContacts[name]
			if isCut && timer.lostAt-heardAt < cutDetectionDelay || gateways[cmp.Or(input.cutGateway, situation.show.CutGateway)] != nil {
				timer.activeAt = now
			}
			situation.isExpired, timers[name] = now-timer.activeAt >= window+reportDelay, timer
		}
		change := situation.findChange()
		if change.Type == state.EventUnhealthy && replicated.HasVersion(state.Version3) {
			change.CutGateway = input.cutGateway
		}
		if change.Reason == state.ReasonPublisher && replicated.HasVersion(state.Version4) {
			change.MissingCount = recordings[name][change.Show].countMissing()
		}
		if isAdopted {
			update.Adopted[name] = input.epoch
		} else if used := max(input.epoch, input.endedEpoch); used > stream.GetLatestEpoch() && used <= stream.Epoch {
			update.Adopted[name] = used
		}
		if change.Type != "" {
			change.Stream, change.Time = name, wallTime
			update.Changes = append(update.Changes, change)
		}
		_, hasAdoption := update.Adopted[name]
		dependsOnTime := situation.isOpen && !input.isLive || situation.show.IsInterrupted && !input.isCurrent
		if change.Type != "" || hasAdoption || dependsOnTime || situation.isSlow {
			t.showScan.unsettled = append(t.showScan.unsettled, name)
		}
	}
	for name, byShow := range scan.Locking(t.Lock, maps.All(recordings)) {
		if replicated.HasVersion(state.Version4) {
			update.Changes = append(update.Changes, planRecordingUpdates(replicated, name, byShow, now, wallTime)...)
		}
	}
	for _, names := range inputlessShows {
		slices.Sort(names)
	}
	t.Lock.Lock()
	t.showTimers, t.inputlessShows = timers, inputlessShows
	t.Lock.Unlock()
	slices.SortStableFunc(update.Changes, func(a, b state.ShowChange) int { return cmp.Compare(a.Stream, b.Stream) })
	return update
}

// showSituation is all that decides one stream's next event.
type showSituation struct {
	inputReport
	stream          state.Stream
	show            state.Show // if isOpen
	terminatedEpoch uint32     // by an operator
	// isWarm: every origin has had time to report to this leader.
	isOpen, isWarm, isShardHeard, isExpired bool
	isSlow                                  bool // its gateway receives less than real time
	// mayAdopt: this directory has had no show of the stream, so one of the previous directory may be missing its end.
	mayAdopt bool
}

// findChange returns the next change without its stream and time, or one without a type.
func (s showSituation) findChange() state.ShowChange {
	change := state.ShowChange{Event: s.findEvent(), GrantedEpoch: s.stream.Epoch}
	// A grant names the show that is open when it is issued, and its epoch can go on air after that show has timed out.
	if change.Type == state.EventStarted && change.Epoch == s.epoch && s.storedShow != 0 {
		change.Show, change.IsStoredShow = s.storedShow, true
	} else if change.Type == state.EventStarted && s.mayAdopt && change.Show == s.earlierShow {
		change.IsStoredShow = true
	}
	return change
}

func (s showSituation) findEvent() state.Event {
	id, endedEpoch := s.stream.Show, max(s.endedEpoch, s.terminatedEpoch)
	isOtherShowOnAir := s.storedShow != 0 && s.storedShow != id && s.epoch > s.show.Epoch
	makeEvent := func(eventType, reason string, epoch uint32) state.Event {
		if id == 0 { // the grant is from a release without shows, or from an earlier directory
			id = epoch
		}
		return state.Event{Type: eventType, Reason: reason, Show: id, Epoch: epoch}
	}
	switch {
	case !s.isOpen && s.mayAdopt && s.earlierShow != 0:
		return state.Event{Type: state.EventStarted, Reason: state.ReasonOpened, Show: s.earlierShow, Epoch: s.earlierEpoch}
	case !s.isOpen && id != 0 && s.endedEpoch >= id: // it began and ended between two reports
		return makeEvent(state.EventStarted, state.ReasonOpened, s.endedEpoch)
	case !s.isOpen && s.epoch > endedEpoch && (s.isLive || s.epoch >= id), !s.isOpen && s.wasOpen && s.mayAdopt:
		return makeEvent(state.EventStarted, state.ReasonOpened, s.epoch)
	case !s.isOpen:
	case endedEpoch >= s.show.Epoch && endedEpoch == s.terminatedEpoch:
		return makeEvent(state.EventEnded, state.ReasonOperator, endedEpoch)
	case endedEpoch >= s.show.Epoch:
		return makeEvent(state.EventEnded, state.ReasonPublisher, endedEpoch)
	case s.isLive && isOtherShowOnAir:
		return makeEvent(state.EventEnded, state.ReasonPublisher, s.show.Epoch)
	case s.isLive && s.isSlow && !s.show.IsInterrupted:
		return makeEvent(state.EventUnhealthy, state.ReasonInputSlow, max(s.epoch, s.show.Epoch))
	case s.isLive && s.isSlow:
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
