package media

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// chunkDuration is just under 200 ms, so that timestamps rounded to 1 ms still give five chunks a second.
	chunkDuration = 195 * time.Millisecond
	// maxChunkDuration is exceeded only by the last chunk of a segment that waits for a frame, below 10 frames/s.
	maxChunkDuration = 250 * time.Millisecond
	// Frames more than maxBoundaryGap apart have a possible boundary every boundaryStep between them.
	maxBoundaryGap = 205 * time.Millisecond
	boundaryStep   = 100 * time.Millisecond

	// targetDuration is just under 1 s, but above the time of the last frame of a second at 120 frames/s.
	targetDuration = 995 * time.Millisecond
	// extendedDuration is how long a segment waits for a keyframe that is due, and keyframeJitter how late that may be.
	extendedDuration = 1150 * time.Millisecond
	keyframeJitter   = 100 * time.Millisecond
	// minSegmentDuration is above the 250 ms within which hls.js takes a segment for buffered and skips it.
	minSegmentDuration = 300 * time.Millisecond
	// sequenceUnit is the least mean duration of segments, which bounds the request rate of HLS players.
	sequenceUnit = time.Second / 2
)

// cutPlanner decides where chunks and segments end. It predicts the next keyframe from the latest
// intervals and ends segments so that one starts there, without waiting for any later frame.
// Its cuts are a superset of those that segment.Chunk.EndsSegment makes without Last.
type cutPlanner struct {
	start         time.Duration // of the next chunk
	offset        time.Duration // of the next chunk in its segment
	isIndependent bool          // the current segment starts with a keyframe
	credit        time.Duration // by which the segments so far exceed sequenceUnit each

	lastKeyframe time.Duration
	hasKeyframe  bool
	intervals    [8]time.Duration // between the latest keyframes, newest first
}

// addKeyframe records a keyframe of the track that the cuts follow.
func (c *cutPlanner) addKeyframe(decodeTime time.Duration) {
	if c.hasKeyframe {
		copy(c.intervals[1:], c.intervals[:])
		c.intervals[0] = decodeTime - c.lastKeyframe
	}
	c.lastKeyframe, c.hasKeyframe = decodeTime, true
}

// getKeyframeInterval returns the encoder's setting. A scene cut only ever shortens an interval.
func (c *cutPlanner) getKeyframeInterval() time.Duration {
	if longest := slices.Max(c.intervals[:]); longest > 0 {
		return longest
	}
	return time.Second
}

// getDeadline returns the offset at which the segment ends without a keyframe, if the next is due at dueOffset.
func getDeadline(dueOffset time.Duration) time.Duration {
	switch {
	case dueOffset <= extendedDuration:
		return min(max(dueOffset+keyframeJitter, targetDuration), extendedDuration)
	case dueOffset < targetDuration+segment.KeyframeCutDuration:
		return dueOffset / 2
	}
	return targetDuration
}

// cutsAtKeyframe reports whether a keyframe at offset starts a new segment.
func (c *cutPlanner) cutsAtKeyframe(offset time.Duration) bool {
	isNeeded := !c.isIndependent || offset+c.getKeyframeInterval() > extendedDuration
	return offset >= segment.KeyframeCutDuration || offset >= minSegmentDuration && isNeeded && c.credit+offset >= sequenceUnit
}

// findBoundary returns the end of the next chunk, or noTime if more frames are needed to know it. frames are the
// queued frames of the track that the cuts follow. No other starts before horizon, and one starts there if isHorizonExact.
func (c *cutPlanner) findBoundary(frames []Sample, horizon time.Duration, isHorizonExact bool) (end time.Duration, endsSegment bool) {
	segmentStart, lastKeyframe, hasPicture := c.start-c.offset, c.lastKeyframe, c.hasKeyframe
	for previous := c.start; ; previous = end {
		for ; len(frames) > 0 && frames[0].DecodeTime <= previous; frames = frames[1:] {
			hasPicture = true
			if frames[0].Keyframe {
				lastKeyframe = frames[0].DecodeTime
			}
		}
		isKeyframe, isUnread, nextFrame := false, false, horizon
		if len(frames) > 0 {
			nextFrame = frames[0].DecodeTime
		}
		switch {
		case len(frames) > 0 && frames[0].DecodeTime-previous <= maxBoundaryGap:
			end, isKeyframe = frames[0].DecodeTime, frames[0].Keyframe
		case len(frames) > 0 || horizon-previous > maxBoundaryGap:
			end = previous + boundaryStep
		case isHorizonExact && horizon > previous:
			end, isUnread = horizon, true
		default:
			return noTime, false
		}
		offset, dueOffset := end-segmentStart, lastKeyframe+c.getKeyframeInterval()-segmentStart
		if !hasPicture { // audio precedes the first keyframe, which stays in this segment
			isKeyframe, dueOffset = false, 0
		}
		endsSegment = offset >= getDeadline(dueOffset) || isKeyframe && c.cutsAtKeyframe(offset)
		if end < nextFrame {
			// hls.js stalls at a segment without a picture, so one ends between frames only if the next frame is out of reach.
			endsSegment = offset >= targetDuration && nextFrame-segmentStart > MaxSegmentDuration
			if !endsSegment && offset >= targetDuration && len(frames) == 0 && !isHorizonExact {
				return noTime, false
			}
		}
		if isUnread {
			// A segment that is complete need not wait for the encoder's next fragment. Any other chunk depends on the frame there.
			if endsSegment = offset >= segment.FullDuration && (endsSegment || (offset-dueOffset).Abs() < 2*time.Millisecond); !endsSegment {
				return noTime, false
			}
		}
		// A chunk that reaches segment.FullDuration ends its segment, so the wait for a keyframe is one chunk of its own.
		isWaiting := !endsSegment && offset >= segment.FullDuration
		canEndEarlier := previous > c.start && previous-segmentStart < segment.FullDuration
		switch {
		case canEndEarlier && (isWaiting || end-c.start > maxChunkDuration):
			return previous, false
		case endsSegment || !isWaiting && end-c.start >= chunkDuration:
			return end, endsSegment
		}
	}
}

// advance moves past chunk.
func (c *cutPlanner) advance(chunk *segment.Chunk) {
	if chunk.EndsSegment() {
		c.credit += chunk.Offset + chunk.Duration - sequenceUnit
	}
	c.start += chunk.Duration
	_, c.offset = chunk.GetNextPosition()
}
