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
	// IsPeerCopy lets Append replace other bytes; see Store.IsUnverified. It is not encoded.
	IsPeerCopy bool
	// IsFromClient keeps the record from replacing the placeholder of a lost one with another digest, and from
	// replacing, after MarkVerified, a damaged one that the peer hall may still deliver. It is not encoded.
	IsFromClient bool
	// UnverifiedSince is 0 unless Read found the record unverified. It is then the time, in Unix microseconds, of that
	// store's first unverified write. It is not encoded.
	UnverifiedSince uint64
}

// recordPrefixSize covers sequence u64, digest u64, stream length u16, header length u16 and part
// count u8. The stream, the header and each part (length u32, bytes) follow.
const recordPrefixSize = 21

// PartPrefixSize is the length field before each part of an encoded record.
const PartPrefixSize = 4

// Key returns the key that the record is stored under.
func (r *Record) Key() Key { return Key{Stream: HashStream(r.Stream), Sequence: r.Sequence} }

// Size returns the number of bytes that AppendRecord appends.
func (r *Record) Size() int {
	size := recordPrefixSize + len(r.Stream) + len(r.Header)
	for _, part := range r.Parts {
		size += PartPrefixSize + len(part)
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

var errRecordLength = errors.New("record encoding does not match its length fields")

// parseHeader decodes a record up to its first part, which starts at partsOffset. Parts is allocated and empty.
func parseHeader(data []byte) (record *Record, partsOffset int, err error) {
	if len(data) < recordPrefixSize {
		return nil, 0, errRecordLength
	}
	streamEnd := recordPrefixSize + int(binary.BigEndian.Uint16(data[16:]))
	headerEnd := streamEnd + int(binary.BigEndian.Uint16(data[18:]))
	if len(data) < headerEnd {
		return nil, 0, errRecordLength
	}
	record = &Record{
		Sequence: binary.BigEndian.Uint64(data), Digest: binary.BigEndian.Uint64(data[8:]),
		Stream: string(data[recordPrefixSize:streamEnd]), Header: data[streamEnd:headerEnd],
	}
	if data[20] > 0 {
		record.Parts = make([][]byte, data[20])
	}
	return record, headerEnd, nil
}

// ParseRecord decodes the output of AppendRecord. Header and Parts alias data.
func ParseRecord(data []byte) (*Record, error) {
	record, rest, err := parseLeadingRecord(data)
	if len(rest) != 0 {
		return nil, errRecordLength
	}
	return record, err
}

// parseLeadingRecord is ParseRecord for data that continues with rest.
func parseLeadingRecord(data []byte) (record *Record, rest []byte, err error) {
	record, partsOffset, err := parseHeader(data)
	if err != nil {
		return nil, nil, err
	}
	rest = data[partsOffset:]
	for index := range record.Parts {
		if len(rest) < PartPrefixSize || uint64(len(rest)-PartPrefixSize) < uint64(binary.BigEndian.Uint32(rest)) {
			return nil, nil, errRecordLength
		}
		partEnd := PartPrefixSize + int(binary.BigEndian.Uint32(rest))
		record.Parts[index], rest = rest[PartPrefixSize:partEnd], rest[partEnd:]
	}
	return record, rest, nil
}
