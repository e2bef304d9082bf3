package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
)

func TestRecordsSurviveReopenOnRealDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "missing", "parent")
	directory, err := store.OpenDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	if _, err := store.OpenDirectory(path); err == nil {
		t.Fatal("a second OpenDirectory of a locked directory succeeded")
	}
	records := makeRecords(3, 30)
	records[29].Parts[2] = bytes.Repeat([]byte{7}, 3<<20)
	s := openStore(t, directory, smallFiles)
	appendRecords(t, s, records)
	requireRecords(t, s, records)
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	requireRecords(t, openStore(t, directory, smallFiles), records)
}

// TestStoreMatchesModel compares every query with a map, across random appends, repeats, conflicts
// and restarts.
func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			options := store.Options{FileRecords: 1 + random.IntN(60), CommitInterval: time.Microsecond}
			disk := storetest.NewDisk()
			s := openStore(t, disk, options)
			model := map[store.Key]*store.Record{}
			drawRecord := func() *store.Record {
				index := []uint64{random.Uint64N(80), random.Uint64N(80), random.Uint64N(80), math.MaxUint32}[random.IntN(4)]
				return makeRecord(fmt.Sprint("stream", random.IntN(4)), random.Uint64N(3)<<32|index)
			}
			for range 60 {
				var completions sync.WaitGroup
				for range random.IntN(30) {
					record := drawRecord()
					var expectedError error
					if model[record.Key()] != nil && random.IntN(2) == 0 {
						record.Parts[1][0]++
						expectedError = store.ErrConflict
					} else {
						model[record.Key()] = record
					}
					completions.Add(1)
					if err := s.Append(record, func(err error) {
						defer completions.Done()
						if err != expectedError {
							t.Errorf("append %s: got %v, expected %v", record.Header, err, expectedError)
						}
					}); err != nil {
						t.Fatal(err)
					}
				}
				completions.Wait()
				if random.IntN(8) == 0 {
					disk = disk.CopyAfterPowerLoss(random)
					s.Close()
					s = openStore(t, disk, options)
				}
				first := drawRecord().Key()
				compareQueries(t, s, model, store.Range{Stream: first.Stream, First: first.Sequence, Last: drawRecord().Sequence}, 1+random.IntN(150))
			}
			requireRecords(t, s, slices.Collect(maps.Values(model)))
			if inventory := collectInventory(t, s); !maps.EqualFunc(inventory, model, func(bool, *store.Record) bool { return true }) {
				t.Fatalf("inventory has %d keys, which differ from the %d appended", len(inventory), len(model))
			}
		})
	}
}

func compareQueries(t *testing.T, s *store.Store, model map[store.Key]*store.Record, keys store.Range, limit int) {
	t.Helper()
	var expected, belowLast, actual []uint64
	for key := range model {
		if key.Stream == keys.Stream && key.Sequence <= keys.Last {
			if belowLast = append(belowLast, key.Sequence); key.Sequence >= keys.First {
				expected = append(expected, key.Sequence)
			}
		}
	}
	slices.Sort(expected)
	entries, err := s.List(keys, limit)
	for _, listed := range entries {
		actual = append(actual, listed.Key.Sequence)
	}
	if expected = expected[:min(limit, len(expected))]; err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("List(%x..%x, %d) = %x, %v; expected %x", keys.First, keys.Last, limit, actual, err, expected)
	}
	floor, found, err := s.FindFloor(store.Key{Stream: keys.Stream, Sequence: keys.Last})
	if err != nil || found != (len(belowLast) > 0) || (found && floor != slices.Max(belowLast)) {
		t.Fatalf("FindFloor(%x) = %x, %v, %v; candidates %x", keys.Last, floor, found, err, belowLast)
	}
}

func TestLargeRecordsAreCheckedWhileTheyAreCopied(t *testing.T) {
	s := openStore(t, storetest.NewDisk(), store.Options{})
	records := makeRecords(4, 24)
	var completions sync.WaitGroup
	for _, record := range records {
		record.Parts[1] = bytes.Repeat(record.Header, 10000)
		different := *record
		different.Header = bytes.ToUpper(record.Header)
		for i, expectedError := range []error{nil, store.ErrConflict, nil} {
			completions.Add(1)
			if err := s.Append([]*store.Record{record, &different, record}[i], func(err error) {
				defer completions.Done()
				if err != expectedError {
					t.Errorf("append %d of %s: got %v, expected %v", i, record.Header, err, expectedError)
				}
			}); err != nil {
				t.Fatal(err)
			}
		}
	}
	completions.Wait()
	requireRecords(t, s, records)
}

func TestRepeatIsNotWrittenAgain(t *testing.T) {
	s := openStore(t, storetest.NewDisk(), smallFiles)
	records := makeRecords(2, 20)
	appendRecords(t, s, records)
	sizeBefore := s.GetLogBytes()
	appendRecords(t, s, records)
	if size := s.GetLogBytes(); size != sizeBefore {
		t.Fatalf("the log grew from %d to %d bytes", sizeBefore, size)
	}
}

func TestStalledDiskBoundsQueueAndCommitsInGroups(t *testing.T) {
	disk := storetest.NewDisk()
	s := openStore(t, disk, store.Options{})
	resume := make(chan struct{})
	var syncCount, confirmedCount atomic.Int64
	disk.SetHook(func(operation, name string) error {
		if operation == "sync" && strings.HasSuffix(name, ".log") {
			syncCount.Add(1)
			<-resume
		}
		return nil
	})
	var acceptedCount int64
	var err error
	for ; err == nil && acceptedCount < 1e6; acceptedCount++ {
		err = s.Append(&store.Record{Stream: "a", Sequence: uint64(acceptedCount)}, func(err error) {
			if err == nil {
				confirmedCount.Add(1)
			}
		})
	}
	acceptedCount--
	if entries, _ := s.List(store.Range{Stream: store.HashStream("a"), Last: 1e6}, 1); err != store.ErrBusy || confirmedCount.Load() != 0 || len(entries) != 0 {
		t.Errorf("before the first sync: error %v (expected ErrBusy), %d confirmed, %d listed", err, confirmedCount.Load(), len(entries))
	}
	close(resume)
	s.Close()
	if confirmedCount.Load() != acceptedCount || syncCount.Load() > acceptedCount/10 {
		t.Fatalf("%d of %d appends confirmed with %d syncs", confirmedCount.Load(), acceptedCount, syncCount.Load())
	}
}

func TestOversizedRecordIsRefused(t *testing.T) {
	s := openStore(t, storetest.NewDisk(), smallFiles)
	err := appendRecord(s, &store.Record{Stream: "a", Parts: [][]byte{make([]byte, store.MaxRecordBytes)}})
	if err == nil || !strings.Contains(err.Error(), "too large") {
		t.Fatalf("got %v", err)
	}
	appendRecords(t, s, makeRecords(1, 1))
}

func TestIndexFileCountIsLogarithmic(t *testing.T) {
	disk := storetest.NewDisk()
	s := openStore(t, disk, smallFiles)
	records := makeRecords(7, 1200)
	appendRecords(t, s, records)
	waitUntil(t, "300 index files are merged", func() bool { return countFiles(disk, ".index") <= 16 })
	requireRecords(t, s, records)
}

func TestOpenScansOnlyUnindexedFiles(t *testing.T) {
	disk := storetest.NewDisk()
	s := openStore(t, disk, smallFiles)
	records := makeRecords(2, 9)
	appendRecords(t, s, records)
	waitUntil(t, "both sealed files are indexed", func() bool { return countFiles(disk, ".index") == 2 })

	s.Close()
	restarted := &openCounter{FileSystem: disk.CopyAfterPowerLoss(nil)}
	s = openStore(t, restarted, smallFiles)
	if count := restarted.logOpenCount.Load(); count > 1 {
		t.Fatalf("Open read %d of 3 log files", count)
	}
	requireRecords(t, s, records)
}

type openCounter struct {
	store.FileSystem
	logOpenCount atomic.Int32
}

func (c *openCounter) OpenFile(name string) (store.File, error) {
	if strings.HasSuffix(name, ".log") {
		c.logOpenCount.Add(1)
	}
	return c.FileSystem.OpenFile(name)
}

func TestRetentionExpiresOldestFilesAndKeepsTheirKeys(t *testing.T) {
	for name, options := range map[string]store.Options{"by size": {RetainBytes: 10 * store.BlockSize}, "by age": {RetainFor: time.Nanosecond}} {
		t.Run(name, func(t *testing.T) {
			options.FileRecords, options.CommitInterval = smallFiles.FileRecords, smallFiles.CommitInterval
			disk := storetest.NewDisk()
			s := openStore(t, disk, options)
			oldest, records := makeRecord("ended", 9<<32), makeRecords(2, 41)
			appendRecords(t, s, append([]*store.Record{oldest}, records...))
			waitUntil(t, "old files are deleted", func() bool { return countFiles(disk, ".log") <= 3 })
			requireRecords(t, s, records[40:])
			s.Close()
			s = openStore(t, disk, smallFiles)
			if err := readBack(t, s, oldest); !errors.Is(err, store.ErrExpired) || collectInventory(t, s)[oldest.Key()] {
				t.Fatalf("the oldest record gives %v, or is still in the inventory", err)
			}
			if highest, _, _ := s.FindFloor(store.Key{Stream: oldest.Key().Stream, Sequence: math.MaxUint64}); highest != oldest.Sequence {
				t.Fatalf("the highest sequence of the expired stream is %x", highest)
			}
		})
	}
}

func FuzzParseRecord(f *testing.F) {
	f.Add(store.AppendRecord(nil, makeRecord("a", 1)))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := store.ParseRecord(data); err == nil && (!bytes.Equal(store.AppendRecord(nil, record), data) || record.Size() != len(data)) {
			t.Fatalf("%x does not round-trip", data)
		}
	})
}
