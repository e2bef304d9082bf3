package wire

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// WatchPattern is the net/http pattern of a viewer's request.
const WatchPattern = "GET /v1/streams/{stream}/live"

// The values of WatchRequest.CDN.
const (
	CDNAccepted  = "1"
	CDNReturning = "return" // it is at the CDN already
)

// WatchRequest is a viewer's request to join, resume or follow a handoff.
type WatchRequest struct {
	Stream       string
	Rendition    string           // requested name; empty for the highest
	AcceptLower  bool             // the viewer may be started lower and upgraded later
	Pinned       bool             // do not redirect
	Token        string           // playback token, if the cluster requires one
	Ticket       string           // the latest queue or resume ticket
	After        segment.Sequence // cursor; 0 starts at the live edge
	Parts        bool             // the viewer reads part records
	PartCount    int              // parts of segment After+1 already received
	PartChecksum uint32           // the Checksum of the last of those parts
	Current      int              // index of the rendition last received; a resume is never served lower
	Handoff      HandoffReason    // set when following a handoff
	CDN          string           // CDNAccepted or CDNReturning if the viewer can watch at a CDN
	Hops         int              // redirects so far; set by relays
	// IsDisplaced is set by a relay that has found a large loss, in the redirect of a viewer that it would lower.
	IsDisplaced bool
	// IsCurrentUnknown: the request has a Ticket and no parameter current, so Current is not valid.
	IsCurrentUnknown bool
}

// FormatTarget returns the request's path and query.
func (r *WatchRequest) FormatTarget() string {
	target := append(append([]byte("/v1/streams/"), url.PathEscape(r.Stream)...), "/live"...)
	separator := byte('?')
	appendParameter := func(name, value string, present bool) {
		if present {
			target = append(append(append(append(target, separator), name...), '='), url.QueryEscape(value)...)
			separator = '&'
		}
	}
	appendParameter("rendition", r.Rendition, r.Rendition != "")
	appendParameter("lower", "1", r.AcceptLower)
	appendParameter("pin", "1", r.Pinned)
	appendParameter("token", r.Token, r.Token != "")
	appendParameter("ticket", r.Ticket, r.Ticket != "")
	appendParameter("after", strconv.FormatUint(uint64(r.After), 10), r.After != 0)
	appendParameter("parts", "1", r.Parts)
	appendParameter("part", strconv.Itoa(r.PartCount), r.PartCount != 0)
	appendParameter("checksum", strconv.FormatUint(uint64(r.PartChecksum), 10), r.PartCount != 0)
	appendParameter("current", strconv.Itoa(r.Current), r.Current != 0 || r.Ticket != "" && !r.IsCurrentUnknown)
	appendParameter("handoff", string(r.Handoff), r.Handoff != "")
	appendParameter("cdn", r.CDN, r.CDN != "")
	appendParameter("displaced", "1", r.IsDisplaced)
	appendParameter("hops", strconv.Itoa(r.Hops), r.Hops != 0)
	return string(target)
}

// ParseWatchTarget reverses FormatTarget. ok is false unless target is a valid viewer request.
func ParseWatchTarget(target string) (request WatchRequest, ok bool) {
	path, rawQuery, _ := strings.Cut(target, "?")
	stream, hasPrefix := strings.CutPrefix(path, "/v1/streams/")
	stream, hasSuffix := strings.CutSuffix(stream, "/live")
	if !hasPrefix || !hasSuffix {
		return request, false
	}
	request, err := ParseWatchRequest(stream, rawQuery)
	return request, err == nil
}

// ParseWatchRequest validates the stream name and decodes rawQuery. Unknown parameters are ignored.
func ParseWatchRequest(stream, rawQuery string) (WatchRequest, error) {
	if err := segment.ValidateStreamName(stream); err != nil {
		return WatchRequest{}, err
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return WatchRequest{}, fmt.Errorf("malformed query: %w", err)
	}
	parseNumber := func(name string, bitSize int) uint64 {
		if !query.Has(name) {
			return 0
		}
		value, parseError := strconv.ParseUint(query.Get(name), 10, bitSize)
		if parseError != nil {
			err = fmt.Errorf("parameter %s is %q, expected an unsigned %d-bit decimal integer", name, query.Get(name), bitSize)
		}
		return value
	}
	request := WatchRequest{
		Stream:      stream,
		Rendition:   query.Get("rendition"),
		AcceptLower: parseNumber("lower", 1) == 1,
		Pinned:      parseNumber("pin", 1) == 1,
		Token:       query.Get("token"),
		Ticket:      query.Get("ticket"),
		After:       segment.Sequence(parseNumber("after", 64)),
		Parts:       parseNumber("parts", 1) == 1,
		PartCount:   int(parseNumber("part", 8)),
		Current:     int(parseNumber("current", 8)),
		Handoff:     HandoffReason(query.Get("handoff")),
		CDN:         query.Get("cdn"),
		IsDisplaced: parseNumber("displaced", 1) == 1,
		Hops:        int(parseNumber("hops", 8)),
	}
	request.IsCurrentUnknown = request.Ticket != "" && query.Get("current") == ""
	if request.PartCount > 0 {
		request.PartChecksum = uint32(parseNumber("checksum", 32))
		if err == nil && (!request.Parts || request.After == 0 || !query.Has("checksum")) {
			err = fmt.Errorf("parameter part is %d, which also requires parts=1, after and checksum", request.PartCount)
		}
	}
	return request, err
}
