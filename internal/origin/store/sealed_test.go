package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
)

func TestFullDiskFreesOnlyArchivedFiles(t *testing.T) {
	disk, records := storetest.NewDisk(), makeRecords(1, 40)
	const lastArchivedFile = 3
	s := openStepper(t, disk, store.Options{
		RetainFor: time.Hour, FileRecords: 1, ReserveBytes: 1,
		GetLastArchivedFile: func() uint32 { return lastArchivedFile },
	})
	for _, record := range records[:len(records)-1] {
		if err := commitRecords(s, record); err != nil {
			t.Fatal(err)
		}
	}
	requireRecords(t, s.Store, records[:len(records)-1])

	freeBytes, totalBytes, _ := disk.GetSpace()
	usedBytes := totalBytes - freeBytes
	disk.SetCapacity(usedBytes + usedBytes/16)
	if err := commitRecords(s, records[len(records)-1]); err != nil {
		t.Fatal(err)
	}
	for _, record := range records[:lastArchivedFile] {
		if err := readBack(t, s.Store, record); !errors.Is(err, store.ErrExpired) {
			t.Errorf("the read of archived record %s gave %v, expected store.ErrExpired", record.Header, err)
		}
	}
	requireRecords(t, s.Store, records[lastArchivedFile:])
}
