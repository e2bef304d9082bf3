package replay

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/still"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// This file finds the segment of a recording's picture.

// position is a segment of a recording.
type position struct {
	target     segment.Sequence
	span       segment.Span // what the request selects of the target's epoch
	renditions []segment.Rendition
	foundAt    time.Time
}

func serveRecordedPicture(e *exchange) error {
	s := e.output.server
	subject, err := parsePictureSubject(e.Request)
	if err != nil {
		return err
	}
	found, err := e.fetchPosition()
	if err != nil {
		return err
	}
	subject.Target, subject.Span = found.target, found.span
	subject.Rendition = uint8(still.SelectRendition(found.renditions, subject.Side))
	cached, err := s.fetchPicture(e.Context(), pictureKey{PictureSubject: subject})
	if err != nil {
		return err
	}
	caching := "no-store"
	isImmutable := e.PathValue("epoch") != LatestEpoch
	if isImmutable && e.hasTokenInPath() && time.Until(e.right.ExpiresAt) >= maxCacheAge { // as for a segment
		caching = fmt.Sprint("public, max-age=", int(maxCacheAge.Seconds()))
	}
	return sendPicture(e.output, e.Request, subject, cached, caching)
}

// fetchPosition returns the segment that the request names, which was stored at some instant after it arrived.
func (e *exchange) fetchPosition() (*position, error) {
	s, text := e.output.server, e.URL.Query().Get("time")
	date, err := time.Parse(time.RFC3339, text)
	if text != "" && (err != nil || date.Unix() < 0) {
		const format = "time is %.60q, expected a time from 1970 such as 2027-01-08T06:50:30.5Z, with %%2B for a +"
		return nil, newRefusal(wire.CodeBadRequest, format, text)
	}
	for name := range e.getSelectingQuery() {
		return nil, newRefusal(wire.CodeBadRequest, "a picture takes time and size, and not the parameter %s", name)
	}
	key := fmt.Sprint(e.stream, " ", date.UnixMicro(), " ", e.PathValue("epoch"))
	lifetime := positionLifetime
	if e.PathValue("epoch") == LatestEpoch {
		lifetime = documentLifetime
	}
	findFresh := func(ctx context.Context) *position {
		cached := s.pictures.positions.findValue(key)
		isFresh := cached != nil && time.Since(cached.foundAt) < lifetime
		if isFresh && s.isEpochStored(ctx, segmentKey{e.stream, cached.target, 0}) {
			return cached
		}
		return nil
	}
	if cached := findFresh(e.Context()); cached != nil {
		return cached, nil
	}
	return s.pictures.positionReads.runShared(e.Context(), key, func(ctx context.Context) (*position, error) {
		if cached := findFresh(ctx); cached != nil { // the previous batch has found it
			return cached, nil
		}
		if err := takeSlot(ctx, s.shortSlots); err != nil {
			return nil, err
		}
		defer func() { <-s.shortSlots }()
		found, err := s.newExchange(e.WithContext(ctx)).findPosition(date)
		if err == nil {
			s.pictures.positions.setValue(key, found, len(key))
		}
		return found, err
	})
}

// findPosition returns the selected segment that has date, or the first if date is zero.
func (e *exchange) findPosition(date time.Time) (*position, error) {
	broadcasts, err := e.listSelection()
	if err != nil {
		return nil, err
	}
	for _, info := range broadcasts {
		epoch, trimmed := info.Broadcast.Epoch, info
		if !date.IsZero() {
			hasDate, err := e.archive.trimBroadcast(e.Context(), &trimmed, dateRange{date, date.Add(time.Microsecond)})
			if err != nil {
				return nil, err
			} else if !hasDate {
				continue
			}
		}
		if info.Broadcast.Format != segment.FormatFMP4 || len(info.Broadcast.Renditions) == 0 {
			return nil, newRefusal(wire.CodeNotFound, "broadcast %d carries no video", epoch)
		}
		span := segment.Span{
			First: segment.NewSequence(epoch, info.FirstIndex), Last: segment.NewSequence(epoch, info.LastIndex),
		}
		// Requests for a show that is still growing then have one subject.
		target := segment.NewSequence(epoch, trimmed.FirstIndex)
		span.Last = min(span.Last, max(target, span.First+still.MaxSearchCount))
		return &position{target, span, info.Broadcast.Renditions, time.Now()}, nil
	}
	return nil, newRefusal(wire.CodeNotFound, "no segment of %s is stored at that time", e.PathValue("epoch"))
}

// listSelection returns the epochs that the request's path names, oldest first.
func (e *exchange) listSelection() ([]history.BroadcastInfo, error) {
	if clip, err := e.parseClip(); err != nil {
		return nil, err
	} else if clip.First != 0 {
		return e.archive.listClip(e.Context(), clip)
	}
	name := e.PathValue("epoch")
	if name == LatestEpoch {
		return e.listShow(0)
	} else if idText, isShow := strings.CutPrefix(name, ShowPrefix); isShow {
		id, err := parseNumber("show", idText, 0, math.MaxUint32)
		if err != nil || id == 0 {
			return nil, newRefusal(wire.CodeBadRequest, "show is %.40q, expected an ID from 1", idText)
		}
		return e.listShow(id)
	}
	info, err := e.resolveBroadcast(name)
	if err != nil {
		return nil, err
	}
	return []history.BroadcastInfo{*info}, nil
}
