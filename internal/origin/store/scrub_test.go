package store_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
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

// restrictedDisk cannot open the log files whose names start with deniedPrefix, once that is set.
type restrictedDisk struct {
	store.FileSystem
	deniedPrefix string
}

func (d *restrictedDisk) OpenFile(name string) (store.File, error) {
	if d.deniedPrefix != "" && strings.HasPrefix(name, d.deniedPrefix) && strings.HasSuffix(name, ".log") {
		return nil, fs.ErrPermission
	}
	return d.FileSystem.OpenFile(name)
}

func TestScrubContinuesPastAnUnreadableFile(t *testing.T) {
	records := makeRecords(1, 40)
	disk := createFilledDisk(t, smallFiles, records[:20])
	s := openStore(t, disk, smallFiles)
	appendRecords(t, s, records[20:])
	s.Close()
	openStepper(t, disk, smallFiles) // writes the missing indexes
	modifyFirstLogFile(disk, func(data []byte) []byte {
		data[bytes.Index(data, records[0].Header)]++
		return data
	})
	restricted := &restrictedDisk{FileSystem: disk}
	stepper := openStepper(t, restricted, smallFiles)
	restricted.deniedPrefix = "0000000002-"
	if result, err := stepper.Scrub(func(int) error { return nil }); result.DamagedCount != 1 || !errors.Is(err, fs.ErrPermission) {
		t.Errorf("got %+v and error %v, expected the damage in the first file and the error of the second", result, err)
	}
}
