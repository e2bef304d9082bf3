package replay

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/panics"
)

// The next hall is asked too once a hall has been silent for one of these. A payload may be slow because of the
// relay's own link, which a second copy would load further.
const (
	indexHedgeDelay   = 500 * time.Millisecond
	payloadHedgeDelay = 1500 * time.Millisecond
)

// askHalls yields the results of call in the order in which they arrive. It asks the next hall of shard when the caller
// needs a further result, or after hedgeDelay. A hall that fails or is overtaken becomes the last to be asked.
func askHalls[T any](
	ctx context.Context, shard *storedShard, hedgeDelay time.Duration, call func(context.Context, hall) (T, error),
) iter.Seq2[T, error] {
	type answer struct {
		index int // in halls
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		halls, answers := slices.Clone(shard.halls), make(chan answer, len(shard.halls))
		var pending []int
		for askedCount := 0; askedCount < len(halls) || len(pending) > 0; {
			var hedge <-chan time.Time
			if askedCount < len(halls) {
				next := answer{index: askedCount}
				pending, hedge = append(pending, askedCount), time.After(hedgeDelay)
				askedCount++
				go func() {
					next.err = panics.Call(func() (err error) {
						next.value, err = call(ctx, halls[next.index])
						return err
					})
					answers <- next
				}()
			}
			select {
			case <-hedge:
			case next := <-answers:
				if next.err != nil {
					shard.demoteHall(halls[next.index])
				} else if next.index != pending[0] {
					shard.demoteHall(halls[pending[0]])
					recordSilence(halls[pending[0]])
				}
				pending = slices.DeleteFunc(pending, func(index int) bool { return index == next.index })
				if !yield(next.value, next.err) {
					return
				}
			}
		}
	}
}

// recordSilence makes later requests ask the other hall first.
func recordSilence(silent hall) {
	if o, isOrigin := silent.(*origin); isOrigin {
		o.failedAt.Store(new(time.Now()))
	}
}
