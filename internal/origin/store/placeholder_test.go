package store_test

import (
	"encoding/binary"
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
	testutil.RequireNoError(t, s.AppendPlaceholder(store.NewLostPlaceholder(lost.Key()), func(error) {}))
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
