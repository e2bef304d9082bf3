package edge

import (
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/fanout"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Connection is what a Session needs of a fanout.Viewer. Only CloseWithRecord may call Session.Release before it
// returns.
type Connection interface {
	GetRendition() int
	HasUnsentRecords() bool
	MeasurePath() delivery.Path
	IsPathFull() bool
	SendRecord(wire.Message)
	DeferRecord(wire.Message)
	CloseWithRecord(wire.Message)
	Upgrade(rendition uint8)
	Move(rendition uint8)
}

// Session is an admitted viewer's entry and resume state. It implements fanout.Session and ledger.Session.
// Once attached, only its partition's goroutine uses it.
type Session struct {
	core          *Core
	id            uint64
	stream        string
	requestedName string
	acceptsLower  bool
	hasParts      bool

	connection         Connection // nil until attached
	partitionIndex     int        // set before Attach
	index, streamIndex int        // in its partition

	broadcast            segment.Broadcast
	rendition, requested int
	entry                *ledger.Entry
	// preferred is the index of requestedName. requested is lower while pathLimit excludes that.
	preferred int
	pathLimit pathLimit
	// isPathFull follows Connection.IsPathFull, and is read on any goroutine.
	isPathFull atomic.Bool

	fallbacks    []string
	recordAt     time.Time // of the latest session record
	handedOffAt  time.Time
	handoffCount int

	lateSince, lateAt time.Time // first and latest of the current run of late writes
	lateMovedAt       time.Time

	// For the closing record.
	startedAt                  time.Time
	handoffLabel               string // of the latest
	lateWriteCount             uint32
	isResumed, wasReceiverFull bool
}

// OpenSession takes over acceptance's entry, and returns the session and the first record of its response.
// The caller must call Release, whether or not it calls Attach first.
func (c *Core) OpenSession(request *wire.WatchRequest, acceptance *Acceptance) (*Session, wire.Session) {
	s := &Session{
		// The request's strings are cloned so that they do not keep its whole line in memory.
		core: c, id: acceptance.SessionID,
		stream: strings.Clone(request.Stream), requestedName: strings.Clone(request.Rendition),
		broadcast: acceptance.Broadcast, rendition: acceptance.Rendition, requested: acceptance.Requested,
		entry: acceptance.Entry, fallbacks: acceptance.Fallbacks,
		preferred: ResolveRendition(&acceptance.Broadcast, request.Rendition), pathLimit: acceptance.pathLimit,
		acceptsLower: request.AcceptLower, hasParts: request.Parts,
		startedAt: c.now(), isResumed: acceptance.Resumed,
	}
	if acceptance.Resumed && request.Handoff == wire.HandoffOverload {
		s.lateMovedAt = c.now()
	}
	record := s.newRecord(auth.TicketResume, acceptance.Rendition)
	record.CatchUp = acceptance.Resumed
	return s, record
}

// NewAttachment describes the session, which was opened for request and acceptance, to the fan-out.
func (s *Session) NewAttachment(
	exchange *delivery.Exchange, request *wire.WatchRequest, acceptance *Acceptance,
) fanout.Attachment {
	return fanout.Attachment{
		Exchange: exchange, ID: s.id, Session: s, Stream: s.stream,
		Epoch: acceptance.Broadcast.Epoch, Rendition: uint8(acceptance.Rendition), Resumed: acceptance.Resumed,
		Parts: s.hasParts, After: request.After, PartCount: request.PartCount,
		PartRendition: uint8(request.Current), PartChecksum: request.PartChecksum,
		IsLowered: s.entry.IsLowered && request.Current <= s.requested,
	}
}

func (s *Session) getPartitionIndex() int { return s.partitionIndex }

// Attach makes the session subject to upgrades and handoffs, on connection.
func (s *Session) Attach(connection Connection) {
	s.connection = connection
	s.core.partitions[s.getPartitionIndex()].add(s)
	s.core.setAttached(s, true)
	s.core.Admission.SetSession(s.entry, s)
}

// HandleAttach implements fanout.Session.
func (s *Session) HandleAttach(v *fanout.Viewer) { s.Attach(v) }

// Release implements fanout.Session.
func (s *Session) Release(reason fanout.CloseReason) {
	if s.connection != nil {
		s.core.partitions[s.getPartitionIndex()].remove(s)
		s.core.setAttached(s, false)
	}
	if reason == fanout.CloseUnreachable {
		s.core.Admission.HoldForResume(s.entry)
	}
	s.core.Admission.Release(s.entry)
	s.core.metrics.closes.WithLabelValues(string(reason)).Inc()
	s.core.Sessions.Add(s.describeClosing(reason))
}

// gapCauses is by segment.GapReason. A takeover is no fault.
var gapCauses = map[segment.GapReason]string{
	segment.GapSource:       "source_gap",
	segment.GapSlowConsumer: "slow_consumer_gap",
	segment.GapUnavailable:  "unavailable_gap",
}

func (s *Session) describeClosing(reason fanout.CloseReason) diagnosis.Closing {
	closing := diagnosis.Closing{
		Kind: diagnosis.KindViewer, Stream: s.stream, ID: diagnosis.SessionID(s.id), StartedAt: s.startedAt,
		Reason: string(reason), Handoff: s.handoffLabel, LateWriteCount: s.lateWriteCount, Resumed: s.isResumed,
	}
	if viewer, ok := s.connection.(*fanout.Viewer); ok {
		count, latest := viewer.GetGaps()
		closing.GapCount, closing.Cause = count, gapCauses[latest]
	}
	if s.lateWriteCount > 0 && s.wasReceiverFull {
		closing.Cause = "slow_reader"
	} else if s.lateWriteCount > 0 {
		closing.Cause = "slow_path"
	}
	handoff := wire.HandoffReason(s.handoffLabel)
	isPlanned := handoff == "" || handoff == wire.HandoffDrain || handoff == wire.HandoffRebalance
	isClean := reason == fanout.CloseByPeer || reason == fanout.CloseEnded
	closing.IsAbnormal = closing.Cause != "" || !isPlanned || !isClean
	return closing
}

func (s *Session) newRecord(kind auth.TicketKind, rendition int) wire.Session {
	s.recordAt = s.core.now()
	value := s.id | uint64(s.core.Admission.GetTag()) // see splitSession
	if s.entry.IsLowered {
		value |= loweredBit
	}
	ticket := auth.Ticket{Kind: kind, NotBefore: s.recordAt, Session: value, Epoch: uint16(s.broadcast.Epoch)}
	return wire.Session{
		ID: strconv.FormatUint(s.id, 16), Broadcast: s.broadcast, Rendition: rendition, Fallbacks: s.fallbacks,
		Parts: s.hasParts, Ticket: s.core.Keys.SignTicket(ticket, s.stream),
	}
}

// HandleBroadcast implements fanout.Session, and ignores its first parameter. The viewer keeps its own rendition, and
// is upgraded to a higher one that it has requested like any other. If its rendition's bitrate has risen and none fits
// the link, it is closed, and resumes at a fallback with a ticket that leaves the failover reserve to other streams.
func (s *Session) HandleBroadcast(_ *fanout.Viewer, broadcast *segment.Broadcast) {
	if broadcast.Epoch <= s.broadcast.Epoch {
		return
	}
	previous, preferred := s.rendition, ResolveRendition(broadcast, s.requestedName)
	highest := min(broadcast.FindSuccessor(s.broadcast.Renditions[previous]), preferred)
	requested := s.pathLimit.findCeiling(broadcast.Renditions, preferred, highest)
	lowest := highest
	if s.acceptsLower {
		lowest = 0
	}
	rendition, fits := s.tryReprice(computeRates(broadcast.Renditions, s.hasParts), lowest, highest, requested)
	if !fits {
		s.connection.CloseWithRecord(s.newRecord(auth.TicketDisplaced, previous))
		return
	}
	s.broadcast = *broadcast
	s.rendition, s.requested, s.preferred = rendition, requested, preferred
	if rendition != previous {
		s.connection.Move(uint8(rendition))
	}
	s.connection.SendRecord(s.newRecord(auth.TicketResume, rendition))
}

// tryReprice changes the entry to the highest rendition from lowest to highest that fits, by a new broadcast's rates.
func (s *Session) tryReprice(rates []float64, lowest, highest, requested int) (rendition int, fits bool) {
	for rendition = highest; rendition >= lowest; rendition-- {
		priority := ledger.PriorityDrain
		if rendition == lowest {
			priority = ledger.PriorityDisplaced
		}
		if s.core.Admission.TryChange(s.core.now(), s.entry, s.entry.Reprice(rates, rendition, requested), priority) {
			return rendition, true
		}
	}
	return 0, false
}
