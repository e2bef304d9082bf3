package history

import (
	"strings"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A stream's timeline is stored as a stream of its own, whose name no broadcaster can use. Each entry has the key of
// its first segment, so the index finds the entry of any segment, and repair and retention treat entries like segments.
// Release 0001eadc copies them without reading them.
const timelineSuffix = "/timeline"

// HashTimeline returns the identifier under which the entries of stream are stored.
func HashTimeline(stream string) store.StreamID { return store.HashStream(stream + timelineSuffix) }

// ParseTimelineName returns the stream whose timeline has the name of a stored record, or else name itself.
func ParseTimelineName(name string) (stream string, isTimeline bool) {
	return strings.CutSuffix(name, timelineSuffix)
}

// EncodeTimelineEntry returns the record of entry. It has no digest, since the halls may keep different entries of
// two gateways for one segment.
func EncodeTimelineEntry(stream string, entry *timeline.Entry) *store.Record {
	header := wire.BeginFrame(nil, headerVersion)
	header.PutTimelineEntry(entry)
	return &store.Record{
		Stream: stream + timelineSuffix, Sequence: uint64(entry.FirstSequence), Header: header.EndFrame(),
	}
}

// DecodeTimelineEntry reverses EncodeTimelineEntry.
func DecodeTimelineEntry(record *store.Record) (timeline.Entry, error) {
	header, err := newHeaderDecoder(record)
	if err != nil {
		return timeline.Entry{}, err
	}
	return header.GetTimelineEntry(), header.Err()
}

// FindTimelineKey returns the key of the last stored entry of stream that is not after sequence.
func FindTimelineKey(index Index, stream string, sequence segment.Sequence) (key store.Key, isFound bool, err error) {
	key.Stream = HashTimeline(stream)
	key.Sequence, isFound, err = index.FindFloor(store.Key{Stream: key.Stream, Sequence: uint64(sequence)})
	return key, isFound, err
}
