package origin

import (
	"maps"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// handleQuery answers from the index, which holds durable records only.
func (s *ingestSession) handleQuery(attached *attachment, query wire.Query) error {
	end := uint32(min(uint64(query.First)+uint64(query.Count), history.MaxSegmentIndex+1))
	if end <= query.First {
		return nil
	}
	// Copied before the index is read, so that an append that completes in between is in one of them.
	attached.mutex.Lock()
	writing := maps.Clone(attached.writing)
	attached.mutex.Unlock()
	keys := history.NewKey(attached.streamID, attached.broadcast.Epoch, query.First).Range()
	keys.Last += uint64(end - query.First - 1)
	entries, err := s.store.List(keys, wire.MaxQueryCount)
	if err != nil {
		return err
	}
	missing := wire.Missing{ID: query.ID, Repairable: s.repairer.IsPeerReachable()}
	sendMissing := func() {
		if missing.Count > 0 {
			s.conn.Send(missing)
			missing.Count = 0
		}
	}
	for index := query.First; index < end; index++ {
		var listed *store.Entry
		if len(entries) > 0 && uint32(entries[0].Key.Sequence) == index {
			listed, entries = &entries[0], entries[1:]
		}
		// A segment that is being written gets its Stored without asking. Calling it missing would
		// make broadcasters resend to a disk that is already behind.
		_, isWriting := writing[index]
		switch {
		case listed != nil && listed.State != store.Damaged:
			sendMissing()
			s.conn.Send(wire.Stored{ID: query.ID, Index: index, Digest: listed.Digest})
		case isWriting:
			sendMissing()
		case missing.Count == 0:
			missing.First, missing.Count = index, 1
		default:
			missing.Count++
		}
	}
	sendMissing()
	return nil
}
