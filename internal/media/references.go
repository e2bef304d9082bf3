package media

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Beyond these limits a group of pictures is not kept. maxGroupSize leaves half of a segment's limit for its other pictures.
const (
	maxGroupSize         = segment.MaxPayloadSize / 2
	maxGroupPictureCount = 600
)

// pictureGroup holds a track's pictures from its latest keyframe on, or none if any of them is missing.
type pictureGroup struct {
	pictures []Sample
	size     int
	// largestSize is that of one picture.
	largestSize int
	// keyframeTime is the decode time of the latest keyframe, and keyframeInterval the time since the one before it, or 0.
	keyframeTime, keyframeInterval time.Duration
	hasKeyframe                    bool
}

func (g *pictureGroup) discardPictures() {
	clear(g.pictures)
	g.pictures, g.size = g.pictures[:0], 0
	g.largestSize = 0
}

func (g *pictureGroup) addPicture(picture *Sample) {
	if picture.Keyframe {
		g.discardPictures()
		if g.hasKeyframe {
			g.keyframeInterval = picture.DecodeTime - g.keyframeTime
		}
		g.keyframeTime, g.hasKeyframe = picture.DecodeTime, true
	} else if len(g.pictures) == 0 {
		return
	}
	g.pictures = append(g.pictures, *picture)
	g.addSize(len(picture.Data))
}

// extendPicture replaces the latest picture's bytes with data, which has further slices.
func (g *pictureGroup) extendPicture(data []byte) {
	if count := len(g.pictures); count > 0 {
		addedSize := len(data) - len(g.pictures[count-1].Data)
		g.pictures[count-1].Data = data
		g.addSize(addedSize)
	}
}

func (g *pictureGroup) addSize(size int) {
	g.largestSize = max(g.largestSize, len(g.pictures[len(g.pictures)-1].Data))
	if g.size += size; g.size > maxGroupSize || len(g.pictures) > maxGroupPictureCount {
		g.discardPictures()
	}
}

// mayLackWholeGroups reports whether the gap before returning lasts whole keyframe intervals. If the encoder has lost
// those pictures, returning has the same slice header as after a still picture, but other references.
func (g *pictureGroup) mayLackWholeGroups(returning *Sample, frameInterval time.Duration) bool {
	gap := returning.DecodeTime - g.pictures[len(g.pictures)-1].DecodeTime - frameInterval
	return g.keyframeInterval > 0 && (gap-gap.Round(g.keyframeInterval)).Abs() < frameInterval/2
}

// restoreReferences makes returning decodable, which continues the group of pictures that a freeze has interrupted.
// It queues that group again, minFrameInterval apart, unless it exceeds maxBurstCount or the freeze is a hold.
func (p *Packager) restoreReferences(t *track, returning *Sample) {
	pictures := t.group.pictures
	if len(pictures) == 0 || p.findRenditionIndex(t) < 0 || t.group.mayLackWholeGroups(returning, t.clock.interval) {
		return
	} else if t.frozen.isHolding {
		p.endHold(t, returning)
		return
	} else if p.exceedsBursts(t, 0) {
		return
	}
	presentationTimes := make([]time.Duration, len(pictures))
	for index := range pictures {
		presentationTimes[index] = pictures[index].DecodeTime + pictures[index].CompositionOffset
	}
	slices.Sort(presentationTimes)
	decodeTime := max(t.horizon, p.planner.start) + time.Millisecond
	firstPresentation := max(t.latestPresentation+time.Millisecond, decodeTime)
	for _, picture := range pictures {
		rank, _ := slices.BinarySearch(presentationTimes, picture.DecodeTime+picture.CompositionOffset)
		picture.DecodeTime, picture.Duration, picture.isRepeated = decodeTime, 0, true
		picture.CompositionOffset = firstPresentation + time.Duration(rank)*minFrameInterval - decodeTime
		p.queuePicture(t, &picture)
		decodeTime += minFrameInterval
	}
	returning.DecodeTime = max(returning.DecodeTime, decodeTime)
	t.frameConfig, t.clock.last = pictures[0].Config, max(t.clock.last, returning.DecodeTime)
}

// limitRepeatedChunk returns end, or the earlier end at which a chunk with repeated pictures stays within GetBurstSize.
func (p *Packager) limitRepeatedChunk(end time.Duration) time.Duration {
	if p.GetBurstSize == nil || end == noTime {
		return end
	}
	for renditionIndex, tracks := range p.layout.tracks {
		queue, size, hasRepeated := tracks[0].queue, len(p.layout.inits[renditionIndex]), false
		for index := 0; index < len(queue) && queue[index].DecodeTime < end; index++ {
			picture := &queue[index]
			size, hasRepeated = size+sampleOverhead+len(picture.Data), hasRepeated || picture.isRepeated
			if hasRepeated && index > 0 && picture.DecodeTime > p.planner.start && size > p.GetBurstSize(renditionIndex) {
				end = picture.DecodeTime
			}
		}
	}
	return end
}

// sumRepeatedSizes returns Chunk.RepeatedSizes of the chunk being built.
func (p *Packager) sumRepeatedSizes() (sizes []int) {
	for renditionIndex, tracks := range p.layout.tracks {
		for index := range tracks[0].run {
			if picture := &tracks[0].run[index]; picture.isRepeated {
				if sizes == nil {
					sizes = make([]int, len(p.layout.tracks))
				}
				sizes[renditionIndex] += len(picture.Data)
			}
		}
	}
	return sizes
}

// OmitRepeatedSizes returns the chunk with each part shortened by its RepeatedSizes, to measure the encoder's own bitrate.
func (c *Chunk) OmitRepeatedSizes() *segment.Chunk {
	if c.RepeatedSizes == nil {
		return &c.Chunk
	}
	shortened := c.Chunk
	shortened.Parts = slices.Clone(c.Parts)
	inputParts := shortened.Parts[len(c.Parts)-len(c.RepeatedSizes):] // derived renditions come first
	for index, size := range c.RepeatedSizes {
		inputParts[index] = inputParts[index][size:]
	}
	return &shortened
}
