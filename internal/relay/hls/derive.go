package hls

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
)

// maxDerivedCount bounds the resources that are kept of one segment, since clients choose their names.
const maxDerivedCount = 32

// derivedKey identifies a response that is made from a stored segment.
type derivedKey struct {
	name        playlist.Name
	isCacheable bool
}

// derive returns a resource of s, which it builds at the first request, or nil if that needs another format or the
// payload is malformed.
func (s *stored) derive(key derivedKey) *response {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if answer, isKnown := s.derived[key]; isKnown {
		return answer
	}
	var body []byte
	err := panics.Call(func() (err error) {
		body, err = s.buildBody(key.name)
		return err
	})
	if recovered, isPanic := errors.AsType[*panics.Error](err); isPanic {
		slog.Error("payload parser panicked", "sequence", s.prefix.Sequence, "cause", recovered.Cause, "stack", recovered.Stack)
	}
	if s.derived == nil || len(s.derived) >= maxDerivedCount {
		s.derived = map[derivedKey]*response{}
	}
	if err != nil {
		s.derived[key] = nil
	} else if key.isCacheable {
		s.derived[key] = newResponseWithCaching(cacheableHeader, MediaType, body)
	} else {
		s.derived[key] = newResponse(MediaType, body)
	}
	return s.derived[key]
}

func (s *stored) buildBody(name playlist.Name) (body []byte, err error) {
	header := s.prefix.Payload[:s.headerSize]
	switch name.Kind {
	case playlist.KindInit:
		return s.payload.Init, nil
	case playlist.KindFiller:
		body, err = media.BuildFiller(s.prefix.Payload, s.keyframe, name.Offset, name.Duration)
	case playlist.KindPart:
		part := s.parts[name.PartIndex]
		body, err = s.sliceFragments(part.Offset, part.Offset+part.Duration)
	case playlist.KindPrefix:
		part := s.parts[name.PartIndex]
		body, err = s.sliceFragments(0, part.Offset+part.Duration)
	default:
		body = s.payload.Fragments
	}
	if name.Shift != 0 && err == nil {
		body, err = media.ShiftSamples(slices.Concat(header, body), name.Shift)
	}
	switch {
	case name.Kind != playlist.KindWhole:
		return body, err
	case name.Shift == 0:
		return s.prefix.Payload, nil
	}
	return slices.Concat(header, body), err
}

// sliceFragments returns the media from start to end within the segment. A single whole chunk is not copied.
func (s *stored) sliceFragments(start, end time.Duration) (body []byte, err error) {
	for index, chunkEnd := range s.prefix.Boundaries {
		chunkStart := s.prefix.GetStart(index)
		if chunkEnd.Duration <= start || chunkStart.Duration >= end {
			continue
		}
		piece := s.prefix.Payload[min(max(chunkStart.Size, s.headerSize), chunkEnd.Size):chunkEnd.Size]
		if start > chunkStart.Duration || end < chunkEnd.Duration {
			if piece, err = s.sliceChunk(piece, chunkStart.Duration, chunkEnd.Duration, start, end); err != nil {
				return nil, err
			}
		}
		if body == nil {
			body = slices.Clip(piece)
		} else {
			body = append(body, piece...)
		}
	}
	return body, nil
}

// sliceChunk returns what the chunk from chunkStart to chunkEnd has from start to end.
func (s *stored) sliceChunk(chunk []byte, chunkStart, chunkEnd, start, end time.Duration) ([]byte, error) {
	if s.headerSize == 0 {
		findSize := func(offset time.Duration) int {
			elapsed := min(max(offset, chunkStart), chunkEnd) - chunkStart
			return int(int64(len(chunk)) * int64(elapsed) / int64(chunkEnd-chunkStart))
		}
		return chunk[findSize(start):findSize(end)], nil
	}
	// A chunk may have samples outside its own span, such as a transcoder's late pictures.
	startTime, endTime := time.Duration(math.MinInt64), time.Duration(math.MaxInt64)
	if start > chunkStart {
		startTime = s.payload.StartTime + start
	}
	if end < chunkEnd {
		endTime = s.payload.StartTime + end
	}
	return media.SliceFragments(s.payload.Init, chunk, startTime, endTime)
}
