package ingest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// descriptionInterval is the number of segments after which the description is appended again,
	// which rewrites it if retention has deleted it.
	descriptionInterval = 60
	// maxHeldSegments bounds the segments that wait for a stream's index read. Repair or a resend supplies older ones.
	maxHeldSegments = 8
)

// cutSegment is a segment, or its leading parts, on the way to the live table and the disk.
type cutSegment struct {
	prefixes    segment.PrefixSet
	record      *store.Record // nil unless the segment is complete
	payloadHash uint64        // of record
	endedAt     time.Time     // end of capture, on the local clock
	isBackfill  bool
}

// handleChunk returns an error if the broadcast is invalid.
func (g *Gateway) handleChunk(attached *attachment, prefix wire.ChunkPrefix) error {
	if g.chunk.Anchor.Index > history.MaxSegmentIndex {
		return fmt.Errorf("segment index %d exceeds the limit %d", g.chunk.Anchor.Index, uint32(history.MaxSegmentIndex))
	}
	prefixes, err := attached.cutter.Cut(&g.chunk)
	cut := cutSegment{prefixes: prefixes, isBackfill: prefix.Backfill || attached.isBackfill}
	now := g.hall.options.Now()
	cut.endedAt = now.Add(-prefix.Age - link.ComputeTransitDelay(g.conn.GetStaleness()))
	if set := prefixes.GetSet(); set != nil {
		cut.record = history.EncodeSegment(attached.stream.name, set)
		cut.record.IsFromClient, cut.payloadHash = true, segment.HashPayloads(cut.record.Parts)
		if size := cut.record.Size(); size > store.MaxRecordBytes {
			err = fmt.Errorf("segment %v has %d bytes in all renditions, limit %d", set[0].Sequence, size, store.MaxRecordBytes)
		}
	}
	if err != nil {
		return err
	}
	g.hall.mutex.Lock()
	defer g.hall.mutex.Unlock()
	g.hall.activateLocked(attached)
	attached.isAdmitted = true
	if !cut.isBackfill {
		attached.stream.lacksInput = false
		if err := attached.chargeOverlap(g.chunk.Duration, now); err != nil {
			return err
		}
	}
	if cut.record != nil {
		g.hall.handleSegmentLocked(attached, cut)
	} else if prefixes != nil && attached.state == attachmentAccepted {
		g.hall.handlePartsLocked(attached, cut)
	}
	if attached.state == attachmentAccepted {
		attached.reportPartDemand()
	}
	return nil
}

// continueOpenSegment lets a resume go on with the parts that an earlier attachment has cut. It must run on the goroutine that owns the cutter.
func (a *attachment) continueOpenSegment() {
	parts := a.stream.filter.latestParts
	if parts == nil || parts[0].Sequence.Epoch() != a.broadcast.Epoch || len(parts) != len(a.broadcast.Renditions) {
		return
	}
	a.cutter.Continue(parts)
	a.gateway.conn.Send(wire.HeldParts{ID: a.id, Index: parts[0].Sequence.Index(), Extent: parts.GetExtent()})
}

// reportPartDemand tells the gateway when relays start or stop requesting parts, and when the audience has changed.
func (a *attachment) reportPartDemand() {
	isActive, audience := a.stream.live.HasPartDemand(), a.stream.live.GetRemoteAudience()
	if isActive != a.hasPartDemand || live.IsAudienceChanged(a.audience, audience) {
		a.hasPartDemand, a.audience = isActive, audience
		a.gateway.conn.Send(wire.PartDemand{ID: a.id, IsActive: isActive, Audience: audience})
	}
}

func (c *cutSegment) isLive(now time.Time) bool {
	return !c.isBackfill && now.Sub(c.endedAt) < live.Retention
}

// handlePartsLocked shows an incomplete segment to relays, if any requests parts.
func (h *Hall) handlePartsLocked(attached *attachment, cut cutSegment) {
	stream, now := attached.stream, h.options.Now()
	open, isConflict := stream.filter.recordParts(cut.prefixes)
	if isConflict {
		h.refuseConflictLocked(attached, cut.prefixes[0].Sequence)
	} else if open != nil && cut.isLive(now) && stream.live.HasPartDemand() &&
		stream.filter.limiter.Charge(cut.prefixes, &open.shown, attached.broadcast.Renditions, now) {
		open.shown = open.cut
		stream.live.PublishParts(cut.prefixes, now.Sub(cut.endedAt))
		stream.shareTimeline(attached, now)
	}
}

// handleSegmentLocked shows cut to relays and stores it, unless this hall has other bytes under its sequence.
func (h *Hall) handleSegmentLocked(attached *attachment, cut cutSegment) {
	switch attached.state {
	case attachmentOpening:
		attached.held = append(attached.held[max(len(attached.held)+1-maxHeldSegments, 0):], cut)
		return
	case attachmentStopped:
		return
	}
	stream, sequence, now := attached.stream, cut.prefixes[0].Sequence, h.options.Now()
	result := comparisonConflict
	shown, isConflict := stream.filter.completeParts(cut.prefixes)
	if !isConflict {
		result = stream.filter.recordDigest(sequence, cut.record.Digest)
	}
	switch {
	case result == comparisonConflict:
		h.refuseConflictLocked(attached, sequence)
		return
	case result == comparisonUnknown || !cut.isLive(now):
	// A repeat, as after a resume, is not forwarded and so costs nothing.
	case stream.live.IsNew(sequence, 0) && !stream.filter.limiter.Charge(cut.prefixes, &shown, attached.broadcast.Renditions, now):
		h.metrics.throttledSegments.Inc()
	default:
		stream.live.PublishParts(cut.prefixes, now.Sub(cut.endedAt))
		if header, _, err := timeline.ParseHeader(&cut.prefixes[0].Segment, attached.broadcast.Format); err == nil {
			stream.follower.AddSegment(stream.live.GetTimeline(), header, now, now.Sub(cut.endedAt))
		}
		stream.shareTimeline(attached, now)
	}
	if attached.needsDescription || sequence.Index()%descriptionInterval == descriptionInterval-1 {
		h.appendDescriptionLocked(attached)
	}
	h.appendSegmentLocked(attached, cut.record, cut.payloadHash)
}

func (h *Hall) refuseConflictLocked(attached *attachment, sequence segment.Sequence) {
	h.stopAttachmentLocked(attached, wire.OpenInvalid, fmt.Sprintf("segment %v of stream %q was sent earlier with different bytes", sequence, attached.stream.name))
}

func (h *Hall) appendDescriptionLocked(attached *attachment) {
	stream := attached.stream
	attached.needsDescription = false
	h.appendLocked(stream, history.EncodeDescription(stream.name, &attached.broadcast, attached.show), func(err error) {
		if errors.Is(err, store.ErrConflict) {
			h.stopAttachmentLocked(attached, wire.OpenInvalid, fmt.Sprintf("epoch %d of stream %q is stored with other renditions or another format", attached.broadcast.Epoch, stream.name))
		} else if err != nil {
			attached.needsDescription = true
		}
	})
}

// appendSegmentLocked reports Stored once record is durable. If the disk is full or saturated it reports
// nothing; the gateway's Query then finds the segment missing, and repair or a resend supplies it.
func (h *Hall) appendSegmentLocked(attached *attachment, record *store.Record, payloadHash uint64) {
	sequence, digest, cutAt := segment.Sequence(record.Sequence), record.Digest, h.options.Now()
	attached.writing = append(attached.writing, sequence.Index())
	for _, query := range attached.queries {
		query.written = append(query.written, sequence.Index())
	}
	h.appendLocked(attached.stream, record, func(err error) {
		position := slices.Index(attached.writing, sequence.Index())
		attached.writing = slices.Delete(attached.writing, position, position+1)
		h.metrics.countSegment(err, h.options.Now().Sub(cutAt))
		if errors.Is(err, store.ErrConflict) {
			h.refuseConflictLocked(attached, sequence)
		} else if err == nil {
			attached.stream.lastStored = max(attached.stream.lastStored, sequence)
			attached.stream.hashes.add(sequence, payloadHash)
			if attached.isBackfill {
				h.recordGrowthLocked(attached)
			}
			if attached.state == attachmentAccepted {
				attached.gateway.conn.SendLazily(wire.Stored{ID: attached.id, Index: sequence.Index(), Digest: digest, PayloadHash: payloadHash})
			}
		}
	})
}

// appendLocked calls doneLocked exactly once, with the mutex held, and announces a durable record.
func (h *Hall) appendLocked(stream *streamState, record *store.Record, doneLocked func(error)) {
	key, startedAt := store.Key{Stream: stream.id, Sequence: record.Sequence}, h.options.Now()
	if record.Stream != stream.name { // a timeline entry
		key = record.Key()
	}
	err := h.options.Store.Append(record, func(err error) {
		if err == nil {
			h.options.HandleDurable(key)
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		stream.unsyncedCount--
		h.capacity.disk.finishAppend(h.options.Now(), startedAt)
		doneLocked(err)
	})
	if err != nil {
		doneLocked(err)
		return
	}
	stream.unsyncedCount++
	h.capacity.disk.startAppend(startedAt)
}
