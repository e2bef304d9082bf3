package conformance

import (
	"errors"
	"fmt"
	"math"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// line is a tag, or a URI if name is empty.
type line struct{ name, value string }

// splitLines checks section 4.1, and drops comments and blank lines.
func splitLines(body string) (lines []line, err error) {
	if !strings.HasPrefix(body, "#EXTM3U\n") && !strings.HasPrefix(body, "#EXTM3U\r\n") {
		return nil, errors.New("4.4.1.1: the first line is not #EXTM3U")
	}
	if !utf8.ValidString(body) {
		return nil, errors.New("4.1: the playlist is not UTF-8")
	}
	for text := range strings.Lines(body) {
		text = strings.TrimRight(text, "\r\n")
		switch {
		case strings.ContainsFunc(text, unicode.IsControl) || text != strings.TrimSpace(text):
			return nil, fmt.Errorf("4.1: line %q has a control character or surrounding white space", text)
		case strings.HasPrefix(text, "#EXT"):
			name, value, _ := strings.Cut(text[1:], ":")
			lines = append(lines, line{name, value})
		case text != "" && text[0] != '#':
			lines = append(lines, line{value: text})
		}
	}
	return lines, nil
}

// fieldParser parses values, and collects their errors.
type fieldParser struct {
	base   *url.URL
	faults []error
}

func (p *fieldParser) failf(format string, arguments ...any) {
	p.faults = append(p.faults, fmt.Errorf(format, arguments...))
}

var (
	attributePattern = regexp.MustCompile(`^([A-Z0-9-]+)=("[^"]*"|[^",\s]+)(?:,|$)`)
	decimalPattern   = regexp.MustCompile(`^\d+(\.\d*)?$`)
)

// parseAttributes keeps the quotes of quoted strings.
func (p *fieldParser) parseAttributes(tag line, requiredNames ...string) map[string]string {
	attributes := map[string]string{}
	for rest := tag.value; rest != ""; {
		match := attributePattern.FindStringSubmatch(rest)
		if match == nil || attributes[match[1]] != "" {
			p.failf("4.2: %s has a malformed or repeated attribute at %q", tag.name, rest)
			break
		}
		attributes[match[1]], rest = match[2], rest[len(match[0]):]
	}
	for _, name := range requiredNames {
		if attributes[name] == "" {
			p.failf("4.4: %s lacks the attribute %s", tag.name, name)
		}
	}
	return attributes
}

func (p *fieldParser) parseInteger(text string) uint64 {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		p.failf("4.2: %q is not a decimal-integer", text)
	}
	return value
}

func (p *fieldParser) parseSeconds(text string) time.Duration {
	value, err := time.ParseDuration(text + "s")
	if err != nil || !decimalPattern.MatchString(text) {
		p.failf("4.2: %q is not a decimal-floating-point", text)
	}
	return value
}

func (p *fieldParser) resolveURI(text string) string {
	resolved, err := p.base.Parse(text)
	if err != nil {
		p.failf("4.1: %q is not a URI", text)
		return text
	}
	return resolved.String()
}

func (p *fieldParser) resolveQuotedURI(text string) string {
	if !strings.HasPrefix(text, `"`) {
		p.failf("4.2: the URI %s is not a quoted-string", text)
	}
	return p.resolveURI(strings.Trim(text, `"`))
}

type part struct {
	uri                  string
	duration             time.Duration
	isIndependent, isGap bool
}

// entry is a media segment with all that applies to it. It has no uri while it has only parts.
type entry struct {
	number, discontinuity uint64
	uri, initURI          string
	duration              time.Duration
	date                  time.Time // stated or extrapolated; zero if the playlist has none so far
	isGap                 bool
	parts                 []part
}

type mediaPlaylist struct {
	// header has the value of each tag that may appear only once.
	header                     map[string]string
	targetDuration, partTarget time.Duration
	entries                    []entry
	open                       entry // follows entries
	hintCount                  int
}

func (m *mediaPlaylist) hasTag(name string) bool {
	_, isPresent := m.header[name]
	return isPresent
}

func (m *mediaPlaylist) sumDurations() (total time.Duration) {
	for _, e := range m.entries {
		total += e.duration
	}
	return total
}

func (p *fieldParser) parseMedia(lines []line) *mediaPlaylist {
	m := &mediaPlaylist{header: map[string]string{}}
	next, hasDuration := &m.open, false
	for _, l := range lines {
		switch l.name {
		case "":
			if !hasDuration {
				p.failf("4.4.4.1: segment %s has no EXTINF", l.value)
			}
			if next.number == math.MaxUint64 {
				p.failf("4.4.3.2: the media sequence number overflows after segment %s", l.value)
				return m
			}
			next.uri = p.resolveURI(l.value)
			m.entries = append(m.entries, *next)
			hasDuration = false
			if !next.date.IsZero() {
				next.date = next.date.Add(next.duration)
			}
			*next = entry{
				number: next.number + 1, discontinuity: next.discontinuity, initURI: next.initURI, date: next.date,
			}
		case "EXTINF":
			seconds, _, hasComma := strings.Cut(l.value, ",")
			if !hasComma || hasDuration {
				p.failf("4.4.4.1: EXTINF:%s lacks its comma, or follows another", l.value)
			}
			next.duration, hasDuration = p.parseSeconds(seconds), true
		case "EXT-X-PART":
			attributes := p.parseAttributes(l, "URI", "DURATION")
			next.parts = append(next.parts, part{
				uri: p.resolveQuotedURI(attributes["URI"]), duration: p.parseSeconds(attributes["DURATION"]),
				isIndependent: attributes["INDEPENDENT"] == "YES", isGap: attributes["GAP"] == "YES",
			})
		case "EXT-X-GAP":
			next.isGap = true
		case "EXT-X-DISCONTINUITY", "EXT-X-MAP", "EXT-X-PROGRAM-DATE-TIME":
			p.applySegmentTag(next, l)
		case "EXT-X-PRELOAD-HINT":
			p.resolveQuotedURI(p.parseAttributes(l, "TYPE", "URI")["URI"])
			m.hintCount++
		case "EXT-X-RENDITION-REPORT":
			p.checkRenditionReport(l)
		case "EXT-X-CONTENT-STEERING", "EXT-X-MEDIA":
			p.failf("4.4.6: a media playlist has %s", l.name)
		default:
			p.applyHeaderTag(m, l)
		}
	}
	if hasDuration {
		p.failf("4.4.4.1: the last EXTINF has no URI")
	}
	return m
}

func (p *fieldParser) applySegmentTag(next *entry, tag line) {
	if len(next.parts) > 0 {
		p.failf("4.4.4.9: %s follows a part of its segment", tag.name)
	}
	switch tag.name {
	case "EXT-X-DISCONTINUITY":
		next.discontinuity++
	case "EXT-X-MAP":
		next.initURI = p.resolveQuotedURI(p.parseAttributes(tag, "URI")["URI"])
	default:
		date, err := time.Parse(time.RFC3339Nano, tag.value)
		if err != nil {
			p.failf("4.4.4.6: %w", err)
		} else if overlap := next.date.Sub(date); !next.date.IsZero() && overlap >= time.Second {
			p.failf("6.2.1: the date of segment %d is %v before the end of the previous one", next.number, overlap)
		}
		next.date = date
	}
}

func (p *fieldParser) applyHeaderTag(m *mediaPlaylist, tag line) {
	if m.hasTag(tag.name) {
		p.failf("4.4.3: %s appears twice", tag.name)
	}
	m.header[tag.name] = tag.value
	isLate := len(m.entries) > 0
	switch tag.name {
	case "EXT-X-TARGETDURATION":
		m.targetDuration = time.Duration(p.parseInteger(tag.value)) * time.Second
	case "EXT-X-PART-INF":
		m.partTarget = p.parseSeconds(p.parseAttributes(tag, "PART-TARGET")["PART-TARGET"])
	case "EXT-X-MEDIA-SEQUENCE":
		if isLate {
			p.failf("4.4.3.2: %s follows a segment", tag.name)
			return // checkReload indexes the entries by number, so the numbers stay consecutive
		}
		m.open.number = p.parseInteger(tag.value)
	case "EXT-X-DISCONTINUITY-SEQUENCE":
		if isLate || m.open.discontinuity > 0 {
			p.failf("4.4.3.3: %s follows a segment or a discontinuity", tag.name)
		}
		m.open.discontinuity = p.parseInteger(tag.value)
	}
}

func (p *fieldParser) checkRenditionReport(tag line) {
	attributes := p.parseAttributes(tag, "URI", "LAST-MSN")
	p.parseInteger(attributes["LAST-MSN"])
	if strings.Contains(attributes["URI"], "://") {
		p.failf("4.4.5.4: the URI of a rendition report, %s, is not relative", attributes["URI"])
	}
}
