package load

import (
	"crypto/tls"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/lab/recording"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/lab/useragent"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// resolveInterval is how often a long-tail viewer looks for a channel while none is on air.
	resolveInterval = 200 * time.Millisecond
	// rejoinDelay is how long a viewer whose broadcast ended early waits to join again.
	rejoinDelay = time.Second
	// nominalLinkXBitrate is the link that a throttle divides when the class sets none.
	nominalLinkXBitrate = 4
)

// viewer is one planned viewer. It runs one session, or several in turn if its
// channel leaves early or a fault kills it. It belongs to its loop's goroutine.
type viewer struct {
	loop    *loop
	planned *demand.Viewer
	// index is the position in loop.viewers.
	index int
	// timerSlot is the number of its slot in loop.timers, or noSlot.
	timerSlot int64
	// startAt is the start of the next session, while player is nil.
	startAt time.Duration
	faults  activeFaults

	// The fields below describe the running session.
	player    useragent.Player
	agent     *useragent.Agent
	recording recording.Viewer
	// tlsConfig holds the TLS sessions, and is nil for plaintext.
	tlsConfig *tls.Config
	// now is the time of the event being handled.
	now     time.Duration
	channel int32
	sockets []*socket
	link    tokenBucket
	// A suspended viewer neither reads nor acts until resumeAt. After that, its
	// player does not advance before the loop's next poll.
	isSuspended                                bool
	departure, giveUpAt, nextStallAt, resumeAt time.Duration
}

// handleReady serves one of the viewer's sockets.
func (v *viewer) handleReady(ready *socket, isHungUp bool) {
	// Whatever arrives after the departure is not for this viewer.
	if now := v.loop.getNow(); now < v.departure {
		v.now = now
		ready.handleReady(now, isHungUp)
		v.finishEvent(now)
	}
}

// handleTimer acts on the deadlines up to pollAt, and sets the next timer.
func (v *viewer) handleTimer(pollAt time.Duration) {
	now := v.loop.getNow()
	v.now = now
	if v.player != nil && v.departure <= pollAt {
		v.endSession(v.departure, v.planned.UncleanExit)
		v.startAt = v.departure
	} else if v.player != nil && v.getGiveUpTime() <= pollAt {
		v.endSession(v.departure, false)
		v.startAt = v.departure
	}
	if v.player == nil && v.planned.Departure <= now {
		v.loop.removeViewer(v)
		return
	}
	if v.player == nil && v.startAt <= pollAt {
		v.startSession(now)
	} else if v.player != nil {
		v.advanceSession(pollAt, now)
	}
	v.loop.timers.setTimer(v, v.getDeadline())
}

func (v *viewer) advanceSession(pollAt, now time.Duration) {
	if v.nextStallAt <= pollAt {
		stalls := v.getClass().Stalls
		if v.recording.IsAdmitted {
			v.suspend(v.nextStallAt + scenario.Seconds(stalls.ForS))
		}
		v.nextStallAt += scenario.Seconds(stalls.EveryS)
	}
	switch {
	case pollAt < v.resumeAt:
	case v.isSuspended:
		v.resumeAt = now
		v.setSuspended(false)
	case v.player.GetDeadline() <= pollAt:
		v.player.Advance(now)
		v.finishEvent(now)
	}
}

// finishEvent follows every call to the player.
func (v *viewer) finishEvent(now time.Duration) {
	if v.recording.HasEnded {
		v.endSession(now, false)
		v.startAt = now + rejoinDelay
	}
	v.loop.timers.setTimer(v, v.getDeadline())
}

func (v *viewer) getDeadline() time.Duration {
	if v.player == nil {
		return min(v.startAt, v.planned.Departure)
	}
	deadline := v.resumeAt
	if !v.isSuspended {
		deadline = max(deadline, v.player.GetDeadline())
	}
	return min(deadline, v.departure, v.getGiveUpTime(), v.nextStallAt)
}

func (v *viewer) getGiveUpTime() time.Duration {
	if v.recording.IsAdmitted {
		return playback.Never
	}
	return v.giveUpAt
}

func (v *viewer) getClass() *scenario.Class {
	return &v.loop.scenario.Viewers.Classes[v.planned.Class]
}

func (v *viewer) startSession(now time.Duration) {
	w := v.loop.worker
	session, isResolved := w.plan.Resolve(*v.planned, now, w.isOnAir)
	if !isResolved || session.Departure <= now {
		v.startAt = now + resolveInterval
		return
	}
	stream, seed := w.plan.Broadcasters[session.Channel].Name, topology.MixHash(uint64(w.scenario.Seed)^topology.MixHash(uint64(session.ID)))
	v.channel, v.departure = session.Channel, session.Departure
	v.isSuspended, v.resumeAt, v.giveUpAt, v.nextStallAt = false, 0, playback.Never, playback.Never
	if session.GiveUpAfter > 0 {
		v.giveUpAt = now + session.GiveUpAfter
	}
	if stalls := v.getClass().Stalls; stalls != nil {
		v.nextStallAt = now + time.Duration(seed%uint64(scenario.Seconds(stalls.EveryS)))
	}
	v.now = now
	v.recording = recording.Viewer{Environment: v, Scenario: w.scenario, StreamHash: topology.HashString(stream)}
	if w.scenario.Topology.TLS != nil {
		v.tlsConfig = newTLSConfig()
	}
	v.recording.Record = w.recorder.NewViewer(now, recording.DescribeSession(w.plan, session))
	config := playback.Config{Entries: w.listEntries(session.Entries), Seed: seed, Request: wire.WatchRequest{
		Stream: stream, Rendition: w.scenario.Renditions[session.Rendition].Name,
		AcceptLower: session.AcceptLower, Pinned: w.scenario.Viewers.PinToEntry, Parts: session.Player == scenario.PlayerParts,
	}}
	config.Discovered = func() []string { return w.listBackupEntries(session.Entries) }
	if session.IgnoreHint {
		config.RetryInterval = scenario.Seconds(w.scenario.Viewers.IgnoreHint.RetryS)
	}
	v.agent = &useragent.Agent{Environment: v, UsesTLS: v.tlsConfig != nil, OffersHTTP2: w.scenario.UsesHTTP2()}
	v.agent.HeadCache = &v.loop.headCache
	v.agent.Adaptation = v.recording.NewAdaptation(session)
	if session.Player.IsHLS() {
		hlsConfig, err := recording.NewHLSConfig(config, session.Player, &v.loop.playlistDecoder)
		w.recordError(err)
		v.player = v.agent.NewHLSPlayer(hlsConfig, &recording.HLSObserver{Viewer: &v.recording})
	} else {
		v.player = v.agent.NewNativePlayer(config, &v.recording)
	}
	v.applyFaults()
	v.player.Advance(now)
}

// endSession records the departure, if a session is running, and closes its sockets.
func (v *viewer) endSession(departure time.Duration, isUnclean bool) {
	if v.player == nil {
		return
	}
	v.recording.Record.Finish(departure)
	for _, open := range v.sockets {
		if isUnclean && open.connection.IsStreaming() {
			open.setDropping(true)
		}
	}
	stopped := v.player
	v.player = nil
	v.agent.Stop(stopped)
	v.recording, v.agent, v.tlsConfig = recording.Viewer{}, nil, nil
}

// suspend stops the viewer's reading and its protocol timers until the given instant.
func (v *viewer) suspend(until time.Duration) {
	v.resumeAt = max(v.resumeAt, until)
	v.setSuspended(true)
}

func (v *viewer) setSuspended(isSuspended bool) {
	v.isSuspended = isSuspended
	for _, open := range v.sockets {
		open.updateInterest()
	}
}

// applyFaults makes the running session obey v.faults.
func (v *viewer) applyFaults() {
	if v.player == nil {
		return
	}
	linkXBitrate := v.getClass().LinkXBitrate
	factor := v.faults.getThrottleFactor()
	if linkXBitrate == 0 && factor < 1 {
		linkXBitrate = nominalLinkXBitrate
	}
	v.link.rate = factor * linkXBitrate * float64(v.loop.scenario.GetSegmentBytes(int(v.planned.Rendition)))
	if end := v.faults.getPauseEnd(); end > 0 {
		v.suspend(end)
	}
	for _, open := range v.sockets {
		open.setDropping(v.isPartitionedFrom(open.connection.Relay))
	}
}

// isPartitionedFrom ignores the direction: without acknowledgments, data stops too.
func (v *viewer) isPartitionedFrom(relayURL string) bool {
	return v.faults.isPartitionedFrom(getAddress(relayURL), scenario.DirectionBoth)
}

// startFault applies a fault that has just fired, if the viewer has a session.
func (v *viewer) startFault(fault *activeFault) {
	if v.player == nil {
		return
	}
	now := v.loop.getNow()
	v.recording.Record.MarkTargeted(now, fault.index, fault.repetitionIndex)
	if fault.Action == scenario.ActionKill {
		v.endSession(now, false)
		v.startAt = fault.end
	} else {
		v.faults = append(v.faults, fault)
		v.applyFaults()
	}
	v.finishEvent(now)
}

func (v *viewer) endFault(fault *activeFault) {
	v.faults = v.faults.remove(fault)
	v.applyFaults()
}

// GetNow implements recording.Environment and useragent.Environment.
func (v *viewer) GetNow() time.Duration { return v.now }

// ConvertWallTime implements recording.Environment.
func (v *viewer) ConvertWallTime(wallTime time.Time) time.Duration {
	return v.loop.convertWallTime(wallTime)
}

// IdentifyRelay implements recording.Environment.
func (v *viewer) IdentifyRelay(url string) string { return getAddress(url) }
