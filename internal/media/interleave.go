package media

import (
	"slices"
	"time"
)

// firstFragmentTimeout is how much of the other tracks is held while a track has yet to send its first fragment.
const firstFragmentTimeout = 30 * time.Second

// trackQueue is the samples of one input track that have been read and not yet returned.
type trackQueue struct {
	samples       []storedSample
	releasedCount int // of samples, which wait for no other track
	started       bool
	start, end    time.Duration // of all samples that were added
}

// interleaver returns the samples of an MP4's tracks in the order of their decode times. If each fragment has
// one track, samples wait until the other tracks have reached them. If fragments have several, nothing waits.
type interleaver struct {
	tracks          []*inputTrack
	previous        []*inputTrack // of earlier moov boxes, with samples left
	isMultiplexed   bool
	longestFragment time.Duration
	heldSize        int // bytes of data in all queues
}

// setTracks starts a new movie. The previous one's samples are returned first.
func (v *interleaver) setTracks(tracks []*inputTrack) {
	v.releaseAll()
	*v = interleaver{tracks: tracks, previous: v.tracks, heldSize: v.heldSize}
}

func (v *interleaver) releaseAll() {
	for _, track := range v.tracks {
		track.queue.releasedCount = len(track.queue.samples)
	}
}

// addRuns takes the samples of one fragment or sample table.
func (v *interleaver) addRuns(runs []trackRun) {
	for _, run := range runs {
		queue, first, last := &run.track.queue, &run.samples[0], &run.samples[len(run.samples)-1]
		if queue.started && (first.decodeTime-queue.end).Abs() > maxForwardStep && !v.isMultiplexed {
			v.releaseAll() // times before and after a jump cannot be compared
		}
		v.isMultiplexed = v.isMultiplexed || run.track.kind != runs[0].track.kind
		v.longestFragment = max(v.longestFragment, min(last.decodeTime-first.decodeTime, firstFragmentTimeout))
		if !queue.started {
			queue.start = first.decodeTime
		}
		queue.started, queue.end = true, last.decodeTime+last.duration
		for index := range run.samples {
			v.heldSize += len(run.samples[index].data)
		}
		if len(queue.samples) == 0 {
			queue.samples = run.samples
		} else {
			queue.samples = append(queue.samples, run.samples...)
		}
	}
	isOverfull := slices.ContainsFunc(v.tracks, func(track *inputTrack) bool { return len(track.queue.samples) > maxFragmentSampleCount })
	if v.isMultiplexed || isOverfull || v.heldSize > maxMediaBoxSize {
		v.releaseAll()
	}
}

// takeSample returns the next sample, or a nil track if more must be read first.
func (v *interleaver) takeSample() (*inputTrack, storedSample) {
	track := findEarliest(v.previous, true)
	if track == nil {
		v.previous, track = nil, findEarliest(v.tracks, true)
	}
	if track == nil {
		if track = findEarliest(v.tracks, false); track == nil || v.isAhead(track) {
			return nil, storedSample{}
		}
	}
	queue := &track.queue
	sample := queue.samples[0]
	queue.samples[0] = storedSample{}
	queue.samples, queue.releasedCount, v.heldSize = queue.samples[1:], max(queue.releasedCount-1, 0), v.heldSize-len(sample.data)
	return track, sample
}

func findEarliest(tracks []*inputTrack, mustBeReleased bool) (earliest *inputTrack) {
	for _, track := range tracks {
		queue := &track.queue
		if len(queue.samples) > 0 && (queue.releasedCount > 0 || !mustBeReleased) && (earliest == nil || queue.samples[0].decodeTime < earliest.queue.samples[0].decodeTime) {
			earliest = track
		}
	}
	return earliest
}

// isAhead reports whether another track is still expected to send samples from before the next one of track.
func (v *interleaver) isAhead(track *inputTrack) bool {
	next, end := track.queue.samples[0].decodeTime, track.queue.end
	return slices.ContainsFunc(v.tracks, func(other *inputTrack) bool {
		if !other.queue.started {
			return (end - track.queue.start).Abs() < firstFragmentTimeout+v.longestFragment
		}
		return len(other.queue.samples) == 0 && other.queue.end <= next && (end-other.queue.end).Abs() < stallTimeout+2*v.longestFragment
	})
}
