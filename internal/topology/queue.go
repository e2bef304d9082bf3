package topology

import (
	"math"
	"time"
)

const (
	// The bucket of a wait is waitBucketScale times the root of its seconds: 0 is a first attempt, and 40 is 25 s.
	waitBucketScale = 8
	// WaitBucketCount buckets cover the lifetime of a ticket.
	WaitBucketCount = 24 * waitBucketScale
)

// GetWaitBucket returns the index of waited in a WaitHistogram.
func GetWaitBucket(waited time.Duration) int {
	return min(int(math.Ceil(waitBucketScale*math.Sqrt(max(waited.Seconds(), 0)))), WaitBucketCount-1)
}

// GetMaxWait returns the longest wait that GetWaitBucket maps to bucket.
func GetMaxWait(bucket int) time.Duration {
	return time.Duration(bucket*bucket) * time.Second / (waitBucketScale * waitBucketScale)
}

// WaitHistogram has the requested rates of queued viewers, by the bucket of their wait so far. It omits trailing zeros.
type WaitHistogram []int64

// Add returns h with rate added to bucket.
func (h WaitHistogram) Add(bucket int, rate int64) WaitHistogram {
	if missingCount := bucket + 1 - len(h); missingCount > 0 {
		h = append(h, make(WaitHistogram, missingCount)...)
	}
	h[bucket] += rate
	return h
}

// SumOlder returns the rate that has waited longer than waited. Waits are taken as even within a bucket.
func (h WaitHistogram) SumOlder(waited time.Duration) (rate float64) {
	first := GetWaitBucket(waited)
	for bucket := first; bucket < len(h); bucket++ {
		share := 1.0
		if bucket == first && bucket > 0 {
			end := GetMaxWait(bucket)
			share = max(float64(end-waited)/float64(end-GetMaxWait(bucket-1)), 0)
		}
		rate += share * float64(h[bucket])
	}
	return rate
}

// FindServedWait returns the shortest wait of the oldest viewers that rate would serve, or 0 if it serves all.
func (h WaitHistogram) FindServedWait(rate float64) time.Duration {
	for bucket := len(h) - 1; bucket > 0; bucket-- {
		if rate -= float64(h[bucket]); rate < 0 {
			return GetMaxWait(bucket - 1)
		}
	}
	return 0
}

// Boot is capacity that is expected from cloud relays.
type Boot struct {
	ReadyIn time.Duration `json:"in"`
	Rate    int64         `json:"rate"`
}

// QueueHint describes the queue of the whole cluster, and what serves it. Its rates are sums over the relays' reports.
type QueueHint struct {
	Waits        WaitHistogram `json:"waits,omitempty"`
	FreeRate     int64         `json:"free,omitempty"`
	TurnoverRate int64         `json:"turnover,omitempty"`
	ViewerRate   int64         `json:"viewers,omitempty"`
	Boots        []Boot        `json:"boots,omitempty"` // soonest first
}

// Add counts report into h.
func (h *QueueHint) Add(report *Report) {
	for bucket := min(len(report.Waits), WaitBucketCount) - 1; bucket >= 0; bucket-- {
		h.Waits = h.Waits.Add(bucket, report.Waits[bucket])
	}
	h.FreeRate += int64(report.Free)
	h.TurnoverRate += report.TurnoverRate
	h.ViewerRate += int64(report.ViewerRate)
}
