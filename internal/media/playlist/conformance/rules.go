package conformance

import (
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	minPartPercent = 85
	// dateTolerance covers dates in milliseconds, and their extrapolation by rounded durations.
	dateTolerance = 5 * time.Millisecond
)

// checkMedia applies the rules for one version of a media playlist.
func (p *fieldParser) checkMedia(m *mediaPlaylist) {
	if m.targetDuration < time.Second {
		p.failf("4.4.3.1: EXT-X-TARGETDURATION is missing or 0")
	}
	for _, e := range m.entries {
		if e.duration.Round(time.Second) > m.targetDuration {
			p.failf("4.4.3.1: segment %d lasts %v, above the target duration of %v",
				e.number, e.duration, m.targetDuration)
		}
		if e.initURI == "" && m.entries[len(m.entries)-1].initURI != "" {
			p.failf("3.1.2: segment %d has no EXT-X-MAP", e.number)
		}
		p.checkParts(m, e)
	}
	p.checkParts(m, m.open)
	const mapVersion = 6
	if m.open.initURI != "" && p.parseInteger(m.header["EXT-X-VERSION"]) < mapVersion {
		p.failf("8: EXT-X-MAP needs EXT-X-VERSION %d", mapVersion)
	}
	if m.hintCount > 0 && m.hasTag("EXT-X-ENDLIST") {
		p.failf("4.4.5.3: a playlist with EXT-X-ENDLIST has a preload hint")
	}
	p.checkServerControl(m)
}

func (p *fieldParser) checkParts(m *mediaPlaylist, e entry) {
	for index, current := range e.parts {
		// The last part of an open segment is not its final one: that would have completed the segment.
		isFinal := e.uri != "" && index == len(e.parts)-1
		precedesGap := index+1 < len(e.parts) && e.parts[index+1].isGap
		mayBeShort := isFinal || precedesGap || current.isIndependent || current.isGap
		isShort := current.duration*100 < m.partTarget*minPartPercent
		if current.duration > m.partTarget || isShort && !mayBeShort {
			p.failf("4.4.4.9: part %d of segment %d lasts %v, expected %d%% to 100%% of the PART-TARGET of %v",
				index, e.number, current.duration, minPartPercent, m.partTarget)
		}
	}
}

func (p *fieldParser) checkServerControl(m *mediaPlaylist) {
	const holdBackCount, partHoldBackCount = 3, 2
	control := p.parseAttributes(line{"EXT-X-SERVER-CONTROL", m.header["EXT-X-SERVER-CONTROL"]})
	if text := control["HOLD-BACK"]; text != "" && p.parseSeconds(text) < holdBackCount*m.targetDuration {
		p.failf("4.4.3.8: HOLD-BACK is %s, below %d target durations", text, holdBackCount)
	}
	if m.partTarget == 0 {
		return
	}
	if text := control["PART-HOLD-BACK"]; text == "" || p.parseSeconds(text) < partHoldBackCount*m.partTarget {
		p.failf("4.4.3.8: PART-HOLD-BACK is %q, expected at least %d part targets", text, partHoldBackCount)
	}
}

// checkDirectives requires that m has what the query of its request blocked for.
func (p *fieldParser) checkDirectives(m *mediaPlaylist, query url.Values) {
	canBlock := strings.Contains(m.header["EXT-X-SERVER-CONTROL"], "CAN-BLOCK-RELOAD=YES")
	if !canBlock || !query.Has("_HLS_msn") || m.hasTag("EXT-X-ENDLIST") {
		return
	}
	number := p.parseInteger(query.Get("_HLS_msn"))
	isSatisfied := number < m.open.number
	if query.Has("_HLS_part") && m.partTarget > 0 {
		index := p.parseInteger(query.Get("_HLS_part"))
		if count := len(m.entries); count > 0 && m.entries[count-1].number == number {
			if partCount := uint64(len(m.entries[count-1].parts)); partCount > 0 && index >= partCount {
				number, index, isSatisfied = number+1, 0, false
			}
		}
		isSatisfied = isSatisfied || number == m.open.number && index < uint64(len(m.open.parts))
	}
	if !isSatisfied {
		p.failf("6.2.5.2: the answer to %s has only the segments below %d, and %d further parts",
			query.Encode(), m.open.number, len(m.open.parts))
	}
}

// checkReload requires that m follows from previous, an earlier version at the same URL, by the permitted changes.
func (p *fieldParser) checkReload(previous, m *mediaPlaylist) {
	for _, name := range []string{"EXT-X-VERSION", "EXT-X-TARGETDURATION", "EXT-X-PART-INF", "EXT-X-SERVER-CONTROL"} {
		if m.header[name] != previous.header[name] {
			p.failf("6.2.1: %s changed from %q to %q", name, previous.header[name], m.header[name])
		}
	}
	if len(previous.entries) == 0 {
		return
	}
	if len(m.entries) == 0 || m.entries[0].number < previous.entries[0].number || m.open.number < previous.open.number {
		p.failf("6.2.2: the playlist went back from the segments %d to %d",
			previous.entries[0].number, previous.open.number-1)
		return
	}
	isEnded, first := m.hasTag("EXT-X-ENDLIST"), m.entries[0]
	if previous.hasTag("EXT-X-ENDLIST") && (!isEnded || m.open.number != previous.open.number) {
		p.failf("4.4.3.4: the playlist continued after EXT-X-ENDLIST")
	}
	if first.number > previous.entries[0].number {
		const minDurationCount = 3
		if total := m.sumDurations(); !isEnded && total+dateTolerance < minDurationCount*m.targetDuration {
			p.failf("6.2.2: a removal left %v, below %d target durations", total, minDurationCount)
		}
		if m.hasTag("EXT-X-PLAYLIST-TYPE") {
			p.failf("6.2.2: a playlist with EXT-X-PLAYLIST-TYPE lost a segment")
		}
	}
	if first.number >= previous.open.number && first.discontinuity < previous.open.discontinuity {
		p.failf("6.2.2: the discontinuity sequence fell from %d to %d",
			previous.open.discontinuity, first.discontinuity)
	}
	entries := append(slices.Clip(m.entries), m.open)
	for _, earlier := range append(slices.Clip(previous.entries), previous.open) {
		if earlier.number >= first.number && (earlier.uri != "" || len(earlier.parts) > 0) {
			p.checkUnchanged(earlier, entries[earlier.number-first.number])
		}
	}
}

func (p *fieldParser) checkUnchanged(earlier, later entry) {
	isSame := earlier.discontinuity == later.discontinuity && earlier.initURI == later.initURI && isNear(earlier, later)
	hasSameParts := slices.Equal(later.parts[:min(len(earlier.parts), len(later.parts))], earlier.parts)
	if earlier.uri != "" {
		isSame = isSame && earlier.uri == later.uri && earlier.duration == later.duration &&
			earlier.isGap == later.isGap
		hasSameParts = slices.Equal(later.parts, earlier.parts)
	}
	hasLostParts := later.uri != "" && len(later.parts) == 0
	if !isSame || !hasSameParts && !hasLostParts {
		p.failf("6.2.1: segment %d changed from %+v to %+v", earlier.number, earlier, later)
	}
}

func isNear(a, b entry) bool { return a.date.Sub(b.date).Abs() <= dateTolerance }

// presentation is the variants of one multivariant playlist, on all its pathways.
type presentation struct {
	first *mediaPlaylist
	// entries has the recent segments of every variant by file name, which is what identifies matching content here.
	entries map[string]entry
}

// maxRememberedCount bounds presentation.entries. It is far above the length of a live playlist.
const maxRememberedCount = 4096

// checkVariant compares m with the other variants of its presentation.
func (p *fieldParser) checkVariant(variants *presentation, m *mediaPlaylist) {
	if len(m.entries) == 0 {
		return
	}
	if variants.first == nil {
		variants.first = m
	}
	for _, name := range []string{"EXT-X-TARGETDURATION", "EXT-X-PLAYLIST-TYPE", "EXT-X-SERVER-CONTROL"} {
		if other := variants.first.header[name]; m.header[name] != other {
			p.failf("6.2.4: %s is %q, and %q in another variant", name, m.header[name], other)
		}
	}
	if variants.entries == nil || len(variants.entries) > maxRememberedCount {
		variants.entries = map[string]entry{}
	}
	for _, e := range m.entries {
		name := e.uri[strings.LastIndexByte(e.uri, '/')+1:]
		other, isKnown := variants.entries[name]
		if !isKnown {
			variants.entries[name] = e
		} else if e.discontinuity != other.discontinuity || e.duration != other.duration || !isNear(e, other) {
			p.failf("6.2.4: segment %s is %+v, and %+v in another variant", name, e, other)
		}
	}
}

// checkMultivariant returns the URLs of the variants and of the steering manifest.
func (p *fieldParser) checkMultivariant(lines []line) (addresses []string) {
	var pathwayIDs []string
	initialID, awaitsURI := "", false
	for _, l := range lines {
		if awaitsURI != (l.name == "") {
			p.failf("4.4.6.2: each EXT-X-STREAM-INF must be followed by one URI, at %s%s", l.name, l.value)
		}
		awaitsURI = l.name == "EXT-X-STREAM-INF"
		switch l.name {
		case "":
			addresses = append(addresses, p.resolveURI(l.value))
		case "EXT-X-STREAM-INF":
			attributes := p.parseAttributes(l, "BANDWIDTH")
			p.parseInteger(attributes["BANDWIDTH"])
			pathwayIDs = append(pathwayIDs, attributes["PATHWAY-ID"])
		case "EXT-X-CONTENT-STEERING":
			attributes := p.parseAttributes(l, "SERVER-URI")
			addresses = append(addresses, p.resolveQuotedURI(attributes["SERVER-URI"]))
			initialID = attributes["PATHWAY-ID"]
		case "EXTINF", "EXT-X-TARGETDURATION", "EXT-X-MEDIA-SEQUENCE", "EXT-X-MAP", "EXT-X-ENDLIST",
			"EXT-X-SERVER-CONTROL":
			p.failf("4.4.3: a multivariant playlist has %s", l.name)
		}
	}
	if awaitsURI {
		p.failf("4.4.6.2: the last EXT-X-STREAM-INF has no URI")
	}
	if initialID != "" && !slices.Contains(pathwayIDs, initialID) {
		p.failf("4.4.6.6: no variant has the initial PATHWAY-ID %s", initialID)
	}
	return addresses
}
