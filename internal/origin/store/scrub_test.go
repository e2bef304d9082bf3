package store_test

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestScrubContinuesAfterARestart(t *testing.T) {
	records := makeRecords(1, 40)
	disk := createFilledDisk(t, smallFiles, records)
	openStepper(t, disk, smallFiles) // writes the index of the first file
	modifyFirstLogFile(disk, func(data []byte) []byte {
		data[bytes.Index(data, records[0].Header)]++
		return data
	})
	for range 10 {
		readCount := 0
		result, _ := openStepper(t, disk, smallFiles).Scrub(func(int) error {
			if readCount++; readCount > 20 {
				return context.Canceled
			}
			return nil
		})
		if result.DamagedCount == 1 {
			return
		}
	}
	t.Error("10 processes with 20 reads each have not reached the oldest of 40 records")
}

func TestScrubFindsOrphansWithoutAMarker(t *testing.T) {
	deleted := makeRecords(1, 1)
	disk := createFilledDisk(t, store.Options{FileRecords: 1}, append(deleted, makeRecord("other", 1<<32)))
	disk.ModifyFiles(removeIndexFiles)
	modifyFirstLogFile(disk, func(data []byte) []byte { return data[:bytes.Index(data, deleted[0].Parts[2])] })
	openStepper(t, disk, smallFiles)
	disk.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".orphans") {
			return nil
		}
		return data
	})
	s := openStepper(t, disk, smallFiles)
	_, err := s.Scrub(func(int) error { return nil })
	testutil.RequireNoError(t, err)
	s.SetDeletions(firstEpochDeletion)
	if err := s.Erase(t.Context(), skipPacing); err != nil || countCopies(readLog(disk), deleted) > 0 {
		t.Errorf("the truncated record is on the disk, with error %v", err)
	}
}
