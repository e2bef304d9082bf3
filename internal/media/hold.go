package media

import (
	"slices"
	"time"
)

// A freeze that repeats the keyframe replaces the decoder's references, and a long group of pictures may be too large
// to send again. If the stream has one reference picture, skipped pictures can instead hold the last picture: each is
// an exact copy, and after a multiple of MaxFrameNum of them the encoder's next picture has the right frame_num.
// Nobody can join during a hold, so it is used only where the group does not fit.
const (
	// maxHeldFrameCount lasts maxFrameDuration. The keyframe is repeated after that in any case.
	maxHeldFrameCount = uint32(maxFrameDuration / frozenFrameDuration)
	// maxLog2FrameNumber bounds the skipped pictures that end a hold.
	maxLog2FrameNumber = 8
)

// exceedsBursts reports whether extraSize and the group of pictures of t are more than it may send at once.
func (p *Packager) exceedsBursts(t *track, extraSize int) bool {
	size := t.sumExcessSize() + float64(extraSize+t.group.size)
	return p.GetBurstSize != nil && size > maxBurstCount*p.getBurstSize(t)
}

// needsHold reports whether pictures would be lost if t repeated its keyframe now.
func (p *Packager) needsHold(t *track) bool {
	return p.getBurstSize(t) > 0 && p.exceedsBursts(t, len(t.keyframe.Data))
}

// startHold reports whether t now holds its last picture, from decode time start.
func (t *track) startHold(start time.Duration) bool {
	sps, last := &t.assembler.sps, t.assembler.picture
	const derivedOrderCount = 2 // pic_order_cnt_type, at which the order follows from frame_num
	hasOneReference := sps.MaxNumRefFrames == 1 && last.isValid && last.isReference
	hasShortCycle := sps.PicOrderCntType == derivedOrderCount && sps.Log2MaxFrameNumMinus4+4 <= maxLog2FrameNumber
	if !hasOneReference || !hasShortCycle || t.keyframe.Data == nil || !t.acceptsSlices || len(t.group.pictures) == 0 ||
		slices.ContainsFunc(t.group.pictures[1:], hasPictureParameterSet) {
		return false
	}
	if t.startFreeze(start); t.frozen == nil {
		return false
	}
	t.frozen.isHolding, t.frozen.heldFrameNumber, t.frozen.frameIndex = true, last.frameNumber, 1
	return true
}

func hasPictureParameterSet(picture Sample) bool {
	lengthSize := getLengthSize(picture.Config)
	unit, rest, _ := splitUnit(picture.Data, lengthSize)
	for unit != nil && unit[0]&0x1f != nalTypePPS {
		unit, rest, _ = splitUnit(rest, lengthSize)
	}
	return unit != nil
}

// endHold completes the cycle of frame_num, so that returning continues the group of pictures.
func (p *Packager) endHold(t *track, returning *Sample) {
	source, cycleLength := t.frozen, uint32(1)<<(t.frozen.encoder.sps.Log2MaxFrameNumMinus4+4)
	decodeTime := max(t.horizon, p.planner.start) + time.Millisecond
	for ; (source.frameIndex-1)%cycleLength != 0; decodeTime += minFrameInterval {
		source.next = decodeTime
		frame := t.buildFrozenFrame()
		frame.CompositionOffset = t.keyframe.CompositionOffset
		p.queuePicture(t, frame)
	}
	returning.DecodeTime = max(returning.DecodeTime, decodeTime)
	t.frameConfig, t.clock.last = t.keyframe.Config, max(t.clock.last, returning.DecodeTime)
}
