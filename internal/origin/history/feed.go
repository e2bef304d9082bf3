package history

import (
	"iter"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
)

// Feed tells one connection of the peer hall which records exist. It is not safe for concurrent use.
type Feed struct {
	changes       *ChangeLog
	changeCursor  uint64
	nextInventory func() (store.Range, error, bool)
	nextExpired   func() (store.Range, error, bool)
	// Close releases the snapshots of the index.
	Close func()
}

// NewFeed starts the changes at the present. The inventory's snapshot is taken later, so nothing falls between them.
func NewFeed(local *store.Store, changes *ChangeLog) *Feed {
	nextInventory, closeInventory := iter.Pull2(local.IterateRetained())
	nextExpired, closeExpired := iter.Pull2(local.IterateExpired())
	return &Feed{changes: changes, changeCursor: changes.getEnd(), nextInventory: nextInventory, nextExpired: nextExpired, Close: func() {
		closeInventory()
		closeExpired()
	}}
}

// ReadInventory returns the page for Client.GetInventory. It calls pace with the cost of each range, in bytes.
func (f *Feed) ReadInventory(pace func(size int) error) ([]store.Range, error) {
	return readRangePage(f.nextInventory, func(keys store.Range) error { return pace(entrySize * int(keys.Last-keys.First+1)) })
}

// ReadExpired is ReadInventory for Client.GetExpired.
func (f *Feed) ReadExpired(pace func(size int) error) ([]store.Range, error) {
	return readRangePage(f.nextExpired, func(store.Range) error { return pace(entrySize) })
}

func readRangePage(next func() (store.Range, error, bool), pace func(store.Range) error) (ranges []store.Range, err error) {
	for len(ranges) < MaxRangeCount {
		keys, err, isValid := next()
		if err != nil || !isValid {
			return ranges, err
		}
		if err := pace(keys); err != nil {
			return nil, err
		}
		ranges = append(ranges, keys)
	}
	return ranges, nil
}

// ReadChanges returns the page for Client.GetChanges.
func (f *Feed) ReadChanges(now time.Time) (ranges []store.Range, err error) {
	ranges, f.changeCursor, err = f.changes.readPage(f.changeCursor, now)
	return ranges, err
}
