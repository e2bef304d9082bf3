package replay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// ErrNotYetStored marks a clip whose cue or end a show on air has yet to store.
var ErrNotYetStored = errors.New("the show has not stored it yet")

// Catalog finds shows and clips in the halls, for a node that needs no token there.
type Catalog struct{ server *Server }

// NewCatalog returns a catalog that connects to origins on demand.
func NewCatalog(keys *auth.Keys, getView func() *topology.View) *Catalog {
	getRate := func() float64 { return math.MaxInt32 }
	return &Catalog{NewServer(Options{Keys: keys, GetView: getView, GetSpareRate: getRate})}
}

// newExchange returns a request for show, which is 0 for the latest.
func (c *Catalog) newExchange(ctx context.Context, stream string, show uint32, query url.Values) *exchange {
	request := (&http.Request{URL: &url.URL{RawQuery: query.Encode()}}).WithContext(ctx)
	request.SetPathValue("stream", stream)
	request.SetPathValue("epoch", LatestEpoch)
	if show != 0 {
		request.SetPathValue("epoch", fmt.Sprint(ShowPrefix, show))
	}
	return c.server.newExchange(request)
}

// FindShow returns the stored epochs of a show, and whether the last has an end. A *wire.Refusal says that there are
// none.
func (c *Catalog) FindShow(ctx context.Context, stream string, show uint32) (topology.Recording, bool, error) {
	epochs, err := c.newExchange(ctx, stream, show, nil).listShow(show)
	if err != nil {
		return topology.Recording{}, false, err
	}
	span := segment.NewEpochSpan(epochs[0].Broadcast.Epoch, epochs[len(epochs)-1].Broadcast.Epoch)
	return topology.Recording{Show: epochs[0].Show, Span: span}, epochs[len(epochs)-1].Ended, nil
}

// FindCue returns the date of a show's cue, and the show's ID, which it also does with ErrNotYetStored.
func (c *Catalog) FindCue(ctx context.Context, stream string, show, id uint32) (time.Time, uint32, error) {
	e := c.newExchange(ctx, stream, show, nil)
	epochs, err := e.resolveShow(maxFileSegmentCount)
	if err != nil {
		return time.Time{}, 0, err
	}
	listed, err := e.listCues(ctx, epochs)
	index := slices.IndexFunc(listed.Cues, func(found Cue) bool { return found.ID == id })
	switch {
	case err != nil:
		return time.Time{}, 0, err
	case index >= 0:
		return listed.Cues[index].Date, e.showID, nil
	}
	err = newRefusal(wire.CodeNotFound, "show %d of stream %q has no cue %d", e.showID, stream, id)
	if !e.isEnded {
		err = errors.Join(err, ErrNotYetStored)
	}
	return time.Time{}, e.showID, err
}

// StoredClip is the result of Catalog.FindClip.
type StoredClip struct {
	topology.Recording
	Start, End time.Time
}

// FindClip returns the segments of a show that overlap start to end, from the keyframe that they need. With
// ErrNotYetStored, the result has those that are stored, if any.
func (c *Catalog) FindClip(
	ctx context.Context, stream string, show uint32, start, end time.Time,
) (clip StoredClip, err error) {
	query := url.Values{"start": {start.Format(time.RFC3339Nano)}, "end": {end.Format(time.RFC3339Nano)}}
	e := c.newExchange(ctx, stream, show, query)
	epochs, err := e.resolveShow(maxPlaylistSegmentCount)
	if err != nil {
		return clip, err
	}
	var p playlistText
	if err := e.appendShow(ctx, &p, epochs); err != nil {
		return clip, err
	}
	clip.Show, clip.Span = e.showID, segment.Span{First: p.first.Sequence, Last: p.last.Sequence}
	clip.Start, clip.End = p.first.Date.UTC(), p.last.Date.Add(p.last.Duration).UTC()
	if clip.End.Before(end) && !e.isEnded && clip.Span.Last == e.lastStored {
		return clip, ErrNotYetStored
	}
	return clip, nil
}
