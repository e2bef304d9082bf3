// Package playlist decides what a live HLS media playlist lists, and renders it. It is pure: times are arguments, on any
// monotonic clock that is never 0. See docs/reference/hls.md and journal/hls-playlists.md.
package playlist

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/timing"
)

// Numbers are a segment's media sequence number and discontinuity sequence number.
type Numbers struct{ Media, Discontinuity uint64 }

// Item is one entry of a playlist, in every rendition. It is immutable once a Window has listed it.
type Item struct {
	// Name is that of a segment, or of filler that follows the segment Name.Sequence.
	Name Name
	// Source is what the stream's timeline states, and is equal on all relays.
	// Source.Discontinuity also names the initialization segment.
	Source Numbers
	// Listed equals Source unless that would make the playlist's numbers jump or fall. Window sets it.
	Listed Numbers
	// Timeline has the entries of its show, which give the gaps before it their discontinuity numbers.
	Timeline timeline.Timeline

	CaptureTime time.Time
	StartTime   time.Duration // on the decode timeline, with Name.Shift
	Duration    time.Duration
	Independent bool
	HasPicture  bool // a video frame starts within it
	StartsShow  bool // no segment precedes it
	Ladder      Ladder
	IsOpaque    bool // the format is not fMP4: there is no initialization segment, and filler is EXT-X-GAP
	// IsLeadingGap marks filler for the time before a window's first segment. It is EXT-X-GAP in every format.
	IsLeadingGap bool

	// Parts are those of the segment PartSequence; nil if it arrived whole. Filler has parts if it stands for an abandoned segment.
	Parts        []Part
	PartSequence segment.Sequence

	EndedAt, ArrivedAt time.Duration

	shift                time.Duration // that makes StartTime continue the window's earlier items; whole milliseconds
	omittedDuration      time.Duration // of the stream's last segment, if that follows it and is not listed
	discontinuityCount   uint64        // of the tags before it
	durationTag, dateTag string
}

// IsFiller reports whether i stands for media that the stream did not deliver.
func (i *Item) IsFiller() bool { return i.Name.Kind == KindFiller }

// Kind is the type of resource that a Name identifies.
type Kind uint8

// The comments give each kind's file name.
const (
	KindSegment Kind = iota // SEQUENCE.m4s
	KindPart                // SEQUENCE.PART.m4s
	KindPrefix              // p-SEQUENCE-PART.m4s: the parts up to and including PART
	KindFiller              // f-SEQUENCE-OFFSET-DURATION.m4s, in milliseconds
	KindWhole               // w-SEQUENCE.m4s: the initialization segment and the segment
	KindInit                // DISCONTINUITY.mp4
)

// Name identifies a resource of one rendition. It does not depend on a playlist's numbers, so any relay can serve it.
type Name struct {
	Kind             Kind
	Sequence         segment.Sequence
	PartIndex        int
	Offset, Duration time.Duration // of filler, from the end of the segment Sequence
	Discontinuity    uint64
	// Shift is added to the timestamps of any media. Unless it is 0, the file name begins with t-MILLISECONDS_.
	Shift time.Duration
}

// maxFillerOffset is far beyond timing.BroadcastGrace, and keeps arithmetic on offsets from overflowing.
const maxFillerOffset = 24 * time.Hour

// Append appends the file name.
func (n Name) Append(buffer []byte) []byte {
	appendField := func(separator string, value uint64) {
		buffer = strconv.AppendUint(append(buffer, separator...), value, 10)
	}
	if n.Shift != 0 {
		buffer = append(strconv.AppendInt(append(buffer, "t-"...), n.Shift.Milliseconds(), 10), '_')
	}
	switch n.Kind {
	case KindInit:
		appendField("", n.Discontinuity)
		return append(buffer, ".mp4"...)
	case KindSegment:
		appendField("", uint64(n.Sequence))
	case KindWhole:
		appendField("w-", uint64(n.Sequence))
	case KindPart:
		appendField("", uint64(n.Sequence))
		appendField(".", uint64(n.PartIndex))
	case KindPrefix:
		appendField("p-", uint64(n.Sequence))
		appendField("-", uint64(n.PartIndex))
	case KindFiller:
		appendField("f-", uint64(n.Sequence))
		appendField("-", uint64(n.Offset.Milliseconds()))
		appendField("-", uint64(n.Duration.Milliseconds()))
	}
	return append(buffer, ".m4s"...)
}

// ParseName reverses Name.Append. It accepts one spelling of each name, so that a cache holds one copy.
func ParseName(text string) (n Name, err error) {
	var fields [3]uint64
	rest, separator := strings.TrimSuffix(text, ".m4s"), "-"
	if digits, unshifted, isShifted := strings.Cut(rest, "_"); isShifted {
		milliseconds, _ := strconv.ParseInt(strings.TrimPrefix(digits, "t-"), 10, 40) // 17 years
		n.Shift, rest = time.Duration(milliseconds)*time.Millisecond, unshifted
	}
	switch {
	case strings.HasSuffix(text, ".mp4"):
		n.Kind, rest = KindInit, strings.TrimSuffix(text, ".mp4")
	case strings.HasPrefix(rest, "p-"):
		n.Kind, rest = KindPrefix, rest[2:]
	case strings.HasPrefix(rest, "w-"):
		n.Kind, rest = KindWhole, rest[2:]
	case strings.HasPrefix(rest, "f-"):
		n.Kind, rest = KindFiller, rest[2:]
	case strings.Contains(rest, "."):
		n.Kind, separator = KindPart, "."
	}
	for index := 0; index < len(fields) && rest != ""; index++ {
		var digits string
		digits, rest, _ = strings.Cut(rest, separator)
		fields[index], _ = strconv.ParseUint(digits, 10, 64) // the comparison below detects an error
	}
	switch n.Sequence = segment.Sequence(fields[0]); n.Kind {
	case KindInit:
		n.Sequence, n.Discontinuity = 0, fields[0]
	case KindPart, KindPrefix:
		n.PartIndex = int(min(fields[1], uint64(segment.MaxPartCount)))
	case KindFiller:
		n.Offset = time.Duration(min(fields[1], uint64(maxFillerOffset.Milliseconds()))) * time.Millisecond
		n.Duration = time.Duration(max(min(fields[2], uint64(timing.MaxSegmentDuration.Milliseconds())), 1)) * time.Millisecond
	}
	if string(n.Append(make([]byte, 0, 64))) != text || n.Shift != 0 && n.Kind == KindInit {
		return Name{}, fmt.Errorf("resource is %.40q, expected the name of a segment, a part or an initialization segment", text)
	}
	return n, nil
}
