package ingest

import (
	"slices"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// maxPendingQueries bounds one attachment's index reads. The gateway repeats a query that gets no answer.
const maxPendingQueries = 16

// pendingQuery is a query of the indexes from first to before end.
type pendingQuery struct {
	first, end uint32
	// written holds every index whose append overlaps the index read, so that one that completes in between is in either.
	written []uint32
}

// handleQuery answers from the index, which holds durable records only.
func (h *Hall) handleQuery(attached *attachment, request wire.Query) {
	end := uint32(min(uint64(request.First)+uint64(request.Count), history.MaxSegmentIndex+1))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.activateLocked(attached)
	attached.isAdmitted = true // a gateway sends no query before that
	if end <= request.First || attached.state != attachmentAccepted {
		return
	}
	h.announceLocked(attached.stream, segment.NewSequence(attached.broadcast.Epoch, end-1))
	if len(attached.queries) >= maxPendingQueries {
		return
	}
	query := &pendingQuery{first: request.First, end: end, written: slices.Clone(attached.writing)}
	keys := history.NewKey(attached.stream.id, attached.broadcast.Epoch, query.first).Range()
	keys.Last += uint64(end - query.first - 1)
	// The segments that viewers wait for need no disk. lastStored may not cover a lower epoch, as that of a backfill.
	isNew := keys.First > uint64(attached.stream.lastStored) && attached.broadcast.Epoch >= attached.stream.lowestEpoch
	if isNew {
		h.answerQueryLocked(attached, query, nil)
		if h.options.ListWithArchived == nil { // otherwise the peer hall may have archived them, and a second answer says so
			return
		}
	}
	attached.queries = append(attached.queries, query)
	h.options.Store.ReadIndex(func(index Index) {
		list := index.List
		if h.options.ListWithArchived != nil {
			list = h.options.ListWithArchived
		}
		entries, err := list(keys, wire.MaxQueryCount)
		h.hashEntries(attached.stream, entries, nil, func(hashed []hashedEntry) {
			attached.queries = slices.DeleteFunc(attached.queries, func(other *pendingQuery) bool { return other == query })
			isRepeat := isNew && len(hashed) == 0
			if err == nil && attached.state == attachmentAccepted && !isRepeat {
				h.answerQueryLocked(attached, query, hashed)
			}
		})
	})
}

func (h *Hall) answerQueryLocked(attached *attachment, query *pendingQuery, entries []hashedEntry) {
	conn := attached.gateway.conn
	missing, isPeerReachable := wire.Missing{ID: attached.id}, h.options.IsPeerReachable()
	sendMissing := func() {
		if missing.Count > 0 {
			conn.Send(missing)
			missing.Count = 0
		}
	}
	for index := query.first; index < query.end; index++ {
		var listed *hashedEntry
		if len(entries) > 0 && uint32(entries[0].Key.Sequence) == index {
			listed, entries = &entries[0], entries[1:]
		}
		isRepairable := isPeerReachable && (listed == nil || !listed.IsLost)
		switch {
		case listed != nil && listed.State != store.Damaged && listed.HasDigest():
			sendMissing()
			conn.Send(wire.Stored{ID: attached.id, Index: index, Digest: listed.Digest, PayloadHash: listed.payloadHash})
		// A segment that is being written gets its Stored without asking. Calling it missing would
		// make broadcasters resend to a disk that is already behind.
		case slices.Contains(query.written, index):
			sendMissing()
		case missing.Count == 0 || missing.Repairable != isRepairable:
			sendMissing()
			missing.First, missing.Count, missing.Repairable = index, 1, isRepairable
		default:
			missing.Count++
		}
	}
	sendMissing()
}
