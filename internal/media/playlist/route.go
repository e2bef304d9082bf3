package playlist

import "slices"

// Destination says where a session's segments are, and in which rendition.
type Destination struct {
	// BaseURL ends with a slash, and is followed by the rendition's index. It is empty for the playlist's own session directory.
	BaseURL string
	// Ceiling is the highest variant whose segments are listed. The playlists of higher variants list those instead.
	Ceiling int
}

// Leg applies its Destination from the media sequence number FirstNumber until the next leg.
type Leg struct {
	Destination
	FirstNumber uint64
}

// Route is one session's legs. A listed URI never changes, so a new Destination applies only to later items.
type Route struct {
	legs         []Leg
	listedNumber uint64 // the highest that the session has been shown
}

// HasListed reports whether a playlist of the session has had i, whole or in part.
func (r *Route) HasListed(i *Item) bool { return i.Listed.Media <= r.listedNumber }

// GetListedNumber returns the highest media sequence number that HasListed applies to, or 0.
func (r *Route) GetListedNumber() uint64 { return r.listedNumber }

// LimitGrowth leaves out the newest items if more than StartCount are new to the session, and some are not.
func (r *Route) LimitGrowth(items []*Item) []*Item {
	if index := slices.IndexFunc(items, func(i *Item) bool { return !r.HasListed(i) }); index > 0 {
		return items[:min(index+StartCount, len(items))]
	}
	return items
}

// Preview returns what Commit would for items, which may be empty, and does not change r.
func (r *Route) Preview(items []*Item, next Destination) []Leg {
	if copied := *r; len(items) > 0 {
		return copied.Commit(items, nil, next)
	}
	return nil
}

// Commit returns the legs of a playlist that is about to be sent, which later calls do not modify. The rendition changes only at
// a keyframe. Nothing changes at filler, which only a relay that has the preceding segment can serve. items is not empty; open may be nil.
func (r *Route) Commit(items []*Item, open *Item, next Destination) []Leg {
	if len(r.legs) == 0 {
		r.legs = []Leg{{Destination: next}}
	}
	commitItem := func(i *Item) {
		if r.HasListed(i) {
			return
		}
		r.listedNumber = i.Listed.Media
		current, candidate := r.legs[len(r.legs)-1].Destination, next
		if !i.Independent {
			candidate.Ceiling = current.Ceiling
		}
		if candidate != current && !i.IsFiller() {
			r.legs = append(slices.Clip(r.legs), Leg{Destination: candidate, FirstNumber: i.Listed.Media})
		}
	}
	for _, i := range items {
		commitItem(i)
	}
	if open != nil {
		commitItem(open)
	}
	for len(r.legs) > 1 && r.legs[1].FirstNumber <= items[0].Listed.Media {
		r.legs = r.legs[1:]
	}
	return r.legs
}
