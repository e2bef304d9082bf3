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

	// DerivedCount of Renditions, the first ones, were added by Derive to those of Source.
	DerivedCount int
	Source       *Layout

	soleVideo, audio *Config
	tracks           [][]*track // by rendition
	inits            [][]byte   // by rendition
}

// newLayout arranges audio and those of videos that have a layoutConfig.
func newLayout(videos []*track, audio *track) *Layout {
	videoTracks := slices.DeleteFunc(slices.Clone(videos), func(t *track) bool { return t.layoutConfig == nil })
	slices.SortFunc(videoTracks, func(a, b *track) int {
		x, y := a.layoutConfig, b.layoutConfig
		return cmp.Or(cmp.Compare(x.Width*x.Height, y.Width*y.Height), cmp.Compare(x.Bitrate, y.Bitrate), cmp.Compare(a.id, b.id))
	})
	layout := &Layout{audio: audio.layoutConfig}
	if len(videos) == 1 && videos[0].layoutConfig != blackConfig {
		layout.soleVideo = videos[0].layoutConfig
	}
	for _, video := range videoTracks {
		// 720p names the shorter side, so that a rendition keeps its name when a phone is rotated.
		name := fmt.Sprintf("%dp", min(video.layoutConfig.Width, video.layoutConfig.Height))
		if slices.ContainsFunc(layout.Renditions, func(r segment.Rendition) bool { return r.Name == name }) {
			name = fmt.Sprintf("%s-%d", name, len(layout.Renditions))
		}
		layout.addRendition(name, video, audio)
	}
	return layout
}

func (l *Layout) addRendition(name string, videoTrack, audioTrack *track) {
	video, audio := videoTrack.layoutConfig, audioTrack.layoutConfig
	width, height := video.getUprightSize()
	rendition := segment.Rendition{Name: name, Codecs: video.Codec + "," + audio.Codec, Width: uint32(width), Height: uint32(height)}
	if video == blackConfig {
		rendition.Name, rendition.Width, rendition.Height = "audio", 0, 0
	}
	if video.Bitrate > 0 && (video != blackConfig || audio.Bitrate > 0) {
		rendition.Bitrate = video.Bitrate + audio.Bitrate
	}
	l.Renditions = append(l.Renditions, rendition)
	l.tracks = append(l.tracks, []*track{videoTrack, audioTrack})
	l.inits = append(l.inits, AppendInit(nil, []*Config{video, audio}))
}
