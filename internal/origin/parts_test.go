package origin_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/origin/origintest"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// sendChunk sends the chunk at position of chunkCount equal ones of set.
func (b testBroadcast) sendChunk(set segment.Set, position, chunkCount int) {
	duration := time.Second / time.Duration(chunkCount)
	chunk := segment.Chunk{
		Anchor: segment.Anchor{Index: set[0].Sequence.Index(), CaptureTime: set[0].CaptureTime},
		Offset: time.Duration(position) * duration, Duration: duration, Keyframe: position == 0,
	}
	for _, rendition := range set {
		chunk.Parts = append(chunk.Parts, rendition.Payload[position*len(rendition.Payload)/chunkCount:(position+1)*len(rendition.Payload)/chunkCount])
	}
	b.SendWithPayload(origintest.AppendChunkFrame(nil, wire.ChunkPrefix{ID: b.id}, &chunk), nil)
}

// showFirstPart has hall show a relay the first quarter of segment 1.
func showFirstPart(hall *testHall) (broadcast testBroadcast, parent *testLink) {
	broadcast = hall.dialIngest().open("shop", 1, wire.OpenAccepted)
	broadcast.storeSegments(0, 1)
	parent = hall.shard.dial(hall.Address, link.ServiceLive)
	parent.Send(wire.Subscribe{ID: 1, Stream: "shop", Slot: "1.0", Token: 1})
	parent.Send(wire.Request{ID: 1, After: 1, Parts: true})
	parent.requireState(wire.StateLive, 1)
	parent.requireDelivery(segment.NewSequence(1, 0))
	set := makeSet("shop", 1, 1)
	broadcast.sendChunk(set, 0, 4)
	if demand := receiveMessage[wire.PartDemand](broadcast.testLink); !demand.IsActive {
		hall.shard.t.Fatal("the gateway is not told of the demand for parts")
	}
	if delivery := parent.requireDelivery(set[0].Sequence); delivery.IsComplete || !bytes.Equal(delivery.Segment.Payload, set[0].Payload[:len(set[0].Payload)/4]) {
		hall.shard.t.Fatalf("the first part has %d bytes, expected the first quarter of %d", len(delivery.Segment.Payload), len(set[0].Payload))
	}
	return broadcast, parent
}

func resumeWithPartDemand(hall *testHall) testBroadcast {
	resumed := hall.dialIngest().open("shop", 1, wire.OpenAccepted, setResume)
	receiveMessage[wire.PartDemand](resumed.testLink)
	return resumed
}

func TestResendRepeatsNoPart(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	_, parent := showFirstPart(hall)
	resumed, set := resumeWithPartDemand(hall), makeSet("shop", 1, 1)
	for position := range 4 {
		resumed.sendChunk(set, position, 4)
	}
	for position := 1; position < 4; position++ {
		if delivery := parent.requireDelivery(set[0].Sequence); delivery.FirstPart != position || delivery.PartCount != 1 || delivery.IsComplete != (position == 3) {
			t.Fatalf("received %d parts from %d, expected part %d", delivery.PartCount, delivery.FirstPart, position)
		}
	}
	resumed.requireStored(1)
}

func TestResumeContinuesTheOpenSegment(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	previous, _ := showFirstPart(hall)
	resumed, set := resumeWithPartDemand(hall), makeSet("shop", 1, 1)
	if held := resumed.held.Load(); held == nil || held.Index != 1 || held.Extent.Duration != time.Second/4 || !segment.NewSingleParts(set).BeginsWith(&held.Extent) {
		t.Fatalf("the hall holds %+v, expected the first quarter of segment 1", held)
	}
	for position := 1; position < 4; position++ {
		resumed.sendChunk(set, position, 4)
		previous.sendChunk(set, position, 4)
	}
	resumed.requireStored(1)
	previous.requireStored(1)
}

func TestResendWithOtherChunkBoundariesIsStored(t *testing.T) {
	hall := newShard(t).startHall("a", storetest.NewDisk())
	_, parent := showFirstPart(hall)
	resumed := resumeWithPartDemand(hall)
	resumed.sendSegment(1)
	resumed.requireStored(1)
	if delivery := parent.requireDelivery(segment.NewSequence(1, 1)); delivery.FirstPart != 0 || !delivery.IsComplete {
		t.Errorf("received parts from %d, expected the whole segment", delivery.FirstPart)
	}
}

func TestSegmentThatDiffersFromAShownPartIsNeverAcknowledged(t *testing.T) {
	different := makeSet("shop", 1, 1)
	different[1].Payload[0]++
	different[1].Checksum = segment.ComputeChecksum(different[1].Payload)
	for name, resend := range map[string]func(hall *testHall, broadcast testBroadcast){
		"at once": func(_ *testHall, broadcast testBroadcast) { broadcast.sendChunk(different, 0, 4) },
		"as backfill, long afterwards": func(_ *testHall, broadcast testBroadcast) {
			for index := uint32(2); index < 40; index++ {
				broadcast.sendSet(makeSet("shop", 1, index), wire.ChunkPrefix{Backfill: true})
				broadcast.requireStored(index)
			}
			broadcast.sendChunk(different, 0, 1)
		},
		"through the other hall": func(hall *testHall, _ testBroadcast) {
			hall.shard.startHall("b", storetest.NewDisk()).dialIngest().open("shop", 1, wire.OpenAccepted, setResume).sendSet(different, wire.ChunkPrefix{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			hall := newShard(t).startHall("a", storetest.NewDisk())
			broadcast, _ := showFirstPart(hall)
			resend(hall, broadcast)
			broadcast.requireOutcome(wire.OpenInvalid)
		})
	}
}
