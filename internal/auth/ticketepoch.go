package auth

import "time"

const (
	// maxEpochDistance is how far ordinary grants move a stream's epoch while a relay's status lags.
	maxEpochDistance = 32 * EpochRangeSize
	// ticketEpochPeriod is the distance between two epochs that have the same Ticket.Epoch.
	ticketEpochPeriod = 1 << 16
	// MaxStatusLag bounds for how long a relay that receives a stream can lack an epoch that another relay has.
	MaxStatusLag = 15 * time.Second
)

// ResolveEpoch returns the epoch of which Ticket.Epoch has lowBits, or 0 if lowBits or presentEpoch is 0. That is
// presentEpoch or the first of knownEpochs with those bits, or else the highest that is not far above presentEpoch.
//
// A restore of the directory raises a stream's epoch by more than lowBits can express. So a result far below
// presentEpoch is not certain: the ticket may instead be of such a later epoch, which this relay has yet to learn.
func ResolveEpoch(lowBits uint16, presentEpoch uint32, knownEpochs ...uint32) (epoch uint32, isCertain bool) {
	if lowBits == 0 || presentEpoch == 0 {
		return 0, false
	}
	if uint16(presentEpoch) == lowBits {
		return presentEpoch, true
	}
	for _, known := range knownEpochs {
		if uint16(known) == lowBits {
			return known, true
		}
	}
	highest := int64(presentEpoch) + maxEpochDistance
	nearest := highest - int64(uint16(highest)-lowBits)
	if nearest < 0 {
		return uint32(nearest + ticketEpochPeriod), true
	}
	return uint32(nearest), nearest >= int64(presentEpoch)-maxEpochDistance
}
