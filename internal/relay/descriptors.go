package relay

import "golang.org/x/sys/unix"

// descriptorTableSize costs 128 KiB of kernel memory.
const descriptorTableSize = 16384

// descriptorTable enlarges the process's descriptor table ahead of its use. Linux doubles the table on demand, and each
// time accept waits for an RCU grace period; see journal/edge-fan-out.md.
type descriptorTable struct{ size int }

// reserveDescriptors does not wait. It keeps the table at twice usedCount or more.
func (t *descriptorTable) reserveDescriptors(usedCount int) {
	size := t.size
	for size < 2*usedCount {
		size *= 2
	}
	if size > t.size {
		t.size = size
		go growDescriptorTable(size)
	}
}

// growDescriptorTable stays within the descriptor limit. A failure is harmless.
func growDescriptorTable(size int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, uint64(size)))-1); err == nil {
		unix.Close(descriptor)
	}
}
