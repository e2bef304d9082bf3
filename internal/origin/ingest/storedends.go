package ingest

import (
	"maps"
	"math"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// storedEndBatchSize bounds the streams of one index read, which competes with those of resuming broadcasters.
const storedEndBatchSize = 512

// storedEnds answers Observations.InputlessShows, since the table loses an end at a restart and after lingerPeriod.
type storedEnds struct {
	requested []string
	epochs    map[string]uint32 // storedSummary.endedEpoch of the requested streams that are not in the table
	isReading bool
}

// requestStoredEndsLocked replaces the requested streams, and starts to read some that have no answer.
func (h *Hall) requestStoredEndsLocked(names []string) {
	ends := &h.storedEnds
	epochs := map[string]uint32{}
	var unread []string
	for _, name := range names {
		if h.table.byName[name] != nil {
			continue
		}
		if epoch, isRead := ends.epochs[name]; isRead {
			epochs[name] = epoch
		} else if len(unread) < storedEndBatchSize {
			unread = append(unread, name)
		}
	}
	ends.requested, ends.epochs = names, epochs
	if len(unread) > 0 && !ends.isReading {
		ends.isReading = true
		h.options.Store.ReadIndex(func(index Index) { h.readStoredEnds(index, unread) })
	}
}

func (h *Hall) readStoredEnds(index Index, names []string) {
	epochs := make(map[string]uint32, len(names))
	for _, name := range names {
		id := store.HashStream(name)
		highest, isFound, err := index.FindFloor(store.Key{Stream: id, Sequence: math.MaxUint64})
		var epoch uint32
		if isFound && err == nil {
			epoch, err = findEndMarker(index, id, segment.Sequence(highest).Epoch())
		}
		if err == nil {
			epochs[name] = epoch
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.Copy(h.storedEnds.epochs, epochs)
	h.storedEnds.isReading = false
}

// listStoredEndsLocked returns topology.Report.StoredEnds.
func (h *Hall) listStoredEndsLocked() map[string]uint32 {
	epochs := map[string]uint32{}
	for _, name := range h.storedEnds.requested {
		if stream := h.table.byName[name]; stream != nil && stream.isLoaded {
			epochs[name] = stream.endedEpoch
		} else if epoch, isRead := h.storedEnds.epochs[name]; isRead {
			epochs[name] = epoch
		}
	}
	return epochs
}
