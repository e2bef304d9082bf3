package store

import (
	"bytes"
	"log/slog"
	"math"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestUncachedReadGivesRecordsAtAnyAlignment(t *testing.T) {
	disk, err := OpenDirectory(t.TempDir())
	testutil.RequireNoError(t, err)
	defer disk.Close()
	opened, err := Open(disk, Options{}, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	defer opened.Close()
	var records []*Record
	for index, size := range []int{1, BlockSize - 80, BlockSize, 3*BlockSize + 1, 1 << 20} {
		part := bytes.Repeat([]byte{byte(index + 1)}, size)
		records = append(records, &Record{Stream: "shop", Sequence: 1<<32 + uint64(index), Parts: [][]byte{part}})
	}
	for _, err := range opened.rewriteRecords(records) {
		testutil.RequireNoError(t, err)
	}
	entries, err := opened.List(Range{Stream: HashStream("shop"), Last: math.MaxUint64}, len(records))
	testutil.RequireNoError(t, err)
	for index, record := range records {
		indexed, data := entries[index].indexed, make([]byte, entries[index].Size)
		isRead := opened.readUncached(opened.files.find(indexed.file), indexed, data)
		if !isRead || !bytes.Equal(data, AppendRecord(nil, record)) {
			t.Errorf("record %d at offset %d was not read whole; isRead is %v", index, indexed.offset, isRead)
		}
	}
}
