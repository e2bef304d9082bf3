// Package leader is the soft state of one leadership term: leases, reports and the decisions that follow from them. It
// is pure. Times are monotonic durations since the start of the term, and nothing here is safe for concurrent use.
package leader

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/healthscore"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	// LeaseDuration is the silence after which a node is not alive and loses its slots.
	LeaseDuration = 3 * time.Second
	// FirstLeaseDuration is longer, because the nodes must first find the new leader.
	FirstLeaseDuration = 5 * time.Second
	// MaxHeartbeatWait in the leader's queue leaves the answer a second of the node's timeout. A full queue would
	// otherwise serve each heartbeat just as its node gives up.
	MaxHeartbeatWait = 2 * time.Second
	// overdueAge is the silence after which a relay gets no new slots and appears in no load sample.
	overdueAge = 1750 * time.Millisecond
	// MassSilenceLimit is how long leases are extended while most, but not all, nodes are overdue.
	MassSilenceLimit = 10 * time.Second
)

// Session is what the leader knows of one node's current incarnation.
type Session struct {
	load relayLoad // first, so that it has one cache line

	// Reported is false until the first heartbeat of this term. The other exported fields describe the last one.
	Reported bool
	HeardAt  time.Duration
	Revision uint64
	// Report has no Streams; they are summed in StreamTotal.
	Report topology.Report
	// LastStreams is the latest report of streams, which outlasts the lease. It is immutable.
	LastStreams []topology.StreamReport
	Clock       health.ClockEstimator
	// IsDisconnected, if the driver sets it, becomes true when the last heartbeat's connection closes.
	IsDisconnected *atomic.Bool

	node            topology.Node // as activated: State and Alive are not kept up to date
	leaseEnd        time.Duration
	liveSince       time.Duration           // the first heartbeat of the term, or after a silence
	previousStreams []topology.StreamReport // see protocol.Heartbeat
	streams         []topology.StreamReport // by ascending name; never modified
	streamTotals    []*StreamTotal          // of streams, once its reportChange is summed
	endedEpochs     map[string]uint32
	storedEnds      map[string]topology.StoredEnd
	recordings      []topology.RecordingReport
	hasStreams      bool // of this term
	// inheritedCues are those that an earlier leader had just sent, as of the term's first heartbeat at firstHeardAt.
	inheritedCues map[string]protocol.CueDigest
	firstHeardAt  time.Duration
	// hasExited is nil until a relay is overdue, and then whether its connection had closed by that time.
	hasExited *bool
	resumes   []resumeSample // recent ones, oldest first
	// These are as of the heartbeat that had streams.
	streamsHeardAt      time.Duration
	reportedViewerCount int
}

// IsLive reports whether the last heartbeat is younger than LeaseDuration.
func (s *Session) IsLive(now time.Duration) bool {
	return s != nil && s.Reported && now-s.HeardAt < LeaseDuration
}

// HasDisconnected reports whether the connection of the last heartbeat has closed.
func (s *Session) HasDisconnected() bool { return s.IsDisconnected != nil && s.IsDisconnected.Load() }

// HasStreams reports whether the node has sent this leader its streams.
func (s *Session) HasStreams() bool { return s != nil && s.hasStreams }

// IsOverdue reports whether the node has missed a heartbeat. Its lease lasts longer.
func (s *Session) IsOverdue(now time.Duration) bool {
	return !s.Reported || now-s.HeardAt >= overdueAge
}

// StreamTotal sums the reports of all nodes about one stream.
type StreamTotal struct {
	ViewerCount int
	ParentRate  int64 // an integer, so that subtraction is exact
	// OriginCount is the number of origins that have a broadcast open; InterruptedCount of them receive no input.
	OriginCount, InterruptedCount int
	// QueuedCount is the number of gateways at which its broadcaster waits for admission.
	QueuedCount int
	// SlowCount is the number of gateways at which its input falls behind real time.
	SlowCount int
	// LateCount is the number of gateways at which its broadcaster is late, silent or slow.
	LateCount int
	// Bitrates are those of the highest epoch that an origin has reported.
	Bitrates topology.BitrateRange

	epoch        uint32
	totalBitrate uint64 // of that epoch
	reportCount  int
}

// Tracker holds the soft state of one term.
type Tracker struct {
	// Lock, if the driver has one, guards the tracker and the state. The caller of a method holds it unless the method
	// says otherwise. PlanMaintenance and SumReports release it between batches.
	Lock sync.Locker

	checkpoints checkpointCache
	sessions    map[string]*Session
	streams     StreamTotals
	streamSets  streamSets
	random      *rand.Rand
	// massSilenceStart is the last time at which no node or most nodes were being heard.
	massSilenceStart time.Duration
	// idle and settled describe the last PlanMaintenance.
	idle, settled  bool
	loads          loadIndex
	sampleCount    uint64
	assessment     healthscore.Assessment
	headroomClaims headroomClaims
	rangeLimiter   rangeLimiter
	rangeSupport   rangeSupport

	// hasPredecessor: a node has shown that the cluster has had another directory, or a later leader.
	hasPredecessor bool
	// These concern a restore; see checkpoint.go.
	registrationStart, recoveryStart time.Duration
	refusedOrigin                    string // the latest
	hasNewRefusal, hasNothingToPlace bool
	// reportChanges wait to be added to streams, oldest first.
	reportChanges []reportChange
	prefetchedSum int // only keeps the compiler from removing prefetchTotals

	cues              CueBoard
	ladderStreams     []string
	slowViewerStreams []string
	showTimers        map[string]showTimer // owned by PlanShows
	showScan          showScan             // likewise
	inputlessShows    map[int][]string     // by shard; replaced by PlanShows
	eventSaver        eventSaver
	deltas            deltaCache
	boots             []topology.Boot
	queueDelay        time.Duration
}

// NewTracker returns a tracker for which every node that is alive has a new lease.
func NewTracker(random *rand.Rand) *Tracker {
	return &Tracker{
		Lock: scan.NoLock{}, sessions: map[string]*Session{}, streams: StreamTotals{map[string]*StreamTotal{}}, random: random,
		streamSets: newStreamSets(),
	}
}

// GetSession returns the session of node's current incarnation, or nil. The caller may modify only IsDisconnected.
func (t *Tracker) GetSession(node *state.Node) *Session {
	if session := t.sessions[node.ID]; session != nil && session.node.Incarnation == node.Incarnation {
		return session
	}
	return nil
}

// GetStreamTotals returns the totals by stream name. Reading them needs Lock.
func (t *Tracker) GetStreamTotals() StreamTotals { return t.streams }

// RecordHeartbeat renews the lease of node's current incarnation. Without hasStreams, the previous Streams stay valid.
func (t *Tracker) RecordHeartbeat(node *state.Node, revision uint64, report topology.Report, hasStreams bool, now time.Duration) {
	session := t.openSession(node, now)
	session.recordResumes(&report, now)
	if !session.Reported || report.AcceptsEpochRanges != session.Report.AcceptsEpochRanges {
		t.rangeSupport = rangeSupport{}
	}
	if hasStreams {
		t.replaceStreams(session, report.Streams)
		session.endedEpochs, session.storedEnds, session.hasStreams = report.EndedEpochs, report.StoredEnds, true
		session.recordings = report.Recordings
		t.sumBatch()
		session.LastStreams, session.streamsHeardAt, session.reportedViewerCount = report.Streams, now, report.Viewers
	}
	report.Streams, report.Events = nil, nil
	if !session.IsLive(now) {
		session.liveSince = now
	}
	session.Clock.AddSample(report.WallTime, now)
	report.Sealed = report.Sealed || session.Report.Sealed // heartbeats can be reordered
	session.Reported, session.HeardAt, session.Revision, session.Report = true, now, revision, report
	session.load = newRelayLoad(node.ID, &report)
	session.leaseEnd, session.hasExited = now+LeaseDuration, nil
}

func (t *Tracker) openSession(node *state.Node, now time.Duration) *Session {
	session := t.GetSession(node)
	if session == nil {
		t.closeSession(node.ID)
		session = &Session{node: node.Node}
		t.sessions[node.ID] = session
	}
	if node.Alive && session.leaseEnd == 0 {
		session.leaseEnd = now + FirstLeaseDuration
	}
	return session
}

func (t *Tracker) closeSession(id string) {
	if session := t.sessions[id]; session != nil {
		t.replaceStreams(session, nil)
		delete(t.sessions, id)
	}
}
