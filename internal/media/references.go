package media

import (
	"slices"
	"time"
)

// Beyond these limits a group of pictures is not kept. maxGroupSize is the burst of the highest permitted bitrate.
const (
	maxGroupSize         = 8 << 20
	maxGroupPictureCount = 600
)

// pictureGroup holds a track's pictures from its latest keyframe on, or none if any of them is missing.
type pictureGroup struct {
	pictures []Sample
	size     int
	// keyframeTime is the decode time of the latest keyframe, and keyframeInterval the time since the one before it, or 0.
	keyframeTime, keyframeInterval time.Duration
	hasKeyframe                    bool
}

func (g *pictureGroup) discardPictures() {
	clear(g.pictures)
	g.pictures, g.size = g.pictures[:0], 0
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
// It queues that group again, minFrameInterval apart, unless its bytes and the next keyframe's exceed GetSpareSize.
func (p *Packager) restoreReferences(t *track, returning *Sample) {
	pictures := t.group.pictures
	renditionIndex := slices.IndexFunc(p.layout.tracks, func(tracks []*track) bool { return tracks[0] == t })
	if len(pictures) == 0 || renditionIndex < 0 || t.group.mayLackWholeGroups(returning, t.clock.interval) {
		return
	} else if p.GetSpareSize != nil && t.group.size+len(pictures[0].Data) > p.GetSpareSize(renditionIndex) {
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
		picture.DecodeTime, picture.Duration = decodeTime, 0
		picture.CompositionOffset = firstPresentation + time.Duration(rank)*minFrameInterval - decodeTime
		p.queuePicture(t, &picture)
		decodeTime += minFrameInterval
	}
	returning.DecodeTime = max(returning.DecodeTime, decodeTime)
	t.frameConfig, t.clock.last = pictures[0].Config, max(t.clock.last, returning.DecodeTime)
}
