package readiness

import "golang.org/x/sys/unix"

type systemEvent = unix.Kevent_t

func createSystemSet() (int, error) { return unix.Kqueue() }

// SetInterest changes the interest in descriptor from previous to next. 0 stands for a socket that is not in the set.
func (s *Set) SetInterest(descriptor int, previous, next Interest) error {
	var changes []unix.Kevent_t
	for condition, filter := range map[Interest]int{Read: unix.EVFILT_READ, Write: unix.EVFILT_WRITE} {
		var change unix.Kevent_t
		switch {
		case next&condition != 0 && next&OnChange != 0:
			unix.SetKevent(&change, descriptor, filter, unix.EV_ADD|unix.EV_CLEAR)
		case next&condition != 0:
			unix.SetKevent(&change, descriptor, filter, unix.EV_ADD)
		case previous&condition != 0:
			unix.SetKevent(&change, descriptor, filter, unix.EV_DELETE)
		default:
			continue
		}
		changes = append(changes, change)
	}
	_, err := unix.Kevent(s.descriptor, changes, nil, nil)
	return err
}

// pollSystem returns the number of events in buffer. After an interruption they stay for the next call.
func (s *Set) pollSystem() int {
	count, _ := unix.Kevent(s.descriptor, nil, s.buffer, &unix.Timespec{})
	return max(count, 0)
}

func convertEvent(event *systemEvent) Event {
	return Event{int(event.Ident), event.Filter == unix.EVFILT_READ, event.Flags&unix.EV_EOF != 0}
}
