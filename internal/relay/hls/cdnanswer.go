package hls

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/relay/overflow"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// cdnTimeout bounds every wait of a pull. The CDN takes a longer silence for a frozen relay.
	cdnTimeout = 500 * time.Millisecond

	// Pathways of an overflow viewer's multivariant playlist.
	cdnPathwayID   = "cdn"
	relayPathwayID = "relay"
	// cohortCount steering manifests divide the CDN's audience. A player that has been asked to return
	// reloads that of returnedCohort from then on, so that the next answer does not send it back.
	cohortCount    = 8
	returnedCohort = cohortCount
	returnedTTL    = 5 * time.Minute
)

// answerCDN returns nil if e must wait.
func (s *Server) answerCDN(e *exchange, now instant) *response {
	version := e.waitsFor
	isKnown := len(version.status.Broadcast.Renditions) > 0
	switch {
	case !s.canServeCDN(e, now):
		return newUnavailableResponse("this relay does not serve the CDN at present")
	case e.kind == resourceSteering:
		return s.answerCohort(&e.request)
	case isKnown && e.show != 0 && e.show < overflow.GetShow(&version.status):
		return showEndedResponse
	case !isKnown || e.show > version.status.Broadcast.Epoch:
		return e.waitForCDN(now, "the stream's status")
	}
	rendition := e.findCDNRendition()
	if refusal := e.checkCDNPlaylistName(rendition); refusal != nil {
		return refusal
	}
	v := s.getCDNStore(e, rendition, now)
	if v == nil {
		return newUnavailableResponse("this relay has no capacity for the CDN's pulls")
	}
	if e.kind == resourceMedia {
		return s.answerCDNMedia(e, v, now)
	}
	version = e.session.feed.current.Load() // has the inventory of a store that is new
	e.waitsFor = version
	if version.hasDiverged { // the CDN may pull its next playlist from any relay
		return s.leaveDivergedFeed(e.session)
	}
	style := playlist.Style{
		Variant: e.variantIndex, Anchor: e.getCDNAnchor(), Quirk: e.quirk, Reload: playlist.ReloadPolling,
	}
	legs := []playlist.Leg{{Destination: playlist.Destination{Ceiling: style.Variant}}}
	items, _, gapCount := version.listItems(rendition, func(i *playlist.Item) int {
		if e.kind != resourcePlaylist {
			return rendition
		}
		return style.FindRendition(i, legs)
	})
	items = items[gapCount:]
	if len(items) == 0 && version.isEnded {
		return showEndedResponse
	} else if len(items) < playlist.StartCount && !version.isEnded {
		return e.waitForCDN(now, "the stream's first segments")
	}
	if e.kind == resourceProbe {
		return s.answerProbe(e.session, now)
	}
	e.session.recordListed(items[len(items)-1])
	if e.kind == resourceListing {
		return version.share(resourceListing, func() *response { return s.buildListing(version) })
	}
	items = trimItems(items, e.chooseCDNFirstNumber(now))
	return version.share(sharedKey{Style: style, itemCount: len(items)}, func() *response {
		m := playlist.Media{Style: style, Items: items, IsEnded: version.isEnded, Legs: legs, IsMissing: version.isMissing}
		if style.Quirk == playlist.QuirkStartsBlindly && !m.IsEnded {
			m.Items = playlist.TrimToJoin(items)
		}
		return newResponseWithCaching(listingCacheHeader, PlaylistType, m.Append(nil))
	})
}

// chooseCDNFirstNumber shortens the playlists after a pause in their pulls. The CDN has then had another relay's,
// which may have started later than this one's, and a playlist's first number must not fall.
func (e *exchange) chooseCDNFirstNumber(now instant) uint64 {
	current, items := e.session, e.waitsFor.items
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.cdn.listedAt != 0 && now-current.cdn.listedAt > timing.Retention {
		index := len(items) - 1
		for listed := items[index].Duration; index > 0 && listed < timing.Retention; listed += items[index].Duration {
			index--
		}
		current.firstNumber = max(current.firstNumber, items[index].Listed.Media)
	}
	current.cdn.listedAt = now
	return current.firstNumber
}

func (e *exchange) waitForCDN(now instant, subject string) *response {
	if e.mayWait(now, cdnTimeout) {
		return nil
	}
	return newUnavailableResponse("this relay does not have %s", subject)
}

func (e *exchange) getCDNAnchor() playlist.Anchor {
	return playlist.Anchor{Variant: e.variantIndex, Hash: e.anchorHash}
}

func (e *exchange) findCDNRendition() int {
	switch e.kind {
	case resourcePlaylist:
		return e.getCDNAnchor().FindRendition(e.waitsFor.ladder, e.variantIndex)
	case resourceListing: // any rendition advances it
		return e.session.feed.findPulledRendition(len(e.waitsFor.ladder))
	}
	return e.variantIndex
}

// checkCDNPlaylistName returns nil unless e is for a playlist that no known ladder of the show has given to a viewer.
// If the show had earlier ladders, it redirects such a name to that of rendition, so that a cache holds one copy.
func (e *exchange) checkCDNPlaylistName(rendition int) *response {
	if e.kind != resourcePlaylist {
		return nil
	}
	version := e.waitsFor
	isListed := slices.ContainsFunc(version.anchors, func(known playlist.Anchor) bool {
		return known.Hash == e.anchorHash && (known.Variant == e.variantIndex || version.hasMissedEpoch)
	})
	switch {
	case e.quirk == playlist.QuirkReloadsInit, !isListed && !version.hasMissedEpoch:
		return newUnavailableResponse("the show has no playlist %d/%s", e.variantIndex, formatCDNPlaylistName(e.anchorHash, e.quirk))
	case !isListed:
		redirect := delivery.NewRedirect(fmt.Sprintf("../%d/%s", rendition, formatCDNPlaylistName(version.ladder[rendition], e.quirk)))
		// Players reload the original URL, so the CDN must cache the redirect like the playlist.
		redirect.Header = append(redirect.Header, delivery.Field{Name: "Cache-Control", Value: listingCacheHeader})
		return redirect
	}
	return nil
}

// getCDNStore returns the store of the rendition at index, or nil if there is no capacity to serve it.
func (s *Server) getCDNStore(e *exchange, index int, now instant) *store {
	f := e.session.feed
	if f.stores[index].Load() != nil {
		return s.getStore(f, index, now)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e.session.isRemoved.Load() || !s.reserveForCDN(e.session, index) {
		e.session.cdn.refusedAt = now
		return nil
	}
	return f.startStore(index, live.OldestCursor, now)
}

// findPulledRendition returns the lowest of count renditions that has a store, or 0.
func (f *feed) findPulledRendition(count int) int {
	for index := range count {
		if f.stores[index].Load() != nil {
			return index
		}
	}
	return 0
}

// answerCDNMedia serves only names that a playlist may list, since any other would be a new object in the cache.
func (s *Server) answerCDNMedia(e *exchange, v *store, now instant) *response {
	isListed := slices.ContainsFunc(e.waitsFor.items, func(i *playlist.Item) bool { return i.HasName(e.name) })
	if isListed || v.isCanonical(e.name) {
		if answer, _ := v.findMedia(e.name, true); answer != nil {
			s.metrics.segments.Inc()
			return answer
		}
	}
	return e.waitForCDN(now, string(e.name.Append(nil)))
}

// answerCohort asks each cohort to return in the share of intervals for which the relays have capacity.
// Every relay chooses the same cohorts.
func (s *Server) answerCohort(r *request) *response {
	manifest := steeringManifest{
		Version: 1, TTL: int(overflow.ReturnInterval.Seconds()), Priority: []string{cdnPathwayID, relayPathwayID},
	}
	now := s.Now()
	interval := uint64(now.UnixNano() / int64(overflow.ReturnInterval))
	_, draw := math.Modf(float64(topology.MixHash(interval))/(1<<64) + float64(r.cohort)/cohortCount)
	if r.cohort == returnedCohort || draw < s.Overflow.GetReturnShare(now) {
		manifest.TTL = int(returnedTTL.Seconds())
		// Shaka resolves a relative URI against the multivariant playlist.
		directoryURL := overflow.FormatDirectoryURL(s.Overflow.GetCDNURL(), r.stream, r.ticket)
		manifest.ReloadURI = directoryURL + formatCohortName(returnedCohort)
		slices.Reverse(manifest.Priority)
	}
	body, _ := json.Marshal(manifest) // it has only strings and integers
	return newResponseWithCaching(steeringCacheHeader, "application/json", body)
}

func formatCohortName(cohort int) string { return fmt.Sprintf("steering-%d.json", cohort) }

// listing is live.json, the counterpart of a media playlist for players of the native protocol.
type listing struct {
	State       string            `json:"state"`
	ReturnShare float64           `json:"return_share"`
	Broadcasts  []listedBroadcast `json:"broadcasts"`
}

type listedBroadcast struct {
	Broadcast segment.Broadcast `json:"broadcast"`
	Segments  []listedSegment   `json:"segments"`
}

type listedSegment struct {
	Sequence          segment.Sequence `json:"sequence,string"`
	Keyframe          bool             `json:"keyframe"`
	CaptureTimeMicros int64            `json:"capture_time_us"`
	DurationMicros    int64            `json:"duration_us"`
}

func (s *Server) buildListing(version *snapshot) *response {
	status := &version.status
	document := listing{State: "live", ReturnShare: s.Overflow.GetReturnShare(s.Now()), Broadcasts: []listedBroadcast{}}
	if version.isEnded {
		document.State = "ended"
	} else if status.State == wire.StateInterrupted {
		document.State = "host_reconnecting"
	}
	for _, broadcast := range []segment.Broadcast{status.Previous, status.Broadcast} {
		listed := listedBroadcast{Broadcast: broadcast}
		for _, i := range version.items {
			if !i.IsFiller() && i.Name.Sequence.Epoch() == broadcast.Epoch {
				listed.Segments = append(listed.Segments, listedSegment{
					Sequence: i.Name.Sequence, Keyframe: i.Independent,
					CaptureTimeMicros: i.CaptureTime.UnixMicro(), DurationMicros: i.Duration.Microseconds(),
				})
			}
		}
		if len(listed.Segments) > 0 {
			document.Broadcasts = append(document.Broadcasts, listed)
		}
	}
	body, _ := json.Marshal(document) // its only float is finite
	return newResponseWithCaching(listingCacheHeader, "application/json", body)
}
