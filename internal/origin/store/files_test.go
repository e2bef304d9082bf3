package store_test

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// copyFiles copies the files of source whose names end in suffix over those of target.
func copyFiles(t *testing.T, source, target *storetest.Disk, suffix string) {
	source.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, suffix) {
			file, err := target.CreateFile(name, false)
			testutil.RequireNoError(t, err)
			_, err = file.WriteAt(data, 0)
			testutil.RequireNoError(t, err)
		}
		return data
	})
}

// modifyFirstLogFile applies modify to log file 1. A nil result deletes the file.
func modifyFirstLogFile(disk *storetest.Disk, modify func(data []byte) []byte) {
	disk.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasPrefix(name, "0000000001-") && strings.HasSuffix(name, ".log") {
			return modify(data)
		}
		return data
	})
}

func TestFilesOfTwoStoresAreRefused(t *testing.T) {
	for _, suffix := range []string{".log", ".identity"} {
		disk := createFilledDisk(t, smallFiles, makeRecords(1, 6))
		copyFiles(t, createFilledDisk(t, smallFiles, makeRecords(2, 6)), disk, suffix)
		if _, err := store.OpenStepper(disk, smallFiles, discardLogger); err == nil || !strings.Contains(err.Error(), "two disks") {
			t.Errorf("with another store's %s files, the error is %v", suffix, err)
		}
	}
}

func TestRetentionKeepsMetadataAsLongAsItsSegments(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		disk := storetest.NewDisk()
		description := makeRecord("stream0", 1<<32|math.MaxUint32)
		s := openStepper(t, disk, store.Options{FileRecords: 1})
		for _, record := range append([]*store.Record{description}, makeRecords(1, 5)...) {
			testutil.RequireNoError(t, commitRecords(s, record))
		}
		s = openStepper(t, disk, store.Options{FileRecords: 1, RetainBytes: 6 * store.BlockSize})
		disk.SetHook(func(operation, name string) error {
			if isDiskFull && operation == "create" && strings.HasSuffix(name, ".log") && countFiles(disk, ".log") > 6 {
				isDiskFull = false
				return syscall.ENOSPC
			}
			return nil
		})
		for index := range uint64(20) {
			testutil.RequireNoError(t, commitRecords(s, makeRecord("other", 1<<32|index)))
			if index > 0 && readBack(t, s.Store, makeRecord("stream0", 1<<32|4)) == nil {
				requireRecords(t, s.Store, []*store.Record{description})
			}
		}
		if err := readBack(t, s.Store, description); err != store.ErrExpired {
			t.Errorf("after its segments have expired, the description gives %v", err)
		}
	}
}

func TestRetentionToleratesMissingFiles(t *testing.T) {
	disk := storetest.NewDisk()
	s := openStepper(t, disk, store.Options{FileRecords: 1, RetainBytes: 2 * store.BlockSize})
	for _, record := range makeRecords(1, 12) {
		testutil.RequireNoError(t, errors.Join(commitRecords(s, record), s.Err()))
		disk.ModifyFiles(func(name string, data []byte) []byte {
			if strings.HasSuffix(name, ".index") {
				return data
			}
			return nil
		})
	}
}

// badBlockDisk fails every read of the second block of a log file.
type badBlockDisk struct{ store.FileSystem }

type badBlockFile struct{ store.File }

func (d badBlockDisk) OpenFile(name string) (store.File, error) {
	file, err := d.FileSystem.OpenFile(name)
	if strings.HasSuffix(name, ".log") {
		file = badBlockFile{file}
	}
	return file, err
}

func (f badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < 2*store.BlockSize && offset+int64(len(buffer)) > store.BlockSize {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestScanSkipsAnUnreadableBlock(t *testing.T) {
	records := makeRecords(1, 3)
	disk := createFilledDisk(t, smallFiles, records)
	disk.ModifyFiles(removeIndexFiles)
	s := openStore(t, badBlockDisk{disk}, smallFiles)
	appendRecords(t, s, records[1:2])
	requireRecords(t, s, records)
}

func TestQuotaErrorExhaustsSpaceUntilWritesSucceed(t *testing.T) {
	disk := storetest.NewDisk()
	s := openStore(t, disk, smallFiles)
	var hasQuota atomic.Bool
	disk.SetHook(func(operation, _ string) error {
		if operation == "write" && !hasQuota.Load() {
			return syscall.EDQUOT
		}
		return nil
	})
	if err := appendRecord(s, makeRecord("shop", 1<<32)); err != store.ErrFull || !s.IsSpaceExhausted() || !s.GetActivity().IsSpaceLow {
		t.Fatalf("the append gives %v, and IsSpaceExhausted %t", err, s.IsSpaceExhausted())
	}
	hasQuota.Store(true)
	waitUntil(t, "space is available without an append", func() bool { return !s.IsSpaceLow() })
}

func TestErasureCoversDamagedFrames(t *testing.T) {
	deleted, kept := makeRecords(1, 2), makeRecord("kept", 1<<32)
	zeroHeader := func(record *store.Record, size int) func([]byte) []byte {
		return func(data []byte) []byte {
			clear(data[bytes.Index(data, store.AppendKey([]byte("VKR1"), record.Key())):][:size])
			return data
		}
	}
	for name, test := range map[string]struct {
		damage                  func([]byte) []byte
		isRepaired, isRescanned bool
	}{
		"zeros in place of the mark":   {damage: zeroHeader(deleted[1], 64)},
		"header of a readable record":  {damage: zeroHeader(kept, 8)},
		"replaced without a header":    {damage: zeroHeader(deleted[1], 64), isRepaired: true},
		"skipped by the scan":          {damage: func(data []byte) []byte { return zeroHeader(deleted[0], 64)(zeroHeader(deleted[1], 64)(data)) }, isRescanned: true},
		"replaced in a truncated file": {damage: func(data []byte) []byte { return data[:bytes.Index(data, deleted[0].Parts[2])] }, isRepaired: true},
	} {
		t.Run(name, func(t *testing.T) {
			disk, options := storetest.NewDisk(), store.Options{FileRecords: 1}
			testutil.RequireNoError(t, commitRecords(openStepper(t, disk, options), kept, deleted[0], deleted[1]))
			if modifyFirstLogFile(disk, test.damage); test.isRescanned {
				disk.ModifyFiles(removeIndexFiles)
			}
			s := openStepper(t, disk, options)
			for index := range uint64(30) { // enough for a merge to drop the replaced entries
				testutil.RequireNoError(t, commitRecords(s, makeRecord("other", 1<<32|index)))
				if index == 3 && test.isRepaired {
					readBack(t, s.Store, deleted[1])
					testutil.RequireNoError(t, commitRecords(s, deleted...))
				}
			}
			s = openStepper(t, disk, options)
			s.SetDeletions(firstEpochDeletion)
			testutil.RequireNoError(t, s.Erase(t.Context(), skipPacing))
			if count := countCopies(readLog(disk), deleted); count > 0 {
				t.Errorf("%d deleted records are on the disk", count)
			}
			requireRecords(t, s.Store, []*store.Record{kept})
		})
	}
}
