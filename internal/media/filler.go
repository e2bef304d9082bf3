package media

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// BuildFiller returns a fragment that continues the timeline of the segment with payload last, from offset after
// its end and for duration. It has silence, and the first picture of the payload keyframe, which may be nil. It
// decodes with last's initialization segment, so a player needs no discontinuity. Consecutive calls give contiguous tracks.
func BuildFiller(last, keyframe []byte, offset, duration time.Duration) ([]byte, error) {
	samples, err := ReadSegmentSamples(last)
	if err != nil {
		return nil, err
	}
	var pictures []Sample
	if keyframe != nil {
		if pictures, err = ReadSegmentSamples(keyframe); err != nil {
			return nil, err
		}
	}
	var picture, lastAudio *Sample
	var videoEnd time.Duration
	// The keyframe's segment comes first, so that the times are those of last wherever it has samples.
	for index, sample := range append(pictures, samples...) {
		if sample.Config.Kind == Audio {
			lastAudio = &sample
		} else if videoEnd = sample.DecodeTime + sample.Duration; picture == nil && sample.Keyframe && index < len(pictures) {
			picture = &sample
		}
	}
	var runs [][]Sample
	if picture != nil {
		picture.DecodeTime, picture.Duration = videoEnd+offset, duration
		runs = append(runs, []Sample{*picture})
	} else if videoEnd > 0 {
		runs = append(runs, nil)
	}
	if lastAudio != nil {
		runs = append(runs, buildSilence(lastAudio.Config, lastAudio.DecodeTime+lastAudio.Duration, offset, offset+duration))
	}
	if len(runs) == 0 {
		return nil, errors.New("the segment has no sample")
	}
	return AppendFragment(nil, 1, runs), nil
}

// buildSilence returns the frames of a track that begins at origin which start from first up to, but not including, end after it.
func buildSilence(config *Config, origin, first, end time.Duration) (run []Sample) {
	frame := EncodeSilentFrame(config)
	index := max(convertToTicks(first, config.getTimescale())/int64(config.FrameLength)-1, 0)
	for ; config.GetAudioDuration(index) < end; index++ {
		if start := config.GetAudioDuration(index); start >= first {
			run = append(run, Sample{Config: config, DecodeTime: origin + start, Duration: config.GetAudioDuration(index+1) - start, Keyframe: true, Data: frame})
		}
	}
	return run
}

// ShiftSamples returns the cues and samples of a fragmented MP4 as one fragment, with shift added to their times.
// It drops those that would start before 0.
func ShiftSamples(file []byte, shift time.Duration) ([]byte, error) {
	samples, err := ReadSegmentSamples(file)
	if err != nil {
		return nil, err
	}
	for index := range samples {
		samples[index].DecodeTime += shift
	}
	samples = slices.DeleteFunc(samples, func(sample Sample) bool { return sample.DecodeTime < 0 })
	return appendSamples(AppendShiftedCues(nil, file, shift), samples)
}

// appendSamples appends a payload's samples, in decode order, as one fragment.
func appendSamples(buffer []byte, samples []Sample) ([]byte, error) {
	var runs [2][]Sample
	for _, sample := range samples {
		if sample.Track < 1 || sample.Track > len(runs) {
			return nil, fmt.Errorf("a sample has track %d, expected 1 to %d", sample.Track, len(runs))
		}
		run := runs[sample.Track-1]
		if len(run) > 0 { // the fragments may have a pause between them
			run[len(run)-1].Duration = sample.DecodeTime - run[len(run)-1].DecodeTime
		}
		runs[sample.Track-1] = append(run, sample)
	}
	return AppendFragment(buffer, 1, runs[:]), nil
}
