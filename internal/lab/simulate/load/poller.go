package load

import (
	"golang.org/x/sys/unix"
)

// interest is the readiness that a poller reports for a socket. Errors and
// hang-ups are reported with any interest but interestNone.
type interest uint8

const (
	interestNone interest = iota
	interestRead
	interestWrite
)

// poller is a level-triggered readiness set that never blocks.
type poller interface {
	// setInterest changes the interest in descriptor from previous to next.
	setInterest(descriptor int, previous, next interest) error
	// forget is called before descriptor is closed. Until then it may still be reported.
	forget(descriptor int)
	// appendReady appends every ready descriptor to ready.
	appendReady(ready []int) ([]int, error)
}

// portablePoller uses poll(2), whose cost grows with the number of sockets. That
// is enough for a few thousand viewers.
type portablePoller struct {
	entries []unix.PollFd
	// indexes maps a descriptor to its position in entries.
	indexes map[int]int
}

func newPortablePoller() (poller, error) { return &portablePoller{indexes: map[int]int{}}, nil }

func (p *portablePoller) setInterest(descriptor int, _, next interest) error {
	p.forget(descriptor)
	if next != interestNone {
		p.indexes[descriptor] = len(p.entries)
		events := [...]int16{interestRead: unix.POLLIN, interestWrite: unix.POLLOUT}
		p.entries = append(p.entries, unix.PollFd{Fd: int32(descriptor), Events: events[next]})
	}
	return nil
}

func (p *portablePoller) forget(descriptor int) {
	index, isPresent := p.indexes[descriptor]
	if !isPresent {
		return
	}
	last := p.entries[len(p.entries)-1]
	p.entries[index], p.indexes[int(last.Fd)] = last, index
	p.entries = p.entries[:len(p.entries)-1]
	delete(p.indexes, descriptor)
}

func (p *portablePoller) appendReady(ready []int) ([]int, error) {
	_, err := unix.Poll(p.entries, 0)
	for err == unix.EINTR {
		_, err = unix.Poll(p.entries, 0)
	}
	for _, entry := range p.entries {
		if entry.Revents != 0 {
			ready = append(ready, int(entry.Fd))
		}
	}
	return ready, err
}
