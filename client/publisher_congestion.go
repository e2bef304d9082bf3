package client

import (
	"net"
	"syscall"
	"time"

	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// Live media leaves the path idle between chunks, and one loss can then cut BBR's estimate to a hundredth, from which it
// needs 3 s to return. So BBR is restarted. The interval doubles while that does not help, as on a narrow uplink.
const minRestartInterval, maxRestartInterval = 500 * time.Millisecond, 16 * time.Second

// congestionControl is that of one connection. One goroutine uses it at a time.
type congestionControl struct {
	socket   syscall.RawConn // nil without BBR
	restarts restartSchedule
}

// selectCongestionControl selects BBR on a long path where the host allows it, since loss on a radio link starves CUBIC.
func selectCongestionControl(socket net.Conn) (control congestionControl) {
	system, isSystem := socket.(syscall.Conn)
	if !isSystem {
		return control
	}
	if raw, err := system.SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) {
			if rawio.TuneForLongPath(int(descriptor)) {
				control.socket = raw
			}
		})
	}
	return control
}

// restartIfBelow restarts BBR if it holds bytes back at less than bitrate.
func (c *congestionControl) restartIfBelow(bitrate uint64) {
	if c.socket == nil {
		return
	}
	c.socket.Control(func(descriptor uintptr) {
		if rawio.IsHeldByPacing(int(descriptor), float64(bitrate)/8) && c.restarts.takeTurn(time.Now()) {
			rawio.TuneForLongPath(int(descriptor))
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
