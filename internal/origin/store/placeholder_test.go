package store_test

import (
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// Release 547cd82 skips a frame with a wrong checksum, and takes an entry beyond its log file for damaged.
func TestPlaceholderIsNoRecordToThePreviousRelease(t *testing.T) {
	disk, lost := storetest.NewDisk(), makeRecord("shop", 1<<32)
	s := openStepper(t, disk, store.Options{FileRecords: 1})
	testutil.RequireNoError(t, s.AppendPlaceholder(store.NewLostPlaceholder(lost.Key(), 0), func(error) {}))
	testutil.RequireNoError(t, commitRecords(s))
	var checksum, offset uint32
	disk.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log") {
			checksum = binary.BigEndian.Uint32(data[40:])
		} else if strings.HasSuffix(name, ".index") {
			offset = binary.BigEndian.Uint32(data[44:])
		}
		return removeIndexFiles(name, data)
	})
	if checksum == 0 || offset < store.BlockSize {
		t.Errorf("the frame has checksum %d, and its entry offset %d", checksum, offset)
	}
	if err := readBack(t, openStepper(t, disk, store.Options{}).Store, lost); err != store.ErrDamaged {
		t.Errorf("after a scan, the lost record gives %v", err)
	}
}

func TestOfTwoUnverifiedCopiesThatOfTheLaterStartIsReplaced(t *testing.T) {
	first, other := makeRecord("shop", 1<<32), makeRecord("shop", 1<<32)
	other.Parts[0][0]++
	earlier, later := openStepper(t, storetest.NewDisk(), store.Options{}), openStepper(t, storetest.NewDisk(), store.Options{})
	testutil.RequireNoError(t, commitRecords(earlier, first))
	time.Sleep(time.Millisecond)
	testutil.RequireNoError(t, commitRecords(later, other))
	copyRecord := func(source, target *store.Stepper) error {
		entries, _ := source.List(first.Key().Range(), 1)
		record, err := source.Read(entries[0])
		testutil.RequireNoError(t, err)
		record.IsPeerCopy = true
		return commitRecords(target, record)
	}
	if err := copyRecord(later, earlier); err == nil {
		t.Fatal("the later store's copy replaces the earlier one's")
	}
	testutil.RequireNoError(t, copyRecord(earlier, later))
	requireRecords(t, later.Store, []*store.Record{first})
}

func TestLowerGoneLimitKeepsOneThatIsBeingWritten(t *testing.T) {
	disk, key := storetest.NewDisk(), makeRecord("shop", 1<<32).Key()
	s := openStore(t, disk, store.Options{})
	isSyncing, mayContinue, results := make(chan struct{}), make(chan struct{}), make(chan error, 3)
	disk.SetHook(func(operation, name string) error {
		if operation == "sync" && strings.HasSuffix(name, ".log") {
			disk.SetHook(nil)
			close(isSyncing)
			<-mayContinue
		}
		return nil
	})
	appendLimit := func(limit uint64) {
		placeholder := store.NewExpiredPlaceholder(store.Range{Stream: key.Stream, Last: limit})
		testutil.RequireNoError(t, s.AppendPlaceholder(placeholder, func(err error) { results <- err }))
	}
	appendLimit(key.Sequence + 9)
	<-isSyncing
	appendLimit(key.Sequence + 5)
	s.SetDeletions(store.Deletions{store.HashStream("deleted"): 1})
	appendRecord(s, makeRecord("deleted", 1<<32)) // is refused once the batcher has taken the second limit
	close(mayContinue)
	testutil.RequireNoError(t, errors.Join(<-results, <-results))
	if limit, err := s.FindGoneLimit(key); limit != key.Sequence+9 {
		t.Errorf("the limit is %d, expected %d; error %v", limit, key.Sequence+9, err)
	}
}
