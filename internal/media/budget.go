package media

import (
	"slices"
	"time"
)

// Repeated pictures are the packager's own, so it keeps them within each rendition's bitrate.
const (
	// burstDuration is wire.IngestBurst.
	burstDuration = 2 * time.Second
	// maxBurstCount bursts, and the encoder's own, stay within what the origins show.
	maxBurstCount = 2
	// videoShare of the bitrate is taken to be free while video has stopped.
	videoShare = 0.75
)

// findRenditionIndex returns the index of the video track t in the layout, or -1.
func (p *Packager) findRenditionIndex(t *track) int {
	if p.layout == nil {
		return -1
	}
	return slices.IndexFunc(p.layout.tracks, func(tracks []*track) bool { return tracks[0] == t })
}

// getBurstSize returns GetBurstSize of the rendition of t, or 0 if there is none.
func (p *Packager) getBurstSize(t *track) float64 {
	if index := p.findRenditionIndex(t); index >= 0 && p.GetBurstSize != nil {
		return float64(p.GetBurstSize(index))
	}
	return 0
}

// chargeChunk updates track.excessSize.
func (p *Packager) chargeChunk(chunk *Chunk) {
	for index, tracks := range p.layout.tracks {
		t, burstSize := tracks[0], p.getBurstSize(tracks[0])
		excessSize := t.excessSize + float64(len(chunk.Parts[index])) - burstSize*chunk.Duration.Seconds()/burstDuration.Seconds()
		if t.excessSize = max(excessSize, 0); burstSize > 0 { // an encoder that exceeds its bitrate gets a higher one
			t.excessSize = min(t.excessSize, (maxBurstCount+1)*burstSize)
		} else {
			t.excessSize = 0
		}
	}
}

// sumExcessSize returns excessSize with the queued pictures.
func (t *track) sumExcessSize() float64 {
	size := t.excessSize
	for index := range t.queue {
		size += float64(len(t.queue[index].Data))
	}
	return size
}

// getLargestRepeatSize returns the bytes of the largest chunk that repeats one picture of t, which is in the layout.
// Such a chunk may be too short to gain anything from its duration.
func (p *Packager) getLargestRepeatSize(t *track) int {
	return len(p.layout.inits[p.findRenditionIndex(t)]) + max(len(t.keyframe.Data), t.group.largestSize)
}

// listNeededBurstSizes returns Chunk.NeededBurstSizes.
func (p *Packager) listNeededBurstSizes() (sizes []int) {
	for index, tracks := range p.layout.tracks {
		t := tracks[0]
		burstSize := int(p.getBurstSize(t))
		if burstSize == 0 || t.keyframe.Data == nil || (t.frozen == nil && !p.hasStopped(t)) {
			continue
		}
		// The repeated keyframe may still count when the group follows it.
		neededSize := max(p.getLargestRepeatSize(t), (len(t.keyframe.Data)+t.group.size)/maxBurstCount)
		if neededSize <= burstSize {
			continue
		} else if sizes == nil {
			sizes = make([]int, len(p.layout.tracks))
		}
		sizes[index] = neededSize
	}
	return sizes
}

// findKeyframeTime returns the decode time from which a repeat of t.keyframe stays within one burst, or noTime if a
// repeat of some picture of its group never would.
func (p *Packager) findKeyframeTime(t *track) time.Duration {
	burstSize := p.getBurstSize(t)
	if burstSize == 0 {
		return p.planner.start
	} else if float64(p.getLargestRepeatSize(t)) > burstSize {
		return noTime
	}
	overflowSize := max(t.sumExcessSize()+float64(len(t.keyframe.Data))-burstSize, 0)
	return p.planner.start + time.Duration(overflowSize/(videoShare*burstSize)*float64(burstDuration)).Truncate(time.Microsecond)
}
