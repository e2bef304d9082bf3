package media

import (
	"encoding/binary"
	"iter"
)

const boxHeaderSize = 8

// boxWriter appends nested ISO base media boxes.
type boxWriter struct{ buffer []byte }

// putBox appends a box whose body is whatever putBody appends.
func (w *boxWriter) putBox(boxType string, putBody func()) {
	start := len(w.buffer)
	w.putUint32(0)
	w.putString(boxType)
	putBody()
	binary.BigEndian.PutUint32(w.buffer[start:], uint32(len(w.buffer)-start))
}

// putWordBox appends a box whose body is words.
func (w *boxWriter) putWordBox(boxType string, words ...uint32) {
	w.putBox(boxType, func() { w.putUint32(words...) })
}

func (w *boxWriter) putUint32(values ...uint32) {
	for _, value := range values {
		w.buffer = binary.BigEndian.AppendUint32(w.buffer, value)
	}
}

func (w *boxWriter) putUint64(value uint64) {
	w.buffer = binary.BigEndian.AppendUint64(w.buffer, value)
}
func (w *boxWriter) putBytes(value ...byte) { w.buffer = append(w.buffer, value...) }
func (w *boxWriter) putString(value string) { w.buffer = append(w.buffer, value...) }
func (w *boxWriter) putZeros(count int)     { w.buffer = append(w.buffer, make([]byte, count)...) }

// splitBox returns the first box of data and what follows it. ok is false if
// data does not start with a whole box of 32-bit size.
func splitBox(data []byte) (boxType string, body, rest []byte, ok bool) {
	if len(data) < boxHeaderSize {
		return "", nil, nil, false
	}
	size := uint64(binary.BigEndian.Uint32(data))
	if size < boxHeaderSize || size > uint64(len(data)) {
		return "", nil, nil, false
	}
	return string(data[4:boxHeaderSize]), data[boxHeaderSize:size], data[size:], true
}

// listBoxes yields the body of each box of boxType in data, up to the first malformed box.
func listBoxes(data []byte, boxType string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			actualType, body, rest, ok := splitBox(data)
			if !ok || actualType == boxType && !yield(body) {
				return
			}
			data = rest
		}
	}
}

// findBox returns the body of the first box at path below data, or nil.
func findBox(data []byte, path ...string) []byte {
	if len(path) == 0 {
		return data
	}
	for body := range listBoxes(data, path[0]) {
		return findBox(body, path[1:]...)
	}
	return nil
}

// fieldReader reads big-endian fields. Past the end it returns zeros and sets truncated.
type fieldReader struct {
	rest      []byte
	truncated bool
}

func (r *fieldReader) getBytes(size int) []byte {
	if size > len(r.rest) {
		r.rest, r.truncated = nil, true
		return nil
	}
	value := r.rest[:size]
	r.rest = r.rest[size:]
	return value
}

func (r *fieldReader) getUint(size int) (value uint64) {
	for _, b := range r.getBytes(size) {
		value = value<<8 | uint64(b)
	}
	return value
}

func (r *fieldReader) getUint32() uint32 { return uint32(r.getUint(4)) }

// getOptionalUint32 reads a field that exists only if flags has a bit of mask.
func (r *fieldReader) getOptionalUint32(flags, mask, fallback uint32) uint32 {
	if flags&mask == 0 {
		return fallback
	}
	return r.getUint32()
}

// getTimeFieldSize reads a full box's version and flags, and returns the size of its time fields.
func (r *fieldReader) getTimeFieldSize() int {
	if r.getUint32()>>24 == 1 {
		return 8
	}
	return 4
}

// getSignedTime reads a time field. Encoders write negative 64-bit times for audio priming.
func (r *fieldReader) getSignedTime(size int) int64 { return int64(r.getUint(size)) }
