package replay

import (
	"cmp"
	"fmt"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// remuxer joins segments into one fragmented MP4 that starts at time 0 and has no frame that cannot be decoded.
// It keeps every coded frame unchanged, and the time that a hole within an epoch lasted.
type remuxer struct {
	// start is the time on the current epoch's timeline that is 0 in the file. Earlier samples are
	// dropped. If negative before the first segment, it becomes that segment's start.
	start time.Duration
	// repeatsParameterSets is set for a file with several video configurations. After a seek in
	// either direction a decoder may have another one, so each keyframe carries its own.
	repeatsParameterSets bool
	// init, unless empty, is the file's header, and that of firstAudioEpoch. Earlier epochs have another audio format,
	// and only supply the video from the keyframe on.
	init            string
	firstAudioEpoch uint32

	nextNumber     uint64 // of the segment that would follow without a hole
	hasKeyframe    bool   // since the start or the last hole
	fragmentNumber uint32

	epoch       uint32
	segmentEnd  time.Duration // of the last segment, on its timeline
	fileEnd     time.Duration // of the last sample in the file
	videoConfig *media.Config // that a decoder has at fileEnd
}

func readSamples(stored *segment.Segment) (payload media.Payload, samples []media.Sample, err error) {
	if payload, err = media.ParsePayload(stored.Payload); err == nil {
		samples, err = media.ReadSegmentSamples(stored.Payload)
	}
	if err != nil {
		err = fmt.Errorf("segment %v: %w", stored.Sequence, err)
	}
	return payload, samples, err
}

// appendSegment appends the next segment as one fragment, preceded by the file's header if it is the first.
func (m *remuxer) appendSegment(buffer []byte, stored *segment.Segment) ([]byte, error) {
	const maxTrackCount = 2
	payload, samples, err := readSamples(stored)
	if err != nil {
		return nil, err
	}
	if m.fragmentNumber == 0 {
		buffer = append(buffer, cmp.Or(m.init, string(payload.Init))...)
		if m.start < 0 {
			m.start = payload.StartTime
		}
	} else if stored.Sequence.Epoch() != m.epoch && payload.StartTime != m.segmentEnd {
		m.start, m.hasKeyframe = payload.StartTime-m.fileEnd, false // another connection, or segments that were never sent
	}
	m.epoch, m.segmentEnd = stored.Sequence.Epoch(), payload.StartTime+stored.Duration
	m.hasKeyframe, m.nextNumber = m.hasKeyframe && payload.Numbers.Sequence == m.nextNumber, payload.Numbers.Sequence+1
	var runs [maxTrackCount][]media.Sample
	for _, sample := range samples {
		if sample.Track < 1 || sample.Track > maxTrackCount {
			return nil, fmt.Errorf("segment %v has track %d, expected 1 to %d", stored.Sequence, sample.Track, maxTrackCount)
		}
		// Ticks are rounded, so a sample at the very start may read as slightly earlier.
		if sample.DecodeTime < m.start-time.Millisecond || sample.Config.Kind == media.Audio && m.epoch < m.firstAudioEpoch {
			continue
		}
		if sample.Config.Kind == media.Video {
			if m.hasKeyframe = m.hasKeyframe || sample.Keyframe; !m.hasKeyframe {
				continue
			}
			hasChanged := m.videoConfig != nil && !m.videoConfig.IsEqual(sample.Config)
			if isSeekTarget := sample.Keyframe && m.repeatsParameterSets; hasChanged || isSeekTarget {
				sample.Data = media.InsertParameterSets(sample.Config, sample.Data)
			}
			m.videoConfig = sample.Config
		}
		sample.DecodeTime = max(sample.DecodeTime-m.start, 0)
		m.fileEnd = max(m.fileEnd, sample.DecodeTime+sample.Duration)
		run := runs[sample.Track-1]
		if count := len(run); count > 0 { // the fragments being merged may have a pause between them
			run[count-1].Duration = sample.DecodeTime - run[count-1].DecodeTime
		}
		runs[sample.Track-1] = append(run, sample)
	}
	m.fragmentNumber++
	buffer = media.AppendShiftedCues(buffer, payload.Fragments, -m.start)
	return media.AppendFragment(buffer, m.fragmentNumber, runs[:]), nil
}
