package ingest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// Link is the part of link.Conn that a hall uses. No method blocks.
type Link interface {
	Send(wire.Message)
	SendLazily(wire.Message)
	GetStaleness() time.Duration
}

// attachmentState only rises.
type attachmentState uint8

const (
	attachmentOpening attachmentState = iota // the stream's index read is in progress
	attachmentStandby                        // reserved; its first chunk or query puts it on air
	attachmentAccepted
	attachmentStopped // refused or closed; nothing more is reported
)

// attachment is one broadcast opened on one gateway connection.
type attachment struct {
	id        uint64
	gateway   *Gateway
	stream    *streamState
	broadcast segment.Broadcast
	show      uint32 // see auth.Grant
	grant     epochRange
	// continuedEpoch is auth.TokenExtension.ContinuedEpoch.
	continuedEpoch uint32
	ladder         wire.LadderTerms
	// Wire bytes per second: as declared, of the renditions that it cannot start without, and after an upgrade (or 0).
	rate, minimumRate, fullRate float64
	isResume, isBackfill        bool
	arrivedAt                   time.Time
	headroom                    auth.Headroom
	isTakeover                  bool // its grant states that the stream is on air at some hall

	cutter *segment.Cutter // owned by Gateway.HandleFrame

	// Guarded by Hall.mutex.
	state attachmentState
	// isAdmitted is false until a resume or a segment shows that the other hall has not refused it.
	isAdmitted       bool
	startedAt        time.Time         // of its open, less wire.LadderTerms.EndedInputAge
	hasPartDemand    bool              // as last reported to the gateway
	audience         int               // likewise
	warning          string            // for the broadcaster and the operator, if it is accepted
	needsDescription bool              // the last append of the description failed
	held             []cutSegment      // cut in attachmentOpening
	entries          timeline.Timeline // received before attachmentAccepted
	writing          []uint32          // indexes whose append is in progress
	queries          []*pendingQuery
	awaitsCheckpoint bool   // see deferBackfillLocked
	checkedEpoch     uint32 // the highest ended epoch that checkShowLocked has seen

	isGrantEndChecked bool // by checkGrantEndLocked
}

// Gateway is the hall's end of one gateway's link. Calls of its methods must not overlap; those of different gateways
// verify signatures and copy chunks in parallel.
type Gateway struct {
	hall        *Hall
	peerID      string
	conn        Link
	attachments map[uint64]*attachment
	chunk       segment.Chunk
}

// AddGateway returns the state of a new link. Close must follow the link's end.
func (h *Hall) AddGateway(peerID string, conn Link) *Gateway {
	g := &Gateway{hall: h, peerID: peerID, conn: conn, attachments: map[uint64]*attachment{}}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.gateways = append(h.gateways, g)
	return g
}

// Close interrupts the broadcasts that have no other link.
func (g *Gateway) Close() {
	for _, id := range slices.Sorted(maps.Keys(g.attachments)) {
		g.closeAttachment(wire.Close{ID: id}, closeLinkLost)
	}
	g.hall.mutex.Lock()
	defer g.hall.mutex.Unlock()
	g.hall.gateways = slices.DeleteFunc(g.hall.gateways, func(other *Gateway) bool { return other == g })
}

// HandleFrame returns an error only for a malformed frame, which must end the link.
func (g *Gateway) HandleFrame(frame wire.Frame) error {
	switch frame.Type {
	case wire.TypeOpen, wire.TypeOpenBackfill:
		request, err := wire.ParseOpen(frame)
		if err == nil {
			g.handleOpen(request)
		}
		return err
	case wire.TypeChunk:
		prefix, err := wire.ParseChunk(frame, &g.chunk)
		if attached := g.attachments[prefix.ID]; attached != nil {
			if err == nil {
				err = g.handleChunk(attached, prefix)
			}
			if err != nil {
				g.hall.mutex.Lock()
				defer g.hall.mutex.Unlock()
				g.hall.stopAttachmentLocked(attached, wire.OpenInvalid, err.Error())
			}
		}
	case wire.TypeQuery:
		query, err := wire.ParseQuery(frame)
		if attached := g.attachments[query.ID]; err == nil && attached != nil {
			g.hall.handleQuery(attached, query)
		}
		return err
	case wire.TypeTimeline:
		update, err := wire.ParseTimelineUpdate(frame)
		if attached := g.attachments[update.ID]; err == nil && attached != nil && !attached.isBackfill {
			g.hall.handleTimeline(attached, update.Entries)
		}
		return err
	case wire.TypeFence:
		request, err := wire.ParseFence(frame)
		if err == nil {
			g.hall.handleFence(request)
		}
		return err
	case wire.TypeClose:
		request, err := wire.ParseClose(frame)
		if err == nil {
			g.closeAttachment(request, closeRequested)
		}
		return err
	}
	return nil
}

func (g *Gateway) handleOpen(request wire.Open) {
	h := g.hall
	g.closeAttachment(wire.Close{ID: request.ID}, closeRequested)
	grant, err := h.verifyOpen(request)
	if err != nil {
		h.sendOpenResult(g, request.ID, wire.OpenResult{Outcome: wire.OpenInvalid, Message: err.Error()})
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isKnown := h.table.byName[grant.Stream] != nil
	if !isKnown && !request.Resume && h.loadingCount >= maxLoadingCount {
		message := fmt.Sprintf("the index reads of %d streams wait for the origin's disk", h.loadingCount)
		h.sendOpenResult(g, request.ID, wire.OpenResult{Outcome: wire.OpenFull, Limit: wire.LimitDiskRate, RetryAfter: minRetryHint, Message: message})
		return
	}
	opened := &attachment{
		id: request.ID, gateway: g, stream: h.table.getStream(grant.Stream, h.options.Now()), broadcast: request.Broadcast,
		rate: budget.ComputeIngestCost(&request.Broadcast), ladder: request.Ladder, show: grant.Show,
		isResume: request.Resume, isAdmitted: request.Resume, arrivedAt: request.ArrivedAt, headroom: grant.Headroom,
		cutter: segment.NewCutter(request.Broadcast), isBackfill: request.IsBackfill, isTakeover: grant.ReservedBitrate > 0,
	}
	opened.minimumRate, opened.grant = opened.rate, epochRange{grant.Epoch, grant.GetLastEpoch()}
	opened.continuedEpoch = grant.ContinuedEpoch
	if request.Ladder.AcceptLower {
		opened.minimumRate = budget.ComputeIngestCost(&segment.Broadcast{Renditions: request.Broadcast.Renditions[:1]})
	}
	if request.Ladder.FullBitrate > request.Broadcast.SumBitrates() {
		opened.fullRate = budget.ComputeIngestCost(&segment.Broadcast{Renditions: []segment.Rendition{{Bitrate: request.Ladder.FullBitrate}}})
	}
	g.attachments[opened.id] = opened
	if opened.stream.isLoaded {
		opened.continueOpenSegment()
		h.decideOpenLocked(opened)
		return
	}
	opened.stream.opening = append(opened.stream.opening, opened)
	if !isKnown {
		h.startLoadLocked(opened.stream)
	}
}

func (h *Hall) verifyOpen(request wire.Open) (auth.Grant, error) {
	grant, err := h.options.Keys.VerifyGrant(request.Grant)
	if err != nil {
		return grant, err
	}
	if err := errors.Join(segment.ValidateStreamName(grant.Stream), request.Broadcast.Validate()); err != nil {
		return grant, err
	}
	if epoch := request.Broadcast.Epoch; !grant.HasEpoch(epoch) {
		return grant, fmt.Errorf("the grant covers epochs %d to %d, and not %d", grant.Epoch, grant.GetLastEpoch(), epoch)
	}
	if h.options.GetView() != nil {
		if shard := h.listAssignments(grant.Stream).ResolveShard(grant.AddedShard); shard != h.options.Node.Shard {
			return grant, fmt.Errorf("stream %q belongs to shard %d, and this origin is shard %d", grant.Stream, shard, h.options.Node.Shard)
		}
	}
	return grant, nil
}

// decideOpenLocked answers the Open of a loaded stream. The mutex keeps the answer ahead of that of a concurrent takeover.
func (h *Hall) decideOpenLocked(opened *attachment) {
	stream := opened.stream
	if stream.live == nil {
		stream.live = h.options.LiveTable.Acquire(stream.name)
		stream.live.MergeTimeline(stream.storedTimeline.entries)
	}
	endedEpoch := h.findEndedEpoch(stream.name)
	stream.lowestEpoch = max(stream.lowestEpoch, endedEpoch+1)
	if h.stopDeletedLocked(opened) || h.deferBackfillLocked(opened) {
		return
	}
	result := h.table.open(opened, h.options.Now())
	if result.Outcome == wire.OpenSuperseded {
		result.Outcome = h.classifyFence(opened)
	} else if result.Outcome == wire.OpenAccepted {
		result.Message, result.AcknowledgesEnd = opened.warning, true
		if !opened.isBackfill {
			opened.informGateway(&result, h.options.Now())
		}
		if ended := max(endedEpoch, stream.endedEpoch); ended < opened.broadcast.Epoch {
			result.EndedEpoch = ended
		}
	}
	h.sendOpenResult(opened.gateway, opened.id, result)
	held := opened.held
	opened.held = nil
	if result.Outcome != wire.OpenAccepted {
		opened.state = attachmentStopped
		return
	}
	opened.reportPartDemand()
	if opened.state == attachmentAccepted {
		h.startBroadcastLocked(opened)
	}
	for _, cut := range held {
		h.activateLocked(opened)
		h.handleSegmentLocked(opened, cut)
	}
}

func (h *Hall) startBroadcastLocked(attached *attachment) {
	if stream := attached.stream; !attached.isBackfill {
		h.options.HandleAttach(attached.rate)
		if epoch := attached.broadcast.Epoch; attached.show < stream.Show && stream.Show <= epoch {
			h.appendLocked(stream, history.EncodeValue(stream.name, epoch, history.ShowIndex, uint64(stream.Show)), func(error) {})
		}
	}
	h.appendDescriptionLocked(attached)
	h.storeEntriesLocked(attached)
}

// activateLocked puts attached on air if it is on standby.
func (h *Hall) activateLocked(attached *attachment) {
	if attached.state != attachmentStandby {
		return
	}
	if refusal := checkEpoch(attached); refusal != nil {
		h.stopAttachmentLocked(attached, refusal.Outcome, refusal.Message)
		return
	}
	h.table.attach(attached, h.options.Now())
	h.startBroadcastLocked(attached)
}

func (h *Hall) sendOpenResult(g *Gateway, id uint64, result wire.OpenResult) {
	result.ID = id
	g.conn.Send(result)
	h.metrics.countOpen(result)
}

// stopAttachmentLocked tells the gateway, once, that the attachment is over.
func (h *Hall) stopAttachmentLocked(stopped *attachment, outcome wire.OpenOutcome, message string) {
	if stopped.state != attachmentStopped {
		stopped.gateway.conn.Send(wire.OpenResult{ID: stopped.id, Outcome: outcome, Message: message})
		h.detachLocked(stopped, false, outcomeLabels[outcome])
	}
}

func (g *Gateway) closeAttachment(request wire.Close, reason string) {
	closed := g.attachments[request.ID]
	if closed == nil {
		return
	}
	delete(g.attachments, request.ID)
	g.hall.mutex.Lock()
	defer g.hall.mutex.Unlock()
	if request.Ended {
		g.hall.handleEndLocked(closed, request)
	} else if closed.state != attachmentStopped {
		if closed.state == attachmentAccepted && request.LastUnacked.Epoch() == closed.broadcast.Epoch {
			g.hall.announceLocked(closed.stream, request.LastUnacked)
		}
		wasLive := closed.stream.State == wire.StateLive
		g.hall.detachLocked(closed, false, reason)
		// The link of a gateway that has exited closes before it is stale.
		isCut := reason == closeLinkLost && g.conn.GetStaleness() >= timing.LinkTimeout/2
		if isCut && wasLive && closed.stream.State == wire.StateInterrupted {
			closed.stream.cutGateway = g.peerID
		}
	}
}

func (h *Hall) detachLocked(detached *attachment, isEnded bool, reason string) {
	stream := detached.stream
	detached.state, detached.held = attachmentStopped, nil
	if h.table.detach(detached, isEnded, h.options.Now()) {
		reason = closeFinished
		stream.unsyncedEndEpoch = stream.Broadcast.Epoch
		h.storeEndLocked(stream, stream.Broadcast.Epoch)
	}
	h.metrics.closes.WithLabelValues(reason).Inc()
}
