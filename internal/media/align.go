package media

import (
	"slices"
	"time"
)

// roundingTolerance is by how much two timestamps of one instant may differ after both were rounded to milliseconds.
const roundingTolerance = 2 * time.Millisecond

// alignRenditions gives the video tracks' first keyframes one decode time if they are shown together. A rendition with
// B-frames is decoded earlier than one without, and no cut could otherwise precede the keyframes of both.
func (p *Packager) alignRenditions(videoStart time.Duration) {
	index := slices.IndexFunc(p.videos, func(t *track) bool { return len(t.queue) > 0 && t.queue[0].DecodeTime == videoStart })
	if index < 0 {
		return
	}
	offset := p.videos[index].queue[0].CompositionOffset
	for _, t := range p.videos {
		if len(t.queue) == 0 {
			continue
		}
		lead := t.queue[0].DecodeTime - videoStart
		if (t.queue[0].CompositionOffset + lead - offset).Abs() > renditionTolerance {
			continue
		}
		t.decodeLead, t.horizon = lead, t.horizon-lead
		t.applyDecodeLead(&t.keyframe)
		for index := range t.queue {
			t.applyDecodeLead(&t.queue[index])
		}
	}
}

func (t *track) applyDecodeLead(picture *Sample) {
	picture.DecodeTime, picture.CompositionOffset = picture.DecodeTime-t.decodeLead, picture.CompositionOffset+t.decodeLead
}

// alignKeyframe moves a queued keyframe to the cut at end, if only rounding has put it before.
func (t *track) alignKeyframe(end time.Duration) {
	count := slices.IndexFunc(t.queue, func(picture Sample) bool { return picture.DecodeTime >= end })
	if count < 0 {
		count = len(t.queue)
	} else if t.queue[count].DecodeTime == end {
		return
	}
	if count > 0 {
		if last := &t.queue[count-1]; last.Keyframe && end-last.DecodeTime <= roundingTolerance {
			last.DecodeTime, last.CompositionOffset = end, max(last.CompositionOffset-(end-last.DecodeTime), min(last.CompositionOffset, 0))
		}
	}
}
