package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
)

// crashImage is a disk after a power loss, and the appends that had been confirmed before it.
type crashImage struct {
	step      string
	disk      *storetest.Disk
	confirmed []*store.Record
}

// crashRecorder simulates a power loss before every file system operation and after every
// confirmation, once dropping all unsynced state and once a random part of it.
type crashRecorder struct {
	mutex     sync.Mutex
	disk      *storetest.Disk
	random    *rand.Rand
	confirmed []*store.Record
	images    []crashImage
}

func recordCrashes(disk *storetest.Disk, seed uint64, confirmed []*store.Record) *crashRecorder {
	recorder := &crashRecorder{disk: disk, random: rand.New(rand.NewPCG(seed, 1)), confirmed: slices.Clone(confirmed)}
	disk.SetHook(func(operation, name string) error {
		recorder.addImages("before " + operation + " " + name)
		return nil
	})
	return recorder
}

func (r *crashRecorder) addImages(step string, newlyConfirmed ...*store.Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.confirmed = append(r.confirmed, newlyConfirmed...)
	for _, random := range []*rand.Rand{nil, r.random} {
		r.images = append(r.images, crashImage{step, r.disk.CopyAfterPowerLoss(random), slices.Clip(r.confirmed)})
	}
}

// checkCrashImage requires the confirmed records, accepts the others as whole or absent, and
// checks that the recovered store takes the missing ones.
func checkCrashImage(t *testing.T, image crashImage, records []*store.Record, mayExpire bool) {
	t.Helper()
	s := openStore(t, image.disk, smallFiles)
	defer s.Close()
	var missing []*store.Record
	for _, record := range records {
		err := readBack(t, s, record)
		if err == errAbsent && !slices.Contains(image.confirmed, record) {
			missing = append(missing, record)
		} else if err != nil && !(mayExpire && err == store.ErrExpired) {
			t.Fatalf("power loss %s: record %s: %v", image.step, record.Header, err)
		}
	}
	missing = missing[:min(len(missing), 3)]
	appendRecords(t, s, missing)
	requireRecords(t, s, missing)
}

func TestPowerLossAtEveryStepKeepsConfirmedRecords(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			options, mayExpire := smallFiles, seed == 3
			if mayExpire {
				options.RetainBytes = 6 * store.BlockSize
			}
			disk := storetest.NewDisk()
			recorder := recordCrashes(disk, seed, nil)
			s := openStore(t, disk, options)
			records := makeRecords(3, 48)
			for group := range slices.Chunk(records, 1+int(seed)) {
				var completions sync.WaitGroup
				for _, record := range group {
					completions.Go(func() {
						if err := appendRecord(s, record); err != nil {
							t.Error(err)
						}
						recorder.addImages("after confirming "+string(record.Header), record)
					})
				}
				completions.Wait()
			}
			waitUntil(t, "a merge has replaced the first index file", func() bool {
				_, err := disk.OpenFile("0000000001-0000000001.v1.index")
				return err != nil && countFiles(disk, ".index") > 0
			})
			s.Close()
			for i, image := range recorder.images {
				// Every tenth recovery is itself interrupted at every step.
				if i%10 == 1 {
					nested := recordCrashes(image.disk, seed, image.confirmed)
					openStore(t, image.disk, options).Close()
					image.disk.SetHook(nil)
					for _, nestedImage := range nested.images {
						checkCrashImage(t, nestedImage, records, mayExpire)
					}
				}
				checkCrashImage(t, image, records, mayExpire)
			}
		})
	}
}

// A process that is killed between write and fdatasync leaves a readable record that is not durable.
func TestRecoverySyncsRecordsBeforeReportingThem(t *testing.T) {
	disk := storetest.NewDisk()
	record := makeRecord("a", 1)
	written, exit := make(chan struct{}), make(chan struct{})
	disk.SetHook(func(operation, _ string) error {
		if operation == "sync" {
			disk.SetHook(nil)
			close(written)
			<-exit
		}
		return nil
	})
	if err := openStore(t, disk, smallFiles).Append(record, func(error) {}); err != nil {
		t.Fatal(err)
	}
	defer close(exit)
	select {
	case <-written:
	case <-time.After(10 * time.Second):
		t.Fatal("timeout waiting for the sync")
	}
	requireRecords(t, openStore(t, disk, smallFiles), []*store.Record{record})
	requireRecords(t, openStore(t, disk.CopyAfterPowerLoss(nil), smallFiles), []*store.Record{record})
}

func TestFailedSyncIsFatal(t *testing.T) {
	disk := storetest.NewDisk()
	s := openStore(t, disk, store.Options{})
	records := makeRecords(1, 3)
	appendRecords(t, s, records[:1])
	disk.SetHook(func(operation, name string) error {
		if operation == "sync" && strings.HasSuffix(name, ".log") {
			disk.SetHook(nil)
			return syscall.EIO
		}
		return nil
	})
	if err := appendRecord(s, records[1]); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the append with a failed sync returned %v", err)
	}
	<-s.Failed()
	for _, record := range records {
		if err := appendRecord(s, record); err == nil {
			t.Fatalf("append %s succeeded after a failed sync", record.Header)
		}
	}
	s = openStore(t, disk, smallFiles)
	requireRecords(t, s, records[:1])
	if err := readBack(t, s, records[1]); err != errAbsent {
		t.Fatalf("the unsynced record gives %v after a restart", err)
	}
}
