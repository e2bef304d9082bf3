package history

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Server answers history and repair requests from one store.
type Server struct {
	Keys      *auth.Keys
	Store     *store.Store
	Archive   Archive // may be nil
	Changes   *ChangeLog
	Outlines  *OutlineWriter
	Pacer     *Pacer
	LiveTable *live.Table
	// HasCaughtUp reports whether the hall has compared inventories with its peer, and copied the
	// difference, since it started. Until then its disk may be old, so absence proves nothing.
	HasCaughtUp   func() bool
	GetStatus     func() Status
	GetCheckpoint func() *topology.Checkpoint
	// GetComparedPeerID returns the origin with which the hall has caught up, also without HasCaughtUp, or "".
	GetComparedPeerID func() string
	// MayLackRecords reports whether the peer may hold unacknowledged records that this hall has missed.
	MayLackRecords func() bool
	// GetView returns nil until the origin knows the cluster.
	GetView func() *topology.View
	// WaitForDeletions returns an error if a reader with role could still be sent a deleted recording.
	WaitForDeletions func(role topology.Role) error

	replayedCount atomic.Uint64
}

// session is the state of one connection.
type session struct {
	*Server
	conn          *link.Conn
	ctx           context.Context // ends with conn
	class         Class
	records       Records // Archive for replay, if there is one, and otherwise Store
	feed          *Feed
	sendAfter     time.Time // pacing of readRequest.rate
	frameBuffer   []byte
	outlineBuffer []Outline
}

// Serve answers the requests of conn until it fails. The link's options should set Bulk.
func (s *Server) Serve(conn *link.Conn, class Class) {
	current := &session{Server: s, conn: conn, class: class, records: s.Store, feed: NewFeed(s.Store, s.Changes)}
	if current.readsArchive() {
		current.records = s.Archive
	}
	defer current.feed.Close()
	serveRequests(conn, func(ctx context.Context, request wire.Frame) error {
		current.ctx = ctx
		return current.handleRequest(request)
	})
}

// serveRequests passes each request of conn to handle, with a context that ends with conn, and ends each answer.
func serveRequests(conn *link.Conn, handle func(context.Context, wire.Frame) error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	requests := make(chan wire.Frame)
	go func() {
		defer close(requests)
		defer cancel()
		forwardFrames(conn, requests)
	}()
	for request := range requests {
		if err := handle(ctx, request); err != nil {
			conn.SendWithPayload(wire.AppendFrameHeader(nil, typeError, len(err.Error())), []byte(err.Error()))
		} else {
			conn.SendWithPayload(wire.AppendFrameHeader(nil, typeDone, 0), nil)
		}
		if conn.WaitForQueue(ctx, maxQueuedBytes) != nil {
			return
		}
	}
}

func (s *session) handleRequest(frame wire.Frame) error {
	if frame.Type == typeReadPicture {
		return answerPicture(s.ctx, s.conn, frame, s.readLivePicture)
	}
	recordingTypes := []wire.Type{typeRead, typeListBroadcasts, typeFindDate, typeListTimeline, typeListOutlines}
	readsRecordings := slices.Contains(recordingTypes, frame.Type)
	if s.needsToken() && !readsRecordings {
		return fmt.Errorf("a relay may not send a history request of type %d", frame.Type)
	}
	if s.class == ClassReplay && readsRecordings {
		if err := s.WaitForDeletions(s.conn.PeerRole); err != nil {
			return err
		}
	}
	switch frame.Type {
	case typeGetCheckpoint:
		return s.sendCheckpoint()
	case typeRead:
		request, err := parseReadRequest(frame)
		if err == nil {
			err = s.authorizeRead(request.token, request.ranges...)
		}
		if err != nil {
			return err
		}
		return s.sendRecords(request)
	case typeListBroadcasts:
		request, err := wire.ParseJSONFrame[listRequest](frame)
		if err != nil {
			return err
		}
		right, err := s.findRight(request.Token, store.HashStream(request.Stream))
		if err != nil {
			return err
		} else if right.IsClip() {
			request.LowestEpoch = right.Clip.First.Epoch()
			request.HighestEpoch = min(request.HighestEpoch, right.Clip.Last.Epoch())
		}
		listing, err := s.listBroadcasts(request)
		s.conn.SendWithPayload(wire.AppendJSONFrame(nil, typeJSON, listing), nil)
		return err
	case typeFindDate, typeListTimeline, typeListOutlines:
		return s.handleDatesRequest(frame)
	case typeGetStatus:
		status := s.GetStatus()
		status.ReplayedCount = s.replayedCount.Load()
		s.conn.SendWithPayload(wire.AppendJSONFrame(nil, typeJSON, status), nil)
		return nil
	case typeGetExpired:
		ranges, err := s.feed.ReadExpired(s.waitForPacer)
		s.sendRanges(ranges)
		return err
	case typeGetRecent:
		if len(frame.Body) != len(store.StreamID{}) {
			return fmt.Errorf("the stream identifier has %d bytes, expected %d", len(frame.Body), len(store.StreamID{}))
		}
		ranges, err := ListRecentSegments(s.Store, store.StreamID(frame.Body))
		s.sendRanges(ranges)
		return err
	case typeGetInventory:
		ranges, err := s.feed.ReadInventory(s.waitForPacer)
		s.sendRanges(ranges)
		return err
	case typeGetChanges:
		ranges, err := s.feed.ReadChanges(time.Now())
		s.sendRanges(ranges)
		return err
	}
	return fmt.Errorf("unknown history request of type %d", frame.Type)
}

func (s *session) waitForPacer(size int) error { return s.Pacer.Wait(s.ctx, s.class, size) }

func (s *session) sendRanges(ranges []store.Range) {
	e := wire.BeginFrame(nil, typeRanges)
	putRanges(&e, ranges)
	for _, keys := range ranges {
		e.PutUint(keys.Digest)
	}
	s.conn.SendWithPayload(e.EndFrame(), nil)
}
