package rawio

import (
	"net"
	"sync"
	"syscall"
	"time"
)

// Live media leaves the path idle between chunks, and one loss can then cut BBR's estimate to a hundredth, from which it
// needs 3 s to return. So BBR is restarted. The interval doubles while that does not help, as on a narrow uplink.
const minRestartInterval, maxRestartInterval = 500 * time.Millisecond, 16 * time.Second

// BBRControl restarts the congestion control of one connection. A nil BBRControl is that of a connection without BBR.
type BBRControl struct {
	socket syscall.RawConn

	mutex    sync.Mutex
	restarts restartSchedule
}

// SelectBBR applies TuneForLongPath to socket, and returns nil unless that has selected BBR.
func SelectBBR(socket net.Conn) (control *BBRControl) {
	system, isSystem := socket.(syscall.Conn)
	if !isSystem {
		return nil
	}
	if raw, err := system.SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) {
			if TuneForLongPath(int(descriptor)) {
				control = &BBRControl{socket: raw}
			}
		})
	}
	return control
}

// RestartIfBelow restarts BBR if it holds bytes back at less than rate, in bytes per second.
func (c *BBRControl) RestartIfBelow(rate float64) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.socket.Control(func(descriptor uintptr) {
		if IsHeldByPacing(int(descriptor), rate) && c.restarts.takeTurn(time.Now()) {
			TuneForLongPath(int(descriptor))
		}
	})
}

// restartSchedule is an exponential backoff that starts again after a quiet time.
type restartSchedule struct {
	dueAt    time.Time
	interval time.Duration
}

// takeTurn reports whether a restart is allowed at now.
func (s *restartSchedule) takeTurn(now time.Time) bool {
	if now.Before(s.dueAt) {
		return false
	}
	if hasHelped := now.Sub(s.dueAt) > s.interval; hasHelped {
		s.interval = minRestartInterval
	} else {
		s.interval = min(2*s.interval, maxRestartInterval)
	}
	s.dueAt = now.Add(s.interval)
	return true
}
