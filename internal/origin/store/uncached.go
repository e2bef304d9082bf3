package store

import (
	"slices"
	"sync"
	"unsafe"
)

var uncachedBuffers = sync.Pool{New: func() any { return new([]byte) }}

// readUncached is readAt for a whole record that is read only once. At the rate of the ingest, the page cache would
// cost more CPU than the read, and lose the index. It reports false if the caller must use readAt, also for its error.
func (s *Store) readUncached(file logFile, indexed entry, data []byte) bool {
	handle, err := s.fileSystem.OpenFile(file.getName())
	if err != nil {
		return false
	}
	defer handle.Close()
	opened, isOnDisk := handle.(diskFile)
	if !isOnDisk {
		return false
	}
	enableDirectIO(opened.File)
	offset := int64(indexed.offset) + frameHeaderSize
	skippedSize := int(offset % BlockSize)
	size := (skippedSize + len(data) + BlockSize - 1) / BlockSize * BlockSize // commits are padded to that
	buffer := uncachedBuffers.Get().(*[]byte)
	defer uncachedBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], size+BlockSize)
	padding := int(-uintptr(unsafe.Pointer(unsafe.SliceData(*buffer))) % BlockSize)
	blocks := (*buffer)[padding : padding+size]
	if _, err := opened.ReadAt(blocks, offset-int64(skippedSize)); err != nil {
		return false
	}
	copy(data, blocks[skippedSize:])
	return true
}
