package wire

import (
	"bufio"
	"bytes"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func FuzzIngestStatus(f *testing.F) {
	f.Add(IngestStatus{ReceivedCount: 9, Acked: IndexRanges{{1, 2}, {5, 1}}, Resend: IndexRanges{{1<<32 - 1, 1}}}.AppendFrame(nil)[FrameHeaderSize:])
	f.Add(IngestStatus{Audience: 4096}.AppendFrame(nil)[FrameHeaderSize:])
	f.Add(IngestStatus{Live: IndexRanges{{0, MaxPendingSegments}, {9000, 1}}}.AppendFrame(nil)[FrameHeaderSize:])
	f.Add(IngestStatus{Live: IndexRanges{{1<<32 - 1, 2}}}.AppendFrame(nil)[FrameHeaderSize:])
	f.Fuzz(testutil.LimitCost(func(t *testing.T, body []byte) {
		status, err := ParseIngestStatus(Frame{Body: body})
		if err != nil {
			return
		}
		for _, ranges := range []IndexRanges{status.Acked, status.Live, status.Resend} {
			total := uint64(0)
			for _, span := range ranges {
				if total += uint64(span.Count); total > MaxPendingSegments || uint64(span.First)+uint64(span.Count) > 1<<32 {
					t.Fatalf("ranges %v are too long or wrap around", ranges)
				}
			}
		}
		if again, err := ParseIngestStatus(Frame{Body: status.AppendFrame(nil)[FrameHeaderSize:]}); err != nil || !reflect.DeepEqual(again, status) {
			t.Fatalf("%+v became %+v, error %v", status, again, err)
		}
	}))
}

func FuzzIngestPending(f *testing.F) {
	f.Add(IngestPending{Skipped: IndexRanges{{3, 4}}, Abandoned: IndexRanges{{1, 1}}}.AppendFrame(nil)[FrameHeaderSize:])
	f.Fuzz(testutil.LimitCost(func(t *testing.T, body []byte) {
		if pending, err := ParseIngestPending(Frame{Body: body}); err == nil {
			if again, err := ParseIngestPending(Frame{Body: pending.AppendFrame(nil)[FrameHeaderSize:]}); err != nil || !reflect.DeepEqual(again, pending) {
				t.Fatalf("%+v became %+v, error %v", pending, again, err)
			}
		}
	}))
}

// FuzzIngestChunk checks that an origin decodes forwarded bytes as the chunk that the gateway checked.
func FuzzIngestChunk(f *testing.F) {
	seed := segment.Chunk{Anchor: segment.Anchor{Index: 3, CaptureTime: time.Unix(9, 0)}, Duration: time.Second, Keyframe: true, Parts: [][]byte{{1}, {2, 3}}}
	f.Add(append(IngestChunkPrefix{Requested: true, Age: time.Second}.AppendChunk(nil, EncodeChunk(&seed))[FrameHeaderSize:], "trailing"...))
	f.Fuzz(testutil.LimitCost(func(t *testing.T, body []byte) {
		var checked, forwarded segment.Chunk
		_, encoded, err := ParseIngestChunk(Frame{Body: body}, &checked)
		if err != nil {
			return
		}
		_, err = ParseChunk(Frame{Body: append(ChunkPrefix{ID: 1}.AppendPrefix(nil, len(encoded)), encoded...)[FrameHeaderSize:]}, &forwarded)
		if err != nil || !reflect.DeepEqual(checked, forwarded) {
			t.Fatalf("%+v was forwarded as %+v, error %v", checked, forwarded, err)
		}
	}))
}

func FuzzIngestRequest(f *testing.F) {
	encode := func(request IngestRequest) ([]byte, error) {
		httpRequest, err := request.NewHTTPRequest("http://relay" + request.FormatTarget())
		if err != nil {
			return nil, err
		}
		var encoded bytes.Buffer
		err = httpRequest.Write(&encoded)
		return encoded.Bytes(), err
	}
	decode := func(data []byte) (IngestRequest, error) {
		httpRequest, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(data)))
		if err != nil {
			return IngestRequest{}, err
		}
		return ParseIngestRequest("shop", httpRequest)
	}
	for _, grant := range []string{"", "grant"} {
		seed, err := encode(IngestRequest{
			Stream: "shop", Grant: grant, Ticket: "a&b", Pinned: true, Handoff: HandoffDrain, Hops: 2,
			Broadcast: segment.Broadcast{Format: "fmp4", Renditions: []segment.Rendition{{Name: "low", Bitrate: 1, Codecs: "avc1,mp4a"}}},
		})
		if _, decodeErr := decode(seed); err != nil || decodeErr != nil {
			f.Fatal(err, decodeErr)
		}
		f.Add(seed)
	}
	f.Fuzz(testutil.LimitCost(func(t *testing.T, data []byte) {
		request, err := decode(data)
		if err != nil {
			return
		}
		encoded, err := encode(request)
		if again, decodeErr := decode(encoded); err != nil || decodeErr != nil || !reflect.DeepEqual(again, request) {
			t.Fatalf("%+v became %+v, errors %v and %v", request, again, err, decodeErr)
		}
	}))
}

func TestBitrateLimiterToleratesKeyframesOnly(t *testing.T) {
	const bytesPerSecond = 100_000
	for _, test := range []struct {
		name          string
		sizes         [4]int // of each second's chunks
		acceptedCount int
	}{
		{"constant", [4]int{25_000, 25_000, 25_000, 25_000}, 4000},
		{"keyframe bursts", [4]int{97_000, 1000, 1000, 1000}, 4000},
		{"double", [4]int{50_000, 50_000, 50_000, 50_000}, 8},
	} {
		limiter, count := NewBitrateLimiter([]segment.Rendition{{Name: "only", Bitrate: 8 * bytesPerSecond}}), 0
		payload := make([]byte, bytesPerSecond)
		for count < 4000 && limiter.Charge(&segment.Chunk{Duration: time.Second / 4, Parts: [][]byte{payload[:test.sizes[count%4]]}}) == nil {
			count++
		}
		if count != test.acceptedCount {
			t.Errorf("%s: %d chunks were accepted, expected %d", test.name, count, test.acceptedCount)
		}
	}
}

func TestMediaClockBoundsLeadAndBursts(t *testing.T) {
	now, chunk := time.Unix(0, 0), &segment.Chunk{Duration: time.Second}
	clock := NewMediaClock(now)
	for range 10_000 {
		now = now.Add(999 * time.Millisecond) // the broadcaster's clock is 0.1% fast
		if isLive, err := clock.Charge(chunk, now); !isLive || err != nil {
			t.Fatalf("real-time media: isLive is %v, error %v", isLive, err)
		}
	}
	clock, now = NewMediaClock(now), now.Add(20*time.Second)
	liveCount, heldCount := 0, 0
	for {
		isLive, err := clock.Charge(chunk, now)
		if err != nil {
			if !strings.Contains(err.Error(), "ahead of real time") || liveCount != 7 || heldCount != 20 {
				t.Errorf("after a stall of 20 s: %d live and %d held chunks, then %v; expected 7 and 20", liveCount, heldCount, err)
			}
			return
		} else if isLive {
			liveCount++
		} else {
			heldCount++
		}
	}
}
