package hls

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/media/playlist"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// cacheCopyCount is the most that one cache pulls: a segment has a name for HLS, one for native players and one for GStreamer.
	cacheCopyCount = 3
	// peerBurst at cacheCopyCount copies covers a playlist's segments, and is below the session's burst.
	peerBurst       = 4 * time.Second
	peerBucketCount = 1024
	// verifiedBurst leaves the CDN a playlist's worth of segments when other addresses have used budgetBurst.
	verifiedBurst = budgetBurst + playlist.ListedDuration
	// ipv6PrefixBits are those of the addresses that one subscriber controls.
	ipv6PrefixBits = 64

	// cdnSecretField is the header field that carries Options.CDNSecret.
	cdnSecretField = "Vokalo-CDN-Secret"
)

var missingSecretResponse = newClientError(wire.CodeUnauthorized,
	errors.New("the header "+cdnSecretField+" is missing or differs from relay.cdn_secret; request this URL from the CDN"))

// tokenBucket is the generic cell rate algorithm. The zero value is full.
type tokenBucket struct{ fullAt atomic.Int64 }

// tryCharge charges size bytes at rate bytes per second, unless more than burst has been used.
func (b *tokenBucket) tryCharge(now instant, size, rate int64, burst time.Duration) bool {
	cost := time.Duration(size) * time.Second / time.Duration(rate)
	for {
		previous := b.fullAt.Load()
		if instant(previous) > now+burst {
			return false
		}
		if b.fullAt.CompareAndSwap(previous, int64(max(instant(previous), now)+cost)) {
			return true
		}
	}
}

// chargeBudget reports whether what is sent of answer is within the budget of e's session. It keeps
// players that share one URL from taking more of the link than was reserved for it.
func (e *exchange) chargeBudget(answer *response, now instant) bool {
	size := answer.GetSize()
	if e.isHead {
		size -= len(answer.Body)
	}
	current, wireSize := e.session, int64(budget.GetWireSize(size))
	if e.isCDN {
		// No cache stores a refusal or a probe, so any viewer can cause one through the CDN. Refusing it would save nothing.
		return answer.IsRefusal() || answer == probeResponse || current.chargePull(e.peer, wireSize, now)
	}
	return current.budgetBucket.tryCharge(now, wireSize, current.budgetRate.Load(), budgetBurst)
}

// chargePull charges the CDN's session, whose URLs all of its viewers know. An address that requests more than a cache
// would may use only half of the burst, so it gets what the other addresses leave. A verified one of the CDN goes before all.
func (s *session) chargePull(peer netip.Addr, wireSize int64, now instant) bool {
	bucket := &s.cdn.peerBuckets[topology.HashString(getPeerPrefix(peer).String())%peerBucketCount]
	burst := budgetBurst
	if rate := cacheCopyCount * s.cdn.copyRate.Load(); rate > 0 {
		// Its bucket counts refused pulls too, and holds twice peerBurst, so that it stays above that while it requests too much.
		if bucket.tryCharge(now, wireSize, rate, 2*peerBurst); instant(bucket.fullAt.Load()) > now+peerBurst {
			burst /= 2
		}
	}
	if instant(s.budgetBucket.fullAt.Load()) > now+budgetBurst/2 {
		if s.server.cdnPeers.isVerified(peer, now) {
			burst = verifiedBurst
		} else {
			s.server.startChallenge(s, now)
		}
	}
	isCharged := s.budgetBucket.tryCharge(now, wireSize, s.budgetRate.Load(), burst)
	if isCharged {
		s.cdn.servedSize.Add(wireSize)
	}
	return isCharged
}
