package store_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
)

func TestKeptRecordsOutliveRetentionAndPowerLoss(t *testing.T) {
	const fileRecords, fileCount = 8, 150
	id := store.HashStream("stream0")
	kept := store.Range{Stream: id, First: 1<<32 | 5, Last: 1<<32 | 9}
	options := store.Options{FileRecords: fileRecords, RetainBytes: 40 * store.BlockSize * fileRecords}
	description := makeRecord("stream0", 1<<32|math.MaxUint32)
	disk, random := storetest.NewDisk(), rand.New(rand.NewPCG(1, 2))
	s := openStepper(t, disk, options)
	s.SetOrders(store.Orders{id: {Kept: []store.Range{kept}}})
	records := append([]*store.Record{description}, makeRecords(2, 2*fileCount*fileRecords)...)
	for index, record := range records {
		if index == len(records)/2 {
			requireRecords(t, s.Store, []*store.Record{description})
			s.SetOrders(nil)
		} else if index < len(records)/2 && random.IntN(100) == 0 {
			s.Close()
			disk = disk.CopyAfterPowerLoss(nil)
			s = openStepper(t, disk, options)
			s.SetOrders(store.Orders{id: {Kept: []store.Range{kept}}})
		}
		if err := commitRecords(s, record); err != nil {
			t.Fatal(err)
		}
		for sequence := kept.First; index > 30 && index < len(records)/2 && sequence <= kept.Last; sequence++ {
			requireRecords(t, s.Store, []*store.Record{makeRecord("stream0", sequence)})
		}
		if index == len(records)/2-1 && readBack(t, s.Store, makeRecord("stream0", kept.Last+1)) == nil {
			t.Fatal("retention has not reached the kept records")
		}
	}
	if readBack(t, s.Store, makeRecord("stream0", kept.First)) == nil {
		t.Error("a released record has not expired")
	}
}

func TestShowsAreErasedInAnyOrderAcrossARestart(t *testing.T) {
	id, disk := store.HashStream("shop"), storetest.NewDisk()
	var shows [3][]*store.Record
	s := openStore(t, disk, store.Options{})
	for index := range shows {
		shows[index] = []*store.Record{makeRecord("shop", uint64(index+1)<<32),
			makeRecord("shop", uint64(index+1)<<32|1)}
		appendRecords(t, s, shows[index])
	}
	requireCopies := func(expected string) {
		t.Helper()
		if err := s.Erase(t.Context(), skipPacing); err != nil {
			t.Fatal(err)
		}
		log := readLog(disk)
		if actual := fmt.Sprint(countCopies(log, shows[0]), countCopies(log, shows[1]),
			countCopies(log, shows[2])); actual != expected {
			t.Fatalf("the log has %s records of the shows, expected %s", actual, expected)
		}
	}
	second := store.Range{Stream: id, First: 2 << 32, Last: 2<<32 | math.MaxUint32}
	s.SetOrders(store.Orders{id: {Deleted: []store.Range{second}, Kept: []store.Range{second}}})
	requireCopies("2 0 2")
	requireRecords(t, s, append(shows[0], shows[2]...))
	if err := appendRecord(s, makeRecord("shop", 2<<32|2)); !errors.Is(err, store.ErrExpired) ||
		s.IsKept(shows[1][0].Key()) {
		t.Errorf("an append to the deleted show returned %v, or the show is kept; expected ErrExpired", err)
	}
	disk = disk.CopyAfterPowerLoss(nil)
	s = openStore(t, disk, store.Options{})
	s.SetDeletions(store.Deletions{id: 2})
	requireCopies("0 0 2")
}
