package agent

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// edgeHeartbeatInterval is longer because edges are most of the fleet and rarely hold slots.
	edgeHeartbeatInterval  = time.Second
	drainHeartbeatInterval = 250 * time.Millisecond
	// heartbeatsPerStreamReport spaces out the large part of a report.
	heartbeatsPerStreamReport = 4
)

// Session decides one process's heartbeats, and holds what their replies say. It performs no I/O and reads no clock.
// GetView, GetCheckpoint, GetLoads, GetAudiences, GetInputlessShows, GetClockLead, NeedsLadder, GetPlayback and IsActivated
// are safe for concurrent use; the other methods are not.
type Session struct {
	description topology.Node
	bootID      uint64
	random      *rand.Rand
	logger      *slog.Logger
	// listVoucherRecipients, if set, returns protocol.Heartbeat.VoucherRecipientIDs.
	listVoucherRecipients func() []string
	// lacksSignedTrust, if set, is auth.Keys.LacksSignedTrust.
	lacksSignedTrust func(topology.Trust) bool
	// enrollmentAuthority is protocol.Heartbeat.EnrollmentAuthority.
	enrollmentAuthority []byte
	// These are the fields of protocol.Heartbeat.
	exitedBootIDs []uint64
	holdsAddress  bool
	answerGap     time.Duration

	view              atomic.Pointer[topology.View]
	loads             atomic.Pointer[topology.Loads]
	checkpoint        atomic.Pointer[topology.Checkpoint]
	audiences         atomic.Pointer[map[string]int]
	ladderStreams     atomic.Pointer[[]string]
	slowViewerStreams atomic.Pointer[[]string]
	inputlessShows    atomic.Pointer[[]string]
	clusterClock      atomic.Pointer[clockSample]
	cues              atomic.Pointer[map[string][]cue.Cue]
	// isViewSettled is set once the directory has answered with a view or has been found unreachable.
	isViewSettled atomic.Bool
	// tokenRevision is the latest revision for which a source has said that playback needs a token.
	tokenRevision atomic.Uint64
	// incarnation is this process's, or 0 while it is not activated.
	incarnation atomic.Uint64

	recordedIncarnation        uint64
	wasActivated, isSuperseded bool

	previous previousStreamLog
	search   leaderSearch
	handover handoverLog
}

// NewSession returns a session whose first heartbeat is due at once. cachedView may be nil.
func NewSession(description topology.Node, replicaCount int, cachedView *topology.View, seed uint64, logger *slog.Logger) *Session {
	s := &Session{description: description, random: rand.New(rand.NewPCG(seed, 0)), logger: logger}
	s.bootID, s.search.retryAt = s.random.Uint64(), make([]time.Time, replicaCount)
	s.view.Store(cachedView)
	s.audiences.Store(new(map[string]int))
	s.ladderStreams.Store(new([]string))
	s.slowViewerStreams.Store(new([]string))
	s.inputlessShows.Store(new([]string))
	return s
}

// NeedsLadder reports whether stream is in the latest protocol.HeartbeatReply.LadderStreams.
func (s *Session) NeedsLadder(stream string) bool {
	_, found := slices.BinarySearch(*s.ladderStreams.Load(), stream)
	return found
}

// HasSlowViewer reports whether stream is in the latest protocol.HeartbeatReply.SlowViewerStreams. It is safe for
// concurrent use.
func (s *Session) HasSlowViewer(stream string) bool {
	_, found := slices.BinarySearch(*s.slowViewerStreams.Load(), stream)
	return found
}

// TakeCues returns the latest protocol.HeartbeatReply.Cues once. It is safe for concurrent use.
func (s *Session) TakeCues() map[string][]cue.Cue {
	if cues := s.cues.Swap(nil); cues != nil {
		return *cues
	}
	return nil
}

// GetView returns the latest view, or nil before the first.
func (s *Session) GetView() *topology.View { return s.view.Load() }

// GetCheckpoint returns the latest checkpoint that the directory has sent, or nil.
func (s *Session) GetCheckpoint() *topology.Checkpoint { return s.checkpoint.Load() }

// GetLoads returns the latest loads, or nil before the first.
func (s *Session) GetLoads() *topology.Loads { return s.loads.Load() }

// GetAudiences returns the latest protocol.HeartbeatReply.Audiences, which must not be modified.
func (s *Session) GetAudiences() map[string]int { return *s.audiences.Load() }

// GetInputlessShows returns the latest protocol.HeartbeatReply.InputlessShows, which must not be modified.
func (s *Session) GetInputlessShows() []string { return *s.inputlessShows.Load() }

// IsActivated reports whether the directory has committed this process's
// incarnation. Until then, the view's entry for this node describes an earlier process.
func (s *Session) IsActivated() bool { return s.incarnation.Load() != 0 }

func (s *Session) getInterval() time.Duration {
	if view := s.GetView(); view != nil {
		if self := view.Nodes[s.description.ID]; self != nil && self.State == topology.StateDraining {
			return drainHeartbeatInterval
		}
	}
	if s.description.Tier == topology.TierEdge {
		return edgeHeartbeatInterval
	}
	return heartbeatInterval
}

// addJitter returns 90% to 110% of interval, which keeps the fleet's requests from synchronising.
func (s *Session) addJitter(interval time.Duration) time.Duration {
	return interval*9/10 + time.Duration(s.random.Int64N(int64(interval/5)))
}

func (s *Session) makeHeartbeat(reporter topology.Reporter, hasStreams bool) *protocol.Heartbeat {
	heartbeat := &protocol.Heartbeat{NodeID: s.description.ID, BootID: s.bootID, Report: replaceNonFiniteRates(reporter(hasStreams)), HasStreams: hasStreams}
	if !s.IsActivated() && !s.isSuperseded {
		// Revision stays 0, so a cached view is replaced and never patched.
		heartbeat.Activate = new(s.description)
		heartbeat.Activate.Incarnation, heartbeat.IsNewProcess = s.recordedIncarnation, !s.wasActivated
		if cached := s.GetView(); cached != nil {
			heartbeat.CachedRevision, heartbeat.Trust = cached.Revision, cached.Trust
		}
		heartbeat.ExitedBootIDs, heartbeat.HoldsAddress = s.exitedBootIDs, s.holdsAddress
	} else {
		heartbeat.Revision, heartbeat.TrustGeneration = s.GetView().Revision, s.GetView().Trust.Generation
	}
	if hasStreams && s.description.Role == topology.RoleOrigin {
		s.previous.recordReport(heartbeat.Report)
	}
	heartbeat.AnswerGap = s.answerGap
	heartbeat.PreviousStreams = s.previous.streams
	s.handover.fillHeartbeat(heartbeat)
	heartbeat.EnrollmentAuthority = s.enrollmentAuthority
	heartbeat.NeedsSignedTrust = heartbeat.TrustGeneration > 0 && s.lacksSignedTrust != nil && s.lacksSignedTrust(s.GetView().Trust)
	if s.listVoucherRecipients != nil {
		heartbeat.VoucherRecipientIDs = s.listVoucherRecipients()
	}
	return heartbeat
}

// applyReply applies the leader's reply. retryNow asks for an immediate second activation attempt.
func (s *Session) applyReply(now time.Time, heartbeat *protocol.Heartbeat, reply *protocol.HeartbeatReply) (hasChanged, retryNow bool, err error) {
	if previous := s.clusterClock.Swap(&clockSample{wallTime: reply.WallTime, receivedAt: now}); previous != nil {
		s.answerGap = now.Sub(previous.receivedAt)
	}
	if heartbeat.Activate != nil && !reply.Activated {
		retryNow = s.recordedIncarnation != reply.Incarnation
		s.recordedIncarnation = reply.Incarnation
		return false, retryNow, nil
	}
	if reply.Delta != nil || heartbeat.Activate != nil {
		var delta protocol.Delta
		view := s.GetView()
		if err = json.Unmarshal(reply.Delta, &delta); err == nil {
			view, err = delta.ApplyTo(view)
		}
		if err != nil {
			return false, false, fmt.Errorf("apply view revision %d: %w", reply.Revision, err)
		}
		s.view.Store(view)
		s.isViewSettled.Store(true)
	}
	if reply.Checkpoint != nil {
		checkpoint := new(topology.Checkpoint)
		if err := json.Unmarshal(reply.Checkpoint, checkpoint); err != nil {
			return false, false, fmt.Errorf("decode the checkpoint: %w", err)
		}
		s.checkpoint.Store(checkpoint)
	}
	if heartbeat.HasStreams {
		s.audiences.Store(new(reply.Audiences))
	}
	if reply.Activated && !reply.IsAdopting {
		s.previous.streams = reply.PendingStreams
	}
	s.ladderStreams.Store(new(reply.LadderStreams))
	s.slowViewerStreams.Store(new(reply.SlowViewerStreams))
	s.inputlessShows.Store(new(reply.InputlessShows))
	s.cues.Store(new(reply.Cues))
	if reply.Activated {
		s.handover.recordAnswer(heartbeat, reply)
	}
	if reply.Loads != nil {
		s.loads.Store(reply.Loads.Expand(now))
	}
	return s.updateActivation(reply) || reply.Delta != nil || reply.Loads != nil || reply.Checkpoint != nil, false, nil
}

// updateActivation reports whether IsActivated changed. A process that another one has displaced never activates
// again, so two processes with one ID do not alternate. One whose record was deleted registers anew.
func (s *Session) updateActivation(reply *protocol.HeartbeatReply) bool {
	if reply.Activated == s.IsActivated() {
		return false
	}
	s.recordedIncarnation = reply.Incarnation
	if reply.Activated {
		s.wasActivated = true
		s.incarnation.Store(reply.Incarnation)
		s.logger.Info("activated", "incarnation", reply.Incarnation, "revision", reply.Revision)
		return true
	}
	s.isSuperseded = reply.Incarnation != 0
	s.incarnation.Store(0)
	s.logger.Error("the directory no longer records this process", "id", s.description.ID, "id_used_by_other_process", s.isSuperseded)
	return true
}

// replaceNonFiniteRates sets NaN and infinite rates to 0. JSON cannot carry them, and a fault in a load estimate must
// not cost the node its leases.
func replaceNonFiniteRates(report topology.Report) topology.Report {
	replace := func(rates ...*float64) {
		for _, rate := range rates {
			if math.IsNaN(*rate) || math.IsInf(*rate, 0) {
				*rate = 0
			}
		}
	}
	replace(&report.Limit, &report.ViewerRate, &report.GatewayRate, &report.ParentRate, &report.Free, &report.ReserveFree, &report.Spare, &report.Refill, &report.ReserveUsed, &report.Deficit, &report.QueuedRate, &report.UnansweredRate)
	replace(&report.DisplacedRate, &report.DomainReserve)
	replace(&report.UpgradeFree)
	report.Streams = slices.Clone(report.Streams)
	for index := range report.Streams {
		replace(&report.Streams[index].ParentRate)
	}
	return report
}
