package wire

import (
	"bytes"
	"net/url"
	"reflect"
	"testing"

	"github.com/vokalo-live/vokalo/internal/segment"
)

// checkStable requires that whatever parse accepts survives encoding and parsing again.
func checkStable[M any](t *testing.T, body []byte, parse func(Frame) (M, error), encode func(M, []byte) []byte) {
	first, err := parse(Frame{Body: body})
	if err != nil {
		return
	}
	frame, err := NewFrameReader(bytes.NewReader(encode(first, nil))).ReadFrame()
	if err != nil {
		t.Fatalf("read %T: %v", first, err)
	}
	if second, err := parse(frame); err != nil || !reflect.DeepEqual(first, second) {
		t.Errorf("%+v became %+v, %v", first, second, err)
	}
}

func FuzzNodeMessages(f *testing.F) {
	broadcast := segment.Broadcast{Epoch: 1, Format: segment.FormatSynthetic, Renditions: []segment.Rendition{{Name: "low", Bitrate: 8}}}
	for _, message := range []Message{Subscribe{ID: 1, Stream: "shop", Slot: "1.0", Token: 9}, StreamStatus{Status: Status{State: StateLive, Broadcast: broadcast}}, Open{}, Stored{}, Query{}} {
		f.Add(message.AppendFrame(nil)[FrameHeaderSize:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		checkStable(t, body, ParseOpen, Open.AppendFrame)
		checkStable(t, body, ParseOpenResult, OpenResult.AppendFrame)
		checkStable(t, body, ParseStored, Stored.AppendFrame)
		checkStable(t, body, ParseQuery, Query.AppendFrame)
		checkStable(t, body, ParseMissing, Missing.AppendFrame)
		checkStable(t, body, ParseClose, Close.AppendFrame)
		checkStable(t, body, ParseEndResult, EndResult.AppendFrame)
		checkStable(t, body, ParseTimelineUpdate, TimelineUpdate.AppendFrame)
		checkStable(t, body, ParseStreamOmitted, StreamOmitted.AppendFrame)
		checkStable(t, body, ParseSubscribe, Subscribe.AppendFrame)
		checkStable(t, body, ParseRequest, Request.AppendFrame)
		checkStable(t, body, ParseReserve, Reserve.AppendFrame)
		checkStable(t, body, ParseReservation, Reservation.AppendFrame)
		checkStable(t, body, ParseUnsubscribe, Unsubscribe.AppendFrame)
		checkStable(t, body, ParseAudience, Audience.AppendFrame)
		checkStable(t, body, ParseStreamStatus, StreamStatus.AppendFrame)
		checkStable(t, body, ParseRejection, Rejection.AppendFrame)
		checkStable(t, body, ParseNamesRequest, NamesRequest.AppendFrame)
		checkStable(t, body, ParsePartDemand, PartDemand.AppendFrame)
		checkStable(t, body, ParseHeldParts, HeldParts.AppendFrame)
		checkStable(t, body, ParseNames, Names.AppendFrame)
		checkStable(t, body, ParseDelivery, func(m Delivery, buffer []byte) []byte { return append(m.AppendPrefix(buffer), m.Segment.Payload...) })
		var chunk segment.Chunk
		if _, err := ParseChunk(Frame{Body: body}, &chunk); err == nil && len(chunk.Parts) > segment.MaxRenditions {
			t.Errorf("a chunk has %d parts", len(chunk.Parts))
		}
		if delivery, err := ParseDelivery(Frame{Body: body}); err == nil && !bytes.HasSuffix(body, delivery.Segment.Payload) {
			t.Error("a delivery's payload is not the end of its frame")
		}
	})
}

func FuzzViewerRecords(f *testing.F) {
	f.Add(AppendSegmentHeader(nil, &segment.Segment{Sequence: segment.NewSequence(1, 2)})[FrameHeaderSize:])
	f.Add(AppendGap(nil, segment.Gap{First: 1, Last: 2})[FrameHeaderSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		checkStable(t, body, func(frame Frame) (segment.Part, error) { return ParsePart(frame.Body) },
			func(p segment.Part, buffer []byte) []byte { return AppendPart(buffer, &p) })
		checkStable(t, body, func(frame Frame) (segment.Segment, error) { return ParseSegment(frame.Body) },
			func(s segment.Segment, buffer []byte) []byte {
				return append(AppendSegmentHeader(buffer, &s), s.Payload...)
			})
		checkStable(t, body, func(frame Frame) (segment.Gap, error) { return ParseGap(frame.Body) },
			func(gap segment.Gap, buffer []byte) []byte { return AppendGap(buffer, gap) })
		checkStable(t, body, func(frame Frame) (Heartbeat, error) { return ParseHeartbeat(frame.Body), nil }, Heartbeat.AppendFrame)
	})
}

func FuzzFrameReader(f *testing.F) {
	f.Add(End{}.AppendFrame(Unsubscribe{ID: 1}.AppendFrame(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded []byte
		for reader := NewFrameReader(bytes.NewReader(data)); ; {
			frame, err := reader.ReadFrame()
			if err != nil {
				break
			}
			encoded = append(AppendFrameHeader(encoded, frame.Type, len(frame.Body)), frame.Body...)
		}
		if !bytes.HasPrefix(data, encoded) {
			t.Errorf("the frames %x are not a prefix of the input", encoded)
		}
	})
}

func FuzzWatchRequest(f *testing.F) {
	f.Add("shop", "rendition=low&lower=1&after=4294967297&current=1&handoff=drain&hops=2&ticket=a%0D%0A")
	f.Fuzz(func(t *testing.T, stream, rawQuery string) {
		request, err := ParseWatchRequest(stream, rawQuery)
		if err != nil {
			return
		}
		target, err := url.ParseRequestURI(request.FormatTarget()) // refuses control characters, which would split a Location header
		if err != nil || target.Path != "/v1/streams/"+stream+"/live" {
			t.Fatalf("target is %q: %v", request.FormatTarget(), err)
		}
		if parsed, err := ParseWatchRequest(stream, target.RawQuery); err != nil || parsed != request {
			t.Errorf("%+v became %+v, %v", request, parsed, err)
		}
	})
}

// The accept loop answers a target that ParseWatchTarget accepts, so net/http must read the same request from it.
func FuzzWatchTarget(f *testing.F) {
	f.Add("/v1/streams/shop/live?rendition=low&lower=1&ticket=a%2Bb")
	f.Add("/v1/streams/a/../b/live")
	f.Fuzz(func(t *testing.T, target string) {
		request, ok := ParseWatchTarget(target)
		if !ok {
			return
		}
		if repeated, ok := ParseWatchTarget(request.FormatTarget()); !ok || repeated != request {
			t.Errorf("%+v became %+v", request, repeated)
		}
		reference, err := url.ParseRequestURI(target)
		if err != nil {
			return // a control character, which the parser of the request line refuses first
		}
		expected, err := ParseWatchRequest(request.Stream, reference.RawQuery)
		if err != nil || expected != request || reference.Path != "/v1/streams/"+request.Stream+"/live" {
			t.Errorf("got %+v, but net/url reads the path %q and %+v, %v", request, reference.Path, expected, err)
		}
	})
}
