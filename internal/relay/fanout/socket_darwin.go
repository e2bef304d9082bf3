package fanout

import (
	"time"

	"golang.org/x/sys/unix"
)

func (s *Socket) TuneForLongPath() {}

// GetBacklog returns the bytes that the kernel holds unacknowledged.
func (s *Socket) GetBacklog() int {
	backlog, _ := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_NWRITE) // an error shows at the next write
	return backlog
}

// IsPeerUnreachable is false here: a vanished peer is closed by stallTimeout.
func (s *Socket) IsPeerUnreachable() bool { return false }

// IsReceiverFull is false here: slow readers count as signs of a slow link.
func (s *Socket) IsReceiverFull() bool { return false }

// closeWatcher watches nothing here: a closed peer is noticed by a failing write.
type closeWatcher struct{}

func newCloseWatcher() (*closeWatcher, error) { return &closeWatcher{}, nil }
func (*closeWatcher) add(int) error           { return nil }
func (*closeWatcher) poll(func(int))          {}
func (*closeWatcher) close()                  {}

func (s *Socket) GetBusyTime() time.Duration { return 0 }
