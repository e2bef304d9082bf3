package deterministic

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/lab/deterministic/model"
	"github.com/vokalo-live/vokalo/internal/lab/recording"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/scenario/demand"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/segment"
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

	// The rest describes the running session; machine is nil between sessions.
	recording.Viewer
	machine     *playback.Machine
	session     demand.Viewer
	connections []*viewerConnection
	rendition   int
	wasRefused  bool
	// isMoved: the viewer has left a relay outside the site since its admission.
	isMoved bool
	relay   *node // of the latest accept
	// servedAt is the admission, or the latest segment that was on time. isQueued holds from a hinted refusal to an accept.
	servedAt time.Duration
	isQueued bool
}

// viewerConnection is a socket, and the exchange that uses it. exchange is nil while the socket is kept alive.
type viewerConnection struct {
	viewer     *viewer
	socket     *model.Socket
	relay      string
	exchange   *playback.Connection
	isReusable bool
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
	v.host.Ingress.Rate = factor * linkXBitrate * float64(v.sim.scenario.GetSegmentBytes(int(v.planned.Rendition)))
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
	if session.Player.IsHLS() {
		session.Player = scenario.PlayerSegments // it takes the same capacity
	}
	stream := sim.demand.Broadcasters[session.Channel].Name
	v.session, v.wasRefused, v.isQueued, v.process = session, false, false, v.host.Start()
	v.Viewer = recording.Viewer{Environment: sim, Scenario: s, StreamHash: topology.HashString(stream), Record: sim.recorder.NewViewer(now, verify.ViewerInfo{
		ID: session.ID, Stream: stream, AcceptLower: session.AcceptLower, Player: session.Player,
		Region: int(session.Region), Rendition: int(session.Rendition), Class: int(session.Class),
	})}
	config := playback.Config{Entries: sim.listEntries(session.Entries), Seed: sim.Random.Uint64(), Request: wire.WatchRequest{
		Stream: stream, Rendition: s.Renditions[session.Rendition].Name,
		AcceptLower: session.AcceptLower, Pinned: s.Viewers.PinToEntry, Parts: session.Player == scenario.PlayerParts,
	}}
	if session.IgnoreHint {
		config.RetryInterval = scenario.Seconds(s.Viewers.IgnoreHint.RetryS)
	}
	v.machine, v.process.AfterEvent = playback.NewMachine(config, v, v), v.finishEvent
	v.timer = v.process.NewTimer(func() { v.machine.Advance(sim.Now()) })
	v.scheduleBehavior()
	v.trace("session started stream=%s rendition=%d class=%s parts=%v", stream, session.Rendition, v.getClass().Name, config.Request.Parts)
	v.machine.Advance(now)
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
		v.timer.Set(v.machine.GetDeadline())
	}
}

// endSession records departure, and starts the next session at restartAt unless the viewer has left by then.
func (v *viewer) endSession(departure time.Duration, isUnclean bool, restartAt time.Duration) {
	v.Record.Finish(departure)
	if v.wasRefused && !v.IsAdmitted {
		v.sim.statistics.recordWait(departure-v.session.Arrival, false)
	}
	v.trace("session ended")
	v.process.Kill(isUnclean)
	v.machine, v.connections, v.Viewer = nil, nil, recording.Viewer{}
	v.sim.Schedule(restartAt, v.startSession)
}

// Open implements playback.Driver.
func (v *viewer) Open(exchange *playback.Connection) {
	v.sim.statistics.RequestCount++
	var c *viewerConnection
	for _, idle := range v.connections {
		if idle.exchange == nil && idle.relay == exchange.Relay {
			c = idle
		}
	}
	if c == nil {
		c = &viewerConnection{viewer: v, relay: exchange.Relay}
		c.socket, v.connections = v.dialRelay(exchange.Relay, c), append(v.connections, c)
	}
	c.exchange, c.isReusable, exchange.Handle = exchange, false, c
	v.sendRequest(c.socket, exchange.Relay, exchange.Target, nil)
}

// Close implements playback.Driver. It keeps one refused connection for the next attempt.
func (v *viewer) Close(exchange *playback.Connection) {
	c := exchange.Handle.(*viewerConnection)
	if c.isReusable {
		v.closeIdleConnections()
		c.exchange = nil
	} else {
		c.close()
	}
}

// SetReading implements playback.Driver.
func (v *viewer) SetReading(exchange *playback.Connection, isReading bool) {
	exchange.Handle.(*viewerConnection).socket.SetReading(isReading)
}

func (v *viewer) closeIdleConnections() {
	for index := len(v.connections) - 1; index >= 0; index-- {
		if c := v.connections[index]; c.exchange == nil {
			c.close()
		}
	}
}

func (c *viewerConnection) close() {
	c.socket.Close()
	c.viewer.connections = removeItem(c.viewer.connections, c)
}

func (c *viewerConnection) Receive(message model.Message) {
	machine, now := c.viewer.machine, c.viewer.sim.Now()
	if response, isResponse := message.Value.(*race.Response); isResponse {
		c.isReusable = response.IsKeptAlive
		machine.HandleResponse(now, c.exchange, *response)
	} else {
		machine.HandleData(now, c.exchange, message.Data)
	}
}

func (c *viewerConnection) HandleClose(err error) {
	if c.exchange == nil {
		c.close()
	} else {
		c.viewer.machine.HandleFailure(c.viewer.sim.Now(), c.exchange, err)
	}
}

func (v *viewer) OnAccept(relay string, session *wire.Session) {
	v.trace("accepted relay=%s rendition=%d", relay, session.Rendition)
	if v.wasRefused && !v.IsAdmitted {
		v.sim.statistics.recordWait(v.sim.Now()-v.session.Arrival, true)
	}
	if !v.IsAdmitted {
		v.sim.invariants.recordNewcomer(v.sim.Now(), v.sim.scenario.GetSegmentBytes(session.Rendition))
	} else if v.machine.GetRelay() != "" {
		v.sim.statistics.ViewerHandoffCount++
	}
	if !v.IsAdmitted || v.isQueued {
		v.servedAt = v.sim.Now()
	}
	v.isMoved = v.IsAdmitted && (v.isMoved || !v.relay.tier.IsInSite())
	v.relay = v.sim.nodesByName[relay]
	v.rendition, v.isQueued = session.Rendition, false
	v.closeIdleConnections()
	v.Viewer.OnAccept(relay, session)
}

func (v *viewer) OnRefusal(relay string, refusal *wire.Refusal) {
	v.wasRefused = true
	if v.IsAdmitted {
		v.trace("resume refused relay=%s refusal=%q hint_ms=%d", relay, refusal.Error(), refusal.RetryAfterMillis)
	}
	v.Viewer.OnRefusal(relay, refusal)
}

func (v *viewer) OnWait(delay time.Duration, relay string, refusal *wire.Refusal, cause error) {
	v.isQueued = v.isQueued || refusal != nil && refusal.Code == wire.CodeQueued
	if v.IsAdmitted {
		v.trace("no relay accepted delay=%v cause=%v", delay, cause)
	}
	v.Viewer.OnWait(delay, relay, refusal, cause)
}

func (v *viewer) OnSegment(header *segment.Segment, size int) {
	v.rendition = int(header.Rendition)
	if v.isMoved {
		v.sim.recordRecovery(v.sim.nodesByName[v.machine.GetRelay()].host, v.host, size)
	}
	if age := v.sim.Now() - v.sim.ConvertWallTime(header.CaptureTime); age <= verify.DeliveryDeadline {
		v.servedAt = v.sim.Now()
	} else {
		v.trace("late segment sequence=%v age=%v", header.Sequence, age)
	}
	v.Viewer.OnSegment(header, size)
}

func (v *viewer) OnGap(gap segment.Gap) {
	v.trace("gap first=%v last=%v reason=%v", gap.First, gap.Last, gap.Reason)
	v.Viewer.OnGap(gap)
}

func (v *viewer) OnHandoffDeclined() {
	v.trace("handoff declined")
	v.Viewer.OnHandoffDeclined()
}

func (v *viewer) OnDisconnect(cause error) {
	v.trace("disconnected cause=%v", cause)
	v.Viewer.OnDisconnect(cause)
}
