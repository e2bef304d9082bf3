package admission

import (
	"slices"
	"time"
)

const (
	maxWaitingSellerCount = 256
	// sellerRetryGrace is how long after its hint a seller still counts as waiting.
	sellerRetryGrace = 500 * time.Millisecond
	// arrivalTolerance covers the error of an arrival time that is derived from a ticket.
	arrivalTolerance = 100 * time.Millisecond
)

type waitingSeller struct {
	stream               string
	rate                 float64
	arrivedAt, expiresAt time.Time
}

// sellerQueue has the oldest sellers that this relay has queued, oldest first, each until its retry. Sellers are too few
// for a waitOrder.
type sellerQueue []waitingSeller

// sumEarlierRates removes stream's own entry, and returns the rate of the sellers that arrived before arrivedAt.
func (q *sellerQueue) sumEarlierRates(now time.Time, stream string, arrivedAt time.Time) (rate float64) {
	*q = slices.DeleteFunc(*q, func(seller waitingSeller) bool { return seller.stream == stream || now.After(seller.expiresAt) })
	for _, seller := range *q {
		if arrivedAt.Sub(seller.arrivedAt) > arrivalTolerance {
			rate += seller.rate
		}
	}
	return rate
}

func (q *sellerQueue) addSeller(seller waitingSeller) {
	index, _ := slices.BinarySearchFunc(*q, seller.arrivedAt, func(other waitingSeller, at time.Time) int { return other.arrivedAt.Compare(at) })
	*q = slices.Insert(*q, index, seller)[:min(len(*q)+1, maxWaitingSellerCount)]
}
