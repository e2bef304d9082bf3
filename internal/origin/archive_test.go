package origin_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/archive/archivetest"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

var errStorage = errors.New("the storage is down")

// archivedShard is two halls that share a bucket in memory, and free each log file as soon as they may.
type archivedShard struct {
	testShard
	bucket    archivetest.Memory
	source    checkpointSource
	retention time.Duration
	// isDirectorySilent stops the time of the directory's replies.
	isDirectorySilent atomic.Bool
	startedAt         time.Time
	a, b              *archivedHall
}

type archivedHall struct {
	*testHall
	catalog *storetest.Disk
}

func newArchivedShard(t *testing.T, retention time.Duration) *archivedShard {
	s := &archivedShard{testShard: newShard(t), retention: retention, startedAt: time.Now()}
	s.setOrders(1, topology.Deletion{})
	s.a, s.b = s.startNewHall("a"), s.startNewHall("b")
	s.a.waitUntilCaughtUp()
	s.b.waitUntilCaughtUp()
	return s
}

// setOrders publishes checkpoint version, with deletion for the stream "shop".
func (s *archivedShard) setOrders(version uint64, deletion topology.Deletion) {
	checkpoint := &topology.Checkpoint{Shards: topology.ShardTable{Count: 1}, ClusterID: s.Keys.Origin.ClusterID}
	checkpoint.DirectoryID, checkpoint.Version, deletion.Version = "directory", version, version
	checkpoint.EpochBound = 1000
	checkpoint.Deletions = map[string]topology.Deletion{"shop": deletion}
	s.source.Store(checkpoint)
}

func (s *archivedShard) getAnswerTime() time.Time {
	if s.isDirectorySilent.Load() {
		return s.startedAt
	}
	return time.Now()
}

func (s *archivedShard) startNewHall(name string) *archivedHall {
	return s.startArchivedHall(name, storetest.NewDisk(), storetest.NewDisk())
}

func (s *archivedShard) startArchivedHall(name string, disk, catalog *storetest.Disk) *archivedHall {
	return &archivedHall{catalog: catalog, testHall: s.startHall(name, disk, func(options *origin.Options) {
		options.Checkpoints, options.Store.RetainFor = &s.source, s.retention
		options.Archive = &origin.ArchiveOptions{
			Settings: config.Archive{LocalRetention: 100 * time.Millisecond}, Bucket: &s.bucket, FileSystem: catalog,
			GetAnswerTime: s.getAnswerTime,
		}
	})}
}

func (s *archivedShard) storeSegments(stream string, first, end uint32) {
	storeInHalls(stream, first, end, s.a.testHall, s.b.testHall)
}

func (s *archivedShard) failOperation(failing string) {
	s.bucket.SetHook(func(_ context.Context, operation, _ string) error {
		if operation == failing {
			return errStorage
		}
		return nil
	})
}

// countArchivedCopies returns how often the bucket has a payload of segment index of the stream "shop".
func (s *archivedShard) countArchivedCopies(index uint32) (count int) {
	payload := makeSet("shop", 1, index)[1].Payload
	s.bucket.VisitObjects(func(object *archivetest.Object) { count += bytes.Count(object.Data, payload) })
	return count
}

// waitUntilFreed returns once both logs have freed segment index of the stream "shop".
func (s *archivedShard) waitUntilFreed(index uint32) {
	waitUntil(s.t, "both halls have freed the segment", func() bool {
		return countPayloadCopies(s.a.disk, index)+countPayloadCopies(s.b.disk, index) == 0
	})
}

func (h *archivedHall) waitForAnswers(expected ...history.Availability) {
	h.shard.t.Helper()
	waitUntil(h.shard.t, "hall "+h.name+" gives the expected answers", func() bool {
		return slices.Equal(h.readAvailability("shop", 1, uint32(len(expected))), expected)
	})
}

func repeatAnswer(answer history.Availability, count int) []history.Availability {
	return slices.Repeat([]history.Availability{answer}, count)
}

func TestFreedSegmentsReplayFromTheArchive(t *testing.T) {
	s := newArchivedShard(t, 0)
	s.storeSegments("shop", 0, 100)
	s.storeSegments("shop", 102, 150)
	s.waitUntilFreed(149)
	expected := repeatAnswer(history.Present, 150)
	expected[100], expected[101] = history.Gone, history.Gone
	first, last := segment.NewSequence(1, 0), segment.NewSequence(1, 149)
	for _, hall := range []*archivedHall{s.a, s.b} {
		hall.waitForAnswers(expected...)
		client, payload := hall.dialHistory(), makeSet("shop", 1, 149)[1].Payload
		requireNoError(t, client.ReadSegments(t.Context(), "shop", last, last, 1<<1, func(r history.Result) error {
			if len(r.Set) != 2 || len(r.Set[0].Payload) > 0 || !bytes.Equal(r.Set[1].Payload, payload) {
				t.Errorf("one rendition of hall %s is %v with other payloads than expected", hall.name, r.Availability)
			}
			return nil
		}))
	}

	s.failOperation("read")
	client := s.a.dialHistory()
	listing, err := client.ListBroadcasts(t.Context(), "shop", 0)
	if err != nil || len(listing.Broadcasts) != 1 || listing.Broadcasts[0].SegmentCount != 148 ||
		len(listing.Broadcasts[0].Broadcast.Renditions) != 2 {
		t.Errorf("without the storage the listing is %+v and %v, expected 148 segments and the description",
			listing, err)
	}
	found, err := client.FindDate(t.Context(), "shop", first, last, makeSet("shop", 1, 70)[0].CaptureTime)
	if err != nil || found.Sequence.Index() != 70 {
		t.Errorf("without the storage the search by date found %+v and %v, expected index 70", found, err)
	}
	requireAnswers(t, s.a.testHall, "shop", history.Unknown, history.Unknown)
	if !s.a.hasFault(topology.FaultArchiveFailing) {
		t.Error("the hall does not report the failed reads")
	}
}

func TestNothingIsFreedBeforeTheStorageConfirmsIt(t *testing.T) {
	for name, breakStorage := range map[string]func(*archivedShard){
		"uploads fail":  func(s *archivedShard) { s.failOperation("put") },
		"listings fail": func(s *archivedShard) { s.failOperation("list") },
		"uploads are corrupted": func(s *archivedShard) {
			s.bucket.SetHook(func(_ context.Context, operation, _ string) error {
				s.bucket.VisitObjects(func(object *archivetest.Object) { object.Data[0], object.ETag = 0xff, "other" })
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newArchivedShard(t, 0)
			breakStorage(s)
			s.storeSegments("shop", 0, 40)
			waitUntil(t, "both halls have tried to upload", func() bool {
				return s.a.hasFault(topology.FaultArchiveFailing) && s.b.hasFault(topology.FaultArchiveFailing)
			})
			s.storeSegments("shop", 40, 50)
			for _, hall := range []*archivedHall{s.a, s.b} {
				if hall.requireSegments("shop", 1, 50); countPayloadCopies(hall.disk, 0) != 1 {
					t.Fatalf("hall %s has freed a segment", hall.name)
				}
			}
			s.bucket.SetHook(nil)
			s.waitUntilFreed(49)
			s.a.requireSegments("shop", 1, 50)
			s.b.requireSegments("shop", 1, 50)
		})
	}
}

func TestEitherHallRepeatsAnInterruptedUpload(t *testing.T) {
	for _, stopped := range topology.Halls {
		t.Run(stopped, func(t *testing.T) {
			s := newArchivedShard(t, 0)
			var isUploading atomic.Bool
			s.bucket.SetHook(func(ctx context.Context, operation, _ string) error {
				if operation == "put" && !isUploading.Swap(true) {
					return errStorage
				}
				return nil
			})
			s.storeSegments("shop", 0, 20)
			waitUntil(t, "an upload has begun", isUploading.Load)
			halls := []*archivedHall{s.a, s.b}
			if stopped == "b" {
				slices.Reverse(halls)
			}
			halls[0].Stop()
			waitUntil(t, "the other hall has freed its log", func() bool {
				return countPayloadCopies(halls[1].disk, 19) == 0
			})
			halls[1].requireSegments("shop", 1, 20)
		})
	}
}

func TestSegmentThatAHallMissedIsConfirmedFromTheArchive(t *testing.T) {
	s := newArchivedShard(t, 0)
	s.storeSegments("shop", 0, 2)
	s.b.Stop()
	storeInHalls("shop", 2, 6, s.a.testHall)
	waitUntil(t, "hall a has freed its log", func() bool { return countPayloadCopies(s.a.disk, 5) == 0 })
	s.b = s.startArchivedHall("b", s.b.disk, s.b.catalog)
	s.b.waitForAnswers(repeatAnswer(history.Present, 6)...)
	s.failOperation("read")
	for _, hall := range []*archivedHall{s.a, s.b} {
		broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
		broadcast.Send(wire.Query{ID: broadcast.id, First: 5, Count: 1})
		for isStored := false; !isStored; {
			select {
			case message := <-broadcast.messages:
				stored, _ := message.(wire.Stored)
				isStored = stored.Index == 5 && stored.Digest == broadcast.makeReport(5).Digest
			case <-time.After(testTimeout):
				t.Fatalf("hall %s does not report the segment as stored", hall.name)
			}
		}
	}
}

func TestNewDisksListTheArchive(t *testing.T) {
	s := newArchivedShard(t, 0)
	s.storeSegments("shop", 0, 70)
	s.waitUntilFreed(69)
	s.failOperation("list")
	s.a.Stop()
	s.a = s.startNewHall("a")
	s.a.waitUntilCaughtUp()
	requireAnswers(t, s.a.testHall, "shop", repeatAnswer(history.Unknown, 70)...)

	s.b.Stop()
	s.a.Stop()
	s.a, s.b = s.startNewHall("a"), s.startNewHall("b")
	s.a.waitUntilCaughtUp()
	requireAnswers(t, s.a.testHall, "shop", repeatAnswer(history.Unknown, 70)...)
	if listing, err := s.a.dialHistory().ListBroadcasts(t.Context(), "shop", 0); err == nil {
		t.Errorf("the listing is %+v, expected an error until the bucket has been listed", listing)
	}
	s.bucket.SetHook(nil)
	for _, hall := range []*archivedHall{s.a, s.b} {
		hall.waitForAnswers(repeatAnswer(history.Present, 70)...)
		listing, err := hall.dialHistory().ListBroadcasts(t.Context(), "shop", 0)
		if err != nil || len(listing.Broadcasts) != 1 || len(listing.Broadcasts[0].Broadcast.Renditions) != 2 {
			t.Errorf("the listing is %+v and %v, expected the broadcast with its description", listing, err)
		}
	}
}

func TestDamagedCatalogIsImportedAgain(t *testing.T) {
	s := newArchivedShard(t, 0)
	s.storeSegments("shop", 0, 20)
	s.waitUntilFreed(19)
	s.a.catalog.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log") {
			return bytes.ReplaceAll(data, []byte("shop"), []byte("SHOP"))
		}
		return data
	})
	s.a.waitForAnswers(repeatAnswer(history.Present, 20)...)
}

func TestCorruptObjectIsReportedAndNeverServed(t *testing.T) {
	s := newArchivedShard(t, 0)
	s.storeSegments("shop", 0, 3)
	s.waitUntilFreed(2)
	s.bucket.VisitObjects(func(object *archivetest.Object) {
		if offset := bytes.Index(object.Data, makeSet("shop", 1, 1)[1].Payload); offset >= 0 {
			object.Data[offset]++
		}
	})
	requireAnswers(t, s.a.testHall, "shop", history.Present, history.Unknown, history.Present)
	if !s.a.hasFault(topology.FaultRecordsLost) {
		t.Error("the hall does not report the corrupt object")
	}
}

func TestDeletionRemovesTheBytesFromTheArchive(t *testing.T) {
	s := newArchivedShard(t, 0)
	s.storeSegments("other", 0, 5)
	s.storeSegments("shop", 0, 5)
	s.waitUntilFreed(4)
	var isUploading atomic.Bool
	mayUpload := make(chan struct{})
	s.bucket.SetHook(func(ctx context.Context, operation, _ string) error {
		if operation == "put" {
			isUploading.Store(true)
			select {
			case <-mayUpload:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
	s.storeSegments("shop", 5, 10)
	waitUntil(t, "an upload has begun", isUploading.Load)
	deleted := []topology.Recording{{Show: 1, Span: segment.NewEpochSpan(1, 1)}}
	s.setOrders(2, topology.Deletion{Orders: &topology.RecordingOrders{DeletedShows: deleted}})
	s.a.waitForAnswers(repeatAnswer(history.Gone, 10)...)
	s.b.waitForAnswers(repeatAnswer(history.Gone, 10)...)
	isErased := func() bool {
		return min(s.a.GetReport(false).Checkpoint.ErasedVersion, s.b.GetReport(false).Checkpoint.ErasedVersion) == 2
	}
	if s.waitUntilFreed(9); isErased() {
		t.Fatal("both halls report the erasure during an upload of the show")
	}
	close(mayUpload)
	waitUntil(t, "both halls report the erasure", isErased)
	s.bucket.VisitObjects(func(object *archivetest.Object) {
		if strings.Contains(object.Name, "/shop/") {
			t.Errorf("%s is left", object.Name)
		}
	})
	s.a.requireSegments("other", 1, 5)
}

func TestRetentionInTheArchiveSparesAClip(t *testing.T) {
	s := newArchivedShard(t, time.Second)
	s.isDirectorySilent.Store(true)
	clip := segment.Span{First: segment.NewSequence(1, 65), Last: segment.NewSequence(1, 66)}
	clips := []topology.Recording{{Show: 1, Span: clip}}
	s.setOrders(2, topology.Deletion{Orders: &topology.RecordingOrders{Clips: clips}})
	s.storeSegments("shop", 0, 130)
	s.waitUntilFreed(129)
	expected := repeatAnswer(history.Gone, 130)
	expected[65], expected[66] = history.Present, history.Present
	s.a.waitForAnswers(expected...)
	s.b.waitForAnswers(expected...)

	var lastListedAt atomic.Int64
	s.bucket.SetHook(func(context.Context, string, string) error {
		lastListedAt.Store(time.Now().UnixMilli())
		return nil
	})
	removableAt := time.Now().Add(3 * time.Second).UnixMilli()
	waitUntil(t, "a sweep has followed the removal's delay", func() bool { return lastListedAt.Load() > removableAt })
	if s.countArchivedCopies(0) == 0 {
		t.Fatal("a hall that may lack orders has removed an object")
	}
	s.isDirectorySilent.Store(false)
	waitUntil(t, "the expired objects are removed", func() bool {
		return s.countArchivedCopies(0)+s.countArchivedCopies(129) == 0
	})
	s.a.Stop()
	s.a = s.startNewHall("a")
	s.a.waitForAnswers(expected...)
	listing, err := s.a.dialHistory().ListBroadcasts(t.Context(), "shop", 0)
	if err != nil || len(listing.Broadcasts) != 1 || len(listing.Broadcasts[0].Broadcast.Renditions) != 2 {
		t.Errorf("the listing is %+v and %v, expected the clip's epoch with its description", listing, err)
	}

	s.setOrders(3, topology.Deletion{})
	waitUntil(t, "the released clip is removed", func() bool { return s.countArchivedCopies(65) == 0 })
}

func TestClipKeepsTheEndOfItsBroadcastWhenBothDisksAreLost(t *testing.T) {
	s := newArchivedShard(t, time.Second)
	clip := segment.Span{First: segment.NewSequence(1, 5), Last: segment.NewSequence(1, 6)}
	clips := []topology.Recording{{Show: 1, Span: clip}}
	s.setOrders(2, topology.Deletion{Orders: &topology.RecordingOrders{Clips: clips}})
	s.storeSegments("shop", 0, 64)
	s.waitUntilFreed(63)
	s.failOperation("put") // so that the last segments and the end are due together
	hasEnded := func(hall *archivedHall) bool {
		listing, err := hall.dialHistory().ListBroadcasts(t.Context(), "shop", 0)
		return err == nil && len(listing.Broadcasts) == 1 && listing.Broadcasts[0].Ended
	}
	for _, hall := range []*archivedHall{s.a, s.b} {
		broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
		broadcast.storeSegments(64, 70)
		broadcast.Send(wire.Close{ID: broadcast.id, Ended: true})
		waitUntil(t, "the hall has stored the end", func() bool { return hasEnded(hall) })
	}
	s.bucket.SetHook(nil)
	s.waitUntilFreed(69)
	waitUntil(t, "the expired object is removed", func() bool { return s.countArchivedCopies(69) == 0 })

	s.a.Stop()
	s.b.Stop()
	s.a, s.b = s.startNewHall("a"), s.startNewHall("b")
	for _, hall := range []*archivedHall{s.a, s.b} {
		waitUntil(t, "hall "+hall.name+" lists the clip's broadcast as ended", func() bool { return hasEnded(hall) })
	}
}

func TestPowerLossesAndStorageFailuresLoseNoSegment(t *testing.T) {
	s, random := newArchivedShard(t, 0), rand.New(rand.NewPCG(1, 2))
	var operationCount atomic.Uint64
	s.bucket.SetHook(func(context.Context, string, string) error {
		if topology.MixHash(operationCount.Add(1))%8 == 0 {
			return errStorage
		}
		return nil
	})
	const roundCount, roundSize = 8, 25
	for round := range uint32(roundCount) {
		s.storeSegments("shop", round*roundSize, (round+1)*roundSize)
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		hall := [...]**archivedHall{&s.a, &s.b}[random.IntN(2)]
		// A catalog is written before its log is freed, so the later copy must be the catalog's.
		disk, catalog := (*hall).disk.CopyAfterPowerLoss(random), (*hall).catalog.CopyAfterPowerLoss(random)
		if (*hall).Stop(); round%4 == 3 {
			disk, catalog = storetest.NewDisk(), storetest.NewDisk()
		}
		*hall = s.startArchivedHall((*hall).name, disk, catalog)
		s.a.waitUntilCaughtUp()
		s.b.waitUntilCaughtUp()
	}
	s.bucket.SetHook(nil)
	s.waitUntilFreed(roundCount*roundSize - 1)
	s.a.waitForAnswers(repeatAnswer(history.Present, roundCount*roundSize)...)
	s.b.waitForAnswers(repeatAnswer(history.Present, roundCount*roundSize)...)
}
