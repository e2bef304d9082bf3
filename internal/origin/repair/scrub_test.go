package repair

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
)

func TestScrubReportsDamageThatNobodyReads(t *testing.T) {
	disk, damage := storetest.NewDisk(), NewDamageQueue()
	local, err := store.Open(disk, store.Options{OnDamage: damage.Add}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	results := make(chan error, 1)
	for sequence := range uint64(5) {
		record := &store.Record{Stream: "shop", Sequence: sequence, Header: fmt.Append(nil, "payload ", sequence)}
		if err := local.Append(record, func(err error) { results <- err }); err != nil || <-results != nil {
			t.Fatalf("append %d failed", sequence)
		}
	}
	disk.ModifyFiles(func(_ string, data []byte) []byte {
		return bytes.Replace(data, []byte("payload 3"), []byte("PAYLOAD 3"), 1)
	})
	recordCount, damagedCount, err := scrubRecords(t.Context(), local, history.NewPacer(), 1e9)
	if err != nil || recordCount != 5 || damagedCount != 1 || len(damage.keys) != 1 || (<-damage.keys).Sequence != 3 {
		t.Fatalf("read %d records, %d damaged, error %v", recordCount, damagedCount, err)
	}
}
