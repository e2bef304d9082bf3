package store_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
)

func openStepper(t *testing.T, disk store.FileSystem, options store.Options) *store.Stepper {
	s, err := store.OpenStepper(disk, options, discardLogger)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s
}

func commitRecords(s *store.Stepper, records ...*store.Record) (result error) {
	for _, record := range records {
		result = errors.Join(result, s.Append(record, func(err error) { result = errors.Join(result, err) }))
	}
	if s.StartCommit() {
		s.FinishCommit()
	}
	return result
}

func sumIndexBytes(disk store.FileSystem) (size int64) {
	files, _ := disk.ListFiles()
	for _, file := range files {
		if strings.HasSuffix(file.Name, ".index") {
			size += file.Size
		}
	}
	return size
}

func TestIndexDoesNotGrowWithAge(t *testing.T) {
	const streamCount, fileCount, keptFileCount, epochLength = 50, 600, 20, 7
	makeSegment := func(stream, second int) *store.Record {
		sequence := uint64(1+second/epochLength)<<32 | uint64(second%epochLength)
		return &store.Record{Stream: fmt.Sprint("stream", stream), Sequence: sequence}
	}
	disk := storetest.NewDisk()
	options := store.Options{FileRecords: streamCount, RetainBytes: keptFileCount * store.BlockSize}
	s := openStepper(t, disk, options)
	description := &store.Record{Stream: "idle", Sequence: 900<<32 | math.MaxUint32}
	if err := commitRecords(s, description); err != nil {
		t.Fatal(err)
	}
	var largestSizes [2]int64 // in the first sixth of the time, and in the rest
	for second := range fileCount {
		var records []*store.Record
		for stream := range streamCount {
			records = append(records, makeSegment(stream, second))
		}
		if err := commitRecords(s, records...); err != nil {
			t.Fatal(err)
		}
		period := min(6*second/fileCount, 1)
		largestSizes[period] = max(largestSizes[period], sumIndexBytes(disk))
	}
	if largestSizes[1] > largestSizes[0]*11/10 {
		t.Errorf("the index had up to %d bytes while young, and %d later", largestSizes[0], largestSizes[1])
	}

	s.Close()
	s = openStepper(t, disk, options)
	for second := range fileCount {
		var expected error
		if second < fileCount-keptFileCount {
			expected = store.ErrExpired
		}
		if err := readBack(t, s.Store, makeSegment(3, second)); err != expected {
			t.Fatalf("the segment of second %d gives %v, expected %v", second, err, expected)
		}
	}
	if count := len(collectInventory(t, s.Store)); count != streamCount*keptFileCount {
		t.Errorf("the inventory has %d records, expected %d", count, streamCount*keptFileCount)
	}
	if fence, _, _ := s.FindFloor(description.Key()); fence != description.Sequence || s.GetHighestEpoch() != 900 {
		t.Errorf("the expired stream's highest sequence is %x, and the highest epoch %d", fence, s.GetHighestEpoch())
	}
	other := makeSegment(3, 0)
	other.Header = []byte("other bytes")
	if err := commitRecords(s, other); !errors.Is(err, store.ErrExpired) {
		t.Errorf("other bytes under an expired key give %v, expected %v", err, store.ErrExpired)
	}
}

func TestRetentionIgnoresTheLeadOfTheLocalClock(t *testing.T) {
	var lead time.Duration
	var isKnown bool
	getClockLead := func(time.Time) (time.Duration, bool) { return lead, isKnown }
	s := openStepper(t, storetest.NewDisk(), store.Options{FileRecords: 1, RetainFor: time.Nanosecond, GetClockLead: getClockLead})
	sequence := uint64(1 << 32)
	first := makeRecord("shop", sequence)
	requireFirstRecord := func(step string, expected error) {
		t.Helper()
		for range 3 {
			if err := commitRecords(s, makeRecord("shop", sequence)); err != nil {
				t.Fatal(err)
			}
			sequence++
		}
		if err := readBack(t, s.Store, first); err != expected {
			t.Fatalf("with %s, the first record gives %v, expected %v", step, err, expected)
		}
	}
	requireFirstRecord("an unknown lead", nil)
	lead, isKnown = 24*time.Hour, true
	requireFirstRecord("a lead of a day", nil)
	lead = 0
	requireFirstRecord("no lead", store.ErrExpired)
}
