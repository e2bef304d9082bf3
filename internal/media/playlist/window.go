package playlist

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	// ListedDuration is the length of a playlist. It holds the six segments that Apple's players require.
	ListedDuration = 10 * time.Second
	// StartCount is how many segments from the end players start, and the least that a playlist lists (RFC 8216, 6.2.2).
	StartCount        = 3
	minListedDuration = StartCount * timing.NominalSegmentDuration
	// MaxItemCount bounds each list of items, against a broadcaster that sends very short segments.
	MaxItemCount = 64

	// hls.js never reaches the end of a playlist whose last segment is below minLastDuration and has only audio.
	// Any that short waits for a successor. A final one with a picture is stated to last shortBridgeDuration.
	minLastDuration = 100 * time.Millisecond

	// RewindTimeout is how long the first playlist waits for the rest of upstream's cache.
	RewindTimeout = 200 * time.Millisecond
	// freshAge is the age below which a segment is taken to be the newest.
	freshAge = 900 * time.Millisecond

	// backlogAge is the age above which a segment's successor is due.
	backlogAge = timing.MaxSegmentDuration

	fillerTimeout  = timeline.FillerTimeout
	fillerDuration = timing.NominalSegmentDuration
	// slideInterval without a change drops the oldest item. ExoPlayer takes a higher first number for
	// progress, and fails after 3.5 target durations without any.
	slideInterval       = 1600 * time.Millisecond
	shortBridgeDuration = timeline.ShortFillerDuration
	// These bound the filler that is listed at once to keep the source's numbers: before a new timeline, and in a hole.
	maxBridgeCount     = 6
	maxHoleFillerCount = MaxItemCount / 2
	// maxLeadingGapDuration bounds ExtendLeadingGaps, and so a playlist to about 50 kB.
	maxLeadingGapDuration = 10 * time.Minute
	// maxFinalGapDuration covers the timeouts of a player at two frozen relays.
	maxFinalGapDuration = 3 * ListedDuration
	// pauseTimeout is how long after a silence the stream may take to state its pause.
	pauseTimeout = 3 * time.Second
	// maxBridgedGap is the longest step in decode time that filler covers. A longer one is a discontinuity.
	maxBridgedGap         = ListedDuration
	maxDiscontinuityCount = timeline.MaxDiscontinuityStep
	timelineTolerance     = timeline.Tolerance
)

// Window decides what a stream's playlists list. Its numbers rise by exactly one, it only appends and drops from the
// front, and it keeps advancing with filler until it ends.
//
// A source leaves one number for each second of an interruption, which filler takes. A window therefore normally
// keeps the source numbers, and agrees with every other window. See HasDiverged.
// Its discontinuity numbers are the source's, so it covers a hole in one timeline with filler and never with a tag.
type Window struct {
	listed  []*Item
	pending []*Item // above listed, in ascending sequence
	open    *Item   // the incomplete segment that follows listed, or nil
	// lastSequence is the highest segment that was listed, whole or in part. fillerAt is when the next filler is due.
	lastSequence segment.Sequence
	fillerAt     time.Duration
	// fillerInterval is timeline.GetFillerDuration of the last segment.
	fillerInterval time.Duration
	finalSequence  segment.Sequence // see SetFinalSequence
	changedAt      time.Duration
	startedAt      time.Duration // when the first item was listed
	overlappedAt   time.Duration // when a segment first started within the present filler, or 0
	isEnded        bool
	hasDiverged    bool
}

// GetItems returns the listed items, which later calls do not modify, and the incomplete segment after them or nil.
func (w *Window) GetItems() (items []*Item, open *Item) { return slices.Clip(w.listed), w.open }

// IsEnded reports whether the playlist will never change again.
func (w *Window) IsEnded() bool { return w.isEnded }

// HasDiverged reports whether the window has listed a segment under another media sequence number than the source's,
// since that would have jumped or fallen. Its numbers then mean nothing at another relay.
func (w *Window) HasDiverged() bool { return w.hasDiverged }

// SetFinalSequence states the stream's last segment, so that the playlist ends with filler if it lacks that one.
func (w *Window) SetFinalSequence(sequence segment.Sequence) { w.finalSequence = sequence }

// Insert offers a complete segment. It ignores one that it has seen or passed.
func (w *Window) Insert(added Item) {
	index, isRepeat := slices.BinarySearchFunc(w.pending, added.Name.Sequence, func(i *Item, sequence segment.Sequence) int {
		return cmp.Compare(i.Name.Sequence, sequence)
	})
	if !w.isEnded && !isRepeat && added.Name.Sequence > w.lastSequence {
		w.pending = slices.Insert(w.pending, index, &added)
		w.pending = slices.Delete(w.pending, 0, max(len(w.pending)-MaxItemCount, 0))
	}
}

// Extend offers the leading parts of a segment, and reports whether the playlist changed. Only the direct successor of a segment is listed in parts.
func (w *Window) Extend(prefix Item) (changed bool) {
	last := w.getLast()
	if w.isEnded || last == nil || len(prefix.Parts) == 0 || !last.isFollowedBy(&prefix) {
		return false
	}
	// Filler for an abandoned segment continues the previous timeline.
	if prefix.Source.Discontinuity != last.Source.Discontinuity {
		return false
	}
	if w.open != nil && (prefix.Name != w.open.Name || len(prefix.Parts) <= len(w.open.Parts)) {
		return false
	}
	lastPart := prefix.Parts[len(prefix.Parts)-1]
	prefix.Duration = lastPart.Offset + lastPart.Duration
	w.open = numberItem(&prefix, last, false)
	return true
}

// isBefore reports whether no segment is missing between i and next.
func (i *Item) isBefore(next *Item) bool {
	// The source numbers of fMP4 continue across the epochs of one encoder connection.
	startsEpoch := next.Name.Sequence > i.Name.Sequence && next.Name.Sequence.Index() == 0
	continuesSource := startsEpoch && next.Source.Media == i.Source.Media+1
	return !i.IsFiller() && (next.Name.Sequence == i.Name.Sequence+1 || continuesSource)
}

// isFollowedBy reports whether next can be listed after i without filler. A pause of the source needs some.
func (i *Item) isFollowedBy(next *Item) bool {
	leavesNumbers := next.Source.Media > i.Source.Media+1 || next.IsOpaque && next.Source.Media != i.Source.Media+1
	hasPaused := i.Name.Shift != next.Name.Shift || leavesNumbers
	isDecodable := next.Independent || next.IsOpaque || next.Source.Discontinuity == i.Source.Discontinuity
	return i.isBefore(next) && !hasPaused && isDecodable
}

func (w *Window) getLast() *Item {
	if len(w.listed) == 0 {
		return nil
	}
	return w.listed[len(w.listed)-1]
}

// Advance lists what has become listable, and reports whether the playlist changed. With isFinal it ends the playlist.
func (w *Window) Advance(now time.Duration, isFinal bool) (changed bool) {
	if w.isEnded {
		return false
	}
	previous := w.getLast()
	if previous == nil {
		w.start(now, isFinal)
		w.startedAt = now
	}
	for len(w.listed) > 0 && w.listNext(now, isFinal) {
	}
	switch {
	case len(w.listed) == 0:
	case isFinal:
		w.markMissingEnd()
	case !w.getLast().IsFiller() && w.getLast().ArrivedAt <= w.startedAt+RewindTimeout:
		w.appendOverdueFiller(now)
	case now >= w.fillerAt:
		w.fillerAt = max(w.fillerAt, now-fillerDuration/2)
		w.appendDueFiller()
	}
	for len(w.listed) > MaxItemCount || len(w.listed) > 0 && sumDurations(w.listed[1:]) >= ListedDuration {
		w.listed = w.listed[1:]
	}
	changed = isFinal || w.getLast() != previous
	if !changed && now-w.changedAt >= slideInterval && len(w.listed) > 0 && sumDurations(w.listed[1:]) >= minListedDuration {
		w.listed, changed = w.listed[1:], true
	}
	w.isEnded = isFinal
	if changed {
		w.changedAt = now
	}
	return changed
}

// start lists the first item of the last run without a hole, once upstream's cache has arrived. Gaps precede it, so
// the first playlist reaches as far back as that of a relay with history, and has the position of any player from there.
func (w *Window) start(now time.Duration, isFinal bool) {
	if len(w.pending) == 0 {
		return
	}
	first := len(w.pending) - 1
	for first > 0 && w.pending[first-1].extendsRun(w.pending[first], now) {
		first--
	}
	run := w.pending[first:]
	waited := now - slices.MinFunc(run, func(a, b *Item) int { return cmp.Compare(a.ArrivedAt, b.ArrivedAt) }).ArrivedAt
	isLong := sumDurations(run) >= minListedDuration || len(run) == MaxItemCount
	isFresh := now-run[len(run)-1].EndedAt < freshAge
	hasCache := (isLong || run[0].StartsShow) && (isFresh || waited >= RewindTimeout)
	if !isFinal && !hasCache && waited < timing.HoleTimeout {
		return
	}
	for distance := min(uint64(ListedDuration/fillerDuration), run[0].Source.Media); distance > 0; distance-- {
		w.listed = append(w.listed, newLeadingGap(run[0], distance))
	}
	w.pending = run[1:]
	last := w.getLast()
	w.appendSegment(run[0], last != nil && last.Listed.Discontinuity != run[0].Source.Discontinuity)
}

// extendsRun reports whether a first playlist with next lists i too. The pause at a takeover is no hole: a player that
// fails over just then is still owed the earlier epoch's last segments.
func (i *Item) extendsRun(next *Item, now time.Duration) bool {
	startsEpoch := next.Name.Sequence.Index() == 0 && next.Source.Media > i.Source.Media
	return i.isFollowedBy(next) || startsEpoch && now-i.EndedAt < timing.Retention
}

// newLeadingGap returns the item whose number is distance below that of first. Its initialization segment is that of
// first also in an earlier timeline, since the relay has no other.
func newLeadingGap(first *Item, distance uint64) *Item {
	lead := time.Duration(distance) * fillerDuration
	shift := -lead
	numbers := Numbers{Media: first.Source.Media - distance, Discontinuity: first.Source.Discontinuity}
	if first.IsLeadingGap {
		shift += first.Name.Shift
	}
	gap := numberItem(&Item{
		Name:   Name{Kind: KindFiller, Sequence: first.Name.Sequence, Duration: fillerDuration, Shift: shift},
		Source: numbers, Timeline: first.Timeline,
		CaptureTime: first.CaptureTime.Add(-lead), Duration: fillerDuration,
		Ladder: first.Ladder, IsOpaque: first.IsOpaque, IsLeadingGap: true,
	}, nil, false)
	gap.Listed.Discontinuity = first.Timeline.FindDiscontinuity(numbers.Media, numbers.Discontinuity)
	previous := first.Timeline.FindDiscontinuity(max(numbers.Media, 1)-1, numbers.Discontinuity)
	gap.discontinuityCount = gap.Listed.Discontinuity - previous
	return gap
}

// ExtendLeadingGaps makes the first playlist of a window reach as far back as one would have that was listed age earlier.
// It returns other items unchanged, and does not modify them.
func ExtendLeadingGaps(items []*Item, age time.Duration) []*Item {
	first := items[0]
	if !first.IsLeadingGap || age < fillerDuration {
		return items
	}
	var gaps []*Item
	for distance := min(uint64(min(age, maxLeadingGapDuration)/fillerDuration), first.Source.Media); distance > 0; distance-- {
		gaps = append(gaps, newLeadingGap(first, distance))
	}
	return append(gaps, items...)
}

// ListFinalGaps returns the items of a final playlist that has none of its segments, from firstNumber on. The last one
// has the numbers last, and stands for the segment lastSequence, whose capture ended at endTime.
func ListFinalGaps(firstNumber uint64, last Numbers, lastSequence segment.Sequence, endTime time.Time) (gaps []*Item) {
	// Gaps need no initialization segment, and no relay may have one.
	end := &Item{Name: Name{Sequence: lastSequence + 1}, Source: Numbers{last.Media + 1, last.Discontinuity}, CaptureTime: endTime, IsOpaque: true}
	for distance := min(uint64(maxFinalGapDuration/fillerDuration), end.Source.Media-min(firstNumber, end.Source.Media)); distance > 0; distance-- {
		gaps = append(gaps, newLeadingGap(end, distance))
	}
	return gaps
}

// listNext lists or discards the first pending segment, and returns false if that must wait.
func (w *Window) listNext(now time.Duration, isFinal bool) bool {
	if len(w.pending) == 0 || len(w.pending) == 1 && w.pending[0].Duration < minLastDuration && (!isFinal || !w.pending[0].HasPicture) {
		return false
	}
	last, next := w.getLast(), w.pending[0]
	isHoleFinal := isFinal || now-next.ArrivedAt >= timing.HoleTimeout
	// Players have the parts of the open segment, so no other may take its number.
	if w.open != nil && w.open.Name != next.Name && (!isHoleFinal || w.open.IsOpaque) {
		return isHoleFinal && w.closeOpen()
	}
	isNewTimeline := next.Source.Discontinuity != last.Source.Discontinuity
	switch {
	case next.Name.Sequence <= w.lastSequence:
	case last.isFollowedBy(next):
		w.appendSegment(next, isNewTimeline)
	case !last.IsFiller() && !last.isBefore(next) && !isHoleFinal:
		return false
	case next.IsOpaque:
		w.listOpaque(next, now)
	case !next.Independent: // its reference pictures are missing, or filler has replaced them
	case isNewTimeline:
		w.bridgeTimelines(next)
		w.appendSegment(next, true)
	case last.computeGapTo(next) < -timelineTolerance && w.isReplacedByFiller(next, now):
	case now-next.EndedAt > backlogAge && !w.canBridgeHole(next): // a later segment, which is due, leaves more numbers
	default:
		w.bridgeHole(next)
		w.appendSegment(next, w.getLast().computeGapTo(next).Abs() > timelineTolerance)
	}
	w.pending = w.pending[1:]
	return true
}

// listOpaque lists a segment of another format after a hole or a pause. It is numbered by its capture time and has no
// timeline, so filler only takes up the numbers before it, and it is left out if its own is taken.
func (w *Window) listOpaque(next *Item, now time.Duration) {
	last := w.getLast()
	// Filler pauses until a late stream has caught up. A segment under another number would differ from every other relay.
	if lag := last.Listed.Media - next.Source.Media; lag < uint64(maxBridgedGap/fillerDuration) { // a lead wraps around
		w.fillerAt = now + fillerTimeout
		return
	}
	if count := next.Source.Media - last.Listed.Media - 1; count <= uint64(maxBridgedGap/fillerDuration) {
		available := next.CaptureTime.Sub(last.CaptureTime) - last.Duration
		for range count {
			w.appendFiller(min(max(available/time.Duration(count), minLastDuration), fillerDuration))
		}
	}
	isUnmarked := !w.getLast().IsFiller() // a hole is marked by a gap or else by a discontinuity
	w.appendSegment(next, isUnmarked || next.Source.Discontinuity != last.Source.Discontinuity)
}

func (w *Window) appendSegment(added *Item, isDiscontinuous bool) {
	if w.open != nil && w.open.Name != added.Name {
		w.closeOpen()
	} else if w.open != nil && len(added.Parts) == 0 {
		added.Parts, added.PartSequence = ExtendParts(w.open.Parts, added.Duration, false), w.open.PartSequence
	}
	w.listed, w.open = append(w.listed, numberItem(added, w.getLast(), isDiscontinuous)), nil
	w.lastSequence, w.fillerAt = added.Name.Sequence, added.ArrivedAt+fillerTimeout
	w.overlappedAt, w.fillerInterval = 0, fillerDuration
	w.hasDiverged = w.hasDiverged || added.Listed.Media != added.Source.Media
	if !added.IsOpaque {
		w.fillerInterval = timeline.GetFillerDuration(added.Duration)
	}
}

// numberItem prepares added to be listed after last, which is nil for the first item.
func numberItem(added, last *Item, isDiscontinuous bool) *Item {
	added.Listed = added.Source
	if last != nil {
		added.Listed = Numbers{Media: last.Listed.Media + 1, Discontinuity: last.Listed.Discontinuity}
		added.shift = last.shift
	}
	if isDiscontinuous {
		// The source skips numbers. Each tag counts, so repeating it reaches the number that a new window starts with.
		added.discontinuityCount = added.Source.Discontinuity - last.Listed.Discontinuity
		if added.discontinuityCount == 0 || added.discontinuityCount > maxDiscontinuityCount { // a fall wraps around
			added.discontinuityCount = 1
		}
		added.Listed.Discontinuity += added.discontinuityCount
		if !last.IsLeadingGap { // which has no decode time
			added.shift = (last.shift + last.StartTime + last.Duration - added.StartTime).Round(time.Millisecond)
		}
	}
	added.dateTag, added.durationTag = formatDateTag(added.CaptureTime), formatDurationTag(added.Duration, added.Independent)
	return added
}

func sumDurations(items []*Item) (total time.Duration) {
	for _, i := range items {
		total += i.Duration
	}
	return total
}

// FindJoinStart returns the index of the item at which a newcomer's playlist must begin so that its player starts on a
// keyframe, wherever in that playlist it starts. ok is false if that needs a later playlist.
func FindJoinStart(items []*Item) (index int, ok bool) {
	index = len(items) - StartCount
	if index < 0 || !items[index].Independent {
		return 0, false
	}
	for index > 0 && items[index-1].Independent {
		index--
	}
	return index, true
}

// FindKeyframeStart is FindJoinStart for a player that finds a keyframe by itself. It returns the latest one that
// has StartCount items, or else the earliest.
func FindKeyframeStart(items []*Item) (index int, ok bool) {
	for index = len(items) - StartCount; index >= 0; index-- {
		if items[index].Independent {
			return index, true
		}
	}
	index = slices.IndexFunc(items, func(i *Item) bool { return i.Independent })
	return max(index, 0), index >= 0
}

// TrimToJoin leaves out the newest items, so that a keyframe is StartCount from the end, if items has one that can be.
func TrimToJoin(items []*Item) []*Item {
	if index, ok := FindKeyframeStart(items); ok && index+StartCount <= len(items) {
		return items[:index+StartCount]
	}
	return items
}
