package prefetch

import "testing"

func TestRegionCoversItsObject(t *testing.T) {
	for _, c := range []struct {
		start, size uintptr
		expected    region
	}{{640, 1, 641}, {640, 64, 641}, {703, 2, 642}, {641, 128, 643}, {640, 1 << 20, 640 + maxLineCount}} {
		if actual := newRegion(c.start, c.size); actual != c.expected {
			t.Errorf("newRegion(%d, %d) = %d, expected %d", c.start, c.size, actual, c.expected)
		}
	}
}

// A region without lines would make loadRegions run through the whole address space.
func TestListLeavesOutEmptyAndExcessObjects(t *testing.T) {
	var list List
	AddObject[int](&list, nil)
	AddObject(&list, &struct{}{})
	AddSlice(&list, make([]int, 0, 8))
	AddString(&list, "")
	LoadObject(&struct{}{})
	if list.Load(); list.count != 0 {
		t.Fatalf("the list has %d regions, expected none", list.count)
	}
	for range 2 * listCapacity {
		AddObject(&list, new([100]byte))
	}
	list.regions[0] = newRegion(lineSize, 1) // an address that is not mapped
	if list.Load(); list.count != listCapacity {
		t.Fatalf("the list has %d regions, expected %d", list.count, listCapacity)
	}
}
