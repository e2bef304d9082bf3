package playlist

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// InlineType is the media type of a multivariant playlist that is followed by the resources with which its player
// starts. Each resource is a line "SIZE NAME" and SIZE bytes. See docs/reference/hls.md.
const InlineType = "application/vnd.vokalo.inline"

// InlineResource is one resource of an InlineType body.
type InlineResource struct{ Name, Body string }

// AppendInline appends one resource. name has no line break.
func AppendInline(buffer []byte, name string, body []byte) []byte {
	return append(fmt.Appendf(buffer, "%d %s\n", len(body), name), body...)
}

// ParseInline reverses AppendInline for each resource of data.
func ParseInline(data string) (resources []InlineResource, err error) {
	for data != "" {
		line, rest, _ := strings.Cut(data, "\n")
		digits, name, _ := strings.Cut(line, " ")
		size, err := strconv.Atoi(digits)
		if err != nil || size < 0 || size > len(rest) {
			return nil, fmt.Errorf("inline resource has the size %.20q, expected 0 to %d", digits, len(rest))
		}
		resources, data = append(resources, InlineResource{name, rest[:size]}), rest[size:]
	}
	return resources, nil
}

// FindStartURIs returns the URIs that a player of the rendered playlist loads first: an initialization segment, if
// there is one, and a segment or its first part. That is the latest with a keyframe among those that are at least
// distance segments from the end, or else the earliest with a keyframe. It returns nil if none has one.
func FindStartURIs(text string, distance int) (uris []string) {
	remainingCount := strings.Count(text, "\n#EXTINF:")
	initURI, partURI, isKeyframe := "", "", true
	for line := range strings.SplitSeq(text, "\n") {
		_, uri, _ := strings.Cut(line, `URI="`)
		uri, _, _ = strings.Cut(uri, `"`)
		switch {
		case strings.HasPrefix(line, "#EXT-X-MAP:"):
			initURI = uri
		case strings.HasPrefix(line, "#EXT-X-PART:") && partURI == "":
			partURI = uri
		case line == dependentComment:
			isKeyframe = false
		case line != "" && line[0] != '#':
			if isKeyframe && (uris == nil || remainingCount >= distance) {
				uris = []string{initURI, cmp.Or(partURI, line)}
			}
			partURI, isKeyframe, remainingCount = "", true, remainingCount-1
		}
	}
	return slices.DeleteFunc(uris, func(uri string) bool { return uri == "" })
}
