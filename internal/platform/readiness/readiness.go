// Package readiness reports which of many sockets are ready, with epoll or kqueue. It never blocks, so it need not
// tell the Go scheduler; see package rawio. Callers poll at an interval, and so an arriving packet wakes no thread.
package readiness

import "golang.org/x/sys/unix"

// Interest is a set of conditions to report. Errors and hang-ups are reported with Read or Write.
type Interest uint8

const (
	Read Interest = 1 << iota
	Write
	// OnChange reports a condition when it arises or more data arrives, and not for as long as it holds.
	OnChange
)

// Event is the state of one socket.
type Event struct {
	Descriptor int
	IsReadable bool
	// IsHungUp is true if the peer has closed its sending half, or the connection has failed.
	IsHungUp bool
}

// Set is a set of sockets. Closing a socket's last descriptor removes it. Only SetInterest is safe for concurrent use.
type Set struct {
	descriptor int
	buffer     []systemEvent
	events     []Event
}

// NewSet returns an empty set whose Poll reports up to batchSize events.
func NewSet(batchSize int) (*Set, error) {
	descriptor, err := createSystemSet()
	if err != nil {
		return nil, err
	}
	return &Set{descriptor: descriptor, buffer: make([]systemEvent, batchSize)}, nil
}

// Poll returns the pending events, which are valid until the next call. hasMore is true if they fill a batch.
func (s *Set) Poll() (events []Event, hasMore bool) {
	s.events = s.events[:0]
	for index := range s.pollSystem() {
		s.events = append(s.events, convertEvent(&s.buffer[index]))
	}
	return s.events, len(s.events) == len(s.buffer)
}

// Close releases the set, and leaves its sockets open.
func (s *Set) Close() { unix.Close(s.descriptor) }
