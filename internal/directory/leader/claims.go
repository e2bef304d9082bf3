package leader

import (
	"slices"
	"time"
)

// claimDuration after its grant, a takeover has reached its viewers, and the relays' reports include their new cost.
const claimDuration = 5 * time.Second

type headroomClaim struct {
	stream   string
	rate     float64 // bytes per second that the grant permits the stream's viewers to add
	issuedAt time.Duration
}

// headroomClaims has the headroom of each stream's latest grant, while the reported loads may not include its use.
type headroomClaims []headroomClaim

func (c *headroomClaims) expire(now time.Duration) {
	*c = slices.DeleteFunc(*c, func(claim headroomClaim) bool { return now-claim.issuedAt >= claimDuration })
}

func (c *headroomClaims) add(stream string, rate float64, now time.Duration) {
	*c = slices.DeleteFunc(*c, func(claim headroomClaim) bool { return claim.stream == stream })
	*c = append(*c, headroomClaim{stream, rate, now})
}

func (c *headroomClaims) sumOthers(stream string) (rate float64) {
	for _, claim := range *c {
		if claim.stream != stream {
			rate += claim.rate
		}
	}
	return rate
}
