package hugepage

import (
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	smallPageSize = 4 << 10
	hugePageSize  = 2 << 20
	// minResidentCount of a huge page's small ones must be in memory. That bounds what a collapse adds to it.
	minResidentCount = hugePageSize / smallPageSize * 15 / 16
	// maxCollapseCount bounds the CPU time of one scan. A page takes about half a millisecond.
	maxCollapseCount = 32
)

type collapser struct {
	// isCollapsed has the addresses of the pages that were collapsed, and were still whole at the latest scan.
	isCollapsed map[uintptr]bool
}

func newCollapser() *collapser {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled") // empty without huge pages
	if !strings.Contains(string(setting), "[madvise]") || os.Getpagesize() != smallPageSize {
		return nil
	}
	return &collapser{isCollapsed: map[uintptr]bool{}}
}

// collapsePages changes no byte of memory, and none of its settings. It fails before Linux 6.1.
func (c *collapser) collapsePages() error {
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return err
	}
	start, end := findMapping(string(mappings), uintptr(unsafe.Pointer(c)))
	for _, page := range c.selectPages(start, end, countResidentPages) {
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, page, hugePageSize, unix.MADV_COLLAPSE)
		if errno != 0 && errno != unix.EAGAIN { // a page that is busy is tried again
			return fmt.Errorf("collapse the page at %#x: %w", page, errno)
		}
		c.isCollapsed[page] = errno == 0
	}
	return nil
}

// findMapping returns the range of the line of /proc/self/maps that holds address, or an empty one.
func findMapping(mappings string, address uintptr) (start, end uintptr) {
	for line := range strings.Lines(mappings) {
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil && start <= address && address < end {
			return start, end
		}
	}
	return 0, 0
}

// selectPages returns the addresses of the next huge pages to collapse between start and end.
func (c *collapser) selectPages(start, end uintptr, countResident func(page uintptr) int) (pages []uintptr) {
	for page := (start + hugePageSize - 1) &^ (hugePageSize - 1); page+hugePageSize <= end; page += hugePageSize {
		count := countResident(page)
		if count < hugePageSize/smallPageSize { // the runtime has returned a part of it
			delete(c.isCollapsed, page)
		}
		if count >= minResidentCount && !c.isCollapsed[page] && len(pages) < maxCollapseCount {
			pages = append(pages, page)
		}
	}
	return pages
}

// countResidentPages returns how many small pages of the huge one at page are in memory, or 0 after an error.
func countResidentPages(page uintptr) (count int) {
	var states [hugePageSize / smallPageSize]byte
	unix.RawSyscall(unix.SYS_MINCORE, page, hugePageSize, uintptr(unsafe.Pointer(&states)))
	for _, state := range states {
		count += int(state & 1)
	}
	return count
}
