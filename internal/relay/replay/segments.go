package replay

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	initSuffix    = ".mp4"
	segmentSuffix = ".m4s"
	// maxCacheAge bounds how long a CDN or a browser keeps a segment after its deletion.
	maxCacheAge     = time.Minute
	cacheableHeader = "public, max-age=60, immutable"
)

type segmentKey struct {
	stream    string
	sequence  segment.Sequence
	rendition int
}

// recordingKey names one epoch of a stream.
type recordingKey struct {
	stream string
	epoch  uint32
}

// cachedSegment has the responses that all players of a segment share, which lets the engine send them by reference.
type cachedSegment struct {
	*segment.Segment
	responses map[responseKind]*delivery.Response // nil if the payload is not fmp4
	err       error                               // the cause of that
}

type responseKind struct{ isInit, isCacheable bool }

func newCachedSegment(stored *segment.Segment) *cachedSegment {
	payload, err := media.ParsePayload(stored.Payload)
	if err != nil {
		return &cachedSegment{Segment: stored,
			err: newRefusal(wire.CodeBadRequest, "segment %v: %v", stored.Sequence, err)}
	}
	cached := &cachedSegment{Segment: stored, responses: map[responseKind]*delivery.Response{}}
	for isInit, body := range map[bool][]byte{true: payload.Init, false: payload.Fragments} {
		for isCacheable, caching := range map[bool]string{true: cacheableHeader, false: "no-store"} {
			cached.responses[responseKind{isInit, isCacheable}] = &delivery.Response{
				Status: http.StatusOK, Body: body, Header: []delivery.Field{
					delivery.AllowAnyOrigin, {Name: "Accept-Ranges", Value: "bytes"},
					{Name: "Cache-Control", Value: caching}, {Name: "Content-Type", Value: hls.MediaType},
				},
			}
		}
	}
	return cached
}

// serveSegment serves INDEX.m4s, a segment's fragments, and INDEX.mp4, the initialization boxes of that segment.
func serveSegment(e *exchange) error {
	key, isInit, err := e.parseSegmentPath()
	if err != nil {
		return err
	}
	s := e.output.server
	if err := cmp.Or(e.authorizeSpan(segment.Span{First: key.sequence, Last: key.sequence}),
		e.checkPlayer()); err != nil {
		return err
	}
	cached, err := s.fetchSegment(e.Context(), key)
	if err == nil {
		err = cached.err
	}
	if err == nil && !isInit {
		err = e.admitSegment(cached.Segment)
	}
	if err != nil {
		return err
	}
	// A cache must not extend the token's lifetime.
	isCacheable := e.hasTokenInPath() && time.Until(e.right.ExpiresAt) >= maxCacheAge
	response := cached.responses[responseKind{isInit, isCacheable}]
	if !e.isPartial() {
		return e.output.sendResponse(response)
	}
	return e.output.reserveBacklog(response.Body, func() error {
		for _, field := range response.Header {
			e.output.response.Header().Set(field.Name, field.Value)
		}
		e.serveBytes(response.Body)
		return nil
	})
}

func (e *exchange) parseSegmentPath() (key segmentKey, isInit bool, err error) {
	name := e.PathValue("name")
	digits, isInit := strings.CutSuffix(name, initSuffix)
	if !isInit {
		digits = strings.TrimSuffix(name, segmentSuffix)
	}
	index, indexErr := strconv.ParseUint(digits, 10, 32)
	epoch, epochErr := strconv.ParseUint(e.PathValue("epoch"), 10, 32)
	rendition, renditionErr := strconv.ParseUint(e.PathValue("rendition"), 10, 8)
	isInRange := index <= history.MaxSegmentIndex && rendition < segment.MaxRenditions
	if digits == name || cmp.Or(indexErr, epochErr, renditionErr) != nil || !isInRange {
		const format = "the path does not end in EPOCH/RENDITION/INDEX%s or %s, as in a replay playlist"
		return key, false, newRefusal(wire.CodeBadRequest, format, segmentSuffix, initSuffix)
	}
	return segmentKey{e.stream, segment.NewSequence(uint32(epoch), uint32(index)), int(rendition)}, isInit, nil
}

// fetchSegment returns a segment that was stored at some instant after the request arrived. This relay reads its
// payload once, however many players ask for it.
func (s *Server) fetchSegment(ctx context.Context, key segmentKey) (*cachedSegment, error) {
	if cached := s.findStoredCopy(ctx, key); cached != nil {
		return cached, nil
	}
	return s.segmentReads.runShared(ctx, key, func(ctx context.Context) (*cachedSegment, error) {
		if cached := s.findStoredCopy(ctx, key); cached != nil { // the previous batch has read it
			return cached, nil
		}
		s.segments.removeValue(key)
		streamSlots := s.streamSlots[topology.HashString(key.stream)%uint64(len(s.streamSlots))]
		for _, slots := range [...]chan struct{}{streamSlots, s.shortSlots} {
			if err := takeSlot(ctx, slots); err != nil {
				return nil, err
			}
			defer func() { <-slots }()
		}
		stored, err := s.readUpstream(ctx, key)
		if err != nil {
			return nil, err
		}
		cached := newCachedSegment(stored)
		s.segments.setValue(key, cached, cap(stored.Payload)+len(cached.responses)*entryOverhead)
		return cached, nil
	})
}

// holeError is the refusal of a segment that is absent from a stored epoch.
type holeError struct{ refusal *wire.Refusal }

func (e holeError) Error() string { return e.refusal.Error() }

func (e holeError) Unwrap() error { return e.refusal }

// readUpstream asks the halls for what the parent does not deliver, and for the cause.
func (s *Server) readUpstream(ctx context.Context, key segmentKey) (*segment.Segment, error) {
	if stored, err := s.readFromParent(ctx, key); stored != nil || err != nil {
		return stored, err
	}
	source := s.newArchive(key.stream)
	stored, err := source.readSegment(ctx, key.sequence, key.rendition)
	if err == nil && stored == nil {
		absence := holeError{newRefusal(wire.CodeNotFound, "segment %v is not stored", key.sequence)}
		err = cmp.Or[error](source.checkStored(ctx, key.sequence.Epoch()), absence)
	}
	return stored, err
}

// findStoredCopy returns the cached segment unless its epoch may have been deleted.
func (s *Server) findStoredCopy(ctx context.Context, key segmentKey) *cachedSegment {
	if cached := s.segments.findValue(key); cached != nil && s.isEpochStored(ctx, key) {
		return cached
	}
	return nil
}

// isEpochStored reports whether a hall confirms that the epoch of key, a segment that it had, has not been deleted.
// One header answers for all the requests of that epoch, at this relay and at the other children of its parent.
func (s *Server) isEpochStored(ctx context.Context, key segmentKey) bool {
	epoch := recordingKey{key.stream, key.sequence.Epoch()}
	isStored, _ := s.epochChecks.runShared(ctx, epoch, func(ctx context.Context) (bool, error) {
		if s.isStoredAtParent(ctx, key) {
			return true, nil
		}
		sets, err := s.newArchive(key.stream).readBatch(ctx, key.sequence, key.sequence, history.HeadersOnly)
		return len(sets) > 0, err
	})
	return isStored // after an error, the caller's own read gives the cause
}
