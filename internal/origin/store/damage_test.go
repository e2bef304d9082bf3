package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
)

func createFilledDisk(t testing.TB, options store.Options, records []*store.Record) *storetest.Disk {
	disk := storetest.NewDisk()
	s := openStore(t, disk, options)
	appendRecords(t, s, records)
	s.Close()
	return disk
}

func removeIndexFiles(name string, data []byte) []byte {
	if strings.HasSuffix(name, ".index") {
		return nil
	}
	return data
}

func TestCorruptRecordIsReportedAndCanBeReplaced(t *testing.T) {
	disk, records := storetest.NewDisk(), makeRecords(2, 20)
	var reported []store.Key
	options := smallFiles
	options.OnDamage = func(key store.Key) { reported = append(reported, key) }
	s := openStore(t, disk, options)
	appendRecords(t, s, records)
	corrupt := records[5]
	disk.ModifyFiles(func(_ string, data []byte) []byte {
		if offset := bytes.Index(data, corrupt.Header); offset >= 0 {
			data[offset]++
		}
		return data
	})
	if err := readBack(t, s, corrupt); err != store.ErrDamaged || len(reported) != 1 || reported[0] != corrupt.Key() {
		t.Fatalf("got %v with reports %v", err, reported)
	}
	if inventory := collectInventory(t, s); inventory[corrupt.Key()] || len(inventory) != 19 {
		t.Fatalf("the inventory has %d keys, or the corrupt one", len(inventory))
	}
	different := makeRecord(corrupt.Stream, corrupt.Sequence)
	different.Parts[0][0]++
	if err := appendRecord(s, different); err != store.ErrConflict {
		t.Fatalf("replacing with different bytes returned %v", err)
	}
	appendRecords(t, s, append([]*store.Record{corrupt}, makeRecords(2, 100)...))
	requireRecords(t, s, records)
	s.Close()
	requireRecords(t, openStore(t, disk, smallFiles), records)
}

func TestScanLosesOnlyTheRecordWithAFlippedBit(t *testing.T) {
	records := makeRecords(2, 5)
	original := createFilledDisk(t, store.Options{}, records)
	original.ModifyFiles(removeIndexFiles)
	for _, position := range []int{0, 1, 4} { // each record has its own commit
		for offset := range 120 {
			disk := original.CopyAfterPowerLoss(nil)
			disk.ModifyFiles(func(name string, data []byte) []byte {
				if strings.HasSuffix(name, ".log") {
					data[bytes.Index(data, store.AppendRecord(nil, records[position]))-48+offset] ^= 0x10
				}
				return removeIndexFiles(name, data)
			})
			s := openStore(t, disk, smallFiles)
			intact := records
			if offset >= 48 { // in the record. A header is rebuilt
				intact = slices.Delete(slices.Clone(records), position, position+1)
				if isListed, err := collectInventory(t, s)[records[position].Key()], readBack(t, s, records[position]); isListed || err != store.ErrDamaged {
					t.Fatalf("record %d, offset %d: got %v, expected ErrDamaged; in the inventory: %t", position, offset, err, isListed)
				}
			}
			requireRecords(t, s, intact)
			s.Close()
		}
	}
}

func TestLostSectorOfAnUnindexedFileIsDamage(t *testing.T) {
	records, original := makeRecords(1, 3), storetest.NewDisk()
	appendRecords(t, openStore(t, original, store.Options{}), records)
	original.ModifyFiles(func(_ string, data []byte) []byte { return data }) // the page cache outlives a process
	for _, zeroedSize := range []int{48, 512} {
		for position, lost := range records {
			disk := original.CopyAfterPowerLoss(nil)
			disk.ModifyFiles(func(name string, data []byte) []byte {
				if strings.HasSuffix(name, ".log") {
					clear(data[bytes.Index(data, store.AppendRecord(nil, lost))-48:][:min(zeroedSize, 48+lost.Size())])
				}
				return data
			})
			s := openStore(t, disk, store.Options{})
			if err := readBack(t, s, lost); zeroedSize == 48 && err != nil || zeroedSize > 48 && err != store.ErrDamaged {
				t.Errorf("record %d with %d zeroed bytes gives %v", position, zeroedSize, err)
			}
			s.Close()
		}
	}
}

func TestTruncationOfAnUnindexedFileIsDamage(t *testing.T) {
	records, disk := makeRecords(1, 3), storetest.NewDisk()
	appendRecords(t, openStore(t, disk, store.Options{}), records)
	disk.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log") {
			return data[:bytes.Index(data, store.AppendRecord(nil, records[2]))-48]
		}
		return data
	})
	s := openStore(t, disk.CopyAfterPowerLoss(nil), store.Options{})
	if err := readBack(t, s, records[2]); err != store.ErrDamaged {
		t.Errorf("the truncated record gives %v, expected ErrDamaged", err)
	}
	requireRecords(t, s, records[:2])
}

func TestDeletionOfAnUnindexedFileIsDamage(t *testing.T) {
	records, disk := makeRecords(1, 4), storetest.NewDisk()
	first := openStepper(t, disk, store.Options{})
	err := first.AppendPlaceholder(store.NewLostPlaceholder(records[2].Key(), 0), func(error) {})
	if err = errors.Join(err, commitRecords(first, records[:2]...)); err != nil {
		t.Fatal(err)
	}
	disk.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log") {
			return nil
		}
		return data
	})
	for start := range 2 {
		disk = disk.CopyAfterPowerLoss(nil)
		s := openStore(t, disk, store.Options{})
		for _, record := range records[:3] {
			if err := readBack(t, s, record); err != store.ErrDamaged {
				t.Errorf("after start %d, record %s gives %v, expected ErrDamaged", start, record.Header, err)
			}
		}
		appendRecords(t, s, records[3:])
		requireRecords(t, s, records[3:])
		s.Close()
	}
}

func TestEntryFileSurvivesAPowerLoss(t *testing.T) {
	records, disk := makeRecords(1, 1), storetest.NewDisk()
	appendRecords(t, openStore(t, disk, store.Options{}), records)
	disk = disk.CopyAfterPowerLoss(nil)
	disk.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log") {
			clear(data)
		}
		return data
	})
	if err := readBack(t, openStore(t, disk, store.Options{}), records[0]); err != store.ErrDamaged {
		t.Errorf("the record of the lost block gives %v, expected ErrDamaged", err)
	}
}

func TestIndexReplacesTheEntryFile(t *testing.T) {
	disk := storetest.NewDisk()
	s := openStepper(t, disk, store.Options{FileRecords: 2})
	for position, record := range makeRecords(1, 2) {
		if err := commitRecords(s, record); err != nil || countFiles(disk, ".entries") != 1-position {
			t.Errorf("after record %d there are %d entry files; error %v", position, countFiles(disk, ".entries"), err)
		}
	}
}

func TestScanIgnoresFrameInsidePayload(t *testing.T) {
	embedded, container := makeRecord("embedded", 7), makeRecord("container", 1)
	createFilledDisk(t, smallFiles, []*store.Record{embedded}).ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log") {
			container.Parts[0] = data
		}
		return data
	})
	for _, zeroedSize := range []int{8, 48, 69} {
		disk := createFilledDisk(t, smallFiles, []*store.Record{container})
		disk.ModifyFiles(func(name string, data []byte) []byte {
			clear(data[:min(zeroedSize, len(data))])
			return removeIndexFiles(name, data)
		})
		inventory := collectInventory(t, openStore(t, disk, smallFiles))
		if zeroedSize == 8 { // its header is rebuilt
			delete(inventory, container.Key())
		}
		if len(inventory) != 0 {
			t.Fatalf("with %d zeroed bytes, the scan found %d records", zeroedSize, len(inventory))
		}
	}
}

// A copy of a running store can miss any file and hold any prefix of the others.
func TestPartialCopyListsOnlyReadableRecords(t *testing.T) {
	records := makeRecords(3, 90)
	original := createFilledDisk(t, smallFiles, records)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			random, disk := rand.New(rand.NewPCG(seed, 2)), original.CopyAfterPowerLoss(nil)
			disk.ModifyFiles(func(_ string, data []byte) []byte {
				return [][]byte{nil, data[:random.IntN(len(data)+1)], data, data, data}[random.IntN(5)]
			})
			s := openStore(t, disk, smallFiles)
			inventory := collectInventory(t, s)
			for _, record := range records {
				if err := readBack(t, s, record); (err == nil) != inventory[record.Key()] || err == store.ErrExpired {
					t.Fatalf("record %s: in inventory %v, read gives %v", record.Header, inventory[record.Key()], err)
				}
			}
			appendRecords(t, s, records)
			s.Close()
			requireRecords(t, openStore(t, disk, smallFiles), records)
		})
	}
}

func TestCorruptIndexFailsStoreAndIsRebuilt(t *testing.T) {
	disk, records := storetest.NewDisk(), makeRecords(2, 4)
	s := openStore(t, disk, smallFiles)
	appendRecords(t, s, records)
	waitUntil(t, "the index is written", func() bool { return countFiles(disk, ".index") == 1 })
	s.Close()
	disk.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".index") {
			data[20]++
		}
		return data
	})
	s = openStore(t, disk, smallFiles)
	if err := readBack(t, s, records[0]); err == nil || err == errAbsent || s.Close() == nil {
		t.Fatalf("a lookup in a corrupt index gave %v and store error %v", err, s.Err())
	}
	requireRecords(t, openStore(t, disk, smallFiles), records)
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	disk := storetest.NewDisk()
	disk.CreateFile("0000000001-00000000.v2.log", false)
	if _, err := store.Open(disk, smallFiles, discardLogger); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Fatalf("got %v", err)
	}
}

func TestFullDiskRefusesSegmentsUntilSpaceReturns(t *testing.T) {
	disk, records := storetest.NewDisk(), makeRecords(2, 12)
	options := smallFiles
	options.ReserveBytes = 1 << 20
	s := openStore(t, disk, options)
	appendRecords(t, s, records[:6])
	disk.SetCapacity(1 << 20)
	waitUntil(t, "space is low", s.IsSpaceLow)
	if err := appendRecord(s, records[6]); err != store.ErrFull {
		t.Fatalf("a segment in the reserve returned %v", err)
	}
	appendRecords(t, s, []*store.Record{records[0], makeRecord("stream0", math.MaxUint32)})
	disk.SetCapacity(1 << 30)
	waitUntil(t, "space is available", func() bool { return !s.IsSpaceLow() })
	appendRecords(t, s, records[6:])
	requireRecords(t, s, records)
}

func TestPartialWriteOnFullDiskIsNotFatal(t *testing.T) {
	disk, records := storetest.NewDisk(), makeRecords(1, 3)
	s := openStore(t, disk, store.Options{ReserveBytes: 1})
	appendRecords(t, s, records[:1])
	disk.SetCapacity(2*store.BlockSize - 1)
	if err := appendRecord(s, makeRecord("refused", 1)); err != store.ErrFull {
		t.Fatalf("got %v", err)
	}
	disk.SetCapacity(1 << 30)
	appendRecords(t, s, records[1:])
	s = openStore(t, disk.CopyAfterPowerLoss(nil), smallFiles)
	requireRecords(t, s, records)
	if count := len(collectInventory(t, s)); count != 3 {
		t.Fatalf("the inventory has %d records, expected 3", count)
	}
}

// FuzzRecovery overwrites part of one file. Recovery may lose records but never returns other bytes.
func FuzzRecovery(f *testing.F) {
	records := makeRecords(2, 10)
	original := createFilledDisk(f, smallFiles, records)
	f.Add(uint8(0), uint16(3), []byte("VKR1"))
	f.Add(uint8(1), uint16(4096), bytes.Repeat([]byte{0xff}, 60))
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, patch []byte) {
		disk, currentIndex := original.CopyAfterPowerLoss(nil), uint8(0)
		disk.ModifyFiles(func(_ string, data []byte) []byte {
			if currentIndex++; currentIndex == fileIndex%6+1 {
				copy(data[int(offset)%(len(data)+1):], patch)
			}
			return data
		})
		s := openStore(t, disk, smallFiles)
		for _, record := range records {
			readBack(t, s, record)
		}
	})
}
