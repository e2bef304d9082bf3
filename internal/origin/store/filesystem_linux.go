package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// enableDirectIO sets O_DIRECT. A file system without support rejects it and writes stay buffered.
func enableDirectIO(file *os.File) {
	if flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0); err == nil {
		unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|unix.O_DIRECT)
	}
}

func syncData(file *os.File) error {
	for {
		if err := unix.Fdatasync(int(file.Fd())); err != unix.EINTR {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

// requestHugePages makes the buffer physically contiguous, so that a direct write needs fewer
// block requests. It is advice only.
func requestHugePages(buffer []byte) { unix.Madvise(buffer, unix.MADV_HUGEPAGE) }

// punchHole zeroes extent, and frees its whole blocks. Not every file system supports it.
func punchHole(file *os.File, extent Extent) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, extent.Offset, extent.Size)
}
