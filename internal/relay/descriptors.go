package relay

import "golang.org/x/sys/unix"

// descriptorTableSize costs 128 KiB of kernel memory.
const descriptorTableSize = 16384

// growDescriptorTable enlarges the process's descriptor table ahead of the first burst of joins. Linux doubles the table
// on demand, and each time accept waits for an RCU grace period; see journal/edge-fan-out.md. A failure is harmless.
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, descriptorTableSize))-1); err == nil {
		unix.Close(descriptor)
	}
}
