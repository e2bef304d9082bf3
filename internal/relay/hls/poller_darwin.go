package hls

import "golang.org/x/sys/unix"

// poller reports changes in the readiness of sockets, each once.
type poller struct {
	descriptor int
	events     [256]unix.Kevent_t
}

func newPoller() (*poller, error) {
	descriptor, err := unix.Kqueue()
	return &poller{descriptor: descriptor}, err
}

// add watches descriptor until it is closed.
func (p *poller) add(descriptor int) error {
	var changes [2]unix.Kevent_t
	unix.SetKevent(&changes[0], descriptor, unix.EVFILT_READ, unix.EV_ADD|unix.EV_CLEAR)
	unix.SetKevent(&changes[1], descriptor, unix.EVFILT_WRITE, unix.EV_ADD|unix.EV_CLEAR)
	_, err := unix.Kevent(p.descriptor, changes[:], nil, nil)
	return err
}

// poll never blocks. It reports whether more events may be pending.
func (p *poller) poll(handle func(descriptor int, isReadable, isHungUp bool)) (hasMore bool) {
	count, err := unix.Kevent(p.descriptor, nil, p.events[:], &unix.Timespec{})
	if err != nil {
		return false // interrupted; the events stay for the next call
	}
	for _, event := range p.events[:count] {
		handle(int(event.Ident), event.Filter == unix.EVFILT_READ, event.Flags&unix.EV_EOF != 0)
	}
	return count == len(p.events)
}
