package hls

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// listedDuration holds a keyframe even at an encoder's default interval of 250 frames.
	listedDuration = 10 * time.Second
	// minListedDuration is three target durations (RFC 8216, 6.2.2).
	minListedDuration = 3 * time.Second
	// retiredDuration is at least a segment's duration plus the longest playlist's.
	retiredDuration = listedDuration + 3*time.Second
	// maxItemCount bounds each list of a window, against a broadcaster that sends very short segments.
	maxItemCount = 64

	// minLastDuration is the shortest segment that may be last. hls.js never reaches the end of a
	// playlist whose last segment has only an audio frame, so a shorter one waits for a successor.
	minLastDuration = 100 * time.Millisecond

	// rewindTimeout is how long the first playlist waits for the rest of upstream's cache.
	rewindTimeout = 200 * time.Millisecond
	// freshAge is the age below which a segment is taken to be the newest.
	freshAge = 900 * time.Millisecond
	// shortStartTimeout is how long the first playlist waits to reach minListedDuration.
	shortStartTimeout = 2500 * time.Millisecond
)

// item is one segment of a media playlist.
type item struct {
	sequence            segment.Sequence
	number              uint64 // media sequence number
	discontinuityNumber uint64
	captureTime         time.Time
	duration            time.Duration
	endedAt             instant
	arrivedAt           instant
	removedAt           instant

	init, media *response // their bodies alias the live cache's entry
}

// isFollowedBy reports whether next can be listed directly after i.
func (i *item) isFollowedBy(next *item) bool {
	return next.number == i.number+1 && next.discontinuityNumber-i.discontinuityNumber <= 1
}

func (i *item) isBefore(later *item) bool {
	return i.number < later.number && i.discontinuityNumber <= later.discontinuityNumber
}

// window decides what one media playlist lists. It is pure.
//
// A segment's media sequence number and discontinuity number are in its
// payload, so every relay agrees on both with no history. A playlist
// cannot skip a number, and EXT-X-GAP makes hls.js abandon a healthy relay. So
// after a hole the playlist stands still until the segments beyond it make a
// playlist of their own. To a player, that is a playlist that slid between two reloads.
type window struct {
	retired []*item // removed, and still downloadable
	listed  []*item // without a hole
	pending []*item // above listed, in ascending sequence
	isEnded bool
}

func (w *window) insert(added *item) {
	if count := len(w.listed); w.isEnded || count > 0 && added.sequence <= w.listed[count-1].sequence {
		return
	}
	index, isRepeat := slices.BinarySearchFunc(w.pending, added, func(a, b *item) int { return cmp.Compare(a.sequence, b.sequence) })
	if !isRepeat {
		w.pending = slices.Insert(w.pending, index, added)
		w.pending = slices.Delete(w.pending, 0, max(len(w.pending)-maxItemCount, 0))
	}
}

// advance lists what has become listable, and reports whether the playlist changed. With isFinal it ends the playlist.
func (w *window) advance(now instant, isFinal bool) (changed bool) {
	w.retired = slices.DeleteFunc(w.retired, func(i *item) bool { return now-i.removedAt > retiredDuration })
	if w.isEnded {
		return false
	}
	var held []*item
	if last := len(w.pending) - 1; last >= 0 && w.pending[last].duration < minLastDuration {
		w.pending, held = w.pending[:last], []*item{w.pending[last]}
	}
	for len(w.listed) > 0 && len(w.pending) > 0 && w.listed[len(w.listed)-1].isFollowedBy(w.pending[0]) {
		w.listed, w.pending, changed = append(w.listed, w.pending[0]), slices.Delete(w.pending, 0, 1), true
	}
	switch run := w.getLastRun(); {
	case len(run) == 0:
	case len(w.listed) > 0 && !w.listed[len(w.listed)-1].isBefore(run[0]):
		isFinal = true // numbers never fall, so an input whose clock is behind its predecessor's needs a new playlist
	case isFinal || w.isReady(run, now):
		w.retire(len(w.listed), now)
		w.listed, w.pending, changed = slices.Clone(run), nil, true
	}
	for len(w.listed) > maxItemCount || len(w.listed) > 0 && sumDurations(w.listed[1:]) >= listedDuration {
		w.retire(1, now)
	}
	w.pending, w.isEnded = append(w.pending, held...), isFinal
	return changed || isFinal
}

// getLastRun returns the longest suffix of pending without a hole.
func (w *window) getLastRun() []*item {
	start := max(len(w.pending)-1, 0)
	for start > 0 && w.pending[start-1].isFollowedBy(w.pending[start]) {
		start--
	}
	return w.pending[start:]
}

func (w *window) isReady(run []*item, now instant) bool {
	waited := now - slices.MinFunc(run, func(a, b *item) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) }).arrivedAt
	isLong := sumDurations(run) >= minListedDuration || len(run) == maxItemCount
	if len(w.listed) > 0 {
		return isLong && waited >= live.HoleTimeout
	}
	return isLong && (now-run[len(run)-1].endedAt < freshAge || waited >= rewindTimeout) || waited >= shortStartTimeout
}

func (w *window) retire(count int, now instant) {
	for _, i := range w.listed[:count] {
		i.removedAt = now
	}
	w.retired = append(w.retired, w.listed[:count]...)
	w.retired = slices.Delete(w.retired, 0, max(len(w.retired)-maxItemCount, 0))
	w.listed = slices.Delete(w.listed, 0, count)
}

func sumDurations(items []*item) (total time.Duration) {
	for _, i := range items {
		total += i.duration
	}
	return total
}
