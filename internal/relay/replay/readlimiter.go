package replay

import (
	"context"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// headerSize is about the size of one rendition's header in a hall's answer.
	headerSize = 128
	// initialPayloadSize is charged for a payload until a request has read one.
	initialPayloadSize = 512 << 10
	// maxBatchTime bounds a batch of several payloads, as time at the spare rate.
	maxBatchTime = 100 * time.Millisecond
	// debtCheckInterval bounds a wait, since the rate can rise and an estimate can be corrected.
	debtCheckInterval = 5 * time.Millisecond
)

// readLimiter holds all reads from origins to the spare rate, so that they leave the relay's ingress to live media.
// A read is charged an estimate when it starts, and the difference when its size is known.
type readLimiter struct {
	getSpareRate func() float64
	turn         chan struct{} // orders the waiting reads

	mutex     sync.Mutex
	debt      float64 // wire bytes
	updatedAt time.Time
}

func newReadLimiter(getSpareRate func() float64) *readLimiter {
	return &readLimiter{getSpareRate: getSpareRate, turn: make(chan struct{}, 1)}
}

func (l *readLimiter) getRate() float64 { return max(l.getSpareRate(), minRate) }

// getBatchSize returns how many payloads of payloadSize one read may request.
func (l *readLimiter) getBatchSize(payloadSize int) int {
	return max(int(min(l.getRate()*maxBatchTime.Seconds()/float64(payloadSize), payloadBatchSize)), 1)
}

// addDebt charges wireSize, which may be negative, and returns the time that the debt needs at the present rate.
func (l *readLimiter) addDebt(wireSize int) time.Duration {
	rate := l.getRate()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.debt = max(l.debt-now.Sub(l.updatedAt).Seconds()*rate, 0) + float64(wireSize)
	l.updatedAt = now
	return time.Duration(l.debt / rate * float64(time.Second))
}

// awaitTurn waits until the earlier reads are paid for, and charges wireSize.
func (l *readLimiter) awaitTurn(ctx context.Context, wireSize int) error {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for l.addDebt(0) > debtCheckInterval {
		select {
		case <-time.After(debtCheckInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	l.addDebt(wireSize)
	return nil
}

// runRead calls read in its turn. estimatedSize is the expected size of its result.
func (l *readLimiter) runRead(ctx context.Context, estimatedSize int, read func() ([]segment.Set, error)) ([]segment.Set, error) {
	estimate := budget.GetWireSize(estimatedSize)
	if err := l.awaitTurn(ctx, estimate); err != nil {
		return nil, err
	}
	sets, err := read()
	if ctx.Err() != nil {
		return nil, ctx.Err() // the hall has sent an unknown part, so the estimate stands
	}
	size := 0
	for _, set := range sets {
		for index := range set {
			size += headerSize + len(set[index].Payload)
		}
	}
	l.addDebt(budget.GetWireSize(size) - estimate)
	return sets, err
}
