package media

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Layout is the set of renditions that an input's tracks make: one for each
// video track, each with a copy of the audio track. A new Layout needs a new epoch.
type Layout struct {
	// Renditions ascend by picture size. Bitrate is what the encoder stated for
	// video and audio together, or 0; it is not a declaration.
	Renditions []segment.Rendition

	tracks [][]*track // by rendition
	inits  [][]byte   // by rendition
}

// newLayout arranges the tracks that have a layoutConfig.
func newLayout(tracks []*track) *Layout {
	var videoTracks, audioTracks []*track
	for _, t := range tracks {
		switch {
		case t.layoutConfig == nil:
		case t.kind == Video:
			videoTracks = append(videoTracks, t)
		default:
			audioTracks = append(audioTracks, t)
		}
	}
	slices.SortFunc(videoTracks, func(a, b *track) int {
		x, y := a.layoutConfig, b.layoutConfig
		return cmp.Or(cmp.Compare(x.Width*x.Height, y.Width*y.Height), cmp.Compare(x.Bitrate, y.Bitrate), cmp.Compare(a.id, b.id))
	})
	layout := &Layout{}
	for _, video := range videoTracks {
		// 720p names the shorter side, so that a rendition keeps its name when a phone is rotated.
		name := fmt.Sprintf("%dp", min(video.layoutConfig.Width, video.layoutConfig.Height))
		if slices.ContainsFunc(layout.Renditions, func(r segment.Rendition) bool { return r.Name == name }) {
			name = fmt.Sprintf("%s-%d", name, len(layout.Renditions))
		}
		layout.addRendition(name, append([]*track{video}, audioTracks...))
	}
	if len(videoTracks) == 0 {
		layout.addRendition("audio", audioTracks)
	}
	return layout
}

func (l *Layout) addRendition(name string, tracks []*track) {
	first := tracks[0].layoutConfig
	rendition := segment.Rendition{Name: name, Width: uint32(first.Width), Height: uint32(first.Height)}
	configs := make([]*Config, len(tracks))
	for index, t := range tracks {
		configs[index] = t.layoutConfig
		if index > 0 {
			rendition.Codecs += ","
		}
		rendition.Codecs += t.layoutConfig.Codec
		if first.Bitrate > 0 {
			rendition.Bitrate += t.layoutConfig.Bitrate
		}
	}
	l.Renditions = append(l.Renditions, rendition)
	l.tracks = append(l.tracks, tracks)
	l.inits = append(l.inits, AppendInit(nil, configs))
}
