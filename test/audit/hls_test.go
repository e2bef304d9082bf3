package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	classHLS      viewerClass = "hls"       // takes a redundant variant after an error, and ignores content steering
	classBasicHLS viewerClass = "basic_hls" // identifies itself as ffmpeg, and leaves after basicSessionDuration
	// classLiveHLS is as classHLS, but starts at the newest segment, waits in the queue, and is held to the deadlines.
	classLiveHLS viewerClass = "live_hls"

	hlsPlayerCount    = 12
	hlsRequestTimeout = 1500 * time.Millisecond
	// videoRequestTimeout exceeds the 6 s for which a reload of real video may block.
	videoRequestTimeout = 7 * time.Second
	// basicSessionDuration bounds how long a basic player delays the drain of its holder.
	basicSessionDuration = 8 * time.Second
	// A segment that is refused for maxRefusalTime after its capture's end cannot arrive within 4 s of its start.
	maxRefusalTime = 3 * time.Second
)

// hlsSession is a player of docs/reference/hls.md, from one request for the multivariant playlist.
type hlsSession struct {
	*cluster
	name, stream string
	class        viewerClass
	acceptsLower bool
	isLowLatency bool // needs real video
	client       *http.Client

	holderID   string            // of the latest playlist, or "" after an error
	listedURIs map[uint64]string // by number, at that holder
	lastNumber uint64            // of that playlist
	nextNumber uint64
	hasStarted bool
	isMarked   bool          // the next segment follows a gap, a discontinuity or a skip
	hasHint    bool          // the latest playlist had a preload hint
	position   mediaPosition // only for real video

	refusedSince  time.Time // the first 503 since the latest complete reload, or zero
	refusalText   string    // the body of the latest answer, unless that was a 200
	refusalHeader http.Header
	answererID    string // the relay that gave the latest answer, or failed to
}

// playlistEntry is a segment or a variant. The last segment has no uri while only its parts are listed.
type playlistEntry struct {
	number                 uint64
	uri                    string
	isGap, isDiscontinuous bool
	discontinuityNumber    int
	parts                  []playlistPart
}

type playlistPart struct {
	uri     string
	seconds float64
}

func (w *workload) startHLSPlayers() {
	for index := range hlsPlayerCount {
		class, stream := classHLS, "stream-0"
		if index%4 == 0 { // only these watch takeovers, after which two holders' numbers may differ
			class, stream = classBasicHLS, []string{"stream-0", "stream-1", "stream-3"}[index/4]
		}
		random := w.newRandom(fmt.Sprint("player-", index))
		w.clients.Go(func() {
			for waitForDuration(w.clientContext, 500*time.Millisecond) {
				s := &hlsSession{cluster: w.cluster, name: w.createClientName("player"), stream: stream, class: class}
				s.playStream(w.clientContext, random)
			}
		})
	}
}

func (s *hlsSession) addOwnEvent(e event) {
	e.Client, e.Class, e.Stream, e.Node = s.name, s.class, s.stream, cmp.Or(e.Node, s.holderID)
	s.addEvent(e)
}

// fetchResource returns status 0 if there is no complete answer, and the URL at the end of the redirects.
func (s *hlsSession) fetchResource(ctx context.Context, base *url.URL, reference string) (status int, body []byte, finalURL *url.URL) {
	target, err := base.Parse(reference)
	if err != nil || s.getRelayID(target) == "" {
		s.addOwnEvent(event{Kind: kindMalformed, Detail: "URL of no relay: " + reference})
		return 0, nil, nil
	}
	request, err := http.NewRequestWithContext(ctx, "GET", target.String(), nil)
	s.requireNoError(err)
	if s.class == classBasicHLS {
		request.Header.Set("User-Agent", "Lavf/59.27.100")
	}
	s.refusalText, s.answererID = "", s.getRelayID(target)
	response, err := s.client.Do(request)
	if failure, isFailure := errors.AsType[*url.Error](err); isFailure {
		if failedURL, err := target.Parse(failure.URL); err == nil {
			s.answererID = s.getRelayID(failedURL)
		}
		return 0, nil, nil
	}
	defer response.Body.Close()
	s.answererID = s.getRelayID(response.Request.URL)
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil, nil
	}
	if response.StatusCode != http.StatusOK {
		s.refusalText, s.refusalHeader = string(body), response.Header
	}
	return response.StatusCode, body, response.Request.URL
}

func (s *hlsSession) getRequestTimeout() time.Duration {
	switch {
	case isVideoStream(s.stream):
		return videoRequestTimeout
	case s.class == classLiveHLS:
		return attemptTimeout
	}
	return hlsRequestTimeout
}

// joinStream returns the multivariant playlist and its URL, or nil. Only classLiveHLS retries.
func (s *hlsSession) joinStream(ctx context.Context, random *rand.Rand) ([]byte, *url.URL) {
	query := url.Values{"token": {s.playToken}}
	if s.acceptsLower {
		query.Set("lower", "1")
	}
	if s.isLowLatency {
		query.Set("latency", "low")
	}
	for {
		target := s.listCandidates(random)[0] + "/v1/streams/" + s.stream + "/index.m3u8?" + query.Encode()
		status, body, joinURL := s.fetchResource(ctx, &url.URL{}, target)
		if status == http.StatusOK {
			return body, joinURL
		}
		refusal := &response{status: status, relayID: s.answererID}
		if status >= http.StatusBadRequest {
			s.parseAnswer(request{client: s.name, stream: s.stream}, refusal, s.refusalHeader, body)
		}
		if refusal.Ticket != "" {
			query.Set("ticket", refusal.Ticket)
		}
		if s.class != classLiveHLS || !waitForDuration(ctx, refusal.getRetryDelay()) {
			return nil, nil
		}
	}
}

// listHighestVariants returns one URI for each holder, whose variants are consecutive and ascending.
func listHighestVariants(body []byte) (uris []string) {
	variants := parsePlaylist(body)
	for index, variant := range variants {
		holder, _, _ := strings.Cut(variant.uri, "/v1/")
		if index == len(variants)-1 || !strings.HasPrefix(variants[index+1].uri, holder+"/") {
			uris = append(uris, variant.uri)
		}
	}
	return uris
}

// playStream returns when ctx, the broadcast or the session ends.
func (s *hlsSession) playStream(ctx context.Context, random *rand.Rand) {
	transport := &http.Transport{TLSClientConfig: s.tlsConfig.Clone(), ForceAttemptHTTP2: random.IntN(2) == 0}
	s.client = &http.Client{Timeout: s.getRequestTimeout(), CheckRedirect: s.checkRedirect, Transport: transport}
	defer s.client.CloseIdleConnections()
	body, joinURL := s.joinStream(ctx, random)
	if joinURL == nil {
		return
	}
	variantURIs := listHighestVariants(body)
	if len(variantURIs) == 0 {
		s.addOwnEvent(event{Kind: kindMalformed, Detail: "multivariant playlist " + string(body)})
		return
	}
	if s.class == classBasicHLS {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, basicSessionDuration)
		defer cancel()
	}
	defer s.leaveHolder()
	for variantIndex, goneCount := 0, 0; ctx.Err() == nil; {
		status, isEnded := s.reloadPlaylist(ctx, joinURL, variantURIs[variantIndex])
		switch {
		case isEnded:
			s.addOwnEvent(event{Kind: kindHLSEnded})
			return
		case ctx.Err() != nil:
			continue
		case status == http.StatusOK:
			goneCount, s.refusedSince = 0, time.Time{}
			if s.class == classBasicHLS {
				waitForDuration(ctx, segmentDuration)
			}
			continue
		case status == http.StatusGone:
			goneCount++
		case status == http.StatusServiceUnavailable:
			goneCount = 0 // this variant has not ended
			s.recordRefusal()
		}
		s.addOwnEvent(event{Kind: kindHLSError, Node: s.answererID, Detail: fmt.Sprint(status), Message: s.refusalText})
		s.leaveHolder()
		if goneCount == len(variantURIs) {
			s.addOwnEvent(event{Kind: kindHLSLost, Detail: "every variant answers 410"})
			s.addOwnEvent(event{Kind: kindHLSEnded, Detail: "410"})
			return
		}
		variantIndex = (variantIndex + 1) % len(variantURIs)
		waitForDuration(ctx, 100*time.Millisecond)
	}
	s.addOwnEvent(event{Kind: kindStopped})
}

// recordRefusal reports a player that has been answered 503 for over maxRefusalTime.
func (s *hlsSession) recordRefusal() {
	if s.refusedSince.IsZero() {
		s.refusedSince = time.Now()
	} else if duration := time.Since(s.refusedSince); duration > maxRefusalTime {
		s.addOwnEvent(event{Kind: kindHLSLost, Duration: duration, Detail: "the variants keep answering 503"})
	}
}

func (s *hlsSession) leaveHolder() {
	if s.holderID != "" {
		s.addOwnEvent(event{Kind: kindLeft})
		s.holderID = ""
	}
}

func (s *hlsSession) formatBlockingQuery() string {
	switch {
	case s.holderID == "" || s.class == classBasicHLS:
		return ""
	case !isVideoStream(s.stream):
		return fmt.Sprint("?_HLS_msn=", s.lastNumber+1)
	case s.hasHint:
		return fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", s.nextNumber, len(s.position.partNames))
	}
	return fmt.Sprint("?_HLS_msn=", s.nextNumber)
}

// reloadPlaylist fetches the playlist and its new segments, and returns the first status other than 200.
func (s *hlsSession) reloadPlaylist(ctx context.Context, joinURL *url.URL, playlistURI string) (status int, isEnded bool) {
	status, body, playlistURL := s.fetchResource(ctx, joinURL, playlistURI+s.formatBlockingQuery())
	if status != http.StatusOK {
		return status, false
	}
	entries, isEnded := parsePlaylist(body), strings.Contains(string(body), "#EXT-X-ENDLIST")
	if len(entries) == 0 && !isEnded {
		return 0, false
	} else if len(entries) == 0 {
		return status, true
	}
	s.hasHint = strings.Contains(string(body), "#EXT-X-PRELOAD-HINT")
	if s.holderID == "" {
		s.holderID, s.listedURIs = s.getRelayID(playlistURL), map[uint64]string{}
		s.addOwnEvent(event{Kind: kindAccepted, Detail: "hls"})
	}
	s.lastNumber = entries[len(entries)-1].number
	s.addOwnEvent(event{Kind: kindPlaylist, Index: entries[0].number, Last: s.lastNumber})
	if !s.hasStarted {
		s.hasStarted, s.nextNumber = true, entries[max(0, len(entries)-3)].number
		if s.class == classLiveHLS {
			s.nextNumber = s.lastNumber
		}
	} else if s.nextNumber < entries[0].number {
		s.addOwnEvent(event{Kind: kindHLSLost, Index: s.nextNumber, Detail: "the playlist starts after the player's position"})
		s.nextNumber, s.isMarked, s.position = entries[0].number, true, mediaPosition{}
	}
	for _, entry := range entries {
		if previous := s.listedURIs[entry.number]; previous != "" && previous != entry.uri {
			s.addOwnEvent(event{Kind: kindMalformed, Index: entry.number, Detail: "the listed URI " + previous + " changed to " + entry.uri})
		}
		if s.listedURIs[entry.number] = entry.uri; entry.number != s.nextNumber {
			continue
		}
		fetchEntry := s.fetchSegment
		if isVideoStream(s.stream) {
			fetchEntry = s.fetchVideoSegment
		}
		if status := fetchEntry(ctx, playlistURL, entry); status != http.StatusOK {
			return status, false
		}
	}
	return status, isEnded
}

// fetchSegment advances nextNumber past entry, unless it returns a status other than 200.
func (s *hlsSession) fetchSegment(ctx context.Context, playlistURL *url.URL, entry playlistEntry) int {
	if s.isMarked = s.isMarked || entry.isGap || entry.isDiscontinuous; !entry.isGap {
		status, payload, _ := s.fetchResource(ctx, playlistURL, entry.uri)
		if status != http.StatusOK {
			return status
		}
		s.recordSegment(event{Index: entry.number, PayloadDigest: computeDigest(0, 0, payload)})
	}
	s.nextNumber++
	return http.StatusOK
}

func (s *hlsSession) recordSegment(fetched event) {
	if fetched.Kind = kindHLSSegment; s.isMarked {
		fetched.Detail = "marked"
	}
	s.addOwnEvent(fetched)
	s.isMarked = false
}

var partPattern = regexp.MustCompile(`DURATION=([\d.]+).*URI="([^"]*)"`)

// parsePlaylist returns the entries of a media playlist or a multivariant playlist. The checks report the 0 that a
// malformed number leaves.
func parsePlaylist(body []byte) (entries []playlistEntry) {
	var next playlistEntry
	for line := range strings.FieldsSeq(string(body)) {
		switch tag, value, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			next.number, _ = strconv.ParseUint(value, 10, 64)
		case tag == "#EXT-X-DISCONTINUITY-SEQUENCE":
			next.discontinuityNumber, _ = strconv.Atoi(value)
		case tag == "#EXT-X-GAP":
			next.isGap = true
		case tag == "#EXT-X-DISCONTINUITY":
			next.isDiscontinuous = true
			next.discontinuityNumber++
		case tag == "#EXT-X-PART":
			var part playlistPart
			if match := partPattern.FindStringSubmatch(value); match != nil {
				part.uri = match[2]
				part.seconds, _ = strconv.ParseFloat(match[1], 64)
			}
			next.parts = append(next.parts, part)
		case line[0] != '#':
			next.uri = line
			entries = append(entries, next)
			next = playlistEntry{number: next.number + 1, discontinuityNumber: next.discontinuityNumber}
		}
	}
	if len(next.parts) > 0 {
		entries = append(entries, next)
	}
	return entries
}
