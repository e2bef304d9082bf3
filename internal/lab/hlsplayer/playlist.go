package hlsplayer

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// defaultPathway is the PATHWAY-ID of a variant that states none.
const defaultPathway = "."

// level is one EXT-X-STREAM-INF.
type level struct {
	url *url.URL
	// relay is GetRelay(url).
	relay, stableID string
	bandwidth       int
}

// variant is one of the redundant sources of a stream, at its selected level.
type variant struct {
	level
	pathway string
	// levels is in ascending order of bandwidth.
	levels []level
	// penalizedUntil is when steering may select the variant again after an error.
	penalizedUntil time.Duration
}

// multivariantPlaylist holds the variants that have the highest bandwidth, at that level and in their order.
// startBitrateID names the EXT-X-SESSION-DATA that has the highest bandwidth to start with.
const startBitrateID = "live.vokalo.start-bitrate"

type multivariantPlaylist struct {
	variants []variant
	// steeringURL is nil without EXT-X-CONTENT-STEERING.
	steeringURL    *url.URL
	initialPathway string
	// startBitrate is 0 without startBitrateID.
	startBitrate int
}

// listedSegment is one segment of a media playlist.
type listedSegment struct {
	// uri is empty for the segment that is being captured, which is the last.
	uri        string
	parts      []listedPart
	capturedAt time.Time
	duration   time.Duration
	// isAfterDiscontinuity and isGap are its EXT-X-DISCONTINUITY and EXT-X-GAP.
	isAfterDiscontinuity, isGap bool
	// discontinuityNumber is EXT-X-DISCONTINUITY-SEQUENCE plus the discontinuities up to the segment.
	discontinuityNumber int64
}

// listedPart is one EXT-X-PART. start and end count from the start of its segment.
type listedPart struct {
	uri        string
	start, end time.Duration
}

// mediaPlaylist is immutable, so that players can share it.
type mediaPlaylist struct {
	firstNumber             int64
	targetDuration          time.Duration
	canBlockReload, isEnded bool
	segments                []listedSegment
	// partHoldBack is 0 unless the playlist is a Low-Latency one. hintURI is the next part's, or "".
	partHoldBack time.Duration
	hintURI      string
}

// position identifies a part. Part 0 also stands for its whole segment.
type position struct {
	number    int64
	partIndex int
}

// getLiveEdge returns the first position that the playlist does not list.
func (m *mediaPlaylist) getLiveEdge() position {
	count := len(m.segments)
	if count > 0 && m.segments[count-1].uri == "" {
		return position{m.firstNumber + int64(count-1), len(m.segments[count-1].parts)}
	}
	return position{number: m.firstNumber + int64(count)}
}

// listFrom returns the listed segments from the given number on.
func (m *mediaPlaylist) listFrom(number int64) []listedSegment {
	return m.segments[min(max(0, number-m.firstNumber), int64(len(m.segments))):]
}

// findStart returns the number of the segment at which playback starts.
func (m *mediaPlaylist) findStart() int64 {
	if m.partHoldBack == 0 {
		return max(m.firstNumber, m.getLiveEdge().number-startDistance)
	}
	index := len(m.segments)
	for distance := time.Duration(0); index > 0 && distance < m.partHoldBack; index-- {
		distance += m.segments[index-1].duration
	}
	return m.firstNumber + int64(index)
}

// getFirstURI returns the URI with which the segment's download starts.
func (s listedSegment) getFirstURI() string {
	if len(s.parts) > 0 {
		return s.parts[0].uri
	}
	return s.uri
}

// isOwn reports whether the segment is one of the stream's, and not filler.
func (s listedSegment) isOwn() bool {
	_, isOwn := parseSequence(s.getFirstURI())
	return isOwn && !s.isGap
}

// parseSequence returns the sequence that starts the URI's file name. Filler has none.
func parseSequence(uri string) (sequence uint64, isOwn bool) {
	uriPath, _, _ := strings.Cut(uri, "?")
	digits, _, _ := strings.Cut(uriPath[strings.LastIndexByte(uriPath, '/')+1:], ".")
	sequence, err := strconv.ParseUint(digits, 10, 64)
	return sequence, err == nil && sequence>>32 > 0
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

// addLevel adds a level to the first variant of pathway that has none of its bandwidth.
func (m *multivariantPlaylist) addLevel(pathway string, added level) {
	hasBandwidth := func(listed level) bool { return listed.bandwidth == added.bandwidth }
	index := slices.IndexFunc(m.variants, func(v variant) bool {
		return v.pathway == pathway && !slices.ContainsFunc(v.levels, hasBandwidth)
	})
	if index < 0 {
		index, m.variants = len(m.variants), append(m.variants, variant{pathway: pathway})
	}
	v := &m.variants[index]
	v.levels = append(v.levels, added)
	slices.SortFunc(v.levels, func(a, b level) int { return cmp.Compare(a.bandwidth, b.bandwidth) })
	v.level = v.levels[len(v.levels)-1]
}

func parseMultivariant(base *url.URL, text string) (playlist multivariantPlaylist, err error) {
	var next level
	pathway, highestBandwidth := "", 0
	err = visitLines(text, func(tag, value string) (err error) {
		switch tag {
		case "#EXT-X-CONTENT-STEERING":
			playlist.initialPathway = findAttribute(value, "PATHWAY-ID")
			playlist.steeringURL, err = base.Parse(findAttribute(value, "SERVER-URI"))
		case "#EXT-X-SESSION-DATA":
			if findAttribute(value, "DATA-ID") == startBitrateID {
				playlist.startBitrate, err = strconv.Atoi(findAttribute(value, "VALUE"))
			}
		case "#EXT-X-STREAM-INF":
			pathway = cmp.Or(findAttribute(value, "PATHWAY-ID"), defaultPathway)
			next = level{stableID: findAttribute(value, "STABLE-VARIANT-ID")}
			next.bandwidth, err = strconv.Atoi(findAttribute(value, "BANDWIDTH"))
		case "":
			if next.url, err = base.Parse(value); err != nil {
				return err
			}
			next.relay = GetRelay(next.url)
			playlist.addLevel(pathway, next)
			highestBandwidth = max(highestBandwidth, next.bandwidth)
		}
		return err
	})
	playlist.variants = slices.DeleteFunc(playlist.variants, func(v variant) bool { return v.bandwidth < max(1, highestBandwidth) })
	if err == nil && len(playlist.variants) == 0 {
		err = errors.New("multivariant playlist has no variant")
	}
	return playlist, err
}

func parseSeconds(value string) (time.Duration, error) {
	value, _, _ = strings.Cut(value, ",")
	return time.ParseDuration(value + "s")
}

// mediaParser holds the playlist so far, and the tags of the segment whose URI has yet to come.
type mediaParser struct {
	mediaPlaylist
	next listedSegment
}

func (p *mediaParser) parseLine(tag, value string) (err error) {
	switch tag {
	case "#EXT-X-TARGETDURATION":
		p.targetDuration, err = parseSeconds(value)
	case "#EXT-X-MEDIA-SEQUENCE":
		p.firstNumber, err = strconv.ParseInt(value, 10, 63)
	case "#EXT-X-SERVER-CONTROL":
		p.canBlockReload = findAttribute(value, "CAN-BLOCK-RELOAD") == "YES"
		p.partHoldBack, err = parseSeconds(cmp.Or(findAttribute(value, "PART-HOLD-BACK"), "0"))
	case "#EXT-X-ENDLIST":
		p.isEnded = true
	case "#EXT-X-DISCONTINUITY-SEQUENCE":
		p.next.discontinuityNumber, err = strconv.ParseInt(value, 10, 64)
	case "#EXT-X-DISCONTINUITY":
		p.next.isAfterDiscontinuity = true
		p.next.discontinuityNumber++
	case "#EXT-X-GAP":
		p.next.isGap = true
	case "#EXT-X-PROGRAM-DATE-TIME":
		p.next.capturedAt, err = time.Parse(time.RFC3339Nano, value)
	case "#EXT-X-PART":
		return p.addPart(value)
	case "#EXT-X-PRELOAD-HINT":
		if findAttribute(value, "TYPE") == "PART" {
			p.hintURI = findAttribute(value, "URI")
		}
	case "#EXTINF":
		p.next.duration, err = parseSeconds(value)
	case "":
		p.next.uri = value
		p.segments = append(p.segments, p.next)
		p.next = listedSegment{capturedAt: p.next.capturedAt.Add(p.next.duration), discontinuityNumber: p.next.discontinuityNumber}
	}
	return err
}

func (p *mediaParser) addPart(attributes string) error {
	duration, err := parseSeconds(findAttribute(attributes, "DURATION"))
	part := listedPart{uri: findAttribute(attributes, "URI"), start: p.next.duration, end: p.next.duration + duration}
	p.next.parts = append(p.next.parts, part)
	p.next.duration = part.end
	if part.uri == "" {
		return errors.New("the part has no URI")
	}
	return err
}

func parseMedia(text string) (*mediaPlaylist, error) {
	var parser mediaParser
	if err := visitLines(text, parser.parseLine); err != nil {
		return nil, err
	}
	playlist := &parser.mediaPlaylist
	if len(parser.next.parts) > 0 {
		playlist.segments = append(playlist.segments, parser.next)
	}
	if playlist.targetDuration <= 0 || playlist.firstNumber < 0 {
		return nil, fmt.Errorf("media playlist has target duration %v and first number %d, "+
			"expected a positive duration and no negative number", playlist.targetDuration, playlist.firstNumber)
	}
	return playlist, nil
}
