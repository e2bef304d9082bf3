package hls

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strconv"
	"strings"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/admission"
	"github.com/vokalo-live/vokalo/internal/relay/overflow"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// The URL space. Below streamPrefix + STREAM + "/" are
//
//	index.m3u8
//	hls/SESSION/index.m3u8
//	hls/SESSION/steering.json
//	hls/SESSION/VARIANT/live.m3u8
//	hls/SESSION/RENDITION/NAME     NAME is a playlist.Name
//	cdn/TICKET/live.json
//	cdn/TICKET/steering-COHORT.json
//	cdn/TICKET/challenge-NONCE
//	cdn/TICKET/VARIANT/live-HASH-QUIRK.m3u8
//	cdn/TICKET/RENDITION/probe.json
//	cdn/TICKET/RENDITION/NAME
//
// SESSION is TICKET[.HOLDERS[.RELAY[.VOUCHER]]]. HOLDERS are the relays that the player knows for its playlists, joined by "-".
// RELAY, which only the first of them is told, holds the reservation. Neither needs a signature: every relay
// decides for itself whether it reserves. In a segment's URL without HOLDERS, RELAY has listed it.
// VOUCHER keeps TICKET valid at the URL's relay after a revocation.
const (
	streamPrefix     = "/v1/streams/"
	entryName        = "index.m3u8"
	sessionDirectory = "hls/"
	listingName      = "live.json"
	steeringName     = "steering.json"

	maxSessionLength = 160
)

// FormatEntryPath returns the path of a stream's multivariant playlist.
func FormatEntryPath(stream string) string { return streamPrefix + stream + "/" + entryName }

// sessionName is SESSION. Relays are named by formatNodeHash.
type sessionName struct{ ticket, holders, segmentRelay, voucher string }

func (n sessionName) String() string {
	return strings.TrimRight(n.ticket+"."+n.holders+"."+n.segmentRelay+"."+n.voucher, ".")
}

// vouchAt returns n with the voucher of keys for the relay recipient.
func (n sessionName) vouchAt(recipient *topology.Node, keys *auth.Keys, stream string) sessionName {
	n.voucher = keys.SignVoucher(recipient.ID, n.ticket, stream)
	return n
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
	resourceMultivariant
	resourceListing
	resourceProbe
	resourceChallenge
)

// request names one resource of a session or of the CDN. Its strings alias the target.
type request struct {
	sessionName
	kind         resourceKind
	isCDN        bool
	isInline     bool // the relay makes it for a join, so it does not show that a player uses the session
	stream       string
	variantIndex int // VARIANT or RENDITION

	name      playlist.Name // resourceMedia
	hopCount  int           // resourceMedia: redirects so far
	leftRelay admission.Tag // resourceMedia: the relay that the player has left, according to the one that redirected it

	blockNumber      uint64 // resourcePlaylist: the segment to wait for; 0 if none
	blockPart        int    // resourcePlaylist: how many of its parts; 0 for all
	findsKeyframe    bool   // resourcePlaylist: the player chooses where it starts
	highestRendition string // resourceMultivariant: the name of the last one to list
	hasRendition     bool   // resourceMultivariant: highestRendition is given; "" then names the stream's highest
	pathwayID        string // resourceSteering
	keepsVoucher     bool   // resourceSteering: another holder has sent it; see shareVouchers

	// Of the CDN.
	peer       netip.Addr
	show       uint32         // that the verified ticket names
	nonce      string         // resourceChallenge
	cohort     int            // resourceSteering
	anchorHash uint16         // resourcePlaylist; see playlist.Anchor
	quirk      playlist.Quirk // resourcePlaylist
}

var errForeignTarget = errors.New("target is not a resource of an HLS session")

// parseTarget returns errForeignTarget for a target that belongs to another handler.
func parseTarget(target string) (r request, err error) {
	path, query, _ := strings.Cut(target, "?")
	path, hasPrefix := strings.CutPrefix(path, streamPrefix)
	r.stream, path, _ = strings.Cut(path, "/")
	path, isSession := strings.CutPrefix(path, sessionDirectory)
	if !isSession {
		path, r.isCDN = strings.CutPrefix(path, overflow.Directory)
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
	if r.isCDN {
		r.ticket = session
		return r, r.parseCDNResource(path)
	}
	r.ticket, session, _ = strings.Cut(session, ".")
	r.holders, session, _ = strings.Cut(session, ".")
	r.segmentRelay, r.voucher, _ = strings.Cut(session, ".")
	return r, r.parseSessionResource(path, query)
}

func (r *request) parseSessionResource(path, query string) error {
	directory, name, _ := strings.Cut(path, "/")
	switch {
	case path == steeringName:
		r.kind, r.pathwayID = resourceSteering, findParameter(query, "_HLS_pathway")
		r.keepsVoucher = query == keepVoucherQuery
		return nil
	case path == entryName:
		values, err := url.ParseQuery(query)
		r.kind, r.highestRendition, r.hasRendition = resourceMultivariant, values.Get("rendition"), values.Has("rendition")
		return err
	case name == playlist.FileName:
		r.kind, r.findsKeyframe = resourcePlaylist, findParameter(query, "start") == "any"
		return cmp.Or(r.parseVariant(directory, 1-segment.MaxRenditions), r.parseDirectives(query))
	}
	hopCount, _ := strconv.ParseUint(cmp.Or(findParameter(query, "hops"), "0"), 10, 8)
	leftRelay, _ := strconv.ParseUint(cmp.Or(findParameter(query, "left"), "0"), 10, 16)
	r.hopCount, r.leftRelay = int(hopCount), admission.Tag(leftRelay)
	return r.parseMedia(directory, name)
}

// parseCDNResource accepts one path for each resource, so that a cache holds one copy. The query is ignored: players add
// one, and a CDN may forward it although it is not in the cache key.
func (r *request) parseCDNResource(path string) error {
	if digits, isSteering := strings.CutPrefix(path, "steering-"); isSteering {
		r.kind = resourceSteering
		r.cohort, _ = strconv.Atoi(strings.TrimSuffix(digits, ".json"))
		if r.cohort < 0 || r.cohort > returnedCohort || path != formatCohortName(r.cohort) {
			return fmt.Errorf("steering manifest is %.40q, expected a cohort from 0 to %d", path, returnedCohort)
		}
		return nil
	}
	if nonce, isChallenge := strings.CutPrefix(path, challengePrefix); isChallenge {
		r.kind, r.nonce = resourceChallenge, nonce
		return nil
	}
	if path == listingName {
		r.kind = resourceListing
		return nil
	}
	directory, name, _ := strings.Cut(path, "/")
	if name == probeName {
		r.kind = resourceProbe
		return r.parseVariant(directory, 0)
	}
	if !strings.HasSuffix(name, ".m3u8") {
		return r.parseMedia(directory, name)
	}
	r.kind = resourcePlaylist
	r.anchorHash, r.quirk = scanCDNPlaylistName(name) // the comparison detects an error
	if r.quirk > playlist.QuirkKeepsSharedTimeline || name != formatCDNPlaylistName(r.anchorHash, r.quirk) {
		return fmt.Errorf("playlist is %.40q, expected one that %s lists", name, entryName)
	}
	return r.parseVariant(directory, 0)
}

const cdnPlaylistFormat = "live-%d-%d.m3u8"

// scanCDNPlaylistName has variables of its own, because Sscanf would move every request to the heap.
func scanCDNPlaylistName(name string) (anchorHash uint16, quirk playlist.Quirk) {
	_, _ = fmt.Sscanf(name, cdnPlaylistFormat, &anchorHash, &quirk)
	return anchorHash, quirk
}

func formatCDNPlaylistName(anchorHash uint16, quirk playlist.Quirk) string {
	return fmt.Sprintf(cdnPlaylistFormat, anchorHash, quirk)
}

func (r *request) parseMedia(directory, name string) (err error) {
	r.kind = resourceMedia
	r.name, err = playlist.ParseName(name)
	return cmp.Or(r.parseVariant(directory, 0), err)
}

func (r *request) parseVariant(text string, lowest int) error {
	index, _ := strconv.Atoi(text)
	if index < lowest || index >= segment.MaxRenditions || text != strconv.Itoa(index) {
		return fmt.Errorf("variant is %.20q, expected an index from %d to %d", text, lowest, segment.MaxRenditions-1)
	}
	r.variantIndex = index
	return nil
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

// FindTicket returns the unverified ticket and voucher in the target of a session's or the CDN's request. Each may be "".
func FindTicket(target string) (ticket, voucher string) {
	r, _ := parseTarget(target) // the handler refuses a malformed resource
	return r.ticket, r.voucher
}
