package origin_test

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// observedDisk calls beforeRead with the file's name and the size of each read.
type observedDisk struct {
	store.FileSystem
	beforeRead func(name string, size int)
}

type observedFile struct {
	store.File
	beforeRead func(size int)
}

func (d observedDisk) OpenFile(name string) (store.File, error) {
	file, err := d.FileSystem.OpenFile(name)
	return observedFile{file, func(size int) { d.beforeRead(name, size) }}, err
}

func (f observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.beforeRead(len(buffer))
	return f.File.ReadAt(buffer, offset)
}

func observeReads(beforeRead func(name string, size int)) func(*origin.Options) {
	return func(options *origin.Options) { options.FileSystem = observedDisk{options.FileSystem, beforeRead} }
}

func (h *testHall) readResults(count uint32, renditions history.Renditions) (results []history.Result) {
	requireNoError(h.shard.t, h.dialHistory().ReadSegments(h.shard.t.Context(), "shop", segment.NewSequence(1, 0), segment.NewSequence(1, count-1), renditions,
		func(result history.Result) error {
			results = append(results, result)
			return nil
		}))
	return results
}

func TestHistoryReadsOnlyHeadersAndSelectedRenditions(t *testing.T) {
	const segmentCount, headerReadSize, lowSize = 10, 512, 1000
	var readSize atomic.Int64
	hall := newShard(t).startHall("a", storetest.NewDisk(), observeReads(func(name string, size int) {
		if strings.HasSuffix(name, ".log") {
			readSize.Add(int64(size))
		}
	}))
	hall.dialIngest().open("shop", 1, wire.OpenAccepted).storeSegments(0, segmentCount)
	for renditions, sizeLimit := range map[history.Renditions]int64{history.HeadersOnly: headerReadSize, 1: headerReadSize + lowSize} {
		readSize.Store(0)
		results := hall.readResults(segmentCount, renditions)
		for index, result := range results {
			expected := makeSet("shop", 1, uint32(index))
			if expected[1].Payload = nil; renditions == history.HeadersOnly {
				expected[0].Payload = nil
			}
			if !reflect.DeepEqual(result.Set, expected) {
				t.Errorf("renditions %#x: segment %d differs from what was stored", renditions, index)
			}
		}
		if size := readSize.Load(); len(results) != segmentCount || size > segmentCount*sizeLimit {
			t.Errorf("renditions %#x: read %d bytes for %d segments, expected at most %d for each of %d", renditions, size, len(results), sizeLimit, segmentCount)
		}
	}
}

func TestPartialReadDetectsDamage(t *testing.T) {
	set := makeSet("shop", 1, 0)
	for renditions, original := range map[history.Renditions][]byte{
		history.HeadersOnly: binary.AppendUvarint(nil, uint64(set[0].CaptureTime.UnixMicro())), 1: set[0].Payload,
	} {
		t.Run("", func(t *testing.T) {
			hall := newShard(t).startHall("a", storetest.NewDisk())
			hall.dialIngest().open("shop", 1, wire.OpenAccepted).storeSegments(0, 1)
			damaged := bytes.Clone(original)
			damaged[0] ^= 1
			hall.disk.ModifyFiles(func(_ string, data []byte) []byte { return bytes.Replace(data, original, damaged, 1) })
			if availability := hall.readResults(1, renditions)[0].Availability; availability != history.Unknown {
				t.Errorf("renditions %#x: the damaged segment is %v, expected unknown", renditions, availability)
			}
		})
	}
}

func TestStalledIndexReadDelaysNoOtherStream(t *testing.T) {
	shard := newShard(t)
	first := shard.startHall("a", storetest.NewDisk())
	first.dialIngest().open("archived", 1, wire.OpenAccepted).storeSegments(0, 40)
	requireNoError(t, first.Stop())
	var isStalled atomic.Bool
	resumeReads := make(chan struct{})
	hall := shard.startHall("a", first.disk, observeReads(func(string, int) {
		if isStalled.Load() {
			<-resumeReads
		}
	}))
	defer close(resumeReads)
	gateway := hall.dialIngest()
	running, ending := gateway.open("shop", 1, wire.OpenAccepted), gateway.open("ending", 1, wire.OpenAccepted, setResume)
	running.storeSegments(0, 1)
	parent := hall.subscribe("shop")
	parent.requireState(wire.StateLive, 1)
	parent.requireDelivery(segment.NewSequence(1, 0))

	isStalled.Store(true)
	request, err := shard.Keys.NewOpen(100, "archived", makeBroadcast(2))
	requireNoError(t, err)
	gateway.Send(request)
	gateway.Send(wire.Query{ID: running.id, First: 0, Count: 1})
	gateway.Send(wire.Close{ID: ending.id, Ended: true})
	running.sendSegment(0)
	resumed := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
	running.sendSegment(1)
	parent.requireDelivery(segment.NewSequence(1, 1))
	resumed.sendSegment(2)
	parent.requireDelivery(segment.NewSequence(1, 2))
}
