package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
)

// FirstMetadataIndex is the lowest value of a sequence's low 32 bits that names a metadata record
// of the broadcast instead of a segment. Metadata records may use the reserved disk space.
const FirstMetadataIndex = math.MaxUint32 - 15

// StreamID is a truncated SHA-256 of a stream name. It gives index entries a fixed size.
type StreamID [16]byte

// HashStream returns the identifier of a stream name.
func HashStream(name string) StreamID {
	sum := sha256.Sum256([]byte(name))
	return StreamID(sum[:16])
}

// Key names one record. Sequence is epoch<<32 | index.
type Key struct {
	Stream   StreamID
	Sequence uint64
}

// AppendKey appends the 24 bytes that encode key.
func AppendKey(buffer []byte, key Key) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, key.Stream[:]...), key.Sequence)
}

// DecodeKey decodes the first 24 bytes of data.
func DecodeKey(data []byte) Key {
	return Key{Stream: StreamID(data[:16]), Sequence: binary.BigEndian.Uint64(data[16:])}
}

func compareKeys(a, b Key) int {
	return cmp.Or(bytes.Compare(a.Stream[:], b.Stream[:]), cmp.Compare(a.Sequence, b.Sequence))
}

func (k Key) isMetadata() bool { return uint32(k.Sequence) >= FirstMetadataIndex }

func (k Key) getEpoch() uint32 { return uint32(k.Sequence >> 32) }

// getLastSegment returns the highest key that a segment of the same epoch can have.
func (k Key) getLastSegment() Key {
	return Key{Stream: k.Stream, Sequence: k.getBroadcast().Sequence | (FirstMetadataIndex - 1)}
}

// getBroadcast returns the key of index 0 in the same epoch.
func (k Key) getBroadcast() Key { return Key{Stream: k.Stream, Sequence: k.Sequence >> 32 << 32} }

// Range is the keys of one stream from First to Last, both included.
type Range struct {
	Stream      StreamID
	First, Last uint64
	// Digest is the sum of the records' digests, or 0 if it is not stated.
	Digest uint64
}

// Range returns the range that contains only k.
func (k Key) Range() Range { return Range{Stream: k.Stream, First: k.Sequence, Last: k.Sequence} }

// AppendToRanges adds key to the last range if it directly follows it, and as a new range otherwise.
func AppendToRanges(ranges []Range, key Key) []Range {
	if count := len(ranges); count > 0 {
		last := &ranges[count-1]
		if last.Stream == key.Stream && last.Last+1 == key.Sequence && last.Last>>32 == key.Sequence>>32 {
			last.Last++
			return ranges
		}
	}
	return append(ranges, key.Range())
}
