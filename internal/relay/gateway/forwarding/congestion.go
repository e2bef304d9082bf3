package forwarding

import (
	"math/rand/v2"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
)

// Every move adds load to the origins. The rules in this file keep a
// congested shard from congesting itself further; see journal/ingest-acks.md.

// pathState is the condition of a gateway's better link to a shard, from best to worst.
type pathState uint8

const (
	pathGood      pathState = iota
	pathSaturated           // slow because the hall's ingress is full, so no other gateway is faster
	pathSlow                // the hall is heard, but receives late
	pathLost                // no hall is heard
)

func (p pathState) String() string { return [...]string{"good", "saturated", "slow", "lost"}[p] }

const (
	// saturatedSpareShare is the spare part of a hall's ingress below which it counts as full.
	saturatedSpareShare = 0.08
	// saturationHoldTime bridges the dips in a saturated hall's measurement, and the reset of a link whose queue timed out.
	saturationHoldTime = 1500 * time.Millisecond

	// moveHoldoff is how long a broadcaster that was handed off is not offered the next handoff.
	moveHoldoff = 4 * time.Second
	// lostPathOfferDelay replaces the rest of moveHoldoff once no hall is heard, so that the segment in flight is still on time.
	lostPathOfferDelay = 400 * time.Millisecond
	// While the path stays bad, offers are repeated after between one and three times this.
	repeatedOfferDelay = 2 * time.Second
)

// classifyPath judges a link whose hall is heard. spareRate is the ingress that the hall reports unused.
func classifyPath(lag time.Duration, spareRate, ingressRate float64) pathState {
	switch {
	case lag < link.StalenessLimit:
		return pathGood
	case spareRate > 0 && spareRate < saturatedSpareShare*ingressRate:
		return pathSaturated
	}
	return pathSlow
}

// pathFilter keeps a path that was just saturated from counting as slow or lost. It reads no clock.
type pathFilter struct{ saturatedAt time.Time }

func (f *pathFilter) apply(path pathState, now time.Time) pathState {
	if path == pathSaturated {
		f.saturatedAt = now
	} else if now.Sub(f.saturatedAt) < saturationHoldTime {
		return min(path, pathSaturated)
	}
	return path
}

// handoffSchedule decides when one broadcaster is offered a handoff because a hall is unreachable. It reads no clock.
type handoffSchedule struct {
	movedAt  time.Time // when it arrived by such a handoff, or was last offered one at once
	repeatAt time.Time // zero while the path is usable
}

// isDue is called periodically while the path is slow or lost, and once after it has recovered.
func (e *handoffSchedule) isDue(path pathState, now time.Time, random *rand.Rand) bool {
	if path < pathSlow {
		e.repeatAt = time.Time{}
		return false
	}
	isFirst := e.repeatAt.IsZero()
	if !isFirst && now.Before(e.repeatAt) {
		return false
	}
	e.repeatAt = now.Add(repeatedOfferDelay + time.Duration(random.Int64N(int64(2*repeatedOfferDelay))))
	if now.Sub(e.movedAt) >= moveHoldoff && (isFirst || path == pathSlow) {
		e.movedAt = now
		return true
	}
	if isFirst && path == pathLost {
		e.repeatAt = now.Add(lostPathOfferDelay)
	}
	return !isFirst && path == pathLost
}
