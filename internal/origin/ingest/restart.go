package ingest

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// hadReservation reports whether request continues a show for which the previous process may have held a reservation,
// and fits into the share for takeovers. The other hall, which still has that reservation, decides the rest.
func (t *table) hadReservation(request *attachment, now time.Time) bool {
	stream := request.stream
	lastEpoch := stream.filter.newest.Epoch()
	continuesShow := request.show != 0 && request.show <= lastEpoch && stream.endedEpoch < request.show
	return stream.State == wire.StatePending && continuesShow && now.Sub(t.startedAt) < gracePeriod &&
		t.reserved.rate+request.rate <= takeoverShare*t.capacity.ingressRate
}
