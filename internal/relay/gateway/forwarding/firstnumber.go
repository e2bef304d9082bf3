package forwarding

import (
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// numberAnswers combines the halls' first HLS numbers. A hall that has had the last segment live knows its age. One that
// has restarted since knows only its capture time, which is compared with this relay's clock: that has usually dated it.
type numberAnswers struct {
	measured, estimated uint64 // the highest answer of each kind
	stored              uint64 // the highest wire.OpenResult.StoredNumber
}

// add records result, and returns the first number.
func (a *numberAnswers) add(now time.Time, result wire.OpenResult) uint64 {
	if result.StoredNumber == 0 {
		a.measured = max(a.measured, result.FirstNumber)
	} else {
		last := media.Payload{Numbers: media.Numbers{Sequence: result.StoredNumber}}
		a.estimated = max(a.estimated, last.ComputeNextSequenceNumber(now.Sub(result.StoredEndTime)))
		a.stored = max(a.stored, result.StoredNumber)
	}
	if a.measured > a.stored { // otherwise that hall has missed segments
		return a.measured
	}
	return a.estimated
}
