package ingest

import (
	"fmt"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// checkCapacity returns why request must wait, or nil. It queues a new broadcast that cannot start lower.
func (t *table) checkCapacity(request *attachment, now time.Time) *wire.OpenResult {
	unit := broadcastLoad{1, request.rate}
	switch {
	case request.isResume:
		return nil
	case request.stream.State.IsOnAir():
		return t.checkIncrease(request, now)
	case request.ladder.AcceptLower:
		freeRate, limit := t.getUpgradeRate(now, unit, false)
		return t.checkRate(request.rate, freeRate, limit)
	case request.rate > ingestShare*t.capacity.ingressRate: // it can never fit, so it must not block the queue
		return t.newRefusal(request.rate, ingestShare*t.capacity.ingressRate-t.reserved.rate, wire.LimitLink, maxRetryHint)
	}
	candidate := &waiter{stream: request.stream.name, arrivedAt: request.arrivedAt, rate: request.rate}
	if freeRate, limit := t.capacity.getFreeRate(now, t.reserved, unit, ingestShare); !t.queue.hasCapacity(candidate, freeRate) {
		return t.newRefusal(request.rate, freeRate, limit, t.queue.add(candidate, now))
	}
	return nil
}

// checkIncrease decides a new epoch of a stream that is on air. Up to the stream's reservation, it needs no capacity here.
func (t *table) checkIncrease(request *attachment, now time.Time) *wire.OpenResult {
	stream := request.stream
	if increase := request.rate - stream.getReservedRate(); increase > 0 {
		unit := broadcastLoad{rate: increase}
		freeRate, limit := t.capacity.getFreeRate(now, t.reserved, unit, takeoverShare)
		switch isLow := stream.fullRate > stream.rate; {
		case isLow && request.ladder.AcceptLower: // reconnecting does not pass the streams that wait for an upgrade
			freeRate, limit = t.getUpgradeRate(now, unit, false)
		case isLow && request.ladder.Continues != 0:
			freeRate, limit = t.capacity.getFreeRate(now, t.reserved, unit, ingestShare)
		case stream.State == wire.StateInterrupted: // its viewers have no video, which needs the link and not the disk
			freeRate, limit = takeoverShare*t.capacity.ingressRate-t.reserved.rate, wire.LimitLink
		}
		if refusal := t.checkRate(increase, freeRate, limit); refusal != nil {
			return refusal
		}
	}
	isNew := func(rendition segment.Rendition) bool {
		return !slices.Contains(stream.Broadcast.Renditions, rendition)
	}
	if request.ladder.IsWithdrawal && !slices.ContainsFunc(request.broadcast.Renditions, isNew) {
		return nil // the viewers of the omitted renditions have no video, and each relay keeps as many as fit
	}
	headroom := request.headroom
	if stream.State == wire.StateInterrupted && now.Sub(stream.changedAt) >= failoverPeriod && !request.ladder.AcceptLower {
		// No other video is on offer. A refusal would leave every viewer without any, whereas each relay can keep as many as fit.
		if message := checkHeadroom(stream.Status, &request.broadcast, headroom); message != "" {
			request.warning = "viewers that do not fit will be queued: " + message + "; restart with lower bitrates to keep them"
		}
		headroom.ViewerBitrate = 0
	}
	if message := checkHeadroom(stream.Status, &request.broadcast, headroom); message != "" {
		message += "; declare less, or end the earlier broadcast first"
		return &wire.OpenResult{Outcome: wire.OpenFull, Limit: wire.LimitAudience, RetryAfter: minRetryHint, Message: message}
	}
	return nil
}

func (t *table) checkRate(neededRate, freeRate float64, limit wire.Limit) *wire.OpenResult {
	if neededRate <= freeRate {
		return nil
	}
	return t.newRefusal(neededRate, freeRate, limit, minRetryHint)
}

func (t *table) newRefusal(neededRate, freeRate float64, limit wire.Limit, retryAfter time.Duration) *wire.OpenResult {
	return &wire.OpenResult{Outcome: wire.OpenFull, Limit: limit, RetryAfter: retryAfter, Message: describeShortage(limit, freeRate, neededRate, len(t.queue.waiters))}
}

// checkHeadroom returns why the relays cannot carry next in place of the broadcast that is on air, or "". Only a
// rendition whose own bitrate rises counts: viewers move to an added one as their relays have capacity.
func checkHeadroom(current wire.Status, next *segment.Broadcast, headroom auth.Headroom) string {
	var carriedBitrate uint64
	for index, rendition := range current.Broadcast.Renditions {
		successor := next.Renditions[next.FindSuccessor(rendition)]
		carriedBitrate += successor.Bitrate
		// An HLS variant whose rendition's name is gone keeps its index.
		if indexed := next.Renditions[min(index, len(next.Renditions)-1)]; successor.Name != rendition.Name && indexed.Bitrate > successor.Bitrate {
			successor = indexed
		}
		if limit := rendition.Bitrate + headroom.ViewerBitrate; headroom.ViewerBitrate != 0 && successor.Bitrate > limit {
			return fmt.Sprintf("rendition %q has %d bit/s, and the relays can carry at most %d bit/s to the viewers of %q",
				successor.Name, successor.Bitrate, limit, rendition.Name)
		}
	}
	previous := current.Broadcast.SumBitrates()
	if limit := previous + previous*headroom.FanOutPercent/100; headroom.FanOutPercent != 0 && carriedBitrate > limit {
		return fmt.Sprintf("the bitrates sum to %d bit/s, and the relays can distribute at most %d bit/s to this stream's audience", carriedBitrate, limit)
	}
	return ""
}
