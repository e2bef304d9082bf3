package ingest

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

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
				request := broadcasts.makeRequest(fmt.Sprint(seller), 1, 1, start.Add(time.Duration(seller)*step))
				if result := broadcasts.open(request, now); result.Outcome == wire.OpenFull {
					retryAt[seller] = now.Add(time.Duration(float64(result.RetryAfter) * (2 + 2*random.Float64()) / 3))
				} else if seller != expected {
					t.Fatalf("seed %d: seller %d got %+v, expected seller %d first", seed, seller, result, expected)
				} else {
					onAir, expected = request, expected+1
				}
			}
		}
	}
}

func TestAbsentAndOversizedWaitersDoNotBlockQueue(t *testing.T) {
	broadcasts, _ := newObservedTable(1)
	now := time.Unix(0, 0)
	first := broadcasts.makeRequest("first", 1, 1, now)
	broadcasts.open(first, now)
	broadcasts.open(broadcasts.makeRequest("absent", 1, 1, now), now)
	broadcasts.detach(first, true, now)
	for _, expected := range []wire.OpenOutcome{wire.OpenFull, wire.OpenAccepted} {
		broadcasts.open(broadcasts.makeRequest("oversized", 1, 2, time.Unix(0, 0)), now)
		if result := broadcasts.open(broadcasts.makeRequest("last", 1, 1, time.Unix(1, 0)), now); result.Outcome != expected {
			t.Fatalf("at %v: got %+v, expected outcome %d", now, result, expected)
		}
		now = now.Add(2*minRetryHint + waiterTimeout)
		broadcasts.expire(now)
	}
}

func TestTakeoverPassesQueueUpToTakeoverLimit(t *testing.T) {
	broadcasts, observer := newObservedTable(10)
	now := time.Unix(0, 0)
	broadcasts.open(broadcasts.makeRequest("shop", 1, 10, now), now)
	broadcasts.open(broadcasts.makeRequest("waiter", 1, 1, now), now)
	for index, step := range []struct {
		rate     float64
		expected wire.OpenOutcome
		epoch    uint32
	}{{10, wire.OpenAccepted, 2}, {10.6, wire.OpenFull, 2}, {10.5, wire.OpenAccepted, 4}} {
		result := broadcasts.open(broadcasts.makeRequest("shop", uint32(index+2), step.rate, now.Add(time.Second)), now)
		if epoch := observer.statuses["shop"].Broadcast.Epoch; result.Outcome != step.expected || epoch != step.epoch {
			t.Fatalf("got %+v and epoch %d on air, expected %+v", result, epoch, step)
		}
	}
}
