package media

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// chunkContext is what further renditions of a chunk share with it.
type chunkContext struct {
	audio          []Sample
	sequenceNumber uint64
	fragmentNumber uint32
}

// reportPictures passes OnPicture the queued pictures that it has not had, if they start before end or are known to be whole.
func (p *Packager) reportPictures(end time.Duration) {
	if p.OnPicture == nil || !p.started || len(p.videos) != 1 {
		return
	}
	t := p.videos[0]
	for index, picture := range t.queue {
		isWhole := index < len(t.queue)-1 || !t.isSliced || picture.DecodeTime < end
		if picture.DecodeTime >= p.reportedUntil && isWhole && picture.Config != blackConfig {
			p.reportedUntil = picture.DecodeTime + 1
			picture.DecodeTime -= p.origin
			p.OnPicture(picture)
		}
	}
}

// GetSoleVideo returns the configuration whose pictures Packager.OnPicture gets for l, or nil if there is none.
func (l *Layout) GetSoleVideo() *Config { return l.soleVideo }

// GetAudio returns the configuration of the audio in every rendition.
func (l *Layout) GetAudio() *Config { return l.audio }

// Derive returns a layout that has a rendition for each of videos, in ascending order, before l's own. audioBitrate is in bit/s.
func (l *Layout) Derive(videos []*Config, audioBitrate uint64) *Layout {
	derived := &Layout{DerivedCount: len(videos), Source: l}
	for _, video := range videos {
		width, height := video.getUprightSize()
		derived.Renditions = append(derived.Renditions, segment.Rendition{
			Name: fmt.Sprintf("%dp", min(width, height)), Bitrate: video.Bitrate + audioBitrate,
			Codecs: video.Codec + "," + l.audio.Codec, Width: uint32(width), Height: uint32(height),
		})
		derived.inits = append(derived.inits, AppendInit(nil, []*Config{video, l.audio}))
	}
	derived.Renditions = slices.Concat(derived.Renditions, l.Renditions)
	return derived
}

// GetAudioSize returns the bytes of the chunk's audio frames. Like BuildDerivedPart, it needs a Packager with OnPicture.
func (c *Chunk) GetAudioSize() (size int) {
	for _, sample := range c.context.audio {
		size += len(sample.Data)
	}
	return size
}

// BuildDerivedPart returns the chunk's part in a derived rendition of layout: its own audio, and video.
func (c *Chunk) BuildDerivedPart(layout *Layout, renditionIndex int, video []Sample) []byte {
	var part []byte
	if c.Offset == 0 {
		part = AppendPayloadHeader(nil, layout.inits[renditionIndex], c.StartTime, Numbers{Sequence: c.context.sequenceNumber})
	}
	return AppendFragment(part, c.context.fragmentNumber, [][]Sample{video, c.context.audio})
}
