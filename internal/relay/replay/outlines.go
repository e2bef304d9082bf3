package replay

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/platform/panics"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
)

// pageRunLength segments are one read of outlines. The reads of a long show run at once, since each waits for a disk,
// and all but the last are the same for every relay while the show grows.
const pageRunLength = 1 << 14

// listOutlines returns the outlines of the stored segments of r, in order. withCues also finds the cues of the segments
// that no page has.
func (a *archive) listOutlines(ctx context.Context, r selection, withCues bool) ([]history.Outline, error) {
	outlines := a.readPages(ctx, r)
	var gaps []selection
	next := r.first
	for _, outline := range outlines {
		if outline.Sequence > next {
			gaps = append(gaps, selection{first: next, last: outline.Sequence - 1})
		}
		next = outline.Sequence + 1
	}
	if next <= r.last {
		gaps = append(gaps, selection{first: next, last: r.last})
	}
	pagedCount := len(outlines)
	for _, gap := range gaps {
		derived, err := a.deriveOutlines(ctx, gap)
		if err == nil && withCues {
			err = a.findCues(ctx, derived)
		}
		if err != nil {
			return nil, err
		}
		outlines = append(outlines, derived...)
	}
	if len(outlines) > pagedCount {
		slices.SortFunc(outlines, func(a, b history.Outline) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	return outlines, nil
}

// readPages returns what a hall has of r in its pages. Epochs of earlier releases have none.
func (a *archive) readPages(ctx context.Context, r selection) []history.Outline {
	if !a.timelineEpochs[r.first.Epoch()] {
		return nil
	} else if r.last-r.first < pageRunLength || r.last.Index() == history.MaxSegmentIndex {
		return a.readPageRun(ctx, r)
	}
	firstRun, lastRun := r.first/pageRunLength, r.last/pageRunLength
	runs := make([][]history.Outline, lastRun-firstRun+1)
	var reads sync.WaitGroup
	for index := range runs {
		start := (firstRun + segment.Sequence(index)) * pageRunLength
		run := selection{first: max(start, r.first), last: min(start+pageRunLength-1, r.last)}
		source := a.clone()
		reads.Go(func() {
			_ = panics.Call(func() error { // the read of the headers then stands in
				runs[index] = source.readPageRun(ctx, run)
				return nil
			})
		})
	}
	reads.Wait()
	return slices.Concat(runs...)
}

func (a *archive) readPageRun(ctx context.Context, r selection) []history.Outline {
	request := history.IndexRequest{Stream: a.stream, Span: segment.Span{First: r.first, Last: r.last}}
	if answer := a.readParentIndex(ctx, request); answer != nil {
		return answer.Outlines
	}
	outlines, _ := a.readHallPages(ctx, r) // the read of the headers gives the cause
	return outlines
}

// readHallPages asks the halls until one answers.
func (a *archive) readHallPages(ctx context.Context, r selection) ([]history.Outline, error) {
	if len(a.shards) == 0 {
		return nil, errNoHall
	}
	list := func(ctx context.Context, h hall) ([]history.Outline, error) {
		return h.listOutlines(ctx, a.stream, r.first, r.last)
	}
	for outlines, err := range askHalls(ctx, a.findShard(r.first.Epoch()), indexHedgeDelay, list) {
		if err == nil {
			return outlines, nil
		}
	}
	return nil, errNoHall
}

// deriveOutlines reads the header of each segment of r. The results have no cues.
func (a *archive) deriveOutlines(ctx context.Context, r selection) (outlines []history.Outline, err error) {
	err = a.readRange(ctx, r, false, func(header *segment.Segment) error {
		outlines = append(outlines, history.Outline{
			Sequence: header.Sequence, Date: header.CaptureTime, Duration: header.Duration,
			Independent: header.Independent,
		})
		return nil
	})
	if err != nil || len(outlines) == 0 {
		return nil, err
	}
	entries, err := a.readTimeline(ctx, r)
	for index := range outlines {
		if entry := entries.FindEntry(outlines[index].Sequence); entry != nil {
			outlines[index].Date = outlines[index].Date.Add(entry.DateShift)
		}
	}
	return outlines, err
}

// readTimeline returns the entries of r. Epochs of earlier releases have none.
func (a *archive) readTimeline(ctx context.Context, r selection) (entries timeline.Timeline, err error) {
	if !a.timelineEpochs[r.first.Epoch()] {
		return nil, nil
	}
	list := func(ctx context.Context, h hall) ([]timeline.Entry, error) {
		return h.listTimeline(ctx, a.stream, r.first, r.last)
	}
	for entries, err = range askHalls(ctx, a.findShard(r.first.Epoch()), indexHedgeDelay, list) {
		if err == nil && len(entries) > 0 {
			break
		}
	}
	return entries, err
}

// findCues sets the Cues of those outlines in which a cue first occurs. Every segment repeats the current cue, so it
// reads about log2 of their number for each cue.
func (a *archive) findCues(ctx context.Context, outlines []history.Outline) error {
	// readLastID returns 0 for a segment without a cue.
	readLastID := func(index int) (uint32, error) {
		stored, err := a.readSegment(ctx, outlines[index].Sequence, 0)
		if stored == nil {
			return 0, err
		}
		cues := history.ListCues(stored.Payload)
		if outlines[index].Cues = cues; len(cues) == 0 {
			return 0, nil
		}
		return cues[len(cues)-1].ID, nil
	}
	var search func(low, high int, lowID, highID uint32) error
	search = func(low, high int, lowID, highID uint32) error {
		if high-low < 2 || lowID == highID {
			return nil
		}
		middle := (low + high) / 2
		middleID, err := readLastID(middle)
		if err == nil {
			err = search(low, middle, lowID, middleID)
		}
		if err != nil {
			return err
		}
		return search(middle, high, middleID, highID)
	}
	if len(outlines) == 0 {
		return nil
	}
	firstID, firstErr := readLastID(0)
	lastID, lastErr := readLastID(len(outlines) - 1)
	if err := cmp.Or(firstErr, lastErr); err != nil {
		return err
	}
	return search(0, len(outlines)-1, firstID, lastID)
}
