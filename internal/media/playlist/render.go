package playlist

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// Header starts every media playlist. Packaged segments round to at most the target duration.
const Header = "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n"

const (
	blockingControl = "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"
	// pollingControl's hold-back allows for the second that a cache keeps a playlist. With 3 s, players stall.
	pollingControl = "#EXT-X-SERVER-CONTROL:HOLD-BACK=4\n"
	// partControl states PartTarget, and a hold-back of more than three parts.
	partControl = "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=0.75\n#EXT-X-PART-INF:PART-TARGET=0.21\n"
	// partedCount complete segments list their parts. A player that is further behind requests whole segments, and so
	// catches up: each part costs it a round trip.
	partedCount = 2
	// moreVariantsComment says that the session's multivariant playlist has gained lower variants.
	moreVariantsComment = "#VOKALO-MORE-VARIANTS\n"
	dependentComment    = "#D"
	// dateTolerance is the largest error of a date that a player extrapolates. Omitting the others halves a playlist.
	dateTolerance = 2 * time.Millisecond
	dateLayout    = "2006-01-02T15:04:05.000Z"
)

func formatDateTag(captureTime time.Time) string {
	return "#EXT-X-PROGRAM-DATE-TIME:" + captureTime.UTC().Format(dateLayout) + "\n"
}

// formatDurationTag marks a segment that depends on earlier ones with the comment #D. HLS has no attribute for that,
// and simple parsers fail on a title.
func formatDurationTag(duration time.Duration, isIndependent bool) string {
	if isIndependent {
		return fmt.Sprintf("#EXTINF:%.5f,\n", duration.Seconds())
	}
	return fmt.Sprintf(dependentComment+"\n#EXTINF:%.5f,\n", duration.Seconds())
}

// AppendDateTag appends the tag that gives the next segment's date.
func AppendDateTag(buffer []byte, date time.Time) []byte {
	return append(buffer, formatDateTag(date)...)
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
	// QuirkStartsBlindly: Chromium's own player starts StartCount segments from the end, and fails unless a keyframe is
	// there. A playlist that newcomers share ends accordingly; see TrimToJoin. It also skips to there at
	// each reload, and may stop at the hole; see Route.LimitGrowth.
	QuirkStartsBlindly
	// QuirkKeepsSharedTimeline is QuirkKeepsTimeline for a playlist that any relay may continue. Timestamps are capture times.
	QuirkKeepsSharedTimeline
)

// Reload is how a player learns of a playlist's changes.
type Reload uint8

// The zero value is an ordinary live playlist.
const (
	ReloadBlocking Reload = iota
	ReloadParts           // Low-Latency HLS
	ReloadPolling         // for a cache
)

// Style is what distinguishes the playlists of sessions that have the same segments at the same relay.
type Style struct {
	// Variant names the playlist's directory. It is negative for a rendition that was added below the session's lowest.
	Variant int
	Anchor  Anchor
	Quirk   Quirk
	Reload  Reload
}

// FindRendition returns the rendition in which a playlist with legs, which is not empty, lists i.
func (s Style) FindRendition(i *Item, legs []Leg) int {
	for len(legs) > 1 && legs[1].FirstNumber <= i.Listed.Media {
		legs = legs[1:]
	}
	return s.Anchor.FindRendition(i.Ladder, min(s.Variant, legs[0].Ceiling))
}

// Media is one version of a media playlist. A segment's directory is the index of its rendition in its own epoch.
type Media struct {
	Style
	Items   []*Item // not empty
	Open    *Item   // listed after Items with ReloadParts, unless it is nil
	IsEnded bool
	Legs    []Leg // not empty
	// FirstPartedNumber is the lowest media sequence number of Items that is listed with its parts.
	FirstPartedNumber uint64
	// IsMissing, unless nil, reports whether a rendition lacks an item, which is then listed with EXT-X-GAP.
	IsMissing func(i *Item, rendition int) bool
}

// renderer holds what the tags so far imply for the next item.
type renderer struct {
	Media
	buffer    []byte
	previous  *Item
	date      time.Time
	rendition int // of previous
}

// Append appends the playlist. Initialization segments are normally at the playlist's own relay, so a handoff does
// not reset a decoder.
func (m Media) Append(buffer []byte) []byte {
	r := renderer{Media: m, buffer: append(buffer, Header...)}
	r.appendText([...]string{blockingControl, partControl, pollingControl}[m.Reload])
	r.appendNumber("#EXT-X-MEDIA-SEQUENCE:", m.Items[0].Listed.Media)
	r.appendNumber("\n#EXT-X-DISCONTINUITY-SEQUENCE:", m.Items[0].Listed.Discontinuity)
	r.appendText("\n")
	if m.Reload != ReloadPolling && m.Variant >= 0 && m.findLowestVariant() < 0 {
		r.appendText(moreVariantsComment)
	}
	for index, i := range m.Items {
		r.appendItemTags(i)
		isMissing := m.IsMissing != nil && m.IsMissing(i, r.rendition)
		isRecent := len(m.Items)-index <= partedCount && i.Listed.Media >= m.FirstPartedNumber
		if m.Reload == ReloadParts && isRecent && !isMissing {
			r.appendParts(i)
		}
		hasNoFiller := i.IsOpaque && i.IsFiller()
		isTooShort := m.IsEnded && index == len(m.Items)-1 && i.Duration < minLastDuration && !i.IsOpaque
		if isMissing || hasNoFiller || i.IsLeadingGap {
			r.appendText("#EXT-X-GAP\n" + formatDurationTag(i.Duration, false))
		} else if isTooShort {
			r.appendText(formatDurationTag(shortBridgeDuration, i.Independent))
		} else {
			r.appendText(i.durationTag)
		}
		r.appendURI(i, m.chooseName(i))
		r.appendText("\n")
	}
	if m.IsEnded {
		r.appendOmittedEnd()
		r.appendText("#EXT-X-ENDLIST\n")
	} else if m.Reload == ReloadParts {
		r.appendLiveEdge()
	}
	return r.buffer
}

func (m *Media) findLowestVariant() int {
	return m.Anchor.FindLowestVariant(m.Items[len(m.Items)-1].Ladder)
}

func (m *Media) chooseName(i *Item) Name {
	name := i.Name
	switch {
	case m.Reload == ReloadParts && i.IsFiller() && len(i.Parts) > 0 && !i.Parts[len(i.Parts)-1].IsFiller:
		return Name{Kind: KindPrefix, Sequence: i.PartSequence, PartIndex: len(i.Parts) - 1, Shift: name.Shift}
	case i.IsOpaque:
	case m.Quirk == QuirkForgetsInit && i.discontinuityCount > 0:
		name.Kind = KindWhole
	case m.Quirk == QuirkKeepsSharedTimeline:
		name.Shift += i.computeShiftToDate()
	case m.Quirk == QuirkKeepsTimeline && m.Reload != ReloadParts:
		name.Shift += i.shift
	}
	return name
}

// computeShiftToDate returns the shift that makes i start at its capture time, counted from an origin that keeps it within a Name.
func (i *Item) computeShiftToDate() time.Duration {
	const period = 16 * 365 * 24 * time.Hour
	date := i.CaptureTime.Sub(time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC))
	return ((date%period+period)%period - i.StartTime).Round(time.Millisecond)
}

// HasName reports whether a playlist without parts, with any Quirk, lists i under name.
func (i *Item) HasName(name Name) bool {
	for _, quirk := range [...]Quirk{0, QuirkForgetsInit, QuirkKeepsTimeline, QuirkKeepsSharedTimeline} {
		if m := (Media{Style: Style{Quirk: quirk}}); m.chooseName(i) == name {
			return true
		}
	}
	return false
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
	previous, rendition := r.previous, r.FindRendition(i, r.Legs)
	isDiscontinuous := previous != nil && i.discontinuityCount > 0
	if isDiscontinuous {
		r.appendText(strings.Repeat("#EXT-X-DISCONTINUITY\n", int(i.discontinuityCount)))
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
		r.appendNumber("", uint64(r.rendition))
		r.appendText("/")
	}
	r.buffer = name.Append(r.buffer)
}

func (r *renderer) appendParts(i *Item) {
	for index, part := range i.Parts {
		r.buffer = strconv.AppendFloat(append(r.buffer, "#EXT-X-PART:DURATION="...), part.Duration.Seconds(), 'f', 5, 64)
		r.appendText(`,URI="`)
		name := Name{Kind: KindPart, Sequence: i.PartSequence, PartIndex: index, Shift: i.Name.Shift}
		if part.IsFiller {
			name = i.Name
			name.Offset, name.Duration = part.Offset, part.Duration
		}
		r.appendURI(i, name)
		r.appendText(`"`)
		if part.Independent {
			r.appendText(",INDEPENDENT=YES")
		}
		r.appendText("\n")
	}
}

func (r *renderer) appendOmittedEnd() {
	if last := r.previous; last.omittedDuration > 0 {
		const format = "#EXT-X-DATERANGE:ID=\"omitted-end\",CLASS=\"live.vokalo.gap\",START-DATE=\"%s\",DURATION=%.5f\n"
		r.buffer = fmt.Appendf(r.buffer, format, last.CaptureTime.Add(last.Duration).UTC().Format(dateLayout), last.omittedDuration.Seconds())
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
	hint.Shift = last.Name.Shift
	// After filler the hint is a guess, but hls.js misreads a playlist that has parts and ends with a URI.
	r.appendText(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`)
	r.appendURI(last, hint)
	r.appendText("\"\n")
	for variant := min(r.findLowestVariant(), 0); variant <= r.Anchor.Variant; variant++ {
		if variant != r.Variant {
			r.appendText(`#EXT-X-RENDITION-REPORT:URI="../` + strconv.Itoa(variant))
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
