package delivery

import (
	"time"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"github.com/vokalo-live/vokalo/internal/platform/rawio"
)

// reachabilityTimeout is how long a peer may leave data or window probes unanswered.
const reachabilityTimeout = 5 * time.Second

// TuneForLongPath implements Socket. CheckBBR reports why it would have no effect.
func (s *TCPSocket) TuneForLongPath() { s.hasBBR = rawio.TuneForLongPath(s.GetDescriptor()) }

// IsPacedBelow reports whether BBR sends less than rate bytes per second.
func (s *TCPSocket) IsPacedBelow(rate float64) bool {
	if !s.hasBBR {
		return false
	}
	info, err := rawio.GetTCPInfo(s.GetDescriptor())
	return err == nil && float64(info.Pacing_rate) < rate
}

// MeasurePath implements measuredSocket.
func (s *TCPSocket) MeasurePath() Path {
	info, err := rawio.GetTCPInfo(s.GetDescriptor())
	// With a deferred accept, the handshake's sample includes the time that the client took to send its first bytes.
	if err != nil || info.Bytes_acked == 0 {
		return Path{}
	}
	return Path{
		MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		DeliveryRate: float64(info.Delivery_rate), IsSenderLimited: isApplicationLimited(&info),
		RetransmittedShare: float64(info.Total_retrans) / float64(max(info.Data_segs_out, 1)),
	}
}

// isApplicationLimited returns tcpi_delivery_rate_app_limited, a bit field that unix.TCPInfo leaves as padding. It is
// the first one of the byte before tcpi_rto.
func isApplicationLimited(info *unix.TCPInfo) bool {
	flags := *(*byte)(unsafe.Add(unsafe.Pointer(info), unsafe.Offsetof(info.Rto)-1))
	if cpu.IsBigEndian {
		flags >>= 7
	}
	return flags&1 != 0
}

// GetBacklog returns the bytes that the kernel holds unacknowledged.
func (s *TCPSocket) GetBacklog() int {
	var backlog int32
	unix.RawSyscall(unix.SYS_IOCTL, uintptr(s.GetDescriptor()), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&backlog))) // an error shows at the next write
	return int(backlog)
}

// IsPeerUnreachable tells a peer that is gone from one that only does not read: the latter still answers.
func (s *TCPSocket) IsPeerUnreachable() bool {
	info, err := rawio.GetTCPInfo(s.GetDescriptor())
	if err != nil {
		return true
	}
	awaitingAnswer := info.Unacked > 0 && info.Snd_wnd > 0 || info.Probes >= 2
	return awaitingAnswer && time.Duration(info.Last_ack_recv)*time.Millisecond > reachabilityTimeout
}

// IsReceiverFull reports whether the peer's own window, and not the path, holds the backlog back.
func (s *TCPSocket) IsReceiverFull() bool {
	info, err := rawio.GetTCPInfo(s.GetDescriptor())
	return err != nil || info.Snd_wnd < (info.Unacked+1)*info.Snd_mss
}

// GetBusyTime returns the total time during which the kernel has held bytes that were not acknowledged.
func (s *TCPSocket) GetBusyTime() time.Duration {
	info, _ := rawio.GetTCPInfo(s.GetDescriptor()) // an error shows at the next write
	return time.Duration(info.Busy_time) * time.Microsecond
}
