package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
)

// MaxRecordBytes limits the encoded size of a Record.
const MaxRecordBytes = 48 << 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record is the unit of atomicity: all renditions of one segment, or one item of metadata.
// The store interprets neither Digest, Header nor Parts.
type Record struct {
	Stream   string
	Sequence uint64
	// Digest is kept in the index, so that List returns it without reading the record.
	Digest uint64
	Header []byte
	Parts  [][]byte
}

// recordPrefixSize covers sequence u64, digest u64, stream length u16, header length u16 and part
// count u8. The stream, the header and each part (length u32, bytes) follow.
const recordPrefixSize = 21

// Key returns the key that the record is stored under.
func (r *Record) Key() Key { return Key{Stream: HashStream(r.Stream), Sequence: r.Sequence} }

// Size returns the number of bytes that AppendRecord appends.
func (r *Record) Size() int {
	size := recordPrefixSize + len(r.Stream) + len(r.Header)
	for _, part := range r.Parts {
		size += 4 + len(part)
	}
	return size
}

func (r *Record) validate() error {
	if len(r.Stream) > math.MaxUint16 || len(r.Header) > math.MaxUint16 || len(r.Parts) > math.MaxUint8 || r.Size() > MaxRecordBytes {
		return fmt.Errorf("record is too large: stream name %d bytes, header %d bytes (limits 65535), %d parts (limit 255), total %d bytes (limit %d)",
			len(r.Stream), len(r.Header), len(r.Parts), r.Size(), MaxRecordBytes)
	}
	return nil
}

// AppendRecord appends the encoding that is used on disk and between halls.
func AppendRecord(buffer []byte, record *Record) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, record.Sequence)
	buffer = binary.BigEndian.AppendUint64(buffer, record.Digest)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(record.Stream)))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(record.Header)))
	buffer = append(buffer, byte(len(record.Parts)))
	buffer = append(append(buffer, record.Stream...), record.Header...)
	for _, part := range record.Parts {
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(part))), part...)
	}
	return buffer
}

// ParseRecord decodes the output of AppendRecord. Header and Parts alias data.
func ParseRecord(data []byte) (*Record, error) {
	errLength := errors.New("record encoding does not match its length fields")
	if len(data) < recordPrefixSize {
		return nil, errLength
	}
	record := &Record{Sequence: binary.BigEndian.Uint64(data), Digest: binary.BigEndian.Uint64(data[8:])}
	streamEnd := recordPrefixSize + int(binary.BigEndian.Uint16(data[16:]))
	headerEnd := streamEnd + int(binary.BigEndian.Uint16(data[18:]))
	if len(data) < headerEnd {
		return nil, errLength
	}
	record.Stream, record.Header = string(data[recordPrefixSize:streamEnd]), data[streamEnd:headerEnd]
	rest := data[headerEnd:]
	for range data[20] {
		if len(rest) < 4 || uint64(len(rest)-4) < uint64(binary.BigEndian.Uint32(rest)) {
			return nil, errLength
		}
		partEnd := 4 + int(binary.BigEndian.Uint32(rest))
		record.Parts, rest = append(record.Parts, rest[4:partEnd]), rest[partEnd:]
	}
	if len(rest) != 0 {
		return nil, errLength
	}
	return record, nil
}
