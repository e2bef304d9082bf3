package archive

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// An object has consecutive segments of one block of one epoch, as encoded records, and then a table:
//
//	table    (length u32, record)... | CRC-32C u32
//
// The table has the stub of each segment, and whole small records: metadata, timeline entries and outlines.
const (
	blockSegmentCount = 64
	// noBlock is the block of an object that has only small records.
	noBlock = 99_999_999
	// maxPayloadSize bounds the segments of one object. Any one record fits.
	maxPayloadSize = store.MaxRecordBytes
	// maxSmallRecordSize bounds the small records of one object. One more may be added, beside its context.
	maxSmallRecordSize = 1 << 20
	maxTableSize       = 16 << 20
	// nameFormat takes the epoch, block, first segment within the block, segment count, table size and MD5.
	nameFormat = "%010d/%08d-%02d-%02d-%d-%s.v1"
)

var errCorrupt = errors.New("the object is corrupt")

// FormatPrefix returns the start of the names of one shard's objects.
func FormatPrefix(clusterID string, shard int) string {
	return fmt.Sprintf("%s/shard-%d/", clusterID, shard)
}

// objectID is what the name of an object says.
type objectID struct {
	stream        string
	epoch, block  uint32
	offset, count uint32 // of its segments in the block
	tableSize     uint32
	checksum      [md5.Size]byte
}

// formatName returns the name without the shard's prefix.
func (id objectID) formatName() string {
	checksum := hex.EncodeToString(id.checksum[:])
	return id.stream + "/" + fmt.Sprintf(nameFormat, id.epoch, id.block, id.offset, id.count, id.tableSize, checksum)
}

// formatBlockPrefix returns the start of the names of one block's objects.
func formatBlockPrefix(stream string, epoch, block uint32) string {
	return fmt.Sprintf("%s/%010d/%08d-", stream, epoch, block)
}

// parseName reverses formatName.
func parseName(name string) (id objectID, isValid bool) {
	stream, rest, _ := strings.Cut(name, "/")
	var checksum []byte
	_, err := fmt.Sscanf(rest, "%d/%d-%d-%d-%d-%x.v1",
		&id.epoch, &id.block, &id.offset, &id.count, &id.tableSize, &checksum)
	id.stream = stream
	copy(id.checksum[:], checksum)
	isInBlock := id.offset < blockSegmentCount && id.count <= blockSegmentCount-id.offset
	endIndex := uint64(id.block)*blockSegmentCount + uint64(id.offset+id.count)
	isInEpoch := id.count == 0 || endIndex <= store.FirstMetadataIndex
	isWellFormed := err == nil && segment.ValidateStreamName(stream) == nil && id.formatName() == name
	return id, isWellFormed && isInBlock && isInEpoch && id.tableSize <= maxTableSize
}

// listKeys returns those of the object's segments.
func (id objectID) listKeys() (keys []store.Key) {
	stream := store.HashStream(id.stream)
	for position := range id.count {
		keys = append(keys, history.NewKey(stream, id.epoch, id.block*blockSegmentCount+id.offset+position))
	}
	return keys
}

// getEpochKey returns the key of index 0 of the object's epoch.
func (id objectID) getEpochKey() store.Key {
	return history.NewKey(store.HashStream(id.stream), id.epoch, 0)
}

// location says where the record of a stub is. A stub has it as its only part.
type location struct {
	Digest       uint64
	Offset, Size uint32 // in the object
	Checksum     uint32
	PartCount    uint8
	// The rest is from the object's name, and 0 in its table.
	First, Count uint8
	TableSize    uint32
	MD5          [md5.Size]byte
}

// newStub returns what stands for source, the record of a segment.
func newStub(source *store.Record, stored location) *store.Record {
	encoded, _ := binary.Append(nil, binary.BigEndian, stored) // every field has a fixed size
	return &store.Record{
		Stream: source.Stream, Sequence: source.Sequence, Header: source.Header, Parts: [][]byte{encoded},
	}
}

func parseLocation(stub *store.Record) (stored location, err error) {
	if len(stub.Parts) != 1 {
		return stored, fmt.Errorf("%w: a stub has %d parts, expected 1", errCorrupt, len(stub.Parts))
	}
	_, err = binary.Decode(stub.Parts[0], binary.BigEndian, &stored)
	if err != nil || stored.Size > store.MaxRecordBytes {
		return stored, fmt.Errorf("%w: the location in a stub is malformed", errCorrupt)
	}
	return stored, nil
}

// getObjectID returns the object in which l, the location of stub, lies.
func (l location) getObjectID(stub *store.Record) objectID {
	sequence := segment.Sequence(stub.Sequence)
	return objectID{
		stream: stub.Stream, epoch: sequence.Epoch(), block: sequence.Index() / blockSegmentCount,
		offset: uint32(l.First), count: uint32(l.Count), tableSize: l.TableSize, checksum: l.MD5,
	}
}

// isSegment reports whether the record of stream, which may have a suffix, and sequence is not a small one.
func isSegment(stream string, sequence uint64) bool {
	return !strings.Contains(stream, "/") && !isMetadata(sequence)
}

func isMetadata(sequence uint64) bool { return uint32(sequence) > history.MaxSegmentIndex }

// isEndRecord reports whether sequence is of the metadata that is written when its broadcast ends.
func isEndRecord(sequence uint64) bool {
	index := uint32(sequence)
	return index == history.EndIndex || index == history.TerminationIndex || index == history.LastUnackedIndex
}

func appendTable(buffer []byte, records []*store.Record) []byte {
	start := len(buffer)
	for _, record := range records {
		buffer = store.AppendRecord(binary.BigEndian.AppendUint32(buffer, uint32(record.Size())), record)
	}
	return binary.BigEndian.AppendUint32(buffer, store.ComputeChecksum(buffer[start:]))
}

// parseTable reverses appendTable, and checks that the records are those of the object id.
func parseTable(id objectID, table []byte) (records []*store.Record, err error) {
	end := len(table) - 4
	if end < 0 || store.ComputeChecksum(table[:end]) != binary.BigEndian.Uint32(table[end:]) {
		return nil, fmt.Errorf("%w: its table has another checksum", errCorrupt)
	}
	var segmentKeys []store.Key
	for rest := table[:end]; len(rest) > 0; {
		if len(rest) < 4 || uint64(binary.BigEndian.Uint32(rest)) > uint64(len(rest)-4) {
			return nil, fmt.Errorf("%w: its table is truncated", errCorrupt)
		}
		size := binary.BigEndian.Uint32(rest)
		record, err := store.ParseRecord(rest[4:][:size])
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errCorrupt, err)
		}
		stream, _, _ := strings.Cut(record.Stream, "/")
		if sequence := segment.Sequence(record.Sequence); stream != id.stream || sequence.Epoch() != id.epoch {
			return nil, fmt.Errorf("%w: it has record %v of %q", errCorrupt, sequence, record.Stream)
		} else if isSegment(record.Stream, record.Sequence) {
			segmentKeys = append(segmentKeys, record.Key())
		}
		records, rest = append(records, record), rest[4+size:]
	}
	if !slices.Equal(segmentKeys, id.listKeys()) {
		return nil, fmt.Errorf("%w: its %d segments are not those of its name", errCorrupt, len(segmentKeys))
	}
	return records, nil
}
