package origin

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A broadcast's reservation assumes this many chunks a second, each with this much framing.
	nominalChunkRate = 4
	chunkOverhead    = 67
	// tlsRecordOverhead is added to each received frame when the link's load is measured.
	tlsRecordOverhead = 22
	// maxDiskBacklog is the write queue above which the disk counts as saturated.
	maxDiskBacklog = 256 << 20
)

// attachment is one broadcast opened on one gateway connection.
type attachment struct {
	id        uint64
	conn      *link.Conn
	stream    string
	streamID  store.StreamID
	broadcast segment.Broadcast

	isRefused        atomic.Bool // the gateway has been told to stop; nothing more is reported
	needsDescription atomic.Bool // the last append of the description failed

	// Owned by the connection's goroutine.
	cutter     *segment.Cutter
	liveStream *live.Stream
	filter     *liveFilter
	// lastStored is the epoch's highest segment on the disk at the open. The filter knows every later one.
	lastStored segment.Sequence
	// isAdmitted is false until a resume or a chunk shows that the other hall has not refused it.
	isAdmitted bool

	mutex   sync.Mutex
	writing map[uint32]struct{} // indexes whose append is in progress
}

// refuse tells the gateway, once, that the attachment is over.
func (a *attachment) refuse(outcome wire.OpenOutcome, message string) {
	if !a.isRefused.Swap(true) {
		a.conn.Send(wire.OpenResult{ID: a.id, Outcome: outcome, Message: message})
	}
}

func (a *attachment) newConflictError(sequence segment.Sequence) error {
	return fmt.Errorf("segment %v of stream %q is stored with different bytes", sequence, a.stream)
}

// ingestSession is the state of one gateway connection.
type ingestSession struct {
	*Origin
	conn        *link.Conn
	attachments map[uint64]*attachment
	chunk       segment.Chunk
	sweptAt     time.Time
}

func (o *Origin) serveIngest(conn *link.Conn) {
	s := &ingestSession{Origin: o, conn: conn, attachments: map[uint64]*attachment{}}
	o.readBatcher.addConn(conn)
	defer o.readBatcher.removeConn(conn)
	for {
		frame, err := conn.Receive()
		if err == nil {
			o.budget.AddLiveBytes(budget.GetWireSize(wire.FrameHeaderSize + len(frame.Body) + tlsRecordOverhead))
			err = s.handleFrame(frame)
		}
		if err != nil {
			o.logger.Debug("gateway disconnected", "gateway", conn.PeerID, "broadcasts", len(s.attachments), "error", err)
			break
		}
	}
	for _, attached := range s.attachments {
		s.detach(attached, false)
	}
}

// handleFrame returns an error only for a malformed frame, which ends the connection.
func (s *ingestSession) handleFrame(frame wire.Frame) error {
	switch frame.Type {
	case wire.TypeOpen:
		request, err := wire.ParseOpen(frame)
		if err == nil {
			s.handleOpen(request)
		}
		return err
	case wire.TypeChunk:
		prefix, err := wire.ParseChunk(frame, &s.chunk)
		if attached := s.findAttachment(prefix.ID); attached != nil {
			if err == nil {
				err = s.handleChunk(attached, prefix)
			}
			if err != nil {
				attached.refuse(wire.OpenInvalid, err.Error())
				s.detach(attached, false)
			}
		}
	case wire.TypeQuery:
		query, err := wire.ParseQuery(frame)
		if attached := s.findAttachment(query.ID); err == nil && attached != nil {
			return s.handleQuery(attached, query)
		}
		return err
	case wire.TypeClose:
		request, err := wire.ParseClose(frame)
		if attached := s.findAttachment(request.ID); err == nil && attached != nil {
			s.detach(attached, request.Ended)
		}
		return err
	}
	return nil
}

// findAttachment returns nil for an unknown or refused ID.
func (s *ingestSession) findAttachment(id uint64) *attachment {
	attached := s.attachments[id]
	if attached != nil && attached.isRefused.Load() {
		s.detach(attached, false)
		return nil
	}
	return attached
}

func (s *ingestSession) handleOpen(request wire.Open) {
	now := time.Now()
	// A gateway need not close a refused ID, so those that it never mentions again are removed here.
	if now.Sub(s.sweptAt) > time.Second {
		s.sweptAt = now
		for id := range s.attachments {
			s.findAttachment(id)
		}
	}
	if previous := s.attachments[request.ID]; previous != nil {
		previous.isRefused.Store(true)
		s.detach(previous, false)
	}
	decision, err := s.prepareOpen(request)
	if err != nil {
		s.conn.Send(wire.OpenResult{ID: request.ID, Outcome: wire.OpenInvalid, Message: err.Error()})
		return
	}
	attached := decision.attachment
	s.mutex.Lock()
	result := s.table.open(decision, now)
	result.ID = request.ID
	if result.Outcome == wire.OpenSuperseded {
		result.Outcome = s.classifyFence(attached)
	}
	// Sent under the mutex, so that it cannot overtake the result of a concurrent takeover.
	s.conn.Send(result)
	s.mutex.Unlock()
	s.metrics.countOpen(result.Outcome)
	if result.Outcome == wire.OpenAccepted {
		s.attachments[attached.id], attached.liveStream = attached, s.liveTable.Acquire(attached.stream)
		s.budget.AddBroadcast(decision.rate, now)
		s.appendDescription(attached)
	}
}

// prepareOpen verifies request and collects the facts that the table decides from.
func (s *ingestSession) prepareOpen(request wire.Open) (decision openRequest, err error) {
	grant, err := s.keys.VerifyGrant(request.Grant)
	if err != nil {
		return decision, err
	}
	if err := errors.Join(segment.ValidateStreamName(grant.Stream), request.Broadcast.Validate()); err != nil {
		return decision, err
	}
	if request.Broadcast.Epoch != grant.Epoch {
		return decision, fmt.Errorf("the broadcast has epoch %d, and its grant has epoch %d", request.Broadcast.Epoch, grant.Epoch)
	}
	streamID := store.HashStream(grant.Stream)
	decision = openRequest{
		attachment: &attachment{
			id: request.ID, conn: s.conn, stream: grant.Stream, streamID: streamID, broadcast: request.Broadcast,
			cutter: segment.NewCutter(request.Broadcast), isAdmitted: request.Resume, writing: map[uint32]struct{}{},
		},
		rate:     budget.GetWireRate(request.Broadcast.SumBitrates(), nominalChunkRate, chunkOverhead),
		isResume: request.Resume, arrivedAt: request.ArrivedAt, headroom: grant.Headroom,
	}
	if view := s.directory.GetView(); view != nil {
		if shard := topology.GetShard(grant.Stream, max(view.ShardCount, 1)); shard != s.node.Shard {
			return decision, fmt.Errorf("stream %q belongs to shard %d, and this origin is shard %d", grant.Stream, shard, s.node.Shard)
		}
		decision.lowestEpoch = view.Terminated[grant.Stream] + 1
	}
	if s.store.IsSpaceLow() {
		decision.diskProblem = "the origin's disk is nearly full"
	} else if s.store.GetQueuedBytes() > maxDiskBacklog {
		decision.diskProblem = "the origin's disk is saturated"
	}
	// An index error fails the store and the process, so the gateway must not be told that its grant is invalid.
	highest, _, floorErr := s.store.FindFloor(store.Key{Stream: streamID, Sequence: math.MaxUint64})
	terminations, listErr := s.store.List(history.NewKey(streamID, grant.Epoch, history.TerminationIndex).Range(), 1)
	if floorErr == nil && segment.Sequence(highest).Epoch() == grant.Epoch {
		var last uint64
		last, _, floorErr = s.store.FindFloor(history.NewKey(streamID, grant.Epoch, history.MaxSegmentIndex))
		decision.attachment.lastStored = segment.Sequence(last)
	}
	if err := errors.Join(floorErr, listErr); err != nil {
		s.conn.Close()
		return decision, err
	}
	decision.lowestEpoch = max(decision.lowestEpoch, segment.Sequence(highest).Epoch())
	if len(terminations) > 0 {
		decision.lowestEpoch = max(decision.lowestEpoch, grant.Epoch+1)
	}
	return decision, nil
}

func (s *ingestSession) detach(detached *attachment, isEnded bool) {
	delete(s.attachments, detached.id)
	s.mutex.Lock()
	hasEnded := s.table.detach(detached, isEnded, time.Now())
	s.mutex.Unlock()
	detached.liveStream.Release()
	if hasEnded {
		s.appendRecord(history.EncodeMarker(detached.stream, detached.broadcast.Epoch, history.EndIndex), func(error) {})
	}
}
