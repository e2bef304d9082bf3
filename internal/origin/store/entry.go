package store

import (
	"cmp"
	"encoding/binary"
)

const entrySize = 48

// location is the position of a frame. Log files are numbered from 1.
type location struct {
	file   uint32
	offset uint32
}

// entry is the index's description of one frame.
type entry struct {
	key      Key
	digest   uint64
	length   uint32 // of the encoded record
	checksum uint32 // of the encoded record
	location
}

// getEnd returns the offset that follows the frame.
func (e *entry) getEnd() int64 { return int64(e.offset) + frameHeaderSize + int64(e.length) }

// hasSameContent compares checksums. Those of two payloads are equal if each ends in its own CRC-32C.
func (e *entry) hasSameContent(other *entry) bool {
	return e.digest == other.digest && e.length == other.length && e.checksum == other.checksum
}

// compareEntries orders by key and then puts the newest frame first. A key has several frames only
// after a repair or a concurrent repeat, and the newest one is the one in use.
func compareEntries(a, b entry) int {
	if order := compareKeys(a.key, b.key); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(b.file, a.file), cmp.Compare(b.offset, a.offset))
}

func appendEntry(buffer []byte, e entry) []byte {
	if e.isPlaceholder() {
		e.offset = placeholderIndexOffset
	}
	buffer = binary.BigEndian.AppendUint64(AppendKey(buffer, e.key), e.digest)
	for _, field := range [...]uint32{e.length, e.checksum, e.file, e.offset} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	return buffer
}

func decodeEntry(data []byte) entry {
	return entry{
		key:      DecodeKey(data),
		digest:   binary.BigEndian.Uint64(data[24:]),
		length:   binary.BigEndian.Uint32(data[32:]),
		checksum: binary.BigEndian.Uint32(data[36:]),
		location: location{file: binary.BigEndian.Uint32(data[40:]), offset: binary.BigEndian.Uint32(data[44:])},
	}
}
