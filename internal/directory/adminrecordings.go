package directory

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/relay/replay"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	maxClipDuration = 10 * time.Minute
	// A request waits for up to clipTimeout until the show has stored its cue and its end.
	clipTimeout      = 5 * time.Second
	clipPollInterval = 100 * time.Millisecond
)

// requireSavedOrder is requireCheckpoint for a handler that may wait for the halls before it commits. Any order may be
// repeated.
func requireSavedOrder(handle adminHandler) adminHandler {
	return requireAuthority(func(t *term, request *http.Request) (any, error) {
		reply, err := handle(t, request)
		if err != nil {
			return nil, err
		}
		return reply, t.waitForCheckpoint(request.Context(), time.Now(), true, func() bool { return false })
	})
}

// newCatalog returns a reader of the halls. It must not be used with server.mutex.
func (t *term) newCatalog() *replay.Catalog {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	view := &topology.View{
		ShardCount: t.state.ShardCount, ShardAdditions: t.state.ShardAdditions, Nodes: map[string]*topology.Node{},
	}
	for id, node := range t.state.Nodes {
		if node.Role == topology.RoleOrigin {
			view.Nodes[id] = new(node.Node)
		}
	}
	return replay.NewCatalog(t.keys, func() *topology.View { return view })
}

// convertCatalogError gives a refusal its status at the admin API.
func convertCatalogError(err error) error {
	refusal, isRefusal := errors.AsType[*wire.Refusal](err)
	switch {
	case isRefusal && refusal.Code == wire.CodeNotFound:
		return fmt.Errorf("%w: %s", state.ErrNotFound, refusal.Message)
	case isRefusal:
		return fmt.Errorf("%w: %s", state.ErrInvalid, refusal.Message)
	}
	return err
}

// orderRecording commits action for recording, unless an origin would ignore it.
func (t *term) orderRecording(request *http.Request, action state.RecordingAction, recording topology.Recording) error {
	order := state.RecordingOrder{Stream: request.PathValue("name"), Action: action, Recording: recording}
	result, err := t.commitUnlessConflict(request, state.Command{OrderRecording: &order}, func() error {
		for _, node := range t.state.Nodes {
			session := t.tracker.GetSession(node)
			if session != nil && session.Report.Checkpoint != nil && !session.Report.Checkpoint.AppliesOrders {
				return fmt.Errorf("%w: origin %s runs an earlier release", state.ErrConflict, node.ID)
			}
		}
		isNamed := func(clip topology.Recording) bool { return clip.Span == order.Span }
		clips := t.state.Deletions[order.Stream].GetOrders().Clips
		if action == state.ReleaseClip && !slices.ContainsFunc(clips, isNamed) {
			return fmt.Errorf("%w: stream %q keeps no clip %v", state.ErrNotFound, order.Stream, order.Span)
		}
		// A show is the stream's current one from its first grant, before an origin has reported its start.
		needsEnd := action == state.DeleteShow || action == state.KeepShow
		if needsEnd && t.state.GetGrantedShow(order.Stream) == order.Show {
			return fmt.Errorf("%w: show %d of stream %q has not ended", state.ErrConflict, order.Show, order.Stream)
		}
		return nil
	})
	if err == nil && !result.IsRepeat {
		t.logger.Info("recording ordered", "stream", order.Stream, "action", action, "show", order.Show, "span",
			order.Span)
	}
	return err
}

// getOrders returns those of the request's stream, unless the request's publish token has been revoked.
func (t *term) getOrders(request *http.Request) (topology.RecordingOrders, error) {
	name := request.PathValue("name")
	if err := segment.ValidateStreamName(name); err != nil {
		return topology.RecordingOrders{}, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	right, isPublishToken := t.verifySellerToken(request)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isPublishToken && t.state.Streams[name].IsRevoked(right.IssuedAt.Unix()) {
		return topology.RecordingOrders{}, newRevokedTokenError(name)
	}
	return t.state.Deletions[name].GetOrders(), nil
}

func (t *term) serveRecordings(request *http.Request) (any, error) {
	orders, err := t.getOrders(request)
	listShows := func(recordings []topology.Recording) []uint32 {
		shows := []uint32{}
		for _, recording := range recordings {
			shows = append(shows, recording.Show)
		}
		return slices.Compact(slices.Sorted(slices.Values(shows)))
	}
	reply := admin.Recordings{Stream: request.PathValue("name"), Clips: []admin.Clip{}}
	reply.KeptShows = append([]uint32{}, listShows(orders.KeptShows)...)
	reply.DeletedShows = append([]uint32{}, listShows(orders.DeletedShows)...)
	for _, clip := range orders.Clips {
		reply.Clips = append(reply.Clips, admin.Clip{ID: clip.Span.String(), Show: clip.Show})
	}
	return reply, err
}

// findShow returns the show of the request's path: the stored one, or else the one that listKnown has.
func (t *term) findShow(
	request *http.Request, listKnown func(topology.RecordingOrders) []topology.Recording,
) (topology.Recording, error) {
	id, err := strconv.ParseUint(request.PathValue("show"), 10, 32)
	if err != nil || id == 0 {
		const format = "%w: the show is %.40q, expected an ID from 1"
		return topology.Recording{}, fmt.Errorf(format, state.ErrInvalid, request.PathValue("show"))
	}
	orders, err := t.getOrders(request)
	if err != nil {
		return topology.Recording{}, err
	}
	name := request.PathValue("name")
	show, isEnded, err := t.newCatalog().FindShow(request.Context(), name, uint32(id))
	if isEnded { // the halls report that within reportTimeout
		err = t.pollState(request.Context(), time.Now(), func(waited time.Duration) bool {
			return t.state.GetGrantedShow(name) != show.Show || waited >= reportTimeout
		})
	}
	if err = convertCatalogError(err); errors.Is(err, state.ErrNotFound) {
		for _, known := range listKnown(orders) {
			if known.Show == uint32(id) {
				return known, nil
			}
		}
	}
	return show, err
}

func (t *term) serveShowDeletion(request *http.Request) (any, error) {
	show, err := t.findShow(request, func(orders topology.RecordingOrders) []topology.Recording {
		return orders.DeletedShows
	})
	if err == nil {
		err = t.orderRecording(request, state.DeleteShow, show)
	}
	if err != nil {
		return nil, err
	}
	return t.awaitDeletion(request.PathValue("name"), time.Now())
}

// newShowHandler returns the handler of state.KeepShow or state.ReleaseShow.
func newShowHandler(action state.RecordingAction) adminHandler {
	return func(t *term, request *http.Request) (any, error) {
		show, err := t.findShow(request, func(orders topology.RecordingOrders) []topology.Recording {
			return orders.KeptShows
		})
		if err == nil {
			err = t.orderRecording(request, action, show)
		}
		if err != nil {
			return nil, err
		}
		return t.serveRecordings(request)
	}
}

func (t *term) serveClipRelease(request *http.Request) (any, error) {
	span, err := segment.ParseSpan(request.PathValue("clip"))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	}
	if _, err = t.getOrders(request); err == nil {
		err = t.orderRecording(request, state.ReleaseClip, topology.Recording{Span: span})
	}
	if err != nil {
		return nil, err
	}
	return t.serveRecordings(request)
}

func (t *term) serveClipCreation(request *http.Request) (any, error) {
	var selection admin.ClipRequest
	if err := decodeAdminBody(request, &selection); err != nil {
		return nil, err
	} else if err := checkClipRequest(&selection); err != nil {
		return nil, fmt.Errorf("%w: %w", state.ErrInvalid, err)
	} else if _, err := t.getOrders(request); err != nil {
		return nil, err
	}
	clip, err := t.awaitClip(request.Context(), request.PathValue("name"), selection)
	if err == nil {
		err = t.orderRecording(request, state.KeepClip, clip.Recording)
	}
	return admin.Clip{ID: clip.Span.String(), Show: clip.Show, Start: clip.Start, End: clip.End}, err
}

func checkClipRequest(r *admin.ClipRequest) error {
	hasDates, hasMargins := !r.Start.IsZero() || !r.End.IsZero(), r.BeforeSeconds != 0 || r.AfterSeconds != 0
	seconds := r.BeforeSeconds + r.AfterSeconds
	switch {
	case hasDates == (r.Cue != 0) || hasDates && hasMargins:
		return errors.New("a clip needs either start and end, or cue with before_seconds or after_seconds")
	case r.BeforeSeconds < 0 || r.AfterSeconds < 0:
		return errors.New("before_seconds and after_seconds must not be negative")
	case hasDates:
		seconds = r.End.Sub(r.Start).Seconds()
	}
	if seconds <= 0 || seconds > maxClipDuration.Seconds() {
		return fmt.Errorf("the clip would last %.6g s, expected more than 0 and at most %.0f", seconds,
			maxClipDuration.Seconds())
	}
	return nil
}

// awaitClip waits for what a show on air is about to store.
func (t *term) awaitClip(ctx context.Context, name string, r admin.ClipRequest) (clip replay.StoredClip, err error) {
	catalog, deadline := t.newCatalog(), time.Now().Add(clipTimeout)
	for ; ctx.Err() == nil; time.Sleep(clipPollInterval) {
		if err = nil; r.Start.IsZero() {
			var date time.Time
			if date, r.Show, err = catalog.FindCue(ctx, name, r.Show, r.Cue); err == nil {
				r.Start = date.Add(-time.Duration(r.BeforeSeconds * float64(time.Second)))
				r.End = date.Add(time.Duration(r.AfterSeconds * float64(time.Second)))
			}
		}
		if err == nil {
			clip, err = catalog.FindClip(ctx, name, r.Show, r.Start, r.End)
		}
		isPending, hasSegments := errors.Is(err, replay.ErrNotYetStored), clip.Span.First != 0
		switch {
		case isPending && hasSegments && !t.hasOpenShow(name): // it has timed out
			return clip, nil
		case isPending && hasSegments && (time.Now().After(deadline) || r.End.Sub(clip.End) > clipTimeout):
			const format = "%w: the clip ends at %s, and the show is stored up to %s; repeat the request later"
			return clip,
				fmt.Errorf(format, state.ErrConflict, r.End.UTC().Format(time.RFC3339), clip.End.Format(time.RFC3339))
		case !isPending || time.Now().After(deadline):
			return clip, convertCatalogError(err)
		}
	}
	return clip, ctx.Err()
}

func (t *term) hasOpenShow(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isOpen := t.state.Shows[name]
	return isOpen
}
