package directory

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallGateServesTheNewestWaiterAndForgetsThoseThatLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate callGate
		for range maxSellerCallCount {
			if !gate.enter(t.Context()) {
				t.Fatal("a call below the limit does not enter")
			}
		}
		entered := make(chan int, 3)
		for index, timeout := range []time.Duration{time.Hour, time.Hour, time.Second} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if gate.enter(ctx) {
					entered <- index
				}
			}()
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		if len(entered) > 0 {
			t.Fatal("a call above the limit has entered")
		}
		var order []int
		for range 2 {
			gate.leave()
			order = append(order, <-entered)
		}
		for range maxSellerCallCount {
			gate.leave()
		}
		if !slices.Equal(order, []int{1, 0}) || gate.activeCount != 0 || gate.waiters.Len() != 0 {
			t.Errorf("the order is %v, with %d active and %d waiting calls left", order, gate.activeCount, gate.waiters.Len())
		}
	})
}
