package hls

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// storedDuration is a segment's time in the playlist, plus its duration and the playlist's (RFC 8216, 6.2.2).
	storedDuration = 2*playlist.ListedDuration + 3*time.Second
	maxStoredCount = 2 * playlist.MaxItemCount
	// readyCount segments make a rendition listable without waiting for more of upstream's cache.
	readyCount = 4
)

// stored is one segment of one rendition, or its leading parts. Its bytes alias the live cache's entry.
type stored struct {
	prefix        segment.Prefix
	discontinuity uint64
	arrivedAt     instant
	headerSize    int // of the payload before its fragments; 0 if the format is not fMP4
	init, media   *response
	// keyframe is the payload of the latest segment, up to this one, that starts with a keyframe; nil if unknown.
	keyframe []byte

	mutex   sync.Mutex
	derived map[playlist.Name]*response // parts and filler, built at their first request
}

// store holds the media of the rendition with one index.
type store struct {
	segments atomic.Pointer[[]*stored] // in ascending sequence; never nil
	// firstSequence is where its playlist begins; 0 until upstream's cache has arrived.
	firstSequence atomic.Uint64
	activeAt      atomic.Int64 // instant
}

func newStore(now instant) *store {
	v := &store{}
	v.segments.Store(new([]*stored))
	v.activeAt.Store(int64(now))
	return v
}

func findSequence(segments []*stored, sequence segment.Sequence) (index int, isFound bool) {
	return slices.BinarySearchFunc(segments, sequence, func(s *stored, sequence segment.Sequence) int { return cmp.Compare(s.prefix.Sequence, sequence) })
}

// insert and expire need feed.mutex.
func (v *store) insert(added *stored) {
	segments := slices.Clone(*v.segments.Load())
	index, isRepeat := findSequence(segments, added.prefix.Sequence)
	if added.prefix.Independent {
		added.keyframe = added.prefix.Payload
	} else if index > 0 && segments[index-1].discontinuity == added.discontinuity {
		added.keyframe = segments[index-1].keyframe
	}
	switch {
	case !isRepeat:
		segments = slices.Insert(segments, index, added)
	case !segments[index].prefix.IsComplete && (added.prefix.IsComplete || len(added.prefix.Boundaries) > len(segments[index].prefix.Boundaries)):
		segments[index] = added
	default:
		return
	}
	v.segments.Store(new(segments[max(len(segments)-maxStoredCount, 0):]))
}

// expire drops old segments, and reports whether the rendition has just become listable. It measures age from the
// newest segment, so that the segments which filler is made from stay while the host is away.
func (v *store) expire(now instant) (becameReady bool) {
	segments := *v.segments.Load()
	if len(segments) == 0 {
		return false
	}
	first, newest := segments[0], segments[len(segments)-1]
	if becameReady = v.firstSequence.Load() == 0 && (len(segments) >= readyCount || now-newest.arrivedAt >= playlist.RewindTimeout); becameReady {
		v.firstSequence.Store(uint64(first.prefix.Sequence))
	}
	// The successor's arrival counts, because a segment stays listed through the filler that follows it.
	if len(segments) > 1 && newest.arrivedAt-segments[1].arrivedAt > storedDuration {
		v.segments.Store(new(segments[1:]))
	}
	return becameReady
}

// findMedia returns nil if the store lacks the resource. mayArrive is false if it is too late for it.
func (v *store) findMedia(name playlist.Name) (answer *response, mayArrive bool) {
	segments := *v.segments.Load()
	if name.Kind == playlist.KindInit {
		for _, s := range slices.Backward(segments) {
			if s.discontinuity == name.Discontinuity && s.init != nil {
				return s.init, false
			}
		}
		return nil, true
	}
	index, isFound := findSequence(segments, name.Sequence)
	if !isFound {
		return nil, index > 0 || v.firstSequence.Load() == 0
	}
	switch s := segments[index]; {
	case name.Kind == playlist.KindSegment && name.Shift == 0:
		return s.media, true
	case name.Kind == playlist.KindWhole && s.prefix.IsComplete:
		return newResponse(MediaType, s.prefix.Payload), false
	case (name.Kind == playlist.KindFiller || name.Kind == playlist.KindSegment) && s.prefix.IsComplete,
		(name.Kind == playlist.KindPart || name.Kind == playlist.KindPrefix) && name.PartIndex < len(s.prefix.Boundaries):
		return s.derive(name), false
	default:
		return nil, !s.prefix.IsComplete
	}
}

// derive returns a part, a prefix, filler or a shifted segment, or nil if that needs a format which this is not.
func (s *stored) derive(name playlist.Name) *response {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if answer := s.derived[name]; answer != nil {
		return answer
	}
	var err error
	body := s.prefix.Payload[s.headerSize:]
	if name.Kind == playlist.KindFiller {
		body, err = media.BuildFiller(s.prefix.Payload, s.keyframe, name.Offset, name.Duration)
	} else if name.Kind != playlist.KindSegment {
		start, end := s.headerSize, s.prefix.Boundaries[name.PartIndex].Size
		if name.Kind == playlist.KindPart {
			start = max(start, s.prefix.GetStart(name.PartIndex).Size)
		}
		body = s.prefix.Payload[min(start, end):end]
	}
	if name.Shift != 0 && err == nil {
		body, err = media.ShiftSamples(slices.Concat(s.prefix.Payload[:s.headerSize], body), name.Shift)
	}
	if err != nil {
		return nil
	}
	// Clients choose the names, so the cache is bounded.
	if s.derived == nil || len(s.derived) > segment.MaxPartCount {
		s.derived = map[playlist.Name]*response{}
	}
	s.derived[name] = newResponse(MediaType, body)
	return s.derived[name]
}
