package ingest

import (
	"maps"
	"math"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// storedEndBatchSize bounds the streams of one index read, which competes with those of resuming broadcasters.
const storedEndBatchSize = 512

// storedEnds answers Observations.InputlessShows, since the table loses an end at a restart and after lingerPeriod.
type storedEnds struct {
	requested []string
	byName    map[string]topology.StoredEnd // of the requested streams that are not in the table
	isReading bool
}

// requestStoredEndsLocked replaces the requested streams, and starts to read some that have no answer.
func (h *Hall) requestStoredEndsLocked(names []string) {
	ends := &h.storedEnds
	byName := map[string]topology.StoredEnd{}
	var unread []string
	for _, name := range names {
		if h.table.byName[name] != nil {
			continue
		}
		if end, isRead := ends.byName[name]; isRead {
			byName[name] = end
		} else if len(unread) < storedEndBatchSize {
			unread = append(unread, name)
		}
	}
	ends.requested, ends.byName = names, byName
	if len(unread) > 0 && !ends.isReading {
		ends.isReading = true
		h.options.Store.ReadIndex(func(index Index) { h.readStoredEnds(index, unread) })
	}
}

func (h *Hall) readStoredEnds(index Index, names []string) {
	byName := make(map[string]topology.StoredEnd, len(names))
	for _, name := range names {
		id := store.HashStream(name)
		highest, isFound, err := index.FindFloor(store.Key{Stream: id, Sequence: math.MaxUint64})
		var end topology.StoredEnd
		if isFound && err == nil {
			end.LastEpoch = segment.Sequence(highest).Epoch()
			end.EndedEpoch, err = findEndMarker(index, id, end.LastEpoch)
		}
		if err == nil {
			h.loadRecording(index, name, end.EndedEpoch)
			byName[name] = end
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.Copy(h.storedEnds.byName, byName)
	h.storedEnds.isReading = false
}

// listStoredEndsLocked returns topology.Report.StoredEnds.
func (h *Hall) listStoredEndsLocked() map[string]topology.StoredEnd {
	byName := map[string]topology.StoredEnd{}
	for _, name := range h.storedEnds.requested {
		if stream := h.table.byName[name]; stream != nil && stream.isEndUnsynced() {
			byName[name] = topology.StoredEnd{LastEpoch: stream.lowestEpoch}
		} else if stream != nil && stream.isLoaded {
			byName[name] = topology.StoredEnd{LastEpoch: stream.lowestEpoch, EndedEpoch: stream.endedEpoch}
		} else if end, isRead := h.storedEnds.byName[name]; isRead {
			byName[name] = end
		}
	}
	return byName
}
