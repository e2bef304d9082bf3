package publishing

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/vokalo-live/vokalo/internal/clientcore/race"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Show is one broadcaster's consecutive epochs, each a Machine. Its ladder changes between two segments; see
// ladder.go. Its methods are those of Machine. It is not safe for concurrent use.
type Show struct {
	config   Config // Request.Broadcast has the renditions of the chunks that Write takes
	driver   Driver
	observer ShowObserver
	random   rand.PCG

	current   *epoch   // takes the chunks
	previous  *epoch   // waits for its last acknowledgements; current sends no chunk meanwhile
	next      *epoch   // is being attached, or waits for the switch
	backfills []*epoch // have left the air, oldest first; in phaseOffAir, current may be among them
	// isAutomatic: next has more or fewer renditions of config's ladder, and Write switches to it by itself.
	isAutomatic bool
	uplink      uplinkState
	switchedAt  time.Duration

	announcesKeyframes bool // some chunk had BeforeKeyframe
	isTokenRefused     bool // so no further grant can be had

	phase           showPhase
	isStoring       bool          // in phaseOffAir, current still takes chunks; see Config.StoresAfterTakeover
	refusal         *wire.Refusal // that has caused phaseOffAir, or nil
	leftAt, endedAt time.Duration // when phaseOnAir ended, and when phaseEnded began
}

// NewShow returns a show that makes its first attempt in the first Advance. If config.Request.Ladder.AcceptLower is set and the
// cluster is short of capacity, it sends only the lowest rendition until the cluster offers an upgrade. It then also
// drops its highest renditions while the uplink does not carry them.
func NewShow(config Config, driver Driver, observer ShowObserver) *Show {
	s := &Show{config: config, driver: driver, observer: observer}
	s.config.Request.AcceptsRange = true
	s.random.Seed(config.Seed, 1)
	renditions, terms := config.Request.Broadcast.Renditions, config.Request.Ladder
	s.current = s.newEpoch(renditions, wire.LadderTerms{AcceptLower: terms.AcceptLower && len(renditions) > 1, Continues: terms.Continues}, "")
	return s
}

// newEpoch tries preferredRelay first, unless it is "".
func (s *Show) newEpoch(renditions []segment.Rendition, terms wire.LadderTerms, preferredRelay string) *epoch {
	config := s.config
	config.Request.Broadcast.Renditions, config.Request.Ladder, config.Seed = renditions, terms, s.random.Uint64()
	e := &epoch{show: s}
	e.Machine = NewMachine(config, s.driver, e)
	e.uplink = &s.uplink
	if preferredRelay != "" {
		e.race.ScheduleRound(0, []string{preferredRelay}, config.Entries)
	}
	return e
}

// GetEpoch returns the epoch of the next chunk, or 0.
func (s *Show) GetEpoch() uint32 { return s.current.GetEpoch() }

// GetGrant returns the grant of the epoch of the next chunk, or "".
func (s *Show) GetGrant() string { return s.current.config.Request.Grant }

// GetFirstNumber is Machine.GetFirstNumber for the epoch of the next chunk.
func (s *Show) GetFirstNumber() uint64 { return s.current.GetFirstNumber() }

// GetFirstDiscontinuity is the same for wire.IngestSession.FirstDiscontinuity.
func (s *Show) GetFirstDiscontinuity() uint64 {
	if accepted := s.current.current; accepted != nil {
		return accepted.session.FirstDiscontinuity
	}
	return 0
}

// GetWarning returns wire.IngestSession.Warning of the latest acceptance. OnConnect may call it.
func (s *Show) GetWarning() string { return s.current.warning }

// GetRenditions returns those that the next chunk is sent in: all that Write takes, or the lowest ones.
func (s *Show) GetRenditions() []segment.Rendition { return s.current.getRenditions() }

// GetRelay is Machine.GetRelay.
func (s *Show) GetRelay() string { return s.current.GetRelay() }

// GetPosition is Machine.GetPosition.
func (s *Show) GetPosition() (segment.Sequence, time.Time) { return s.current.GetPosition() }

// CountUnacked is Machine.CountUnacked.
func (s *Show) CountUnacked() (count int) {
	for e := range s.listEpochs {
		count += e.CountUnacked()
	}
	return count
}

// countSendable counts the unacknowledged segments of the epochs that are not fenced.
func (s *Show) countSendable() int {
	if s.previous != nil {
		return s.previous.CountUnacked() + s.current.CountUnacked()
	}
	return s.current.CountUnacked()
}

func (s *Show) listEpochs(yield func(*epoch) bool) {
	for _, e := range [...]*epoch{s.previous, s.current, s.next} {
		isActive := s.phase != phaseOffAir || s.isStoring
		if e != nil && isActive && !yield(e) {
			return
		}
	}
	for _, e := range s.backfills {
		if !yield(e) {
			return
		}
	}
}

// GetDeadline is Machine.GetDeadline.
func (s *Show) GetDeadline() time.Duration {
	deadline := min(s.getHandoverDeadline(), s.getPhaseDeadline())
	if len(s.backfills) > 0 {
		deadline = min(deadline, s.getAckDeadline())
	}
	for e := range s.listEpochs {
		deadline = min(deadline, e.GetDeadline())
	}
	return deadline
}

// Advance is Machine.Advance.
func (s *Show) Advance(now time.Duration) {
	for e := range s.listEpochs {
		e.Advance(now)
	}
	s.applyTransitions(now)
}

// HandleFrame is Machine.HandleFrame.
func (s *Show) HandleFrame(now time.Duration, connection *Connection, frame wire.Frame) {
	if frame.Type == wire.TypeIngestUpgrade && connection == s.current.current && !connection.isClosed {
		s.startUpgrade(true)
	}
	connection.machine.HandleFrame(now, connection, frame)
	s.applyTransitions(now)
}

// HandleResponse is Machine.HandleResponse.
func (s *Show) HandleResponse(now time.Duration, connection *Connection, response race.Response) {
	isFirstGrant := response.Status == http.StatusOK && connection.machine == s.current.Machine && s.GetGrant() == ""
	if isFirstGrant && !connection.isClosed && !s.current.awaitsAnnouncement {
		s.chooseFirstLadder(now, connection)
	}
	connection.machine.HandleResponse(now, connection, response)
	s.applyTransitions(now)
}

// HandleFailure is Machine.HandleFailure.
func (s *Show) HandleFailure(now time.Duration, connection *Connection, cause error) {
	connection.machine.HandleFailure(now, connection, cause)
	s.applyTransitions(now)
}

// AppendOutput is Machine.AppendOutput.
func (s *Show) AppendOutput(now time.Duration, connection *Connection, output []byte) []byte {
	return connection.machine.AppendOutput(now, connection, output)
}

// applyTransitions acts on what the machines have reported, since their observers must not call them.
func (s *Show) applyTransitions(now time.Duration) {
	defer s.removeBackfills(now)
	defer s.paceBackfills()
	if s.phase == phaseOffAir {
		return
	}
	if now >= s.getHandoverDeadline() && s.current.state != stateFinished {
		s.finishHandover(now)
	}
	if now >= s.getPhaseDeadline() {
		s.advancePhase(now)
	}
	switch current := s.current; {
	case current.state == stateFinished:
		s.leaveAir(now)
		return
	case current.isRefused:
		// A hall that accepted has stored the epoch's renditions, so fewer need another grant.
		current.Stop()
		ladder := s.config.Request.Broadcast
		terms := wire.LadderTerms{FullBitrate: ladder.SumBitrates(), Continues: s.config.Request.Ladder.Continues}
		s.current = s.newEpoch(ladder.Renditions[:1], terms, current.refusingRelay)
		s.current.config.Request.Broadcast.Omitted = ladder.Renditions[1:]
	}
	s.reviewNextEpoch()
}

// Write is Machine.Write. chunk has a part for every rendition, whether or not it is sent. An automatic change of
// ladder takes effect after a chunk with BeforeKeyframe, so that GetPosition is exact; for a source that never sets
// that, before one with Keyframe.
func (s *Show) Write(now, captureEnd time.Duration, chunk segment.Chunk) error {
	if chunk.Keyframe && !s.announcesKeyframes && s.current.anchor.Index > 0 {
		s.switchIfReady(now)
	}
	if count := len(s.config.Request.Broadcast.Renditions); len(chunk.Parts) != count {
		return fmt.Errorf("chunk has %d parts, expected one for each of %d renditions", len(chunk.Parts), count)
	}
	if chunk.Duration > 0 { // otherwise the machine refuses it
		s.reviewUplink(now, &chunk)
	}
	chunk.Parts = chunk.Parts[:len(s.GetRenditions())]
	err := s.current.Write(captureEnd, chunk)
	if err == nil {
		s.current.recordSourceTiming(now, captureEnd, chunk.Duration)
	}
	if err == nil && chunk.BeforeKeyframe {
		s.announcesKeyframes = true
		if !chunk.Last {
			s.switchIfReady(now)
		}
	}
	return err
}

// RestartTimeline is Machine.RestartTimeline.
func (s *Show) RestartTimeline(now time.Duration, captureTime time.Time) error {
	return s.current.RestartTimeline(now, captureTime)
}
