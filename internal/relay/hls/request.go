package hls

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The URL space. Below streamPrefix + STREAM + "/" are
//
//	index.m3u8
//	hls/TICKET/steering.json
//	hls/TICKET/VARIANT/live.m3u8
//	hls/TICKET/VARIANT/DISCONTINUITY.mp4
//	hls/TICKET/VARIANT/NUMBER.m4s
const (
	streamPrefix     = "/v1/streams/"
	entryName        = "index.m3u8"
	sessionDirectory = "hls/"
	steeringName     = "steering.json"
	playlistName     = "live.m3u8"
	initSuffix       = ".mp4"
	segmentSuffix    = ".m4s"
)

func formatSessionURL(node *topology.Node, stream, ticket string) string {
	return node.PublicURL + streamPrefix + stream + "/" + sessionDirectory + ticket + "/"
}

func formatSteeringURL(node *topology.Node, stream, ticket string) string {
	return formatSessionURL(node, stream, ticket) + steeringName
}

func formatPlaylistURL(node *topology.Node, stream, ticket string, variantIndex int) string {
	return formatSessionURL(node, stream, ticket) + strconv.Itoa(variantIndex) + "/" + playlistName
}

type resourceKind uint8

const (
	resourceSteering resourceKind = iota + 1
	resourcePlaylist
	resourceInit
	resourceSegment
)

// request names one resource of a session. Its strings alias the target.
type request struct {
	kind           resourceKind
	stream, ticket string
	variantIndex   int
	number         uint64 // from the name of a segment, or of the segment to block for (0 if none)
	pathwayID      string
}

var errForeignTarget = errors.New("target is not a resource of an HLS session")

// parseTarget returns errForeignTarget for a target that belongs to another handler.
func parseTarget(target string) (r request, err error) {
	path, query, _ := strings.Cut(target, "?")
	path, hasPrefix := strings.CutPrefix(path, streamPrefix)
	r.stream, path, _ = strings.Cut(path, "/")
	path, hasDirectory := strings.CutPrefix(path, sessionDirectory)
	if !hasPrefix || !hasDirectory {
		return r, errForeignTarget
	}
	if err := segment.ValidateStreamName(r.stream); err != nil {
		return r, err
	}
	if r.ticket, path, _ = strings.Cut(path, "/"); path == steeringName {
		r.kind, r.pathwayID = resourceSteering, findParameter(query, "_HLS_pathway")
		return r, nil
	}
	variantName, name, _ := strings.Cut(path, "/")
	variantIndex, err := strconv.ParseUint(variantName, 10, 8)
	if err != nil || variantIndex >= segment.MaxRenditions {
		return r, fmt.Errorf("variant is %.20q, expected an index below %d", variantName, segment.MaxRenditions)
	}
	r.variantIndex = int(variantIndex)
	var digits string
	switch {
	case name == playlistName:
		if r.kind, digits = resourcePlaylist, findParameter(query, "_HLS_msn"); digits == "" {
			return r, nil
		}
	case strings.HasSuffix(name, segmentSuffix):
		r.kind, digits = resourceSegment, strings.TrimSuffix(name, segmentSuffix)
	case strings.HasSuffix(name, initSuffix):
		r.kind, digits = resourceInit, strings.TrimSuffix(name, initSuffix)
	default:
		return r, fmt.Errorf("resource is %.40q, expected %s, a segment or an initialization segment", name, playlistName)
	}
	if r.number, err = strconv.ParseUint(digits, 10, 64); err != nil {
		return r, fmt.Errorf("number is %.40q, expected an unsigned decimal integer", digits)
	}
	return r, nil
}

// findParameter does not unescape, since no valid value needs escaping.
func findParameter(query, name string) string {
	for pair := range strings.SplitSeq(query, "&") {
		if key, value, _ := strings.Cut(pair, "="); key == name {
			return value
		}
	}
	return ""
}

// head is what matters of an HTTP/1.1 request's head.
type head struct {
	method, target string
	isLast         bool // the connection cannot carry another request
}

// parseHead returns the size of the head at the start of data, or 0 if that is incomplete.
func parseHead(data []byte) (h head, size int, err error) {
	for {
		length := bytes.IndexByte(data[size:], '\n')
		if length < 0 {
			return head{}, 0, nil
		}
		line := bytes.TrimSuffix(data[size:size+length], []byte("\r"))
		switch {
		case size == 0:
			if h, err = parseRequestLine(string(line)); err != nil {
				return head{}, 0, err
			}
		case len(line) == 0:
			return h, size + length + 1, nil
		case hasFieldName(line, "connection:"):
			value := bytes.TrimSpace(line[len("connection:"):])
			h.isLast = h.isLast || !bytes.EqualFold(value, []byte("keep-alive"))
		case hasFieldName(line, "content-length:") || hasFieldName(line, "transfer-encoding:"):
			h.isLast = true // a body is never read, so it must never be taken for a request
		}
		size += length + 1
	}
}

func hasFieldName(line []byte, prefix string) bool {
	const lowerCaseBit = 0x20
	return len(line) >= len(prefix) && line[0]|lowerCaseBit == prefix[0] && bytes.EqualFold(line[:len(prefix)], []byte(prefix))
}

func parseRequestLine(line string) (head, error) {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	// The target may be echoed in a Location header, where it must stay a path on this host.
	isPath := strings.HasPrefix(target, "/") && !strings.HasPrefix(target, "//")
	for index := range len(target) {
		isPath = isPath && target[index] > ' ' && target[index] < 0x7f && target[index] != '\\'
	}
	if !isPath || version != "HTTP/1.1" && version != "HTTP/1.0" {
		return head{}, errors.New("malformed request line")
	}
	return head{method: method, target: target, isLast: version == "HTTP/1.0"}, nil
}
