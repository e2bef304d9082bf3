// Package model is the environment of the deterministic simulator: virtual time, processes with clocks and
// CPU quotas, and a network of rate-limited links that carries reliable byte streams. It knows nothing of the
// product, starts no goroutine, and draws every random choice from one seed.
//
// An instant is a time.Duration since the first client of the run, and may be negative.
package model

import (
	"math"
	"math/rand/v2"
	"time"
)

// Never is later than every instant.
const Never = time.Duration(math.MaxInt64)

// Epoch is the true wall-clock time of instant 0.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// World is the event queue, and the state that all hosts share.
type World struct {
	Random *rand.Rand
	// FindPath, if set, returns the shared links from one host to another. Its result for two hosts never changes.
	FindPath func(from, to *Host) Path

	now        time.Duration
	events     []event // a 4-ary heap
	lastOrder  uint64
	eventCount uint64
	digest     uint64
}

// task is something to do at an instant.
type task interface{ run() }

type function func()

func (f function) run() { f() }

// event orders tasks of the same instant by when they were scheduled.
type event struct {
	at    time.Duration
	order uint64
	task  task
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// NewWorld returns a world whose time is start.
func NewWorld(seed uint64, start time.Duration) *World {
	return &World{Random: rand.New(rand.NewPCG(seed, 0x6d6f64656c)), now: start}
}

// Now returns the present instant.
func (w *World) Now() time.Duration { return w.now }

// GetDigest returns the number of events so far, and a hash of their instants and order.
func (w *World) GetDigest() (eventCount, hash uint64) { return w.eventCount, w.digest }

// DrawDuration returns a uniform duration from low up to high.
func (w *World) DrawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.Random.Int64N(int64(high-low)+1))
}

// Schedule calls call at instant, or as soon as possible if that has passed. No process's state affects it.
func (w *World) Schedule(instant time.Duration, call func()) { w.push(instant, function(call)) }

func (w *World) push(instant time.Duration, task task) {
	w.lastOrder++
	added, index := event{max(instant, w.now), w.lastOrder, task}, len(w.events)
	w.events = append(w.events, added)
	for index > 0 {
		parent := (index - 1) / 4
		if !added.isBefore(&w.events[parent]) {
			break
		}
		w.events[index], index = w.events[parent], parent
	}
	w.events[index] = added
}

func (w *World) pop() event {
	first, count := w.events[0], len(w.events)-1
	moved := w.events[count]
	w.events[count] = event{}
	w.events = w.events[:count]
	if count == 0 {
		return first
	}
	index := 0
	for least := 1; least < count; least = 4*index + 1 {
		for child, end := least+1, min(least+4, count); child < end; child++ {
			if w.events[child].isBefore(&w.events[least]) {
				least = child
			}
		}
		if !w.events[least].isBefore(&moved) {
			break
		}
		w.events[index], index = w.events[least], least
	}
	w.events[index] = moved
	return first
}

// RunUntil runs every event up to end, and makes that the present.
func (w *World) RunUntil(end time.Duration) {
	const fnvPrime = 1099511628211
	for len(w.events) > 0 && w.events[0].at <= end {
		next := w.pop()
		w.now, w.digest = next.at, (w.digest^uint64(next.at)^next.order<<40)*fnvPrime
		w.eventCount++
		next.task.run()
	}
	w.now = end
}

// queue is a FIFO that reuses its storage.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) getLength() int { return len(q.items) - q.head }

func (q *queue[T]) push(item T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		count := copy(q.items, q.items[q.head:])
		clear(q.items[count:])
		q.items, q.head = q.items[:count], 0
	}
	q.items = append(q.items, item)
}

func (q *queue[T]) peek() *T { return &q.items[q.head] }

func (q *queue[T]) pop() (item T) {
	item, q.items[q.head] = q.items[q.head], item
	if q.head++; q.head == len(q.items) {
		q.items, q.head = q.items[:0], 0
	}
	return item
}
