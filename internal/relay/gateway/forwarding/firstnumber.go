package forwarding

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// numberAnswers combines the halls' first HLS numbers. A hall that has had the last segment live knows its age. One that
// has restarted since knows only its capture time, so the median by the halls' clocks and this relay's is used.
type numberAnswers struct {
	measured  uint64                // the highest answer of the first kind
	estimates [hallCount + 1]uint64 // of the second kind: by the clock of each hall, and then of this relay; 0 if there is none
	stored    uint64                // the highest wire.OpenResult.StoredNumber
}

// add records result, and returns the first number.
func (a *numberAnswers) add(now time.Time, hall int, result wire.OpenResult) uint64 {
	if result.StoredNumber == 0 {
		a.measured = max(a.measured, result.FirstNumber)
	} else {
		last := media.Payload{Numbers: media.Numbers{Sequence: result.StoredNumber}}
		a.estimates[hall] = result.FirstNumber
		a.estimates[hallCount] = max(a.estimates[hallCount], last.ComputeNextSequenceNumber(now.Sub(result.StoredEndTime)))
		a.stored = max(a.stored, result.StoredNumber)
	}
	if a.measured > a.stored || a.stored == 0 { // otherwise that hall has missed segments
		return a.measured
	}
	sorted := a.estimates
	slices.Sort(sorted[:])
	return max(sorted[1], a.stored+1) // the lower of two if one hall has no estimate
}
