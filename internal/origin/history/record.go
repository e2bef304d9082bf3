package history

import (
	"fmt"
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A broadcast's metadata is stored under reserved indexes of its epoch, so inventories and repair
// treat it like segments. Both halls write identical bytes for it.
const (
	// MaxSegmentIndex is the highest index that a segment can have.
	MaxSegmentIndex = store.FirstMetadataIndex - 1
	// LastUnackedIndex has the segments that were unacked at a broadcaster's end; see EncodeUnacked.
	LastUnackedIndex = math.MaxUint32 - 5
	// ShowIndex has the ID of the broadcast's show, in the digest, if its grant names one that had ended.
	ShowIndex = math.MaxUint32 - 4
	// MovedIndex marks the first epoch that a later shard stores. It fences the lower ones.
	MovedIndex = math.MaxUint32 - 3
	// TerminationIndex marks a broadcast that an operator ended. It fences the epoch itself.
	TerminationIndex = math.MaxUint32 - 2
	// EndIndex marks a broadcast that its broadcaster ended.
	EndIndex = math.MaxUint32 - 1
	// DescriptionIndex holds the segment.Broadcast. It is also the durable epoch fence.
	DescriptionIndex = math.MaxUint32
)

// The header of a stored record is a frame whose type is the version of its layout.
const headerVersion wire.Type = 1

// NewKey returns the store key of one index of a broadcast.
func NewKey(stream store.StreamID, epoch, index uint32) store.Key {
	return store.Key{Stream: stream, Sequence: uint64(segment.NewSequence(epoch, index))}
}

// EncodeSegment returns the record of set. Its parts alias the payloads.
func EncodeSegment(stream string, set segment.Set) *store.Record {
	header := wire.BeginFrame(make([]byte, 0, 24+10*len(set)), headerVersion)
	header.PutUint(uint64(set[0].CaptureTime.UnixMicro()))
	header.PutDuration(set[0].Duration)
	header.PutBool(set[0].Independent)
	parts := make([][]byte, len(set))
	for index := range set {
		header.PutUint(uint64(len(set[index].Payload)))
		header.PutUint(uint64(set[index].Checksum))
		parts[index] = set[index].Payload
	}
	return &store.Record{Stream: stream, Sequence: uint64(set[0].Sequence), Digest: set.ComputeDigest(), Header: header.EndFrame(), Parts: parts}
}

// EncodeDescription returns the record that describes broadcast and fences lower epochs.
func EncodeDescription(stream string, broadcast *segment.Broadcast, show uint32) *store.Record {
	header := wire.BeginFrame(nil, headerVersion)
	header.PutBroadcast(broadcast)
	if show != 0 { // a grant of the first release names no show, and its record must not change
		header.PutUint(uint64(show))
	}
	return &store.Record{Stream: stream, Sequence: uint64(segment.NewSequence(broadcast.Epoch, DescriptionIndex)), Header: header.EndFrame()}
}

// EncodeMarker returns the empty record of EndIndex, TerminationIndex or MovedIndex.
func EncodeMarker(stream string, epoch, index uint32) *store.Record {
	return &store.Record{Stream: stream, Sequence: uint64(segment.NewSequence(epoch, index)), Header: wire.AppendFrameHeader(nil, headerVersion, 0)}
}

// EncodeValue returns the record of ShowIndex. The index of the store thus has its value.
func EncodeValue(stream string, epoch, index uint32, value uint64) *store.Record {
	record := EncodeMarker(stream, epoch, index)
	record.Digest = value
	return record
}

// EncodeUnacked returns the record of LastUnackedIndex, whose digest is last.
func EncodeUnacked(stream string, last segment.Sequence, unacked wire.IndexRanges) *store.Record {
	header := wire.BeginFrame(nil, headerVersion)
	header.PutRanges(unacked)
	record := EncodeValue(stream, last.Epoch(), LastUnackedIndex, uint64(last))
	record.Header = header.EndFrame()
	return record
}

// DecodeUnacked reverses EncodeUnacked. The records of release 0001eadc have no ranges.
func DecodeUnacked(record *store.Record) (wire.IndexRanges, error) {
	header, err := newHeaderDecoder(record)
	if err != nil || len(header.GetRest()) == 0 {
		return nil, err
	}
	return header.GetRanges(), header.Err()
}

func newHeaderDecoder(record *store.Record) (wire.Decoder, error) {
	if len(record.Header) < wire.FrameHeaderSize || wire.Type(record.Header[0]) != headerVersion {
		return wire.Decoder{}, fmt.Errorf("record %v of stream %q does not have header version %d", segment.Sequence(record.Sequence), record.Stream, headerVersion)
	}
	return wire.NewDecoder(wire.Frame{Type: headerVersion, Body: record.Header[wire.FrameHeaderSize:]}), nil
}

// decodeSegment reverses EncodeSegment. It returns the payload sizes too, since parts may be omitted.
func decodeSegment(record *store.Record) (set segment.Set, sizes []int, err error) {
	header, err := newHeaderDecoder(record)
	if err != nil {
		return nil, nil, err
	}
	next := segment.Segment{
		Sequence:    segment.Sequence(record.Sequence),
		CaptureTime: time.UnixMicro(int64(header.GetUint())),
		Duration:    header.GetDuration(),
		Independent: header.GetBool(),
	}
	for index, part := range record.Parts {
		sizes = append(sizes, int(header.GetUint32()))
		next.Rendition, next.Checksum, next.Payload = uint8(index), header.GetUint32(), part
		set = append(set, next)
	}
	return set, sizes, header.Err()
}

// DecodeSegment reverses EncodeSegment for a record that has all its payloads.
func DecodeSegment(record *store.Record) (segment.Set, error) {
	set, _, err := decodeSegment(record)
	return set, err
}

// DecodeDescription reverses EncodeDescription.
func DecodeDescription(record *store.Record) (broadcast segment.Broadcast, show uint32, err error) {
	header, err := newHeaderDecoder(record)
	if err != nil {
		return broadcast, 0, err
	}
	broadcast = header.GetBroadcast()
	if len(header.GetRest()) > 0 {
		show = header.GetUint32()
	}
	return broadcast, show, header.Err()
}
