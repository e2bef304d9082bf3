package replay

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// A hall stores the ID of its show with each epoch. This file supplies the IDs that earlier releases did not store.
// Each function takes consecutive broadcasts, newest first.

// maxInterruption is the longest time between two epochs of one show, if the later was stored without its show's ID.
const maxInterruption = time.Minute

// identifyShows sets the Show of each of broadcasts. The oldest counts as the start of one.
func (e *exchange) identifyShows(broadcasts []history.BroadcastInfo) error {
	correctShows(broadcasts)
	for index := 1; index < len(broadcasts); index++ { // a show that was on air when IDs were introduced
		info, next := &broadcasts[index], &broadcasts[index-1]
		if info.Show == 0 && !info.Ended && next.Show <= info.Broadcast.Epoch {
			info.Show = next.Show
		}
	}
	for index := range slices.Backward(broadcasts) {
		info := &broadcasts[index]
		if info.Show != 0 {
			continue
		}
		id := info.Broadcast.Epoch
		if index+1 < len(broadcasts) {
			previous := &broadcasts[index+1]
			if isJoined, err := e.isSameShow(previous, info); err != nil {
				return err
			} else if isJoined {
				id = previous.Show
			}
		}
		info.Show = id
	}
	return nil
}

// identifyPage is identifyShows for a page of the listing, whose oldest show may have begun on a later page.
func (e *exchange) identifyPage(page []history.BroadcastInfo) error {
	listed := slices.Clone(page)
	for older := page; len(older) == history.MaxListedBroadcasts && len(listed) < maxShowEpochCount; {
		oldest := older[len(older)-1]
		if oldest.Show != 0 || oldest.Broadcast.Epoch == 1 {
			break
		}
		var err error
		if older, err = e.archive.listBroadcasts(e.Context(), oldest.Broadcast.Epoch-1); err != nil {
			return err
		}
		listed = append(listed, older...)
	}
	err := e.identifyShows(listed)
	copy(page, listed)
	return err
}

// nameOneShow is identifyShows for the epochs of one show. If it began before the ID that its later epochs have, the
// earlier ones get none, since no ID selects them all.
func nameOneShow(broadcasts []history.BroadcastInfo) {
	if len(broadcasts) == 0 {
		return
	}
	firstEpoch := broadcasts[len(broadcasts)-1].Broadcast.Epoch
	id := cmp.Or(broadcasts[0].Show, firstEpoch)
	for index := range broadcasts {
		if info := &broadcasts[index]; info.Show == 0 && id <= info.Broadcast.Epoch {
			info.Show = id
		}
	}
}

// correctShows covers a grant that was issued just after an explicit end, and so still names the ended show. Its own
// show has the ID that the directory then gives it: the ended epoch plus 1.
func correctShows(broadcasts []history.BroadcastInfo) {
	var lowestID uint32
	for index := range slices.Backward(broadcasts) {
		info := &broadcasts[index]
		if info.Show != 0 {
			info.Show = max(info.Show, lowestID)
		}
		if info.Ended {
			lowestID = info.Broadcast.Epoch + 1
		}
	}
}

// isSameShow reports whether the epoch next continues the show of previous.
func (e *exchange) isSameShow(previous, next *history.BroadcastInfo) (isSame bool, err error) {
	switch {
	case previous.Ended || previous.Broadcast.Format != segment.FormatFMP4:
		return false, nil
	case next.Show != 0:
		return next.Show <= previous.Broadcast.Epoch, nil
	}
	last := segment.NewSequence(previous.Broadcast.Epoch, previous.LastIndex)
	r := selection{first: last, last: last}
	err = e.archive.readRange(e.Context(), r, false, func(header *segment.Segment) error {
		isSame = next.StartTime.Sub(header.CaptureTime.Add(header.Duration)) <= maxInterruption
		return nil
	})
	return isSame, err
}
