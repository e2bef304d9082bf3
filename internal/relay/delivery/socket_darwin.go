package delivery

import (
	"time"

	"golang.org/x/sys/unix"
)

func (s *TCPSocket) TuneForLongPath() {}

func (s *TCPSocket) IsPacedBelow(float64) bool { return false }

// GetBacklog returns the bytes that the kernel holds unacknowledged.
func (s *TCPSocket) GetBacklog() int {
	backlog, _ := unix.GetsockoptInt(s.GetDescriptor(), unix.SOL_SOCKET, unix.SO_NWRITE) // an error shows at the next write
	return backlog
}

// IsPeerUnreachable is false here: a vanished peer is closed by stallTimeout.
func (s *TCPSocket) IsPeerUnreachable() bool { return false }

// IsReceiverFull is false here: slow readers count as signs of a slow link.
func (s *TCPSocket) IsReceiverFull() bool { return false }

func (s *TCPSocket) GetBusyTime() time.Duration { return 0 }
