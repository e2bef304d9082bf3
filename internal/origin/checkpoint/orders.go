package checkpoint

import (
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// setOrders replaces those of stream in orders. Its timeline and its outlines are kept for whole epochs, since their
// keys precede those of the segments that they describe.
func setOrders(orders store.Orders, stream string, source topology.RecordingOrders) {
	segmentsID := store.HashStream(stream)
	for _, id := range []store.StreamID{segmentsID, history.HashTimeline(stream), history.HashOutline(stream)} {
		var converted store.StreamOrders
		for _, show := range source.DeletedShows {
			converted.Deleted = append(converted.Deleted, newRange(id, show.Span))
		}
		for _, kept := range source.ListKept() {
			if id != segmentsID {
				kept.Span = kept.Span.WidenToEpochs()
			}
			converted.Kept = append(converted.Kept, newRange(id, kept.Span))
		}
		if orders[id] = converted; source.Count() == 0 {
			delete(orders, id)
		}
	}
}

func newRange(id store.StreamID, span segment.Span) store.Range {
	return store.Range{Stream: id, First: uint64(span.First), Last: uint64(span.Last)}
}
