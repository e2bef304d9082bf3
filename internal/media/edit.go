package media

import (
	"slices"
	"sort"
	"time"
)

const (
	maxEditCount = 4096
	// hiddenSpeed is how much faster than real time the pictures pass that an edit needs as references but does not show.
	hiddenSpeed = 200
)

// edit shows a track's media from mediaTime at start on the movie's timeline (ISO/IEC 14496-12, 8.6.6).
type edit struct {
	start, mediaTime time.Duration
	duration         time.Duration // 0 for the rest of the track
	rate             int32         // 16.16 fixed point
}

// parseEditList returns the edits that are not empty, or one that changes nothing. An empty edit delays those after it.
func parseEditList(elst []byte, movieTimescale, mediaTimescale int64) (edits []edit) {
	fields := fieldReader{rest: elst}
	size := fields.getTimeFieldSize()
	var start time.Duration
	for range min(fields.getUint32(), maxEditCount) {
		ticks, mediaTicks := fields.getUint(size), fields.getUint(size)
		rate := int32(fields.getUint32())
		if fields.truncated || movieTimescale == 0 {
			break
		}
		duration := max(convertFromTicks(int64(ticks), movieTimescale), 0)
		if isEmpty := mediaTicks>>(8*size-1) != 0; !isEmpty {
			edits = append(edits, edit{start: start, mediaTime: convertFromTicks(int64(mediaTicks), mediaTimescale), duration: duration, rate: rate})
		}
		start += duration
	}
	if edits == nil {
		return []edit{{start: start}}
	}
	return edits
}

// shiftSamples moves samples to the movie's timeline, in place.
func (e edit) shiftSamples(samples []storedSample) []storedSample {
	for index := range samples {
		samples[index].decodeTime += e.start - e.mediaTime
	}
	return samples
}

// applyEditList returns what edits show of a whole track, on the movie's timeline, or an error if that is more than limit samples.
func applyEditList(edits []edit, samples []storedSample, limit int, maxBitrate uint64) (edited []storedSample, err error) {
	for index, e := range edits {
		if e.rate > fixedOne { // at normal speed, its duration would omit frames that it shows
			return nil, NewInputError("the MP4's edit list plays a track at %.2f times its speed: encode the file again with ffmpeg", float64(e.rate)/fixedOne)
		}
		selected := e.selectSamples(samples, index == 0)
		if len(edited)+len(selected) > limit {
			return nil, NewInputError("the MP4's edit list shows more than %d samples", limit)
		}
		if len(edits) > 1 {
			selected = slices.Clone(selected)
		}
		e.compressHidden(e.shiftSamples(selected), index == 0, maxBitrate)
		if edited == nil {
			edited = selected
		} else {
			edited = append(edited, selected...)
		}
	}
	// ffmpeg plays a fragment late by its most negative offset, so decode times move back instead.
	var lowest time.Duration
	for index := range edited {
		lowest = min(lowest, edited[index].compositionOffset)
	}
	for index := range edited {
		edited[index].decodeTime, edited[index].compositionOffset = edited[index].decodeTime+lowest, edited[index].compositionOffset-lowest
	}
	return edited, nil
}

// selectSamples returns the samples that e shows and those that they depend on.
func (e edit) selectSamples(samples []storedSample, isFirst bool) []storedSample {
	if len(samples) == 0 {
		return nil
	}
	findDecodeTime := func(limit time.Duration) int {
		return sort.Search(len(samples), func(index int) bool { return samples[index].decodeTime >= limit })
	}
	start, end := findDecodeTime(e.mediaTime), len(samples)
	// Muxers round an edit's duration to the movie's timescale, or leave the last frame out of it.
	if limit := e.mediaTime + e.duration; e.duration > 0 && limit+audioGapTolerance < samples[end-1].decodeTime {
		end = findDecodeTime(limit)
		for end > start && samples[end-1].decodeTime+samples[end-1].compositionOffset >= limit {
			end--
		}
	}
	switch {
	case samples[0].config.Kind == Video:
		start = min(start, len(samples)-1)
		for start > 0 && !(samples[start].isKeyframe && samples[start].decodeTime+samples[start].compositionOffset <= e.mediaTime) {
			start--
		}
	case isFirst:
		start = findDecodeTime(e.mediaTime - audioPreroll) // the encoder's priming
	}
	return samples[start:max(start, end)]
}

// compressHidden shortens the pictures that are decoded before the first that e shows. A player cannot be told to hide them.
// Before the first edit there is room for them to pass no faster than maxBitrate allows.
func (e edit) compressHidden(samples []storedSample, isFirst bool, maxBitrate uint64) {
	count := slices.IndexFunc(samples, func(sample storedSample) bool {
		return sample.decodeTime+sample.compositionOffset+sample.duration > e.start
	})
	if count <= 0 || samples[0].config.Kind != Video {
		return
	}
	pivot, ratio := samples[count].decodeTime, 1.0/hiddenSpeed
	if span := pivot - samples[0].decodeTime; isFirst && span > 0 {
		ratio = min(max(ratio, computeMinSeconds(samples[:count], maxBitrate)/span.Seconds()), 1)
	}
	compress := func(value time.Duration) time.Duration {
		return value + time.Duration(float64(max(pivot-value, 0))*(1-ratio))
	}
	for index := range samples[:count] {
		sample := &samples[index]
		decodeTime := compress(sample.decodeTime)
		sample.compositionOffset = compress(sample.decodeTime+sample.compositionOffset) - decodeTime
		sample.decodeTime, sample.duration = decodeTime, time.Duration(float64(sample.duration)*ratio)
	}
}

// computeMinSeconds returns the time in which pictures use half of a gateway's burst allowance. It leaves a quarter of maxBitrate to audio.
func computeMinSeconds(pictures []storedSample, maxBitrate uint64) float64 {
	const burstSeconds, videoShare = 1, 0.75
	bitCount := 0.0
	for index := range pictures {
		bitCount += 8 * float64(pictures[index].size)
	}
	return (bitCount/float64(maxBitrate) - burstSeconds) / videoShare
}
