package playback

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (h *harness) OnPart(header *segment.Part, _ int) { h.addEvent("part %d", header.Index) }

// encodeParts returns the four part records of segment index, in rendition 1.
func encodeParts(index uint32) (records [4][]byte) {
	part := segment.Part{Sequence: segment.NewSequence(1, index), Rendition: 1, Duration: 250 * time.Millisecond}
	for position := range records {
		part.Index, part.Last, part.Payload = uint8(position), position == 3, []byte{byte(index), byte(position), 7}
		part.Checksum = segment.ExtendChecksum(part.Checksum, part.Payload)
		records[position] = wire.AppendPart(nil, &part)
	}
	return records
}

func startPlayingParts(t *testing.T) *harness {
	h := startPlaying(t)
	h.machine.config.Request.Parts = true
	h.send("http://a", wire.Session{Ticket: "resume", Fallbacks: []string{"http://f"}, Parts: true}.AppendFrame(nil), encodeGap(8, 9))
	h.expectEvents("session", "gap 8-9")
	return h
}

func TestResumeContinuesAfterTheLastCompletePart(t *testing.T) {
	h, records := startPlayingParts(t), encodeParts(10)
	h.send("http://a", records[0], records[1], records[2][:wire.PartOverhead+1])
	h.advanceBy(timing.RecordSilenceTimeout)
	second, _ := wire.ParsePart(records[1][wire.FrameHeaderSize:])
	expected := wire.WatchRequest{
		Stream: "star", Ticket: "resume", After: segment.NewSequence(1, 9), Current: 1, Parts: true, PartCount: 2, PartChecksum: second.Checksum,
	}
	if request := h.parseRequest(h.findConnection("http://f")); request != expected {
		t.Errorf("resume is %+v, expected %+v", request, expected)
	}
	if h.accept("http://f"); h.machine.config.Request.Current != 1 {
		t.Error("the session record changed the rendition of the open segment")
	}
	h.send("http://f", records[2], records[3])
	h.expectEvents("part 0", "part 1", "disconnect no byte f", "accept http://f", "part 2", "part 3", "segment 10")
}

func TestSilenceBetweenPartsHasTheShorterTimeout(t *testing.T) {
	h := startPlayingParts(t)
	h.advanceBy(timing.PartSilenceTimeout - 1)
	h.expectEvents()
	h.expectOpen("http://a")
	h.advanceBy(1)
	h.expectResumeAfterSilence()
}

func TestGapEndsAnAbandonedSegment(t *testing.T) {
	h := startPlayingParts(t)
	h.send("http://a", encodeParts(10)[0], encodeGap(10, 10), encodeSegment(11, 50), encodeParts(12)[0])
	h.expectEvents("part 0", "gap 10-10", "segment 11", "part 0")
}

func TestPartThatDoesNotContinueItsSegmentIsMalformed(t *testing.T) {
	altered := encodeParts(10)[1]
	altered[len(altered)-1]++
	for name, record := range map[string][]byte{"skipped part": encodeParts(10)[2], "other segment": encodeParts(11)[1], "other bytes": altered} {
		t.Run(name, func(t *testing.T) {
			h := startPlayingParts(t)
			h.send("http://a", encodeParts(10)[0], record)
			h.expectEvents("part 0", "disconnect malformed")
		})
	}
}
