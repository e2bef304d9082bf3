package store_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc64"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

var (
	discardLogger = slog.New(slog.DiscardHandler)
	// smallFiles makes a few dozen records exercise sealing, flushing and merging.
	smallFiles = store.Options{FileRecords: 4, CommitInterval: time.Microsecond}
)

func openStore(t testing.TB, fileSystem store.FileSystem, options store.Options) *store.Store {
	t.Helper()
	s, err := store.Open(fileSystem, options, discardLogger)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// makeRecord returns a record whose content is a function of its key.
func makeRecord(stream string, sequence uint64) *store.Record {
	seed := crc64.Checksum([]byte(stream), crc64.MakeTable(crc64.ECMA))
	random := rand.New(rand.NewPCG(seed, sequence))
	record := &store.Record{Stream: stream, Sequence: sequence, Digest: random.Uint64(), Header: fmt.Appendf(nil, "<%s %d>", stream, sequence)}
	for range 3 {
		part := make([]byte, 1+random.IntN(900))
		for i := range part {
			part[i] = byte(random.Uint32())
		}
		record.Parts = append(record.Parts, part)
	}
	return record
}

func makeRecords(streamCount, recordCount int) (records []*store.Record) {
	for i := range recordCount {
		records = append(records, makeRecord(fmt.Sprint("stream", i%streamCount), 1<<32|uint64(i/streamCount)))
	}
	return records
}

func appendRecord(s *store.Store, record *store.Record) error {
	result := make(chan error, 1)
	if err := s.Append(record, func(err error) { result <- err }); err != nil {
		return err
	}
	return <-result
}

func appendRecords(t testing.TB, s *store.Store, records []*store.Record) {
	t.Helper()
	for _, record := range records {
		if err := appendRecord(s, record); err != nil {
			t.Fatalf("append %s: %v", record.Header, err)
		}
	}
}

var errAbsent = errors.New("record is not indexed")

// readBack returns nil if the store holds expected. Other bytes fail the test.
func readBack(t testing.TB, s *store.Store, expected *store.Record) error {
	t.Helper()
	entries, err := s.List(expected.Key().Range(), 1)
	if err != nil {
		return err
	}
	if len(entries) == 0 {
		goneLimit, err := s.FindGoneLimit(expected.Key())
		if expected.Sequence <= goneLimit {
			return cmp.Or(err, store.ErrExpired)
		}
		return cmp.Or(err, errAbsent)
	}
	actual, err := s.Read(entries[0])
	if err == nil && (entries[0].Digest != expected.Digest || !bytes.Equal(store.AppendRecord(nil, actual), store.AppendRecord(nil, expected))) {
		t.Fatalf("record %s was read with different content", expected.Header)
	}
	return err
}

func requireRecords(t testing.TB, s *store.Store, records []*store.Record) {
	t.Helper()
	for _, record := range records {
		if err := readBack(t, s, record); err != nil {
			t.Fatalf("read %s: %v", record.Header, err)
		}
	}
}

func collectInventory(t testing.TB, s *store.Store) map[store.Key]bool {
	t.Helper()
	keys := map[store.Key]bool{}
	for keyRange, err := range s.IterateInventory() {
		if err != nil {
			t.Fatal(err)
		}
		for sequence := keyRange.First; sequence <= keyRange.Last; sequence++ {
			keys[store.Key{Stream: keyRange.Stream, Sequence: sequence}] = true
		}
	}
	return keys
}

func countFiles(fileSystem store.FileSystem, suffix string) (count int) {
	infos, _ := fileSystem.ListFiles()
	for _, info := range infos {
		if strings.HasSuffix(info.Name, suffix) {
			count++
		}
	}
	return count
}

var waitUntil = testutil.WaitUntil
