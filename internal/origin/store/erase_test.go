package store_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
)

var firstEpochDeletion = store.Deletions{store.HashStream("stream0"): 1}

func skipPacing() error { return nil }

// makeDeletionRecords returns the segments that firstEpochDeletion covers, and other records, in interleaved order.
func makeDeletionRecords() (all, deleted, kept []*store.Record) {
	all = append(makeRecords(3, 18), makeRecord("stream0", 2<<32), makeRecord("stream0", 1<<32|store.FirstMetadataIndex))
	for index, record := range all {
		if index < 18 && record.Stream == "stream0" {
			deleted = append(deleted, record)
		} else {
			kept = append(kept, record)
		}
	}
	return all, deleted, kept
}

func countCopies(data []byte, records []*store.Record) (count int) {
	for _, record := range records {
		count += bytes.Count(data, record.Header)
	}
	return count
}

func readLog(disk *storetest.Disk) (log []byte) {
	disk.CopyAfterPowerLoss(nil).ModifyFiles(func(_ string, data []byte) []byte {
		log = append(log, data...)
		return data
	})
	return log
}

func TestErasureResumesAfterPowerLossAtEveryStep(t *testing.T) {
	all, deleted, kept := makeDeletionRecords()
	for failingStep, isInterrupted := int64(1), true; isInterrupted; failingStep++ {
		disk := storetest.NewDisk()
		s := openStore(t, disk, smallFiles)
		appendRecords(t, s, all)
		var step atomic.Int64
		disk.SetHook(func(operation, _ string) error {
			if operation == "zero" && step.Add(1) >= failingStep {
				return syscall.EIO
			}
			return nil
		})
		s.SetDeletions(firstEpochDeletion)
		if readError, appendError := readBack(t, s, deleted[0]), appendRecord(s, deleted[0]); !errors.Is(readError, store.ErrExpired) || !errors.Is(appendError, store.ErrExpired) {
			t.Fatalf("a deleted record is read with %v and appended with %v, expected ErrExpired", readError, appendError)
		}
		isInterrupted = s.Erase(t.Context(), skipPacing) != nil
		disk = disk.CopyAfterPowerLoss(nil)
		s.Close()
		s = openStore(t, disk, smallFiles)
		s.SetDeletions(firstEpochDeletion)
		if err := s.Erase(t.Context(), skipPacing); err != nil {
			t.Fatal(err)
		}
		if count := countCopies(readLog(disk), deleted); count > 0 {
			t.Fatalf("after a failure at step %d, %d deleted records are on the disk", failingStep, count)
		}
		requireRecords(t, s, kept)
		s.Close()
	}
}

func TestErasureCoversFramesThatTheIndexHasReplaced(t *testing.T) {
	disk, record := storetest.NewDisk(), makeRecord("stream0", 1<<32)
	s := openStore(t, disk, store.Options{FileRecords: 1})
	appendRecords(t, s, []*store.Record{record})
	disk.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log") {
			data[bytes.Index(data, record.Header)+len(record.Header)+4] ^= 1
		}
		return data
	})
	readBack(t, s, record) // marks it as damaged
	appendRecords(t, s, []*store.Record{record})
	before := bytes.Count(readLog(disk), record.Header)
	s.SetDeletions(firstEpochDeletion)
	err := s.Erase(t.Context(), skipPacing)
	if after := bytes.Count(readLog(disk), record.Header); before != 2 || after != 0 || err != nil {
		t.Errorf("the disk has %d copies before and %d after the erasure, with error %v; expected 2 and 0", before, after, err)
	}
}

func TestErasureInTheOpenFileOfADirectory(t *testing.T) {
	path := t.TempDir()
	disk, err := store.OpenDirectory(path)
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	all, deleted, kept := makeDeletionRecords()
	s := openStore(t, disk, store.Options{CommitInterval: 1})
	appendRecords(t, s, all[:len(all)-1])
	s.SetDeletions(firstEpochDeletion)
	if err := s.Erase(t.Context(), skipPacing); err != nil {
		t.Fatal(err)
	}
	appendRecords(t, s, all[len(all)-1:])
	s.Close()
	logPaths, _ := filepath.Glob(filepath.Join(path, "*.log"))
	if log, err := os.ReadFile(logPaths[0]); err != nil || countCopies(log, deleted) > 0 || countCopies(log, kept) != len(kept) {
		t.Errorf("the log has %d deleted and %d of %d other records, with error %v", countCopies(log, deleted), countCopies(log, kept), len(kept), err)
	}
	if s, err = store.Open(disk, store.Options{}, discardLogger); err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	requireRecords(t, s, kept)
}

// BenchmarkErase erases one of 100 streams from 1 GB of log, in records of one second at 4 Mbit/s. Use -benchtime 3x.
func BenchmarkErase(b *testing.B) {
	const streamCount, recordCount = 100, 2000
	disk, err := store.OpenDirectory(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer disk.Close()
	s, records, payload := openStore(b, disk, store.Options{CommitInterval: 1}), makeRecords(streamCount, recordCount), bytes.Repeat([]byte{1}, 500_000)
	for _, record := range records {
		record.Parts = [][]byte{payload}
	}
	appendRecords(b, s, records)
	for index := 0; b.Loop(); index++ {
		s.SetDeletions(store.Deletions{store.HashStream(records[index%streamCount].Stream): 1})
		if err := s.Erase(b.Context(), skipPacing); err != nil {
			b.Fatal(err)
		}
	}
}
