package media

import (
	"slices"
	"time"
)

// A movie is the part of an MP4 input that one moov box describes. Its track IDs and timestamps need not continue the previous movie's.

// trackSlot is one value of Sample.Track, and the ID and configuration of the latest input track that had it.
type trackSlot struct {
	number int
	id     uint32
	config *Config
}

// assignTrackNumbers gives each of a movie's tracks the number of an earlier track of its Kind if one is free, and otherwise a new one.
func assignTrackNumbers(slots []trackSlot, tracks []*inputTrack) []trackSlot {
	hasSameID := func(slot *trackSlot, track *inputTrack) bool { return slot.id == track.id }
	hasSameConfig := func(slot *trackSlot, track *inputTrack) bool { return slot.config.IsEqual(track.configs[0]) }
	hasSameKind := func(slot *trackSlot, track *inputTrack) bool { return slot.config.Kind == track.kind }
	isUnchanged := func(slot *trackSlot, track *inputTrack) bool {
		return hasSameID(slot, track) && hasSameConfig(slot, track)
	}
	unassigned, isTaken := slices.Clone(tracks), make([]bool, len(slots))
	for _, isMatch := range []func(*trackSlot, *inputTrack) bool{isUnchanged, hasSameConfig, hasSameID, hasSameKind} {
		unassigned = slices.DeleteFunc(unassigned, func(track *inputTrack) bool {
			for index := range slots {
				if slot := &slots[index]; !isTaken[index] && hasSameKind(slot, track) && isMatch(slot, track) {
					track.number, slot.id, slot.config, isTaken[index] = slot.number, track.id, track.configs[0], true
					return true
				}
			}
			return false
		})
	}
	for _, track := range unassigned {
		track.number = int(track.id)
		for slices.ContainsFunc(slots, func(slot trackSlot) bool { return slot.number == track.number && hasSameKind(&slot, track) }) {
			track.number++
		}
		slots = append(slots, trackSlot{track.number, track.id, track.configs[0]})
	}
	return slots
}

// followMovie gives all tracks of a movie one shift, if its timestamps do not continue the previous movie's.
func (t *timeline) followMovie(clock *trackClock, sample *Sample, input time.Duration) {
	if sample.movieIndex != t.movieIndex {
		if start, isRestart := t.findMovieStart(clock, sample, input); isRestart {
			t.shift, t.restartedMovieIndex = start-input, sample.movieIndex
		}
		t.movieIndex = sample.movieIndex
	}
	if clock.movieIndex < t.restartedMovieIndex {
		clock.shift = t.shift
	}
	clock.movieIndex, t.kinds[sample.Config.Kind].movieIndex = t.movieIndex, t.movieIndex
}

// findMovieStart reports whether input, the first timestamp of a movie, is a jump, and returns its decode time in that case.
// It is that of sample, whose track has clock. Every sample of the previous movie has been retimed.
func (t *timeline) findMovieStart(clock *trackClock, sample *Sample, input time.Duration) (start time.Duration, isRestart bool) {
	earliest, latest := noTime, time.Duration(0)
	for _, kind := range t.kinds {
		if kind.started {
			start, latest = max(start, kind.latest+kind.interval), max(latest, kind.latest+max(kind.interval, kind.slideDuration))
		}
		if kind.started && kind.movieIndex == t.movieIndex {
			earliest = min(earliest, kind.latest)
		}
	}
	shift := t.shift
	switch {
	case earliest == noTime:
		return 0, false
	case sample.isAddedTrack:
	case clock.sampleCount == 0 || clock.movieIndex < t.restartedMovieIndex:
		return 0, false // the track joins the others, as when a moov box precedes each track's fragment
	case sample.Config.Kind == Video && t.isLongFrame(clock, sample):
		return 0, false
	default:
		shift, earliest = clock.shift, clock.stamped
		// The other tracks absorb a small overlap, so that this one has no gap.
		if expected := clock.stamped + clock.interval; start-expected <= maxBackwardStep {
			start = expected
		}
	}
	return start, input+shift < earliest-maxBackwardStep || input+shift > latest+maxForwardStep
}
