package load

import "time"

const (
	// linkInterval is how long a client whose link is exhausted waits.
	linkInterval = 50 * time.Millisecond
	// linkBurst is the depth of a link's bucket, as time at its rate.
	linkBurst = 100 * time.Millisecond
)

// tokenBucket models a client's own link. A rate of 0 is unlimited.
type tokenBucket struct {
	rate       float64 // bytes per second
	tokens     float64
	refilledAt time.Duration
}

// getAvailable returns the bytes that may pass now, which is negative after an overdraft.
func (b *tokenBucket) getAvailable(now time.Duration) int {
	b.tokens = min(b.tokens+b.rate*(now-b.refilledAt).Seconds(), max(1, b.rate*linkBurst.Seconds()))
	b.refilledAt = now
	return int(b.tokens)
}

func (b *tokenBucket) consume(byteCount int) {
	if b.rate > 0 {
		b.tokens -= float64(byteCount)
	}
}
