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
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// storedDuration is a segment's time in the playlist, plus its duration and the playlist's (RFC 8216, 6.2.2).
	storedDuration = 2*playlist.ListedDuration + 3*time.Second
	maxStoredCount = 2 * playlist.MaxItemCount
)

// stored is one segment of one rendition, or its leading parts. Its bytes alias the live cache's entry.
type stored struct {
	prefix               segment.Prefix
	payload              media.Payload // has no Init unless the format is fMP4
	parts                []playlist.Part
	discontinuity        uint64 // by the timeline, as is shift
	shift                time.Duration
	startedAt, arrivedAt instant   // of its first and its latest part
	headerSize           int       // of the payload before its fragments
	media                *response // of a complete segment, which most requests get without the mutex
	// keyframe is the payload of the latest segment, up to this one, that starts with a keyframe; nil if unknown.
	keyframe []byte

	mutex   sync.Mutex
	derived map[derivedKey]*response
}

// store holds the media of the rendition with one index.
type store struct {
	segments  atomic.Pointer[[]*stored] // in ascending sequence; never nil
	activeAt  atomic.Int64              // instant
	startedAt instant
	fillTime  atomic.Int64 // from startedAt until its newcomers could start; 0 until then
}

func newStore(now instant) *store {
	v := &store{startedAt: now}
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
	if added.startedAt = added.arrivedAt; isRepeat {
		added.startedAt = segments[index].startedAt
	}
	if isRepeat && len(added.parts) == 0 { // a whole copy must not take away the parts that are listed
		added.parts = playlist.ExtendParts(segments[index].parts, added.prefix.Duration, false)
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

// expire drops old segments. It measures age from the newest one, so that those which filler is made from stay while
// the host is away. The successor's arrival counts, because a segment stays listed through the filler that follows it.
func (v *store) expire() {
	segments := *v.segments.Load()
	if len(segments) > 1 && segments[len(segments)-1].arrivedAt-segments[1].arrivedAt > storedDuration {
		v.segments.Store(new(segments[1:]))
	}
}

// inventory says which of a window's items a store has. Renditions arrive, and are lost, independently, and the window
// lists a segment once any has it. The zero value is that of a store with every item.
type inventory struct {
	// Bit N is set if item N may still arrive, or did not arrive in time. A window has at most 64 items.
	awaited, missing uint64
}

// limitDeadline returns until when sequence may arrive: by deadline, and within timing.HoleTimeout of a later segment.
func limitDeadline(segments []*stored, sequence segment.Sequence, deadline instant) instant {
	if next, _ := findSequence(segments, sequence+1); next < len(segments) {
		return min(deadline, segments[next].startedAt+timing.HoleTimeout)
	}
	return deadline
}

// takeInventory depends only on times of arrival, so it never revises whether an item is missing.
func (v *store) takeInventory(items []*playlist.Item, rendition int, now instant) (taken inventory) {
	segments := *v.segments.Load()
	for itemIndex, item := range items {
		if item.IsLeadingGap || item.IsFiller() && item.IsOpaque || rendition >= len(item.Ladder) {
			continue
		}
		arrivedAt, deadline := now, limitDeadline(segments, item.Name.Sequence, item.EndedAt+timing.Retention)
		if item.IsFiller() { // it is built from that segment, which a new store gets however old it is
			deadline = max(deadline, v.startedAt+timing.HoleTimeout)
		}
		index, isFound := findSequence(segments, item.Name.Sequence)
		isComplete := isFound && segments[index].prefix.IsComplete
		if isComplete {
			arrivedAt = segments[index].arrivedAt
		}
		if arrivedAt > max(deadline, item.ArrivedAt+playlist.RewindTimeout) {
			taken.missing |= 1 << itemIndex
		} else if !isComplete {
			taken.awaited |= 1 << itemIndex
		}
	}
	return taken
}

// findMedia returns nil if the store lacks the resource. mayArrive is false if it is too late for it.
func (v *store) findMedia(name playlist.Name, isCacheable bool) (answer *response, mayArrive bool) {
	segments, key := *v.segments.Load(), derivedKey{name, isCacheable}
	if name.Kind == playlist.KindInit {
		for _, s := range slices.Backward(segments) {
			if s.discontinuity == name.Discontinuity && s.payload.Init != nil {
				return s.derive(key), false
			}
		}
		return nil, true
	}
	index, isFound := findSequence(segments, name.Sequence)
	if !isFound {
		return nil, true
	}
	s := segments[index]
	isPartial := name.Kind == playlist.KindPart || name.Kind == playlist.KindPrefix
	switch {
	case isPartial && name.PartIndex >= len(s.parts), !isPartial && !s.prefix.IsComplete:
		return nil, !s.prefix.IsComplete
	case key == derivedKey{name: playlist.Name{Sequence: name.Sequence}}:
		return s.media, false
	}
	return s.derive(key), false
}

// isCanonical reports whether name is that of an initialization segment, of a payload, or of a segment with its own shift.
func (v *store) isCanonical(name playlist.Name) bool {
	if name.Kind == playlist.KindInit || name == (playlist.Name{Kind: playlist.KindWhole, Sequence: name.Sequence}) {
		return true
	}
	segments := *v.segments.Load()
	index, isFound := findSequence(segments, name.Sequence)
	return isFound && name.Kind == playlist.KindSegment && name.Shift == segments[index].shift
}
