package origin_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// writeLogFile adds one log file with records to disk.
func writeLogFile(t *testing.T, disk *storetest.Disk, records ...*store.Record) *storetest.Disk {
	opened, err := store.Open(disk, store.Options{}, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	for _, record := range records {
		requireNoError(t, opened.Append(record, func(error) {}))
	}
	requireNoError(t, opened.Close())
	return disk
}

func TestListingToleratesStoredCaptureTimeBeyondTheLimit(t *testing.T) {
	set := makeSet("shop", 1, 0)
	for index := range set {
		set[index].CaptureTime = time.UnixMicro(639_000_000_000_000_000)
	}
	hall := newShard(t).startHall("a", writeLogFile(t, storetest.NewDisk(), history.EncodeSegment("shop", set)))
	listing, err := hall.dialHistory().ListBroadcasts(t.Context(), "shop", 0)
	if err != nil || len(listing.Broadcasts) != 1 || !listing.Broadcasts[0].StartTime.IsZero() {
		t.Fatalf("the listing is %+v with error %v, expected one broadcast without a start time", listing, err)
	}
}

// makeBroadcastRecords returns the description and the first count segments of an epoch of the stream "shop".
func makeBroadcastRecords(epoch, count uint32) []*store.Record {
	records := []*store.Record{history.EncodeDescription("shop", new(makeBroadcast(epoch)), 0)}
	for index := range count {
		records = append(records, history.EncodeSegment("shop", makeSet("shop", epoch, index)))
	}
	return records
}

func (h *testHall) hasFault(kind topology.FaultKind) bool {
	return topology.FindFault(h.GetReport(false).Faults, kind) != nil
}

// replaceDisk returns the hall after its refill.
func (h *testHall) replaceDisk() *testHall {
	h.Stop()
	replaced := h.shard.startHall(h.name, storetest.NewDisk())
	replaced.waitUntilCaughtUp()
	return replaced
}

func countPayloadCopies(disk *storetest.Disk, index uint32) (count int) {
	disk.CopyAfterPowerLoss(nil).ModifyFiles(func(_ string, data []byte) []byte {
		count += bytes.Count(data, makeSet("shop", 1, index)[1].Payload)
		return data
	})
	return count
}

func TestDeletedLogFilesAreCopiedBackWithoutARead(t *testing.T) {
	shard := newShard(t)
	a, b := shard.startHall("a", storetest.NewDisk()), shard.startHall("b", storetest.NewDisk())
	storeInHalls("shop", 0, 20, a, b) // one sealed file and the open one
	a.waitUntilCaughtUp()
	a.disk.ModifyFiles(func(name string, data []byte) []byte {
		if strings.HasSuffix(name, ".log") {
			return nil
		}
		return data
	})
	if storeInHalls("shop", 20, 21, a, b); countPayloadCopies(a.disk, 20) == 0 {
		t.Fatal("segment 20 is reported as stored, and is in no file")
	}
	for index := range uint32(20) {
		waitUntil(t, "a segment is copied back", func() bool { return countPayloadCopies(a.disk, index) > 0 })
	}
}

func TestRecordThatNeitherHallCanReadStaysUnknown(t *testing.T) {
	shard := newShard(t)
	a := shard.startHall("a", storetest.NewDisk())
	storeInHalls("shop", 0, 3, a)
	payload := makeSet("shop", 1, 1)[1].Payload
	a.disk.ModifyFiles(func(_ string, data []byte) []byte { return bytes.Replace(data, payload, make([]byte, len(payload)), 1) })
	b := shard.startHall("b", storetest.NewDisk())
	b.waitUntilCaughtUp()
	requireAnswers(t, b, "shop", history.Present, history.Unknown, history.Present, history.NotYet)
	waitUntil(t, "both halls report the loss", func() bool { return a.hasFault(topology.FaultRecordsLost) && b.hasFault(topology.FaultRecordsLost) })

	a.Stop()
	b = shard.startHall("b", b.cutPower())
	a = a.replaceDisk()
	requireAnswers(t, a, "shop", history.Present, history.Unknown, history.Present, history.NotYet)

	b.Stop()
	shard.startHall("b", writeLogFile(t, storetest.NewDisk(), makeBroadcastRecords(1, 2)...))
	waitUntil(t, "the backup has supplied the segment", func() bool { return a.hasSegments("shop", 1, 3) && !a.hasFault(topology.FaultRecordsLost) })
}

func TestLostRecordIsNotReportedAsRepairable(t *testing.T) {
	shard := newShard(t)
	a := shard.startHall("a", storetest.NewDisk())
	storeInHalls("shop", 0, 1, a)
	payload := makeSet("shop", 1, 0)[1].Payload
	a.disk.ModifyFiles(func(_ string, data []byte) []byte { return bytes.Replace(data, payload, make([]byte, len(payload)), 1) })
	b := shard.startHall("b", storetest.NewDisk())
	b.waitUntilCaughtUp()
	broadcast := b.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
	if missing := broadcast.requireMissing(0, 1); missing.Repairable {
		t.Errorf("received %+v for a record that neither hall can read", missing)
	}
}

func TestOnlyTheSameBytesFillALostIndex(t *testing.T) {
	shard := newShard(t)
	a := shard.startHall("a", storetest.NewDisk())
	storeInHalls("shop", 0, 2, a)
	payload := makeSet("shop", 1, 0)[1].Payload
	a.disk.ModifyFiles(func(_ string, data []byte) []byte { return bytes.Replace(data, payload, make([]byte, len(payload)), 1) })
	b := shard.startHall("b", storetest.NewDisk())
	b.waitUntilCaughtUp()
	a = a.replaceDisk() // so that both halls have only a placeholder
	a.Stop()
	b.Stop()
	for name, disk := range map[string]*storetest.Disk{"a": a.disk, "b": b.disk} {
		hall := shard.startHall(name, disk.CopyAfterPowerLoss(nil))
		broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
		broadcast.sendSet(makeOtherSet(1), wire.ChunkPrefix{})
		broadcast.requireOutcome(wire.OpenInvalid)
		requireAnswers(t, hall, "shop", history.Unknown, history.Present)
		hall = shard.startHall(name, hall.cutPower())
		hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume).storeSegments(0, 1)
		hall.requireSegments("shop", 1, 2)
		hall.Stop()
	}
}

func TestReplacedDisksKeepWhatHasExpired(t *testing.T) {
	shard := newShard(t)
	disk := writeLogFile(t, storetest.NewDisk(), slices.Concat(makeBroadcastRecords(1, 2), makeBroadcastRecords(2, 2))...)
	a := shard.startHall("a", disk, func(options *origin.Options) { options.Store.RetainFor = time.Nanosecond })
	waitUntil(t, "the segments have expired", func() bool { return a.readAvailability("shop", 2, 1)[0] == history.Gone })
	b := shard.startHall("b", storetest.NewDisk())
	b.waitUntilCaughtUp()
	for _, hall := range []*testHall{b, a.replaceDisk()} {
		requireAnswers(t, hall, "shop", history.Gone, history.Gone)
		if answers := hall.readAvailability("shop", 2, 3); !slices.Equal(answers, []history.Availability{history.Gone, history.Gone, history.NotYet}) {
			t.Errorf("hall %s answers %v for epoch 2", hall.name, answers)
		}
		hall.dialIngest().open("shop", 1, wire.OpenSuperseded)
	}
}

func TestDamagedRecordThatThePeerHasExpiredIsGone(t *testing.T) {
	shard, records := newShard(t), makeBroadcastRecords(1, 2)
	b := shard.startHall("b", writeLogFile(t, storetest.NewDisk(), records...), func(options *origin.Options) { options.Store.RetainFor = time.Nanosecond })
	waitUntil(t, "the segments have expired", func() bool { return b.readAvailability("shop", 1, 1)[0] == history.Gone })
	disk := writeLogFile(t, storetest.NewDisk(), records...)
	damageSegment := func(index uint32) {
		payload := makeSet("shop", 1, index)[1].Payload
		disk.ModifyFiles(func(_ string, data []byte) []byte { return bytes.Replace(data, payload, make([]byte, len(payload)), 1) })
	}
	damageSegment(0)
	disk.ModifyFiles(func(name string, data []byte) []byte { // so that the start finds the damage
		if strings.HasSuffix(name, ".index") {
			return nil
		}
		return data
	})
	a := shard.startHall("a", disk)
	a.waitUntilCaughtUp()
	requireAnswers(t, a, "shop", history.Gone, history.Present)
	damageSegment(1)
	waitUntil(t, "a read has found the damage", func() bool { return a.readAvailability("shop", 1, 2)[1] == history.Gone })
	b = b.replaceDisk()
	requireAnswers(t, b, "shop", history.Gone, history.Gone)
	if a.hasFault(topology.FaultRecordsLost) || b.hasFault(topology.FaultRecordsLost) {
		t.Error("a hall reports lost records")
	}
}

func TestRepairResumesAboveTheReserve(t *testing.T) {
	shard, disk := newShard(t), storetest.NewDisk()
	disk.SetCapacity(1 << 19)
	shard.startHall("b", writeLogFile(t, writeLogFile(t, storetest.NewDisk(), makeBroadcastRecords(1, 1)[1]), makeBroadcastRecords(1, 0)...))
	a := shard.startHall("a", disk)
	client := a.dialHistory()
	waitUntil(t, "repair has copied the description and stopped", func() bool {
		status, err := client.GetStatus(t.Context())
		return err == nil && status.RepairedRecords > 0 && a.hasFault(topology.FaultPeerUnreachable)
	})
	disk.SetCapacity(3 << 19)
	waitUntil(t, "repair has supplied the segment", func() bool { return a.hasSegments("shop", 1, 1) })
}

// makeOtherSet returns segment 1.0 of "shop" with a payload that starts with firstByte and ends in its own CRC-32C.
func makeOtherSet(firstByte byte) segment.Set {
	set := makeSet("shop", 1, 0)
	body := set[0].Payload[:len(set[0].Payload)-4]
	body[0] = firstByte
	set[0].Payload = binary.LittleEndian.AppendUint32(body, segment.ComputeChecksum(body))
	set[0].Checksum = segment.ComputeChecksum(set[0].Payload)
	return set
}

func TestOtherBytesWithTheSameChecksumAreRefused(t *testing.T) {
	if makeOtherSet(1).ComputeDigest() != makeOtherSet(2).ComputeDigest() {
		t.Fatal("the digests of the two segments differ")
	}
	broadcast := newShard(t).startHall("a", storetest.NewDisk()).dialIngest().open("shop", 1, wire.OpenAccepted)
	broadcast.sendSet(makeOtherSet(1), wire.ChunkPrefix{})
	receiveMessage[wire.Stored](broadcast.testLink)
	broadcast.sendSet(makeOtherSet(2), wire.ChunkPrefix{})
	broadcast.requireOutcome(wire.OpenInvalid)
}

func TestReportsTellApartPayloadsWithTheSameChecksum(t *testing.T) {
	shard, reports := newShard(t), map[wire.Stored]bool{}
	for firstByte := range byte(2) {
		hall := shard.startHall("a", storetest.NewDisk())
		broadcast := hall.dialIngest().open("shop", 1, wire.OpenAccepted)
		broadcast.sendSet(makeOtherSet(firstByte), wire.ChunkPrefix{})
		first := receiveMessage[wire.Stored](broadcast.testLink)
		broadcast.storeSegments(1, 10)
		hall = shard.startHall("a", hall.cutPower())
		broadcast = hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
		broadcast.Send(wire.Query{ID: broadcast.id, Count: 10})
		if queried := receiveMessage[wire.Stored](broadcast.testLink); queried != first || reports[first] {
			t.Fatalf("the hall reported %+v, and %+v after a restart; the reports of other bytes were %v", first, queried, reports)
		}
		for index := uint32(1); index < 10; index++ {
			broadcast.requireStored(index)
		}
		reports[first] = true
		hall.Stop()
	}
}

func TestRefillReplacesOtherBytesUnderAnAcknowledgedIndex(t *testing.T) {
	shard := newShard(t)
	a, b := shard.startHall("a", storetest.NewDisk()), shard.startHall("b", storetest.NewDisk())
	b.waitUntilCaughtUp()
	storeInHalls("shop", 0, 3, a, b)
	a.Stop()
	peerDisk := b.cutPower()
	a = shard.startHall("a", storetest.NewDisk())
	broadcast := a.dialIngest().open("shop", 1, wire.OpenAccepted)
	broadcast.sendSet(makeOtherSet(1), wire.ChunkPrefix{})
	receiveMessage[wire.Stored](broadcast.testLink)
	for _, hall := range []*testHall{shard.startHall("a", a.cutPower()), shard.startHall("b", peerDisk)} {
		hall.waitUntilCaughtUp()
		hall.requireSegments("shop", 1, 3)
	}
}

func TestRefillReplacesOtherBytesWithTheSameChecksum(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			shard := newShard(t)
			a := shard.startHall("a", storetest.NewDisk())
			broadcast := a.dialIngest().open("shop", 1, wire.OpenAccepted)
			broadcast.sendSet(makeOtherSet(2), wire.ChunkPrefix{})
			receiveMessage[wire.Stored](broadcast.testLink)
			if isRestarted {
				a = shard.startHall("a", a.cutPower())
			}
			b := shard.startHall("b", writeVerifiedDisk(t, history.EncodeSegment("shop", makeOtherSet(1))))
			for _, hall := range []*testHall{a, b} {
				hall.waitUntilCaughtUp()
				hall.requireFirstSet(makeOtherSet(1))
			}
		})
	}
}

func TestResendDoesNotReplaceADamagedRecordThatThePeerHas(t *testing.T) {
	shard, acknowledged := newShard(t), history.EncodeSegment("shop", makeOtherSet(1))
	disk := writeVerifiedDisk(t, acknowledged)
	a, b := shard.startHall("a", disk), shard.startHall("b", writeVerifiedDisk(t, acknowledged))
	a.waitUntilCaughtUp()
	peerDisk := b.cutPower()
	disk.ModifyFiles(func(_ string, data []byte) []byte {
		return bytes.Replace(data, acknowledged.Parts[1], make([]byte, len(acknowledged.Parts[1])), 1)
	})
	requireAnswers(t, a, "shop", history.Unknown)
	broadcast := a.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
	broadcast.sendSet(makeOtherSet(2), wire.ChunkPrefix{})
	broadcast.storeSegments(1, 2)
	shard.startHall("b", peerDisk)
	a.waitUntilCaughtUp()
	a.requireFirstSet(makeOtherSet(1))
}

// writeVerifiedDisk returns the disk of a hall that had caught up when it stored record.
func writeVerifiedDisk(t *testing.T, record *store.Record) *storetest.Disk {
	disk := storetest.NewDisk()
	opened, err := store.Open(disk, store.Options{}, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	requireNoError(t, errors.Join(opened.MarkVerified(), opened.Append(record, func(error) {}), opened.Close()))
	return disk
}

// requireFirstSet checks segment 1.0 of "shop".
func (h *testHall) requireFirstSet(expected segment.Set) {
	t, sequence := h.shard.t, segment.NewSequence(1, 0)
	requireNoError(t, h.dialHistory().ReadSegments(t.Context(), "shop", sequence, sequence, history.AllRenditions, func(result history.Result) error {
		if !reflect.DeepEqual(result.Set, expected) {
			t.Errorf("hall %s answers %v, without the acknowledged bytes", h.name, result.Availability)
		}
		return nil
	}))
}

func TestRefillingHallRefusesBytesThatDifferFromThePeers(t *testing.T) {
	shard, disk := newShard(t), storetest.NewDisk()
	disk.SetCapacity(1 << 19) // so that the refill does not progress
	b := shard.startHall("b", storetest.NewDisk())
	storeInHalls("shop", 0, 1, b)
	a := shard.startHall("a", disk)
	// A hall asks once for each stream, and only after it has reached its peer.
	stream := "shop"
	waitUntil(t, "the hall refuses other bytes", func() bool {
		stream += "s"
		storeInHalls(stream, 0, 1, b)
		broadcast := a.dialIngest().open(stream, 1, wire.OpenAccepted, setResume)
		broadcast.sendSet(makeOtherSet(1), wire.ChunkPrefix{})
		select {
		case message := <-broadcast.messages:
			result, isResult := message.(wire.OpenResult)
			return isResult && result.Outcome == wire.OpenInvalid
		case <-time.After(500 * time.Millisecond):
			return false
		}
	})
}

func TestQueryFindsBackfillBelowAnEpochWithoutSegments(t *testing.T) {
	shard := newShard(t)
	hall := shard.startHall("a", storetest.NewDisk())
	storeInHalls("shop", 0, 1, hall)
	hall = shard.startHall("a", writeLogFile(t, hall.cutPower(), makeBroadcastRecords(2, 0)...))
	backfill := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setBackfill)
	backfill.Send(wire.Query{ID: backfill.id, First: 0, Count: 1})
	backfill.requireStored(0)
}
