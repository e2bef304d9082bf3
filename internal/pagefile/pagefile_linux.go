package pagefile

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// createPageFile returns nil unless it gets a huge page: on small pages, sendfile is slower than a copy.
func createPageFile() *pageFile {
	descriptor, err := unix.MemfdCreate("vokalo-segments", unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	file := &pageFile{descriptor: descriptor}
	if unix.Ftruncate(descriptor, FileSize) != nil || !file.writeAt([]byte{0}, 0) || file.collapse() != nil {
		file.close()
		return nil
	}
	return file
}

// collapse moves the file to a huge page, which needs Linux 6.1 and an aligned mapping.
func (f *pageFile) collapse() error {
	reserved, err := unix.Mmap(-1, 0, 2*FileSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	defer unix.Munmap(reserved)
	aligned := reserved[-uintptr(unsafe.Pointer(&reserved[0]))%FileSize:][:FileSize]
	if _, err := unix.MmapPtr(f.descriptor, 0, unsafe.Pointer(&aligned[0]), FileSize, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		return err
	}
	return unix.Madvise(aligned, unix.MADV_COLLAPSE)
}

func (f *pageFile) writeAt(data []byte, offset int) (complete bool) {
	written, _ := unix.Pwrite(f.descriptor, data, int64(offset))
	return written == len(data)
}

func (f *pageFile) close() {
	unix.Close(f.descriptor)
	f.descriptor = -1
}

// Send writes a prefix of the data to a socket, and returns its size. An error shows at the next write.
func (c *Copy) Send(descriptor int) int {
	offset := int64(c.offset)
	written, _, _ := unix.RawSyscall6(unix.SYS_SENDFILE, uintptr(descriptor), uintptr(c.file.descriptor), uintptr(unsafe.Pointer(&offset)), uintptr(c.size), 0, 0)
	return max(int(written), 0)
}
