package leader

import (
	"maps"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// A stream gets rangeBurst ranges at once, and then one for each rangeInterval. Its other grants have one epoch.
// Forgotten streams and added shards continue above the highest epoch, so one token must not be able to use up all.
const (
	rangeBurst    = 64
	rangeInterval = 10 * time.Second
)

// rangeLimiter is a token bucket for each stream. The zero value is ready.
type rangeLimiter struct {
	refillTimes map[string]time.Duration // when each bucket is full again
	prunedAt    time.Duration
}

// takeRange reports whether stream may have a range at now, and counts it if so.
func (l *rangeLimiter) takeRange(stream string, now time.Duration) bool {
	if l.refillTimes == nil {
		l.refillTimes = map[string]time.Duration{}
	}
	if now-l.prunedAt >= rangeInterval {
		l.prunedAt = now
		maps.DeleteFunc(l.refillTimes, func(_ string, refillTime time.Duration) bool { return refillTime <= now })
	}
	refillTime := max(l.refillTimes[stream], now) + rangeInterval
	if refillTime > now+rangeBurst*rangeInterval {
		return false
	}
	l.refillTimes[stream] = refillTime
	return true
}

// SelectEpochCount returns state.Open.EpochCount for request.
func (t *Tracker) SelectEpochCount(replicated *state.State, request *protocol.OpenRequest, now time.Duration) uint32 {
	if request.AcceptsRange && t.supportsEpochRanges(replicated) && t.rangeLimiter.takeRange(request.Stream, now) {
		return auth.EpochRangeSize
	}
	return 0
}

// supportsEpochRanges reports whether every replica and every origin does. An origin of the previous release would end
// a broadcast at the second epoch of its grant. One that is down is taken to be as it was at the last range.
func (t *Tracker) supportsEpochRanges(replicated *state.State) bool {
	basis := rangeSupportBasis{replicated, replicated.Revision, replicated.HasEpochRanges}
	if t.rangeSupport.basis != basis {
		t.rangeSupport = rangeSupport{basis, t.doOriginsAcceptRanges(replicated)}
	}
	return t.rangeSupport.isAccepted && replicated.HasVersion(state.Version4)
}

// rangeSupport spares each open a scan of all nodes. RecordHeartbeat clears it when an origin's answer changes.
type rangeSupport struct {
	basis      rangeSupportBasis
	isAccepted bool
}

type rangeSupportBasis struct {
	replicated     *state.State
	revision       uint64
	hasEpochRanges bool
}

func (t *Tracker) doOriginsAcceptRanges(replicated *state.State) bool {
	originCount := 0
	for _, node := range replicated.Nodes {
		if node.Role != topology.RoleOrigin {
			continue
		}
		isSupported := replicated.HasEpochRanges
		if session := t.GetSession(node); session != nil && session.Reported {
			isSupported = session.Report.AcceptsEpochRanges
		}
		if !isSupported {
			return false
		}
		originCount++
	}
	return originCount > 0
}
