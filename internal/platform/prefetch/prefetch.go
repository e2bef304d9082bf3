// Package prefetch starts loading objects into the processor's cache. A loop over thousands of connections finds none
// of their objects there, and each miss delays the next, whose address it holds. Loading them together, one connection
// ahead, overlaps the misses; see journal/viewer-cost.md. No call reads or changes memory as the program sees it.
package prefetch

import "unsafe"

const (
	lineSize     = 64
	maxLineCount = lineSize - 1
	// listCapacity makes a List four cache lines.
	listCapacity = 31
)

// region is the address of a cache line plus a number of lines, from 1 to maxLineCount. It keeps nothing alive.
type region uintptr

// newRegion needs a positive size.
func newRegion(start, size uintptr) region {
	lineCount := (start%lineSize + size + lineSize - 1) / lineSize
	return region(start&^(lineSize-1) | min(lineCount, maxLineCount))
}

// LoadObject starts loading *object, unless object is nil.
func LoadObject[T any](object *T) {
	if object != nil && unsafe.Sizeof(*object) > 0 {
		single := newRegion(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object))
		loadRegions(&single, 1)
	}
}

// List holds the addresses of objects that are used together. One that is out of date only wastes a load. Objects
// beyond its capacity are left out. The zero value is empty.
type List struct {
	count   int
	regions [listCapacity]region
}

// Reset empties the list.
func (l *List) Reset() { l.count = 0 }

// Load starts loading every object of the list.
func (l *List) Load() {
	if l.count > 0 {
		loadRegions(&l.regions[0], l.count)
	}
}

func (l *List) addRegion(start unsafe.Pointer, size uintptr) {
	if start != nil && size > 0 && l.count < listCapacity {
		l.regions[l.count] = newRegion(uintptr(start), size)
		l.count++
	}
}

// AddObject adds *object to list, unless object is nil.
func AddObject[T any](list *List, object *T) {
	list.addRegion(unsafe.Pointer(object), unsafe.Sizeof(*object))
}

// AddSlice adds the elements of items to list.
func AddSlice[T any](list *List, items []T) {
	first := unsafe.SliceData(items)
	list.addRegion(unsafe.Pointer(first), uintptr(len(items))*unsafe.Sizeof(*first))
}

// AddString adds the bytes of text to list.
func AddString(list *List, text string) {
	list.addRegion(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
}
