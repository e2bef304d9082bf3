package ingest

import (
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (h *Hall) listAssignments(stream string) topology.Assignments {
	var table topology.ShardTable
	if view := h.options.GetView(); view != nil {
		table = view.GetShardTable()
	}
	return table.ListAssignments(stream)
}

// handleFence durably refuses every epoch of a stream that has moved from this shard to a later one.
func (h *Hall) handleFence(request wire.Fence) {
	grant, err := h.options.Keys.VerifyGrant(request.Grant)
	if err != nil || grant.AddedShard <= h.options.Node.Shard {
		return
	}
	// All of the stream's later broadcasts then name one record, which the store writes once.
	epoch := grant.Epoch
	for _, assignment := range h.listAssignments(grant.Stream) {
		if assignment.Shard > h.options.Node.Shard {
			epoch = min(epoch, assignment.FirstEpoch)
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isKnown := h.table.byName[grant.Stream] != nil
	stream := h.table.getStream(grant.Stream, h.options.Now())
	if !isKnown {
		h.startLoadLocked(stream)
	}
	h.table.fenceBelow(stream, epoch, wire.StateInterrupted, h.options.Now())
	h.appendLocked(stream, history.EncodeMarker(stream.name, epoch, history.MovedIndex), func(error) {})
}

// ApplyFences fences the epochs below highestEpochs, which repair has stored without a stream name.
func (h *Hall) ApplyFences(highestEpochs map[store.StreamID]uint32) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, stream := range h.table.streams {
		if epoch, isFound := highestEpochs[stream.id]; isFound {
			h.table.fenceBelow(stream, epoch, wire.StateInterrupted, h.options.Now())
		}
	}
}
