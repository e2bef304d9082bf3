package replay

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/origin/history"
)

const (
	// dateTolerance is the largest error of a date that a player extrapolates in a compact playlist.
	dateTolerance = 20 * time.Millisecond
	// segmentTextSize is that of a segment's duration and name, in most playlists.
	segmentTextSize = len("#EXTINF:1.00000,\n86400.m4s\n")
	vodHeader       = playlist.Header + "#EXT-X-PLAYLIST-TYPE:VOD\n"
	// eventHeader's target duration halves the reloads of a playlist that has a whole show.
	eventHeader = "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:EVENT\n"
	endTag      = "#EXT-X-ENDLIST\n"
)

// playlistText is a media playlist to which segments are appended. A copy keeps the text that it has.
type playlistText struct {
	text []byte
	// Each URI is uriPrefix, EPOCH/RENDITION/NAME and uriSuffix. Without a suffix, the playlist is compact: it states
	// only the dates that a player cannot extrapolate.
	uriPrefix, uriSuffix string

	first, last history.Outline // zero while there is no segment
	rendition   int             // of last
	nextDate    time.Time       // that a player extrapolates
}

// appendSegments appends outlines, which are of one epoch and follow p.last. isContinuation says that a new epoch has
// the previous one's timeline and codec parameters.
func (p *playlistText) appendSegments(outlines []history.Outline, rendition int, isContinuation bool) {
	if len(outlines) == 0 {
		return
	}
	if p.last.Sequence == 0 {
		p.first = outlines[0]
	}
	base := fmt.Sprintf("%s%d/%d/", p.uriPrefix, outlines[0].Sequence.Epoch(), rendition)
	p.text = slices.Grow(p.text, len(outlines)*(segmentTextSize+len(base)+len(p.uriSuffix)))
	for _, outline := range outlines {
		previous, index := p.last.Sequence, outline.Sequence.Index()
		isSameEpoch := outline.Sequence.Epoch() == previous.Epoch()
		needsMap := previous == 0 || !isSameEpoch && !isContinuation
		followsHole := isSameEpoch && outline.Sequence != previous+1
		if previous != 0 && (needsMap || followsHole) {
			p.text = append(p.text, "#EXT-X-DISCONTINUITY\n"...)
		}
		if needsMap {
			p.text = fmt.Appendf(p.text, "#EXT-X-MAP:URI=\"%s%d%s%s\"\n", base, index, initSuffix, p.uriSuffix)
		}
		if p.uriSuffix != "" || needsMap || followsHole || outline.Date.Sub(p.nextDate).Abs() > dateTolerance {
			p.text, p.nextDate = playlist.AppendDateTag(p.text, outline.Date), outline.Date
		}
		p.text = appendSeconds(append(p.text, "#EXTINF:"...), outline.Duration)
		p.text = strconv.AppendUint(append(append(p.text, ",\n"...), base...), uint64(index), 10)
		p.text = append(append(append(p.text, segmentSuffix...), p.uriSuffix...), '\n')
		p.last, p.nextDate = outline, p.nextDate.Add(outline.Duration)
	}
	p.rendition = rendition
}

// appendSeconds appends duration, which is not negative, with five decimals.
func appendSeconds(text []byte, duration time.Duration) []byte {
	const unit, unitsPerSecond = 10 * time.Microsecond, 100_000
	count := int64(duration.Round(unit) / unit)
	text = strconv.AppendInt(text, count/unitsPerSecond, 10)
	pointOffset := len(text)
	text = strconv.AppendInt(text, unitsPerSecond+count%unitsPerSecond, 10) // its leading 1 keeps the zeros
	text[pointOffset] = '.'
	return text
}
