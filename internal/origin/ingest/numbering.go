package ingest

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
)

// findFirstNumber returns wire.IngestSession.FirstNumber. Earlier epochs are fenced, so this hall shows no later segment of theirs.
func (a *attachment) findFirstNumber(now time.Time) uint64 {
	newest := a.stream.live.GetNewestEntry(0)
	if newest == nil || newest.Sequence.Epoch() >= a.broadcast.Epoch {
		return 0
	}
	payload, err := media.ParsePayload(newest.Payload)
	if err != nil { // another format
		return 0
	}
	return payload.ComputeNextSequenceNumber(now.Sub(newest.EndedAt))
}
