package leader

import (
	"iter"
	"runtime"
	"sync"
)

// ScanBatchSize items take well under a millisecond. A pass over all streams releases its lock that often.
const ScanBatchSize = 1024

// Scan yields items with lock held, and releases it between batches. An item that is added or removed meanwhile may
// or may not be yielded. The caller must not hold lock.
func Scan[Key, Value any](lock sync.Locker, items iter.Seq2[Key, Value]) iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		lock.Lock()
		defer lock.Unlock()
		count := 0
		for key, value := range items {
			if !yield(key, value) {
				return
			}
			if count++; count%ScanBatchSize == 0 {
				YieldLock(lock)
			}
		}
	}
}

// YieldLock lets a waiter have lock, which the caller holds before and after.
func YieldLock(lock sync.Locker) {
	lock.Unlock()
	runtime.Gosched()
	lock.Lock()
}
