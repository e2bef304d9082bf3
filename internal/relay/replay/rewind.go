package replay

import (
	"net/http"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/hls"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// An event playlist that has not grown for stallTime looks for a hole, a new epoch or the end. That costs a
	// listing.
	stallTime = 1500 * time.Millisecond
	// abandonTime ends the playlist of a show that has no end record. It outlasts the default show window.
	abandonTime = 2 * time.Minute
)

// eventState is what continues an event playlist. A segment that is stored after its successor was listed is left
// out, since the playlist may only be appended to.
type eventState struct {
	playlistText
	isEnded, hasPages   bool
	grownAt, resolvedAt time.Time
}

func serveRewind(e *exchange) error { return e.serveVariants(EventName) }

// serveEvent serves the playlist of a show from its start, which grows while the show is on air.
func serveEvent(e *exchange) error {
	query := e.getSelectingQuery()
	if query.Has("end") || query.Has("last") {
		return newRefusal(wire.CodeBadRequest, "%s takes neither end nor last; use %s", EventName, PlaylistName)
	}
	if e.hasTokenInPath() && e.PathValue("epoch") != LatestEpoch {
		return e.serveDocument(buildEvent)
	}
	// Its reloads must name the show, and its URLs are relative to the token.
	current, err := e.fetchDocument(func(e *exchange, _ *document) (*document, error) {
		show, err := e.resolveShow(maxPlaylistSegmentCount)
		if err != nil {
			return nil, err
		}
		return e.newDocument([]byte(e.formatSelection(show)), "", show), nil
	})
	if err != nil {
		return err
	} else if string(current.text) == LatestEpoch {
		return newRefusal(wire.CodeBadRequest, "the latest show has no ID; use %s", PlaylistName)
	}
	location := e.formatSharedURL(e.token, string(current.text), EventName, query)
	http.Redirect(e.output.response, e.Request, location, http.StatusTemporaryRedirect)
	return nil
}

func buildEvent(e *exchange, previous *document) (*document, error) {
	now := time.Now()
	state := eventState{playlistText: playlistText{text: []byte(eventHeader), uriPrefix: "../"}, grownAt: now}
	var built document
	if previous != nil {
		built, state = *previous, *previous.event
	}
	last := state.last.Sequence
	if previous != nil && !state.isEnded && state.hasPages {
		e.appendNewSegments(&state.playlistText)
	}
	hasGrown := state.last.Sequence != last
	isStalled := now.Sub(state.grownAt) >= stallTime && now.Sub(state.resolvedAt) >= stallTime
	isCurrent := previous != nil && (hasGrown || state.hasPages && !isStalled || state.isEnded)
	if !hasGrown && isCurrent { // the show may have been deleted
		isCurrent = e.output.server.isEpochStored(e.Context(), segmentKey{e.stream, last, 0})
	}
	if !isCurrent {
		show, err := e.resolveShow(maxPlaylistSegmentCount)
		if err != nil {
			return nil, err
		}
		built = *e.newDocument(nil, hls.PlaylistType, show)
		built.bitrate = e.getBitrate(show)
		if err := e.continueEvent(&state, show, now); err != nil {
			return nil, err
		}
	}
	if state.last.Sequence != last {
		state.grownAt = now
	}
	built.event = &state
	if previous != nil && len(state.text) == len(previous.text) {
		built.text, built.getCompressed = previous.text, previous.getCompressed
		return &built, nil
	}
	return built.replaceText(state.text), nil
}

// appendNewSegments appends the segments that directly follow p.last in a hall's pages.
func (e *exchange) appendNewSegments(p *playlistText) {
	epoch := p.last.Sequence.Epoch()
	e.archive.timelineEpochs[epoch] = true
	r := selection{first: p.last.Sequence + 1, last: segment.NewSequence(epoch, history.MaxSegmentIndex)}
	outlines := e.archive.readPages(e.Context(), r)
	next := r.first
	if hole := slices.IndexFunc(outlines, func(outline history.Outline) bool {
		next++
		return outline.Sequence != next-1
	}); hole >= 0 {
		outlines = outlines[:hole]
	}
	p.appendSegments(outlines, p.rendition, true)
}

// continueEvent appends what is new of show, and the end.
func (e *exchange) continueEvent(state *eventState, show []showEpoch, now time.Time) error {
	if state.isEnded {
		return nil
	}
	last := state.last.Sequence
	if err := e.appendShow(e.Context(), &state.playlistText, show); err != nil {
		return err
	}
	isAbandoned := state.last.Sequence == last && now.Sub(state.grownAt) >= abandonTime
	state.resolvedAt, state.hasPages = now, e.archive.timelineEpochs[state.last.Sequence.Epoch()]
	if state.isEnded = e.isEnded || isAbandoned; state.isEnded {
		state.text = append(state.text, endTag...)
	}
	return nil
}
