package archive

import (
	"encoding/binary"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/store"
)

var exampleID = objectID{stream: "shop", epoch: 7, block: 2, offset: 3, count: 1, tableSize: 99, checksum: [16]byte{1}}

func FuzzParseName(f *testing.F) {
	if id, isValid := parseName(exampleID.formatName()); !isValid || id != exampleID {
		f.Fatalf("%s was parsed as %+v, valid: %v", exampleID.formatName(), id, isValid)
	}
	f.Add(exampleID.formatName())
	f.Add("shop/0000000007/67108863-63-01-99-01000000000000000000000000000000.v1")
	f.Add("shop/notes.txt")
	f.Fuzz(func(t *testing.T, name string) {
		id, isValid := parseName(name)
		if !isValid {
			return
		}
		for _, key := range id.listKeys() {
			if isMetadata(key.Sequence) || uint32(key.Sequence)/blockSegmentCount != id.block {
				t.Fatalf("%q has sequence %x, which is no segment of its block", name, key.Sequence)
			}
		}
	})
}

func FuzzParseTable(f *testing.F) {
	stub := newStub(&store.Record{Stream: "shop", Sequence: exampleID.listKeys()[0].Sequence}, location{Size: 5})
	table := appendTable(nil, []*store.Record{{Stream: "shop/timeline", Sequence: 7 << 32}, stub})
	if records, err := parseTable(exampleID, table); len(records) != 2 {
		f.Fatalf("got %d records and %v, expected 2", len(records), err)
	}
	f.Add(table[:len(table)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		records, _ := parseTable(exampleID, binary.BigEndian.AppendUint32(body, store.ComputeChecksum(body)))
		for _, record := range records {
			if isSegment(record.Stream, record.Sequence) && record.Key() != stub.Key() {
				t.Fatalf("the table has segment %x of %q, which its name does not", record.Sequence, record.Stream)
			}
			parseLocation(record)
		}
	})
}
