package delivery

import (
	"slices"
	"sync"
	"time"
)

// Waiter is a request that cannot be answered yet.
type Waiter interface {
	// Retry is called once for each Signal.Wait, under the worker's lock. It may be called before its deadline.
	Retry(now time.Time)
	// Prefetch starts loading the waiter's own memory, and must not read it.
	Prefetch()
}

// Signal holds the requests, of any worker, that wait for one event, such as the next part of a stream. Those of one
// worker are retried together, so the responses of a connection leave in one write. The zero value has none.
type Signal struct {
	mutex sync.Mutex
	lists []*waitList
}

// waitList is the waiters of one worker, whose lock guards it.
type waitList struct {
	worker  *Worker
	waiters []waitEntry
	timer   Task
}

type waitEntry struct {
	waiter   Waiter
	exchange *Exchange
}

// Wait has waiter, which will answer x, retried after the next Fire or at deadline. It needs the lock of x's worker.
func (s *Signal) Wait(x *Exchange, waiter Waiter, deadline time.Time) {
	worker := x.GetWorker()
	list := s.findOrAddList(worker)
	list.waiters = append(list.waiters, waitEntry{waiter, x})
	worker.SetTimer(&list.timer, deadline)
}

func (s *Signal) findOrAddList(worker *Worker) *waitList {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, list := range s.lists {
		if list.worker == worker {
			return list
		}
	}
	list := &waitList{worker: worker}
	list.timer.Run = func(time.Time) {
		s.removeList(list)
		list.retryAll()
	}
	s.lists = append(s.lists, list)
	return list
}

func (s *Signal) removeList(list *waitList) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lists = slices.DeleteFunc(s.lists, func(other *waitList) bool { return other == list })
}

// Fire has every waiter retried. It does not block, and may be called under any lock.
func (s *Signal) Fire() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, list := range s.lists {
		list.worker.Post(list.retryAll)
	}
	s.lists = nil
}

func (l *waitList) retryAll() {
	l.timer.Cancel()
	waiters := l.waiters
	l.waiters = nil
	for index, entry := range waiters {
		prefetchWaiters(waiters[index+1:])
		entry.waiter.Retry(l.worker.now)
	}
}
