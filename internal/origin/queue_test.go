package origin

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func makeOpenRequest(stream string, epoch uint32, rate float64, arrivedAt time.Time) openRequest {
	return openRequest{attachment: &attachment{stream: stream, broadcast: segment.Broadcast{Epoch: epoch}, isAdmitted: true}, rate: rate, arrivedAt: arrivedAt}
}

func TestQueueAdmitsInOrderOfArrival(t *testing.T) {
	const sellerCount, step = 30, 250 * time.Millisecond
	for seed := range uint64(50) {
		random, start := rand.New(rand.NewPCG(seed, 5)), time.Unix(0, 0)
		broadcasts, _ := newObservedTable(1)
		retryAt := make([]time.Time, sellerCount)
		for seller := range retryAt {
			retryAt[seller] = start.Add(time.Duration(seller) * step)
		}
		var onAir *attachment
		for now, expected := start, 0; expected < sellerCount; now = now.Add(step) {
			if now.Sub(start) > time.Hour {
				t.Fatalf("seed %d: seller %d is never admitted", seed, expected)
			}
			if broadcasts.expire(now); onAir != nil && random.IntN(8) == 0 {
				broadcasts.detach(onAir, true, now)
				onAir = nil
			}
			for _, seller := range random.Perm(sellerCount) {
				if seller < expected || now.Before(retryAt[seller]) {
					continue
				}
				request := makeOpenRequest(fmt.Sprint(seller), 1, 1, start.Add(time.Duration(seller)*step))
				if result := broadcasts.open(request, now); result.Outcome == wire.OpenFull {
					retryAt[seller] = now.Add(time.Duration(float64(result.RetryAfter) * (2 + 2*random.Float64()) / 3))
				} else if seller != expected {
					t.Fatalf("seed %d: seller %d got %+v, expected seller %d first", seed, seller, result, expected)
				} else {
					onAir, expected = request.attachment, expected+1
				}
			}
		}
	}
}

func TestAbsentAndOversizedWaitersDoNotBlockQueue(t *testing.T) {
	broadcasts, _ := newObservedTable(1)
	now := time.Unix(0, 0)
	first := makeOpenRequest("first", 1, 1, now)
	broadcasts.open(first, now)
	broadcasts.open(makeOpenRequest("absent", 1, 1, now), now)
	broadcasts.detach(first.attachment, true, now)
	for _, expected := range []wire.OpenOutcome{wire.OpenFull, wire.OpenAccepted} {
		broadcasts.open(makeOpenRequest("oversized", 1, 2, time.Unix(0, 0)), now)
		if result := broadcasts.open(makeOpenRequest("last", 1, 1, time.Unix(1, 0)), now); result.Outcome != expected {
			t.Fatalf("at %v: got %+v, expected outcome %d", now, result, expected)
		}
		now = now.Add(2*minRetryHint + waiterTimeout)
		broadcasts.expire(now)
	}
}

func TestTakeoverPassesQueueUpToTakeoverLimit(t *testing.T) {
	broadcasts, observer := newObservedTable(10)
	broadcasts.takeoverLimit = 12
	now := time.Unix(0, 0)
	broadcasts.open(makeOpenRequest("shop", 1, 10, now), now)
	broadcasts.open(makeOpenRequest("waiter", 1, 1, now), now)
	for index, step := range []struct {
		rate     float64
		expected wire.OpenOutcome
		epoch    uint32
	}{{10, wire.OpenAccepted, 2}, {13, wire.OpenFull, 2}, {12, wire.OpenAccepted, 4}} {
		result := broadcasts.open(makeOpenRequest("shop", uint32(index+2), step.rate, now.Add(time.Second)), now)
		if epoch := observer.statuses["shop"].Broadcast.Epoch; result.Outcome != step.expected || epoch != step.epoch {
			t.Fatalf("got %+v and epoch %d on air, expected %+v", result, epoch, step)
		}
	}
}
