package hlsplayer

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

// defaultPathway is the PATHWAY-ID of a variant that states none.
const defaultPathway = "."

// variant is one EXT-X-STREAM-INF.
type variant struct {
	url               *url.URL
	pathway, stableID string
	bandwidth         int
	// penalizedUntil is when steering may select the variant again after an error.
	penalizedUntil time.Duration
}

// multivariantPlaylist holds the variants of the highest bandwidth, which are redundant, in their order.
type multivariantPlaylist struct {
	variants []variant
	// steeringURL is nil without EXT-X-CONTENT-STEERING.
	steeringURL    *url.URL
	initialPathway string
}

// listedSegment is one segment of a media playlist.
type listedSegment struct {
	uri        string
	capturedAt time.Time
	// isAfterDiscontinuity and isGap are its EXT-X-DISCONTINUITY and EXT-X-GAP.
	isAfterDiscontinuity, isGap bool
}

type mediaPlaylist struct {
	firstNumber             int64
	targetDuration          time.Duration
	canBlockReload, isEnded bool
	segments                []listedSegment
}

// getSequence returns the sequence that starts the last element of the URI's path. Filler has none.
func (s listedSegment) getSequence() (sequence uint64, isOwn bool) {
	uriPath, _, _ := strings.Cut(s.uri, "?")
	digits, _, _ := strings.Cut(path.Base(uriPath), ".")
	sequence, err := strconv.ParseUint(digits, 10, 64)
	return sequence, err == nil && sequence>>32 > 0 && !s.isGap
}

// findAttribute returns the unquoted value of name in an attribute list, or "".
func findAttribute(list, name string) string {
	for list != "" {
		key, rest, _ := strings.Cut(list, "=")
		value, terminator := rest, ","
		if strings.HasPrefix(rest, `"`) {
			value, terminator = rest[1:], `"`
		}
		value, list, _ = strings.Cut(value, terminator)
		if key == name {
			return value
		}
		list = strings.TrimPrefix(list, ",")
	}
	return ""
}

// visitLines calls visit with each tag and its value, and with an empty tag for each URI.
func visitLines(text string, visit func(tag, value string) error) error {
	if !strings.HasPrefix(text, "#EXTM3U") {
		return errors.New("playlist does not start with #EXTM3U")
	}
	for line := range strings.Lines(text) {
		tag, value := "", strings.TrimRight(line, "\r\n")
		if value == "" {
			continue
		} else if value[0] == '#' {
			tag, value, _ = strings.Cut(value, ":")
		}
		if err := visit(tag, value); err != nil {
			return fmt.Errorf("playlist line %q: %w", line, err)
		}
	}
	return nil
}

func parseMultivariant(base *url.URL, text string) (playlist multivariantPlaylist, err error) {
	var next variant
	highestBandwidth := 0
	err = visitLines(text, func(tag, value string) (err error) {
		switch tag {
		case "#EXT-X-CONTENT-STEERING":
			playlist.initialPathway = findAttribute(value, "PATHWAY-ID")
			playlist.steeringURL, err = base.Parse(findAttribute(value, "SERVER-URI"))
		case "#EXT-X-STREAM-INF":
			next = variant{pathway: cmp.Or(findAttribute(value, "PATHWAY-ID"), defaultPathway), stableID: findAttribute(value, "STABLE-VARIANT-ID")}
			next.bandwidth, err = strconv.Atoi(findAttribute(value, "BANDWIDTH"))
		case "":
			next.url, err = base.Parse(value)
			playlist.variants, highestBandwidth = append(playlist.variants, next), max(highestBandwidth, next.bandwidth)
		}
		return err
	})
	playlist.variants = slices.DeleteFunc(playlist.variants, func(v variant) bool { return v.bandwidth < max(1, highestBandwidth) })
	if err == nil && len(playlist.variants) == 0 {
		err = errors.New("multivariant playlist has no variant")
	}
	return playlist, err
}

func parseMedia(text string) (playlist mediaPlaylist, err error) {
	var next listedSegment
	var duration time.Duration
	parseSeconds := func(value string) (time.Duration, error) {
		value, _, _ = strings.Cut(value, ",")
		return time.ParseDuration(value + "s")
	}
	err = visitLines(text, func(tag, value string) (err error) {
		switch tag {
		case "#EXT-X-TARGETDURATION":
			playlist.targetDuration, err = parseSeconds(value)
		case "#EXT-X-MEDIA-SEQUENCE":
			playlist.firstNumber, err = strconv.ParseInt(value, 10, 63)
		case "#EXT-X-SERVER-CONTROL":
			playlist.canBlockReload = findAttribute(value, "CAN-BLOCK-RELOAD") == "YES"
		case "#EXT-X-ENDLIST":
			playlist.isEnded = true
		case "#EXT-X-DISCONTINUITY":
			next.isAfterDiscontinuity = true
		case "#EXT-X-GAP":
			next.isGap = true
		case "#EXT-X-PROGRAM-DATE-TIME":
			next.capturedAt, err = time.Parse(time.RFC3339Nano, value)
		case "#EXTINF":
			duration, err = parseSeconds(value)
		case "":
			next.uri = value
			playlist.segments, next = append(playlist.segments, next), listedSegment{capturedAt: next.capturedAt.Add(duration)}
		}
		return err
	})
	if err == nil && (playlist.targetDuration <= 0 || playlist.firstNumber < 0) {
		err = fmt.Errorf("media playlist has target duration %v and first number %d, expected a positive duration and no negative number", playlist.targetDuration, playlist.firstNumber)
	}
	return playlist, err
}
