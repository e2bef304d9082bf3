package history

import (
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func FuzzParseFrames(f *testing.F) {
	record := EncodeSegment("shop", segment.Set{{Sequence: 1 << 32, CaptureTime: time.Unix(1, 0), Payload: []byte("payload")}})
	f.Add(appendRecordFrame(nil, record)[wire.FrameHeaderSize:])
	f.Add(readRequest{renditions: 3, rate: 9, ranges: []store.Range{{First: 4, Last: 8}}}.AppendFrame(nil)[wire.FrameHeaderSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		frame := wire.Frame{Body: body}
		if request, err := parseReadRequest(frame); err == nil {
			again, err := parseReadRequest(wire.Frame{Body: request.AppendFrame(nil)[wire.FrameHeaderSize:]})
			if err != nil || !slices.Equal(again.ranges, request.ranges) {
				t.Fatalf("%+v does not round-trip: %+v, %v", request, again, err)
			}
		}
		if result, err := parseUnavailable(frame); err == nil && result.Availability.String() == "" {
			t.Fatalf("availability %d has no name", result.Availability)
		}
		if record, err := parseRecordFrame(frame); err == nil {
			DecodeDescription(record)
			if set, sizes, err := decodeSegment(record); err == nil && (len(set) != len(record.Parts) || len(sizes) != len(set)) {
				t.Fatalf("%d parts gave %d renditions and %d sizes", len(record.Parts), len(set), len(sizes))
			}
		}
	})
}

func TestChangeLogDelaysChangesAndDetectsOverflow(t *testing.T) {
	var changes ChangeLog
	start := time.Unix(0, 0)
	changes.Add(store.Key{Sequence: 1}, start)
	changes.Add(store.Key{Sequence: 2}, start)
	changes.Add(store.Key{Sequence: 3}, start.Add(time.Millisecond))
	ranges, cursor, err := changes.readPage(0, start.Add(ChangeDelay))
	if err != nil || cursor != 2 || !slices.Equal(ranges, []store.Range{{First: 1, Last: 2}}) {
		t.Fatalf("got %v, cursor %d, %v", ranges, cursor, err)
	}
	for sequence := range uint64(changeLogCapacity - 1) {
		changes.Add(store.Key{Sequence: 4 + sequence}, start)
	}
	if ranges, _, err = changes.readPage(cursor, start.Add(time.Hour)); err != nil || !slices.Equal(ranges, []store.Range{{First: 3, Last: changeLogCapacity + 2}}) {
		t.Fatalf("a full ring gave %v, %v", ranges, err)
	}
	if _, _, err = changes.readPage(cursor-1, start.Add(time.Hour)); err == nil {
		t.Fatal("an overwritten change was not detected")
	}
}
