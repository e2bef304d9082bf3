package deterministic

import (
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
	// nominalLinkXBitrate is the link that a throttle divides when the class sets none.
	nominalLinkXBitrate = 4
	// receiveBufferSegments of the highest rendition fit in a viewer's socket.
	receiveBufferSegments = 3
)

// viewer is one planned viewer. It runs one session, or several in turn if its channel leaves early or a fault kills it.
type viewer struct {
	client
	planned *demand.Viewer
	index   int // in simulation.viewers

	// The rest describes the running session; player is nil between sessions.
	recording.Viewer
	player  useragent.Player
	agent   *useragent.Agent
	session demand.Viewer
	sockets []*viewerSocket
	service service
	// rendition is that of the latest segment, and grantedRendition that of a native viewer's latest session record.
	rendition, grantedRendition int
	grantedEpoch                uint32 // of that record
	highestRendition            int    // at any sample of the statistics
	// partRendition is that of the segment that the viewer has in part, or 0. A lowered viewer first finishes it.
	partRendition int
	wasRefused    bool
	// isResuming holds from the loss of a connection to the next accept.
	isResuming bool
	// isMoved: the viewer has left a relay outside the site since its admission.
	isMoved bool
	relay   *node // of the latest accept
	// servedAt is the admission, or the latest segment that was on time. isQueued holds from a hinted refusal to an accept.
	servedAt time.Duration
	isQueued bool
}

// scheduleViewer schedules the planned viewer at index, whose arrival schedules the next.
func (sim *simulation) scheduleViewer(index int) {
	if index == len(sim.demand.Viewers) {
		return
	}
	planned := &sim.demand.Viewers[index]
	sim.Schedule(planned.Arrival, func() {
		v := &viewer{planned: planned, index: len(sim.viewers)}
		sim.initializeClient(&v.client, scenario.TierViewer, planned.ID, int(planned.Region))
		v.host.ReceiveBufferSize = receiveBufferSegments * sim.scenario.GetSegmentBytes(len(sim.scenario.Renditions)-1)
		v.applyPath(int(planned.PathClass))
		v.applyEffects()
		sim.viewers = append(sim.viewers, v)
		v.startSession()
		sim.scheduleViewer(index + 1)
	})
}

func (v *viewer) getClass() *scenario.Class { return &v.sim.scenario.Viewers.Classes[v.planned.Class] }

func (v *viewer) applyEffects() {
	linkXBitrate, factor := v.getClass().LinkXBitrate, v.effects.getThrottleFactor(scenario.DirectionBoth)
	if linkXBitrate == 0 && factor < 1 {
		linkXBitrate = nominalLinkXBitrate
	}
	mediaRate := float64(v.sim.scenario.GetSegmentBytes(int(v.planned.Rendition)))
	v.host.Ingress.Rate = v.limitRate(factor * linkXBitrate * mediaRate)
}

func (v *viewer) startSession() {
	sim, s, now := v.sim, v.sim.scenario, v.sim.Now()
	if now >= v.planned.Departure {
		last := sim.viewers[len(sim.viewers)-1]
		sim.viewers[v.index], last.index, sim.viewers = last, v.index, sim.viewers[:len(sim.viewers)-1]
		return
	}
	session, isResolved := sim.demand.Resolve(*v.planned, now, func(id int) bool { return sim.isOnAir[id] })
	if !isResolved || session.Departure <= now {
		sim.Schedule(now+resolveInterval, v.startSession)
		return
	}
	// An HLS player that reads too slowly falls off its playlist, which the judge counts as a dropped session.
	if class := v.getClass(); session.Player.IsHLS() && (class.Exempt || class.Stalls != nil) {
		session.Player = scenario.PlayerSegments
	}
	stream := sim.demand.Broadcasters[session.Channel].Name
	v.session, v.wasRefused, v.isQueued, v.process = session, false, false, v.host.Start()
	v.Viewer = recording.Viewer{Environment: sim, Scenario: s, StreamHash: topology.HashString(stream)}
	v.Record = sim.recorder.NewViewer(now, recording.DescribeSession(sim.demand, session))
	config := playback.Config{Entries: sim.listEntries(session.Entries), Seed: sim.Random.Uint64(), Request: wire.WatchRequest{
		Stream: stream, Rendition: s.Renditions[session.Rendition].Name,
		AcceptLower: session.AcceptLower, Pinned: s.Viewers.PinToEntry, Parts: session.Player == scenario.PlayerParts,
	}}
	config.Discovered = sim.listBackupEntries(session.Entries)
	if session.IgnoreHint {
		config.RetryInterval = scenario.Seconds(s.Viewers.IgnoreHint.RetryS)
	}
	v.agent = &useragent.Agent{Environment: v, UsesTLS: s.Topology.TLS != nil, OffersHTTP2: s.UsesHTTP2()}
	v.agent.Adaptation = v.NewAdaptation(session)
	v.player, v.process.AfterEvent = v.newPlayer(config), v.finishEvent
	v.timer = v.process.NewTimer(func() { v.player.Advance(sim.Now()) })
	v.scheduleBehavior()
	v.trace("session started stream=%s rendition=%d class=%s player=%d", stream, session.Rendition, v.getClass().Name, session.Player)
	v.player.Advance(now)
	v.finishEvent()
}

// scheduleBehavior schedules the session's departure, its giving up and its stalls.
func (v *viewer) scheduleBehavior() {
	sim, process, departure := v.sim, v.process, v.session.Departure
	sim.Schedule(departure, func() {
		if process.IsRunning() {
			v.endSession(departure, v.planned.UncleanExit, departure)
		}
	})
	if v.session.GiveUpAfter > 0 {
		process.After(v.session.GiveUpAfter, func() {
			if !v.IsAdmitted {
				v.endSession(departure, false, departure)
			}
		})
	}
	if stalls := v.getClass().Stalls; stalls != nil {
		process.Every(scenario.Seconds(stalls.EveryS), func() {
			if v.IsAdmitted {
				process.Pause()
				sim.Schedule(sim.Now()+scenario.Seconds(stalls.ForS), process.Resume)
			}
		})
	}
}

func (v *viewer) finishEvent() {
	if now := v.sim.Now(); v.HasEnded {
		v.endSession(now, false, now+rejoinDelay)
	} else {
		v.timer.Set(v.player.GetDeadline())
	}
}

// endSession records departure, and starts the next session at restartAt unless the viewer has left by then.
func (v *viewer) endSession(departure time.Duration, isUnclean bool, restartAt time.Duration) {
	v.Record.Finish(departure)
	if v.wasRefused && !v.IsAdmitted {
		v.sim.statistics.recordWait(departure-v.session.Arrival, false)
	}
	v.trace("session ended")
	if !isUnclean {
		v.agent.Stop(v.player)
	}
	v.process.Kill(isUnclean)
	v.player, v.agent, v.sockets = nil, nil, nil
	v.Viewer, v.service = recording.Viewer{}, service{}
	v.highestRendition, v.partRendition = 0, 0
	v.sim.Schedule(restartAt, v.startSession)
}
