package playlist

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Header starts every media playlist. Packaged segments round to at most the target duration.
const Header = "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n"

const (
	blockingControl = "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"
	// The part target is the longest chunk of the project's packager at ordinary frame rates, and the hold-back three of them.
	partControl = "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=0.75\n#EXT-X-PART-INF:PART-TARGET=0.25\n"
	// dateTolerance is the largest error of a date that a player extrapolates. Omitting the others halves a playlist.
	dateTolerance = 2 * time.Millisecond
)

func formatDateTag(captureTime time.Time) string {
	return captureTime.UTC().Format("#EXT-X-PROGRAM-DATE-TIME:2006-01-02T15:04:05.000Z\n")
}

func formatDurationTag(duration time.Duration) string {
	return fmt.Sprintf("#EXTINF:%.5f,\n", duration.Seconds())
}

// AppendSegmentTags appends the tags that precede a segment's URI.
func AppendSegmentTags(buffer []byte, captureTime time.Time, duration time.Duration) []byte {
	return append(append(buffer, formatDateTag(captureTime)...), formatDurationTag(duration)...)
}

// Quirk is a player's departure from the specification that a playlist can make up for.
type Quirk uint8

const (
	// QuirkReloadsInit: ffmpeg requests the initialization segment again before every segment, on the same connection.
	// It is listed at the segment's relay, or ffmpeg would reconnect twice a second.
	QuirkReloadsInit Quirk = iota + 1
	// QuirkForgetsInit: VLC 3 restarts its demuxer at a discontinuity and gives it no initialization segment. The next segment includes one.
	QuirkForgetsInit
	// QuirkKeepsTimeline: after a discontinuity, GStreamer 1.22 shows nothing until the timestamps are back where they were. They are shifted to continue.
	QuirkKeepsTimeline
)

// Media is one version of one session's media playlist. Its URL's directory is named by Variant, and that of
// a segment by the index of its rendition in its own epoch.
type Media struct {
	Items   []*Item // not empty
	IsEnded bool
	Variant int
	Anchor  Anchor
	Quirk   Quirk
	Legs    []Leg // not empty

	// With HasParts it is a Low-Latency playlist, which also lists Open, if not nil, and reports on the other variants.
	HasParts bool
	Open     *Item
}

// IsRelative reports whether every URI is in the playlist's own directory, so that the text suits any session.
func (m *Media) IsRelative() bool {
	if m.HasParts || m.Quirk != 0 || len(m.Legs) > 1 || m.Legs[0].BaseURL != "" {
		return false
	}
	return !slices.ContainsFunc(m.Items, func(i *Item) bool {
		return m.Anchor.FindRendition(i.Ladder, min(m.Variant, m.Legs[0].Ceiling)) != m.Variant
	})
}

// renderer holds what the tags so far imply for the next item.
type renderer struct {
	Media
	buffer    []byte
	previous  *Item
	date      time.Time
	rendition int // of previous
}

// Append appends the playlist. Initialization segments are normally at the playlist's own relay, so a handoff does not reset a decoder.
func (m Media) Append(buffer []byte) []byte {
	r := renderer{Media: m, buffer: append(buffer, Header...)}
	if m.HasParts {
		r.appendText(partControl)
	} else {
		r.appendText(blockingControl)
	}
	r.appendNumber("#EXT-X-MEDIA-SEQUENCE:", m.Items[0].Listed.Media)
	r.appendNumber("\n#EXT-X-DISCONTINUITY-SEQUENCE:", m.Items[0].Listed.Discontinuity)
	r.appendText("\n")
	for index, i := range m.Items {
		r.appendItemTags(i)
		name := i.Name
		if m.HasParts && len(i.Parts) > 0 {
			if len(m.Items)-index <= StartCount {
				r.appendParts(i)
			}
			if i.IsFiller() {
				name = Name{Kind: KindPrefix, Sequence: i.PartSequence, PartIndex: len(i.Parts) - 1}
			}
		}
		if m.Quirk == QuirkForgetsInit && i.isDiscontinuous && !i.IsOpaque {
			name.Kind = KindWhole
		} else if m.Quirk == QuirkKeepsTimeline && !i.IsOpaque && !m.HasParts {
			name.Shift = i.shift
		}
		if i.IsOpaque && name.Kind == KindFiller {
			r.appendText("#EXT-X-GAP\n")
		}
		r.appendText(i.durationTag)
		r.appendURI(i, name)
		r.appendText("\n")
	}
	if m.IsEnded {
		r.appendText("#EXT-X-ENDLIST\n")
	} else if m.HasParts {
		r.appendLiveEdge()
	}
	return r.buffer
}

func (r *renderer) appendText(text string) { r.buffer = append(r.buffer, text...) }

func (r *renderer) appendNumber(prefix string, value uint64) {
	r.buffer = strconv.AppendUint(append(r.buffer, prefix...), value, 10)
}

func (r *renderer) appendItemTags(i *Item) {
	isInitMoved := false
	for len(r.Legs) > 1 && r.Legs[1].FirstNumber <= i.Listed.Media {
		r.Legs, isInitMoved = r.Legs[1:], r.Quirk == QuirkReloadsInit
	}
	previous, rendition := r.previous, r.Anchor.FindRendition(i.Ladder, min(r.Variant, r.Legs[0].Ceiling))
	isDiscontinuous := previous != nil && i.isDiscontinuous
	if isDiscontinuous {
		r.appendText("#EXT-X-DISCONTINUITY\n")
	}
	if !i.IsOpaque && (previous == nil || isDiscontinuous || rendition != r.rendition || isInitMoved) {
		r.appendText(`#EXT-X-MAP:URI="`)
		if name := (Name{Kind: KindInit, Discontinuity: i.Source.Discontinuity}); r.Quirk == QuirkReloadsInit {
			r.rendition = rendition
			r.appendURI(i, name)
		} else {
			r.appendLocalDirectory(rendition)
			r.buffer = name.Append(r.buffer)
		}
		r.appendText("\"\n")
	}
	if previous == nil || isDiscontinuous || i.CaptureTime.Sub(r.date).Abs() > dateTolerance {
		r.appendText(i.dateTag)
		r.date = i.CaptureTime
	}
	r.previous, r.date, r.rendition = i, r.date.Add(i.Duration), rendition
}

func (r *renderer) appendLocalDirectory(rendition int) {
	if rendition != r.Variant {
		r.appendNumber("../", uint64(rendition))
		r.appendText("/")
	}
}

func (r *renderer) appendURI(i *Item, name Name) {
	if leg := &r.Legs[0]; leg.BaseURL == "" {
		r.appendLocalDirectory(r.rendition)
	} else {
		r.appendText(leg.BaseURL)
		if leg.IsLabelled {
			r.appendText(i.Label)
			r.appendText("/")
		}
		r.appendNumber("", uint64(r.rendition))
		r.appendText("/")
	}
	r.buffer = name.Append(r.buffer)
}

func (r *renderer) appendParts(i *Item) {
	for index, part := range i.Parts {
		r.buffer = strconv.AppendFloat(append(r.buffer, "#EXT-X-PART:DURATION="...), part.Duration.Seconds(), 'f', 5, 64)
		r.appendText(`,URI="`)
		r.appendURI(i, Name{Kind: KindPart, Sequence: i.PartSequence, PartIndex: index})
		r.appendText(`"`)
		if part.Independent {
			r.appendText(",INDEPENDENT=YES")
		}
		r.appendText("\n")
	}
}

func (r *renderer) appendLiveEdge() {
	last := r.previous
	hint := Name{Kind: KindPart, Sequence: max(last.Name.Sequence, last.PartSequence) + segment.Sequence(1)}
	if r.Open != nil {
		last, hint = r.Open, Name{Kind: KindPart, Sequence: r.Open.PartSequence, PartIndex: len(r.Open.Parts)}
		r.appendItemTags(last)
		r.appendParts(last)
	}
	// After filler the hint is a guess, but hls.js misreads a playlist that has parts and ends with a URI.
	r.appendText(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`)
	r.appendURI(last, hint)
	r.appendText("\"\n")
	for variant := range r.Anchor.Variant + 1 {
		if variant != r.Variant {
			r.appendNumber(`#EXT-X-RENDITION-REPORT:URI="../`, uint64(variant))
			r.appendNumber("/"+FileName+`",LAST-MSN=`, last.Listed.Media)
			if len(last.Parts) > 0 {
				r.appendNumber(",LAST-PART=", uint64(len(last.Parts)-1))
			}
			r.appendText("\n")
		}
	}
}

// FileName is that of a live media playlist.
const FileName = "live.m3u8"
