package ingest

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// openBackfill accepts request to store segments of an epoch that has left the air. It reserves nothing, since gateways
// resend only into spare ingress, and a higher epoch does not fence it.
func (t *table) openBackfill(request *attachment, now time.Time) wire.OpenResult {
	stream, epoch := request.stream, request.broadcast.Epoch
	if epoch <= stream.refusedEpoch {
		return wire.OpenResult{Outcome: wire.OpenSuperseded, Message: describeFence(stream, epoch)}
	}
	if epoch > stream.lowestEpoch && !request.isResume && !request.canSkipAir() {
		return wire.OpenResult{Outcome: wire.OpenInvalid, Message: fmt.Sprintf("epoch %d of stream %q has not been on air, and its backfill has no valid resume ticket", epoch, stream.name)}
	}
	if epoch >= stream.lowestEpoch {
		if refusal := checkEpoch(request); refusal != nil {
			return *refusal
		}
		t.fenceBelow(stream, epoch, wire.StateInterrupted, now) // as its records do after a restart
		if request.isLaterEpoch() && !request.isResume && stream.Broadcast.Epoch != epoch {
			stream.unadmittedEpoch = epoch
		}
	}
	request.state, stream.backfills = attachmentAccepted, append(stream.backfills, request)
	return wire.OpenResult{Outcome: wire.OpenAccepted}
}

// refuseBackfills stops and forbids the backfill of every epoch up to highestEpoch.
func (t *table) refuseBackfills(stream *streamState, highestEpoch uint32) {
	stream.refusedEpoch = max(stream.refusedEpoch, highestEpoch)
	for _, backfill := range slices.Clone(stream.backfills) {
		if backfill.broadcast.Epoch <= highestEpoch {
			t.listener.fence(backfill, describeFence(stream, backfill.broadcast.Epoch))
		}
	}
}
