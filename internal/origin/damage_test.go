package origin_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
)

// writeLogFile adds one log file with records to disk.
func writeLogFile(t *testing.T, disk *storetest.Disk, records ...*store.Record) *storetest.Disk {
	opened, err := store.Open(disk, store.Options{}, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	for _, record := range records {
		requireNoError(t, opened.Append(record, func(error) {}))
	}
	requireNoError(t, opened.Close())
	return disk
}

func TestListingToleratesStoredCaptureTimeBeyondTheLimit(t *testing.T) {
	set := makeSet("shop", 1, 0)
	for index := range set {
		set[index].CaptureTime = time.UnixMicro(639_000_000_000_000_000)
	}
	hall := newShard(t).startHall("a", writeLogFile(t, storetest.NewDisk(), history.EncodeSegment("shop", set)))
	listing, err := hall.dialHistory().ListBroadcasts(t.Context(), "shop", 0)
	if err != nil || len(listing.Broadcasts) != 1 || !listing.Broadcasts[0].StartTime.IsZero() {
		t.Fatalf("the listing is %+v with error %v, expected one broadcast without a start time", listing, err)
	}
}
