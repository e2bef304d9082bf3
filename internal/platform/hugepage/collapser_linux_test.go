package hugepage

import (
	"os"
	"runtime"
	"slices"
	"testing"
	"unsafe"
)

func TestOnlyDensePagesAreCollapsed(t *testing.T) {
	const full = hugePageSize / smallPageSize
	counts := []int{full, full, minResidentCount - 1, minResidentCount, full, full - 1, full}
	c := &collapser{isCollapsed: map[uintptr]bool{4 * hugePageSize: true, 5 * hugePageSize: true}}
	// The range covers only a part of the first page and of the last.
	pages := c.selectPages(1, 7*hugePageSize-1, func(page uintptr) int { return counts[page/hugePageSize] })
	if expected := []uintptr{hugePageSize, 3 * hugePageSize, 5 * hugePageSize}; !slices.Equal(pages, expected) {
		t.Errorf("the pages are %x, expected %x", pages, expected)
	}
	pages = c.selectPages(0, 1000*hugePageSize, func(uintptr) int { return full })
	if len(pages) != maxCollapseCount {
		t.Errorf("one scan has %d pages, expected %d", len(pages), maxCollapseCount)
	}
}

func TestWrittenHeapIsFoundAndResident(t *testing.T) {
	if os.Getpagesize() != smallPageSize {
		t.Skip("the page size is not 4 KiB")
	}
	data := slices.Repeat([]byte{1}, 2*hugePageSize)
	page := (uintptr(unsafe.Pointer(&data[0])) + hugePageSize - 1) &^ (hugePageSize - 1)
	mappings, err := os.ReadFile("/proc/self/maps")
	if start, end := findMapping(string(mappings), page); err != nil || start > page || end <= page {
		t.Errorf("the mapping of %x is %x to %x, with error %v", page, start, end, err)
	}
	if count := countResidentPages(page); count < minResidentCount {
		t.Errorf("%d small pages are resident, expected at least %d", count, minResidentCount)
	}
	runtime.KeepAlive(data)
}
