package rawio

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read receives into data, which must not be empty. It returns EAGAIN instead of blocking, and 0 at the end of the stream.
func Read(descriptor int, data []byte) (int, error) {
	return callSocket(unix.SYS_RECVFROM, descriptor, data, 0)
}

// Write sends a prefix of data, which must not be empty. It returns EAGAIN instead of blocking.
func Write(descriptor int, data []byte) (int, error) {
	return callSocket(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func callSocket(number uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	for {
		size, _, errno := unix.RawSyscall6(number, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags|unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(size), nil
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func setReadThreshold(descriptor uintptr, size int) bool {
	return unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, size) == nil
}

// GetTCPInfo returns the kernel's state of a TCP connection.
func GetTCPInfo(descriptor int) (info unix.TCPInfo, err error) {
	size := uint32(unsafe.Sizeof(info))
	if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0); errno != 0 {
		return info, errno
	}
	return info, nil
}

func getTimeSinceData(descriptor uintptr) time.Duration {
	info, _ := GetTCPInfo(int(descriptor)) // zero on an error
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

func isReadable(descriptor uintptr) bool {
	var size int32
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, descriptor, unix.SIOCINQ, uintptr(unsafe.Pointer(&size)))
	return size > 0 || errno != 0
}

// DiscardOnClose makes closing the socket reset its connection.
func DiscardOnClose(descriptor int) { setLinger(descriptor, 1) }

// DeliverOnClose undoes DiscardOnClose.
func DeliverOnClose(descriptor int) { setLinger(descriptor, 0) }

func setLinger(descriptor int, onOff int32) {
	linger := unix.Linger{Onoff: onOff}
	unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, uintptr(unsafe.Pointer(&linger)), unsafe.Sizeof(linger), 0)
}

// Close closes a socket.
func Close(descriptor int) { unix.RawSyscall(unix.SYS_CLOSE, uintptr(descriptor), 0, 0) }

// Peek is Read, but leaves the data to be read again.
func Peek(descriptor int, data []byte) (int, error) {
	return callSocket(unix.SYS_RECVFROM, descriptor, data, unix.MSG_PEEK)
}

// longPathRoundTrip is where loss-based congestion control starts to limit video: at 40 ms and 0.5% loss
// it carries about 5 Mbit/s, too little for a link between relays, or for a viewer to catch up after a failover.
const longPathRoundTrip = 10 * time.Millisecond

// TuneForLongPath selects BBR on a long path, if the system permits it. Elsewhere its pacing timers would only cost CPU.
// If the socket has BBR already, that starts its search for the path's rate again.
func TuneForLongPath(descriptor int) (hasBBR bool) {
	return selectBBRAbove(descriptor, longPathRoundTrip)
}

// distantRoundTrip exceeds the time that most clients take to send their first bytes. A deferred accept counts that
// time into the connection's first round trip.
const distantRoundTrip = 45 * time.Millisecond

// TuneAccepted selects BBR for a distant client before the TLS handshake, whose packets then open the window.
func TuneAccepted(descriptor int) (hasBBR bool) { return selectBBRAbove(descriptor, distantRoundTrip) }

func selectBBRAbove(descriptor int, roundTrip time.Duration) (hasBBR bool) {
	info, err := GetTCPInfo(descriptor)
	if err != nil || time.Duration(info.Min_rtt)*time.Microsecond <= roundTrip {
		return false
	}
	// The first shows whether BBR is permitted. Reno always is, and only a change of algorithm resets the state.
	for _, name := range [...]string{"bbr", "reno", "bbr"} {
		if unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) != nil {
			return false
		}
	}
	return true
}

// CountDroppedPackets returns how many packets the kernel has dropped for a socket, such as the SYNs that found a listener's
// backlog full, or 0 on an error.
func CountDroppedPackets(descriptor int) uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info[unix.SK_MEMINFO_DROPS]
}
