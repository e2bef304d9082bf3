package httpserver

import (
	"hash/maphash"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	burstDuration = 5 * time.Second
	bucketCount   = 1 << 14
	// ipv6PrefixBytes is the /64 that one subscriber controls.
	ipv6PrefixBytes = 8
)

// rateLimiter is the generic cell rate algorithm over a fixed table, so it needs no lock, no allocation and no expiry.
// Addresses with the same seeded hash share a bucket.
type rateLimiter struct {
	seed     maphash.Seed
	start    time.Time // origin of the monotonic times
	interval time.Duration
	// buckets hold the time at which each bucket is full again.
	buckets [bucketCount]atomic.Int64
}

func newRateLimiter(rate int) *rateLimiter {
	return &rateLimiter{seed: maphash.MakeSeed(), start: time.Now(), interval: time.Second / time.Duration(rate)}
}

func (l *rateLimiter) getBucket(address netip.Addr) *atomic.Int64 {
	key := address.As16()
	if address.Unmap().Is6() {
		clear(key[ipv6PrefixBytes:])
	}
	return &l.buckets[maphash.Bytes(l.seed, key[:])%bucketCount]
}

// allowRequest charges one request at the monotonic time now. A refused request is not charged.
func (l *rateLimiter) allowRequest(remoteAddress string, now time.Duration) bool {
	parsed, _ := netip.ParseAddrPort(remoteAddress) // anything but TCP shares the zero address
	return l.allowAddress(parsed.Addr(), now)
}

func (l *rateLimiter) allowAddress(address netip.Addr, now time.Duration) bool {
	bucket := l.getBucket(address)
	for {
		previous := bucket.Load()
		fullAt := max(time.Duration(previous), now) + l.interval
		if fullAt > now+burstDuration {
			return false
		}
		if bucket.CompareAndSwap(previous, int64(fullAt)) {
			return true
		}
	}
}

// isOverLimit reports whether address has used more than half of its burst. It charges nothing.
func (l *rateLimiter) isOverLimit(address netip.Addr, now time.Duration) bool {
	return time.Duration(l.getBucket(address).Load()) > now+burstDuration/2
}
