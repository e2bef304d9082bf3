package hls

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// The URL space. Below streamPrefix + STREAM + "/" are
//
//	index.m3u8
//	hls/SESSION/steering.json
//	hls/SESSION/VARIANT/live.m3u8
//	hls/SESSION/RENDITION/NAME     NAME is a playlist.Name
//	cdn/TICKET/RENDITION/NAME
//
// SESSION is TICKET[.HOLDERS[.RELAY]]. HOLDERS are the relays that the player knows for its playlists, joined by "-".
// RELAY, which only the first of them is told, holds the reservation. Neither needs a signature: every relay
// decides for itself whether it reserves.
const (
	streamPrefix     = "/v1/streams/"
	entryName        = "index.m3u8"
	sessionDirectory = "hls/"
	cdnDirectory     = "cdn/"
	steeringName     = "steering.json"

	maxSessionLength = 160
)

// FormatEntryPath returns the path of a stream's multivariant playlist.
func FormatEntryPath(stream string) string { return streamPrefix + stream + "/" + entryName }

// sessionName is SESSION. Relays are named by formatNodeHash.
type sessionName struct{ ticket, holders, segmentRelay string }

func (n sessionName) String() string {
	return strings.TrimRight(n.ticket+"."+n.holders+"."+n.segmentRelay, ".")
}

func formatSessionURL(baseURL, stream string, name sessionName) string {
	return baseURL + streamPrefix + stream + "/" + sessionDirectory + name.String() + "/"
}

func formatPlaylistURL(baseURL, stream string, name sessionName, variantIndex int) string {
	return formatSessionURL(baseURL, stream, name) + strconv.Itoa(variantIndex) + "/" + playlist.FileName
}

type resourceKind uint8

const (
	resourceSteering resourceKind = iota + 1
	resourcePlaylist
	resourceMedia
)

// request names one resource of a session or of the CDN. Its strings alias the target.
type request struct {
	sessionName
	kind         resourceKind
	isCDN        bool
	stream       string
	variantIndex int // VARIANT or RENDITION

	name     playlist.Name // resourceMedia
	hopCount int           // resourceMedia: redirects so far

	blockNumber uint64 // resourcePlaylist: the segment to wait for; 0 if none
	blockPart   int    // resourcePlaylist: how many of its parts; 0 for all
	pathwayID   string // resourceSteering
}

var errForeignTarget = errors.New("target is not a resource of an HLS session")

// parseTarget returns errForeignTarget for a target that belongs to another handler.
func parseTarget(target string) (r request, err error) {
	path, query, _ := strings.Cut(target, "?")
	path, hasPrefix := strings.CutPrefix(path, streamPrefix)
	r.stream, path, _ = strings.Cut(path, "/")
	path, isSession := strings.CutPrefix(path, sessionDirectory)
	if !isSession {
		path, r.isCDN = strings.CutPrefix(path, cdnDirectory)
	}
	if !hasPrefix || !isSession && !r.isCDN {
		return r, errForeignTarget
	}
	if err := segment.ValidateStreamName(r.stream); err != nil {
		return r, err
	}
	session, path, _ := strings.Cut(path, "/")
	if len(session) > maxSessionLength {
		session = "" // which is not a valid ticket
	}
	r.ticket, session, _ = strings.Cut(session, ".")
	r.holders, r.segmentRelay, _ = strings.Cut(session, ".")
	if path == steeringName && isSession {
		r.kind, r.pathwayID = resourceSteering, findParameter(query, "_HLS_pathway")
		return r, nil
	}
	variantName, name, _ := strings.Cut(path, "/")
	variantIndex, err := strconv.ParseUint(variantName, 10, 8)
	if err != nil || variantIndex >= segment.MaxRenditions {
		return r, fmt.Errorf("variant is %.20q, expected an index below %d", variantName, segment.MaxRenditions)
	}
	r.variantIndex = int(variantIndex)
	if name == playlist.FileName && isSession {
		r.kind = resourcePlaylist
		return r, r.parseDirectives(query)
	}
	hopCount, _ := strconv.ParseUint(cmp.Or(findParameter(query, "hops"), "0"), 10, 8)
	r.kind, r.hopCount = resourceMedia, int(hopCount)
	r.name, err = playlist.ParseName(name)
	return r, err
}

func (r *request) parseDirectives(query string) (err error) {
	number, part := findParameter(query, "_HLS_msn"), findParameter(query, "_HLS_part")
	if number == "" && part == "" {
		return nil
	}
	if r.blockNumber, err = strconv.ParseUint(number, 10, 63); err != nil {
		return fmt.Errorf("_HLS_msn is %.40q, expected an unsigned decimal integer", number)
	}
	if part != "" {
		index, err := strconv.ParseUint(part, 10, 8)
		if err != nil {
			return fmt.Errorf("_HLS_part is %.40q, expected the index of a part", part)
		}
		r.blockPart = int(index) + 1
	}
	return nil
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

// FindTicket returns the unverified ticket in the target of a session's or the CDN's request, or "".
func FindTicket(target string) string {
	r, _ := parseTarget(target) // the handler refuses a malformed resource
	return r.ticket
}
