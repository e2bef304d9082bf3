package replay

import (
	"math"
	"net/url"
	"strconv"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// selection is a range of one rendition of one broadcast. Both ends are included.
type selection struct {
	first, last segment.Sequence
	rendition   int
}

// parseNumber returns fallback for an empty value.
func parseNumber(name, value string, fallback, limit uint32) (uint32, error) {
	if value == "" {
		return fallback, nil
	}
	number, err := strconv.ParseUint(value, 10, 32)
	if err != nil || number > uint64(limit) {
		return 0, newRefusal(wire.CodeBadRequest, "%s is %.40q, expected a decimal integer from 0 to %d", name, value, limit)
	}
	return uint32(number), nil
}

// selectRange applies the parameters first, last and rendition to what is stored of a broadcast.
func selectRange(info *history.BroadcastInfo, query url.Values, maxSegmentCount uint32) (selection, error) {
	broadcast := &info.Broadcast
	first, err := parseNumber("first", query.Get("first"), 0, math.MaxUint32)
	if err != nil {
		return selection{}, err
	}
	last, err := parseNumber("last", query.Get("last"), math.MaxUint32, math.MaxUint32)
	if err != nil {
		return selection{}, err
	}
	rendition := len(broadcast.Renditions) - 1
	if name := query.Get("rendition"); name != "" {
		rendition = broadcast.FindRendition(name)
	}
	storedFirst, storedLast := max(first, info.FirstIndex), min(last, info.LastIndex)
	switch {
	case len(broadcast.Renditions) == 0:
		err = newRefusal(wire.CodeNotFound, "the description of broadcast %d is not stored", broadcast.Epoch)
	case broadcast.Format != segment.FormatFMP4:
		err = newRefusal(wire.CodeBadRequest, "broadcast %d has format %q, and replay needs %q", broadcast.Epoch, broadcast.Format, segment.FormatFMP4)
	case rendition < 0:
		err = newRefusal(wire.CodeBadRequest, "broadcast %d has no rendition %.40q", broadcast.Epoch, query.Get("rendition"))
	case first > last:
		err = newRefusal(wire.CodeBadRequest, "first is %d, which is above last, %d", first, last)
	case storedFirst > storedLast:
		err = newRefusal(wire.CodeNotFound, "only segments %d to %d of broadcast %d are stored", info.FirstIndex, info.LastIndex, broadcast.Epoch)
	case storedLast-storedFirst >= maxSegmentCount:
		err = newRefusal(wire.CodeBadRequest, "segments %d to %d are more than the limit of %d for one request: set first and last", storedFirst, storedLast, maxSegmentCount)
	}
	return selection{segment.NewSequence(broadcast.Epoch, storedFirst), segment.NewSequence(broadcast.Epoch, storedLast), rendition}, err
}

// resolveSelection finds the broadcast that the request's path names, and applies its query.
func (e *exchange) resolveSelection(maxSegmentCount uint32) (selection, error) {
	info, err := e.resolveBroadcast(e.PathValue("epoch"))
	if err != nil {
		return selection{}, err
	}
	trimmed, err := e.trimToDates([]history.BroadcastInfo{*info})
	if err != nil {
		return selection{}, err
	}
	e.renditions, e.isEnded = trimmed[0].Broadcast.Renditions, info.Ended
	return selectRange(&trimmed[0], e.URL.Query(), maxSegmentCount)
}

func (e *exchange) resolveBroadcast(name string) (*history.BroadcastInfo, error) {
	if name != LatestEpoch {
		epoch, err := parseNumber("epoch", name, 0, math.MaxUint32)
		if err != nil {
			return nil, err
		}
		info, err := e.archive.findBroadcast(e.Context(), epoch)
		if err != nil {
			return nil, err
		}
		broadcasts := []history.BroadcastInfo{*info}
		e.archive.deriveDescriptions(e.Context(), broadcasts)
		return &broadcasts[0], nil
	}
	broadcasts, err := e.archive.listBroadcasts(e.Context(), 0)
	if err != nil {
		return nil, err
	}
	if len(broadcasts) == 0 {
		return nil, newRefusal(wire.CodeNotFound, "stream %q has no stored broadcast %s", e.archive.stream, name)
	}
	return &broadcasts[0], nil
}
