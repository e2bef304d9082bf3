package replay

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// dateRange is the parameters start and end, which are dates of the show's playlists. A zero one sets no limit.
type dateRange struct{ start, end time.Time }

func parseDateRange(query url.Values) (dates dateRange, err error) {
	parseDate := func(name string) (date time.Time) {
		text := query.Get(name)
		if text == "" || err != nil {
			return date
		}
		if date, err = time.Parse(time.RFC3339, text); err != nil || date.Unix() < 0 {
			const format = "%s is %.60q, expected a time from 1970 such as 2027-01-08T06:50:30.5Z, with %%2B for a +"
			err = newRefusal(wire.CodeBadRequest, format, name, text)
		}
		return date
	}
	dates = dateRange{parseDate("start"), parseDate("end")}
	switch {
	case err != nil || dates == dateRange{}:
	case hasIndexRange(query):
		err = newRefusal(wire.CodeBadRequest, "start and end cannot be combined with first and last")
	case !dates.end.IsZero() && !dates.end.After(dates.start):
		err = newRefusal(wire.CodeBadRequest, "end is %s, which is not after start", query.Get("end"))
	}
	return dates, err
}

func hasIndexRange(query url.Values) bool {
	return query.Get("first") != "" && query.Get("first") != "0" || query.Get("last") != ""
}

// trimToDates narrows broadcasts to the segments that overlap the request's dates, and leaves out those with none.
func (e *exchange) trimToDates(broadcasts []history.BroadcastInfo) (trimmed []history.BroadcastInfo, err error) {
	dates, err := parseDateRange(e.URL.Query())
	if err != nil || dates == (dateRange{}) {
		return broadcasts, err
	}
	for _, info := range broadcasts {
		isOverlapping, err := e.archive.trimBroadcast(e.Context(), &info, dates)
		if err != nil {
			return nil, err
		} else if isOverlapping {
			trimmed = append(trimmed, info)
		}
	}
	if len(trimmed) == 0 {
		const format = "no stored segment lies between start and end; the recording begins at %s"
		return nil, newRefusal(wire.CodeNotFound, format, broadcasts[0].StartTime.UTC().Format(time.RFC3339))
	}
	return trimmed, nil
}

func (a *archive) trimBroadcast(
	ctx context.Context, info *history.BroadcastInfo, dates dateRange,
) (isOverlapping bool, err error) {
	if !dates.end.IsZero() {
		last, err := a.findDate(ctx, info, dates.end.Add(-time.Microsecond))
		if err != nil || last.Sequence == 0 {
			return false, err
		}
		info.LastIndex = last.Sequence.Index()
	}
	if !dates.start.IsZero() {
		first, err := a.findDate(ctx, info, dates.start)
		if err != nil || first.Sequence == 0 {
			return true, err
		}
		if info.FirstIndex = first.Sequence.Index(); first.Remaining <= 0 {
			info.FirstIndex++
		}
	}
	return info.FirstIndex <= info.LastIndex, nil
}

// findDate returns the later of the halls' results of history.Client.FindDate.
func (a *archive) findDate(
	ctx context.Context, info *history.BroadcastInfo, date time.Time,
) (found history.DatedSegment, err error) {
	epoch := info.Broadcast.Epoch
	first, last := segment.NewSequence(epoch, info.FirstIndex), segment.NewSequence(epoch, info.LastIndex)
	failure, answerCount := errNoHall, 0
	find := func(ctx context.Context, h hall) (history.DatedSegment, error) {
		return h.findDate(ctx, a.stream, first, last, date)
	}
	for answer, err := range askHalls(ctx, a.findShard(epoch), indexHedgeDelay, find) {
		if err != nil {
			failure = err
			continue
		}
		if answer.Sequence > found.Sequence {
			found = answer
		}
		if answerCount++; answer.IsComplete || answerCount == len(topology.Halls) {
			return found, nil
		}
	}
	return found, fmt.Errorf("epoch %d of stream %q cannot be searched: %w", epoch, a.stream, failure)
}
