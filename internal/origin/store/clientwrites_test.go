package store_test

import (
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestOnlyClientWritesUpToThePeerLimitNeedComparison(t *testing.T) {
	records, disk := makeRecords(1, 5), storetest.NewDisk()
	for _, record := range records[2:] {
		record.IsFromClient = true
	}
	s := openStore(t, disk, store.Options{})
	appendRecords(t, s, []*store.Record{records[0], records[1], records[3]})
	s.SetPeerLimit(records[3].Key())
	appendRecords(t, s, []*store.Record{records[4], records[2]})
	requireComparisons := func(s *store.Store, expected ...bool) {
		t.Helper()
		var actual []bool
		for _, record := range records {
			entries, err := s.List(record.Key().Range(), 1)
			testutil.RequireNoError(t, err)
			actual = append(actual, s.NeedsComparison(entries[0]))
		}
		if streams := s.ListStreamsWithoutPeerLimit(); !slices.Equal(actual, expected) || len(streams) > 0 {
			t.Errorf("NeedsComparison is %v, expected %v; %d streams have no limit", actual, expected, len(streams))
		}
	}
	requireComparisons(s, false, false, true, true, false)
	disk = disk.CopyAfterPowerLoss(nil)
	s = openStore(t, disk, store.Options{})
	requireComparisons(s, false, false, true, true, false)
	testutil.RequireNoError(t, s.MarkVerified())
	requireComparisons(s, false, false, false, false, false)
	if count := countFiles(disk, ".client-writes"); count != 0 {
		t.Errorf("a verified store has %d client write files", count)
	}
}
