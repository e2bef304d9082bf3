package deterministic

import (
	"net/url"
	"path"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/clientcore/playback"
	"github.com/vokalo-live/vokalo/internal/lab/hlsplayer"
	"github.com/vokalo-live/vokalo/internal/lab/recording"
	"github.com/vokalo-live/vokalo/internal/lab/useragent"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (v *viewer) newPlayer(config playback.Config) useragent.Player {
	if !v.session.Player.IsHLS() {
		return v.agent.NewNativePlayer(config, v)
	}
	hlsConfig, err := recording.NewHLSConfig(config, v.session.Player, &v.sim.playlistDecoder)
	if err != nil {
		panic(err) // the simulator names the relays
	}
	return v.agent.NewHLSPlayer(hlsConfig, &hlsObserver{recording.HLSObserver{Viewer: &v.Viewer}, v})
}

// noteAccept and noteSegment keep the evidence for the statistics and the invariants, of every kind of player.
func (v *viewer) noteAccept(relay string, rendition int, isHandoff bool) {
	sim := v.sim
	v.trace("accepted relay=%s rendition=%d", relay, rendition)
	if v.wasRefused && !v.IsAdmitted {
		sim.statistics.recordWait(sim.Now()-v.session.Arrival, true)
	}
	if !v.IsAdmitted {
		sim.invariants.recordNewcomer(sim.Now(), sim.scenario.GetSegmentBytes(rendition))
		sim.invariants.displacedOrder.recordAdmission(sim.Now(), v)
	} else if isHandoff {
		sim.statistics.ViewerHandoffCount++
	}
	if !v.IsAdmitted || v.isQueued {
		v.servedAt = sim.Now()
	}
	v.isMoved = v.IsAdmitted && (v.isMoved || !v.relay.tier.IsInSite())
	v.relay, v.service = sim.nodesByName[relay], service{}
	v.rendition, v.isQueued, v.isResuming = rendition, false, false
}

func (v *viewer) noteSegment(source *node, sequence segment.Sequence, rendition, size int, capturedAt time.Time) {
	sim := v.sim
	v.rendition, v.partRendition = rendition, 0
	if v.isMoved {
		sim.recordRecovery(recoverySiteViewer, v.relay.host, v.host, size)
	}
	if age := sim.Now() - sim.ConvertWallTime(capturedAt); age > verify.DeliveryDeadline {
		v.trace("late segment sequence=%v age=%v", sequence, age)
		return
	}
	v.servedAt = sim.Now()
	v.service.extend(sim.Now(), source.relay, float64(budget.GetWireSize(size)))
}

func (v *viewer) OnAccept(relay string, session *wire.Session) {
	// A relay that does not know the ladder of the ticket's epoch gives the requested rendition.
	if v.IsAdmitted && v.isResuming && !v.isQueued && session.Broadcast.Epoch == v.grantedEpoch {
		v.checkFailover(relay, session.Rendition)
	}
	v.noteAccept(relay, session.Rendition, v.player.GetRelay() != "")
	v.OnSession(session)
	v.Viewer.OnAccept(relay, session)
}

func (v *viewer) OnSession(session *wire.Session) {
	v.grantedRendition, v.grantedEpoch = session.Rendition, session.Broadcast.Epoch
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
	v.noteSegment(v.relay, header.Sequence, int(header.Rendition), size, header.CaptureTime)
	v.Viewer.OnSegment(header, size)
}

// OnPart notes the rendition, since an upgrade can take effect with a segment that is never completed.
func (v *viewer) OnPart(header *segment.Part, size int) {
	v.rendition, v.partRendition = int(header.Rendition), int(header.Rendition)
	v.Viewer.OnPart(header, size)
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
	v.isResuming = true
	v.Viewer.OnDisconnect(cause)
}

// hlsObserver is the hlsplayer.Observer of a viewer.
type hlsObserver struct {
	recording.HLSObserver
	viewer *viewer
}

// OnAccept takes a newcomer's rendition to be the lowest, since a playlist does not state it.
func (o *hlsObserver) OnAccept(relay string) {
	v, rendition := o.viewer, 0
	if v.IsAdmitted {
		rendition = v.rendition
	}
	v.noteAccept(relay, rendition, !v.isResuming)
	o.HLSObserver.OnAccept(relay)
}

func (o *hlsObserver) OnDependencies(relays []string) {
	o.viewer.trace("depends on relays=%v", relays)
	o.HLSObserver.OnDependencies(relays)
}

func (o *hlsObserver) OnRefusal(relay string, hasHint bool) {
	v := o.viewer
	v.wasRefused, v.isQueued = true, hasHint
	if v.IsAdmitted {
		v.trace("refused relay=%s", relay)
	}
	o.HLSObserver.OnRefusal(relay, hasHint)
}

func (o *hlsObserver) OnMedia(media hlsplayer.Media) {
	v, s := o.viewer, o.viewer.sim.scenario
	for rendition := range s.Renditions {
		if media.IsLast && media.Size == s.GetSegmentBytes(rendition) {
			source := v.sim.nodesByName[hlsplayer.GetRelay(media.Source)]
			v.noteSegment(source, segment.Sequence(media.Sequence), rendition, media.Size, media.CapturedAt)
		}
	}
	o.HLSObserver.OnMedia(media)
}

func (o *hlsObserver) OnDisconnect() {
	o.viewer.trace("left its variant")
	o.viewer.isResuming = true
	o.HLSObserver.OnDisconnect()
}

func (o *hlsObserver) OnError(address *url.URL, status int) {
	o.viewer.trace("request failed relay=%s name=%s query=%s status=%d",
		address.Host, path.Base(address.Path), address.RawQuery, status)
}

func (o *hlsObserver) OnEnd(cause string) {
	o.viewer.trace("playback ended cause=%q", cause)
	o.HLSObserver.OnEnd(cause)
}
