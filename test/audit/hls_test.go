package audit

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	classHLS      viewerClass = "hls"       // takes a redundant variant after an error, and ignores content steering
	classBasicHLS viewerClass = "basic_hls" // identifies itself as ffmpeg, and leaves after basicSessionDuration

	hlsPlayerCount    = 12
	hlsRequestTimeout = 1500 * time.Millisecond
	// basicSessionDuration bounds how long a basic player delays the drain of its holder.
	basicSessionDuration = 8 * time.Second
	// A segment that is refused for maxRefusalTime after its capture's end cannot arrive within 4 s of its start.
	maxRefusalTime = 3 * time.Second
)

// hlsSession is a player of docs/hls.md, from one request for the multivariant playlist.
type hlsSession struct {
	*cluster
	name, stream string
	class        viewerClass
	client       *http.Client

	holderID   string            // of the latest playlist, or "" after an error
	listedURIs map[uint64]string // by number, at that holder
	lastNumber uint64            // of that playlist
	nextNumber uint64
	hasStarted bool
	isMarked   bool // the next segment follows a gap, a discontinuity or a skip

	refusedSince time.Time // the first 503 since the latest complete reload, or zero
	refusalText  string    // the body of the latest answer, unless that was a 200
}

type playlistEntry struct {
	number                 uint64
	uri                    string
	isGap, isDiscontinuous bool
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
	e.Client, e.Class, e.Stream, e.Node = s.name, s.class, s.stream, s.holderID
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
	s.refusalText = ""
	response, err := s.client.Do(request)
	if err != nil {
		return 0, nil, nil
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil, nil
	}
	if response.StatusCode != http.StatusOK {
		s.refusalText = string(body)
	}
	return response.StatusCode, body, response.Request.URL
}

// playStream returns when ctx, the broadcast or the session ends.
func (s *hlsSession) playStream(ctx context.Context, random *rand.Rand) {
	s.client = &http.Client{Timeout: hlsRequestTimeout, CheckRedirect: s.checkRedirect, Transport: &http.Transport{TLSClientConfig: s.tlsConfig.Clone(), ForceAttemptHTTP2: random.IntN(2) == 0}}
	defer s.client.CloseIdleConnections()
	status, body, joinURL := s.fetchResource(ctx, &url.URL{}, s.listCandidates(random)[0]+"/v1/streams/"+s.stream+"/index.m3u8?token="+s.playToken)
	if status != http.StatusOK {
		return
	}
	variants := parsePlaylist(body)
	var variantURIs []string // the highest of each holder
	for index, variant := range variants {
		if (index+1)%len(renditionNames) == 0 {
			variantURIs = append(variantURIs, variant.uri)
		}
	}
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
		case isEnded || ctx.Err() != nil:
			return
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
		s.addOwnEvent(event{Kind: kindHLSError, Detail: fmt.Sprint(status), Message: s.refusalText})
		s.leaveHolder()
		if goneCount == len(variantURIs) {
			s.addOwnEvent(event{Kind: kindHLSLost, Detail: "every variant answers 410"})
			return
		}
		variantIndex = (variantIndex + 1) % len(variantURIs)
		waitForDuration(ctx, 100*time.Millisecond)
	}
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

// reloadPlaylist fetches the playlist and its new segments, and returns the first status other than 200.
func (s *hlsSession) reloadPlaylist(ctx context.Context, joinURL *url.URL, playlistURI string) (status int, isEnded bool) {
	if s.holderID != "" && s.class == classHLS {
		playlistURI += fmt.Sprint("?_HLS_msn=", s.lastNumber+1)
	}
	status, body, playlistURL := s.fetchResource(ctx, joinURL, playlistURI)
	entries, isEnded := parsePlaylist(body), strings.Contains(string(body), "#EXT-X-ENDLIST")
	if status != http.StatusOK || len(entries) == 0 {
		return status, isEnded
	}
	if s.holderID == "" {
		s.holderID, s.listedURIs = s.getRelayID(playlistURL), map[uint64]string{}
		s.addOwnEvent(event{Kind: kindAccepted, Detail: "hls"})
	}
	s.lastNumber = entries[len(entries)-1].number
	s.addOwnEvent(event{Kind: kindPlaylist, Index: entries[0].number, Last: s.lastNumber})
	if !s.hasStarted {
		s.hasStarted, s.nextNumber = true, entries[max(0, len(entries)-3)].number
	} else if s.nextNumber < entries[0].number {
		s.addOwnEvent(event{Kind: kindHLSLost, Index: s.nextNumber, Detail: "the playlist starts after the player's position"})
		s.nextNumber, s.isMarked = entries[0].number, true
	}
	for _, entry := range entries {
		if previous, isListed := s.listedURIs[entry.number]; isListed && previous != entry.uri {
			s.addOwnEvent(event{Kind: kindMalformed, Index: entry.number, Detail: "the listed URI " + previous + " changed to " + entry.uri})
		}
		if s.listedURIs[entry.number] = entry.uri; entry.number != s.nextNumber {
			continue
		}
		if s.isMarked = s.isMarked || entry.isGap || entry.isDiscontinuous; !entry.isGap {
			status, payload, _ := s.fetchResource(ctx, playlistURL, entry.uri)
			if status != http.StatusOK {
				return status, false
			}
			s.addOwnEvent(event{Kind: kindHLSSegment, Index: entry.number, PayloadDigest: computeDigest(0, 0, payload), Detail: map[bool]string{true: "marked"}[s.isMarked]})
			s.isMarked = false
		}
		s.nextNumber++
	}
	return status, isEnded
}

// parsePlaylist returns the URIs of a media playlist or a multivariant playlist.
func parsePlaylist(body []byte) (entries []playlistEntry) {
	var next playlistEntry
	for line := range strings.FieldsSeq(string(body)) {
		switch tag, value, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			next.number, _ = strconv.ParseUint(value, 10, 64) // checkPlaylists reports the 0 of a malformed number
		case tag == "#EXT-X-GAP":
			next.isGap = true
		case tag == "#EXT-X-DISCONTINUITY":
			next.isDiscontinuous = true
		case line[0] != '#':
			next.uri = line
			entries, next = append(entries, next), playlistEntry{number: next.number + 1}
		}
	}
	return entries
}

// checkPlaylists refuses 404, 400 and 401 within a session, and numbers that fall or jump between two playlists of one holder.
func checkPlaylists(history []event, report reportFunc) {
	previousPlaylists := map[string]event{}
	for _, e := range history {
		switch previous, hasPrevious := previousPlaylists[e.Client]; e.Kind {
		case kindHLSError:
			if !slices.Contains([]string{"0", "410", "503"}, e.Detail) {
				report(e, "expected no answer, 410 or 503")
			}
		case kindLeft:
			delete(previousPlaylists, e.Client)
		case kindPlaylist:
			if hasPrevious && (e.Index < previous.Index || e.Last < previous.Last || e.Index > previous.Last+1) {
				report(e, "the previous playlist had the numbers %d to %d", previous.Index, previous.Last)
			}
			previousPlaylists[e.Client] = e
		}
	}
}

// checkHLSContent requires each fetched segment to be the stream's next sent one, or a later one if that is marked.
func checkHLSContent(history []event, report reportFunc) {
	sent, cursors := map[uint64]event{}, map[string]uint64{}
	for _, e := range history {
		switch e.Kind {
		case kindSent:
			sent[e.PayloadDigest] = e
		case kindHLSSegment:
			original, isSent := sent[e.PayloadDigest]
			if !isSent || original.Stream != e.Stream {
				report(e, "bytes that were not sent on this stream")
				continue
			}
			if cursor, hasCursor := cursors[e.Client]; hasCursor && (original.Sequence <= cursor || original.Sequence > cursor+1 && e.Detail != "marked") {
				report(e, "sequence %d is a duplicate, a reordering or an unmarked gap after %d", original.Sequence, cursor)
			}
			cursors[e.Client] = original.Sequence
		}
	}
}

// checkHLSSession requires that a player with redundant variants keeps its session and its position.
func checkHLSSession(history []event, report reportFunc) {
	for _, e := range history {
		if e.Kind == kindHLSLost && e.Class != classBasicHLS {
			report(e, "an HLS player was dropped or skipped")
		}
	}
}
