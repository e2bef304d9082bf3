// Package scan passes over all streams without holding the directory's mutex for long: heartbeats and the Raft log
// wait for it. An item that is added or removed during a pass may or may not be part of it.
package scan

import (
	"iter"
	"runtime"
	"sync"
)

// BatchSize items take well under a millisecond. A pass releases its lock that often.
const BatchSize = 512

// Yield lets a waiter have lock, which the caller holds before and after.
func Yield(lock sync.Locker) {
	lock.Unlock()
	runtime.Gosched()
	lock.Lock()
}

// Yielding returns items, with a Yield after each batch. The caller holds lock.
func Yielding[Key, Value any](lock sync.Locker, items iter.Seq2[Key, Value]) iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		count := 0
		for key, value := range items {
			if !yield(key, value) {
				return
			}
			if count++; count%BatchSize == 0 {
				Yield(lock)
			}
		}
	}
}

// Locking is Yielding for a caller that does not hold lock.
func Locking[Key, Value any](lock sync.Locker, items iter.Seq2[Key, Value]) iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		lock.Lock()
		defer lock.Unlock()
		Yielding(lock, items)(yield)
	}
}

// NoLock is the lock of a driver that has one goroutine.
type NoLock struct{}

// Lock does nothing.
func (NoLock) Lock() {}

// Unlock does nothing.
func (NoLock) Unlock() {}
