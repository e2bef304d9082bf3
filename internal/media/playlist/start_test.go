package playlist

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

func TestFirstPlaylistReachesAcrossAFreshTakeover(t *testing.T) {
	const now = time.Hour
	for age, isListed := range map[time.Duration]bool{2 * time.Second: true, 5 * time.Second: false} {
		earlier := Item{
			Name: Name{Sequence: segment.NewSequence(9, 4)}, Source: Numbers{Media: 100, Discontinuity: 1},
			Duration: time.Second, Independent: true, EndedAt: now - age, ArrivedAt: now,
		}
		later := earlier
		later.Name.Sequence, later.Source, later.EndedAt = segment.NewSequence(10, 0), Numbers{102, 2}, now
		var w Window
		w.Insert(earlier)
		w.Insert(later)
		w.Advance(now+time.Second, false)
		items, _ := w.GetItems()
		if slices.ContainsFunc(items, func(i *Item) bool { return i.Name == earlier.Name }) != isListed {
			t.Errorf("a segment that ended %v before the takeover's first is listed: %t", age, !isListed)
		}
		if last := items[len(items)-1]; last.Name != later.Name || last.Listed != later.Source {
			t.Errorf("the last item is %+v, expected the takeover's first under its own numbers", last)
		}
	}
}
