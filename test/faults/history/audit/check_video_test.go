package main

import (
	"encoding/binary"
	"net/url"
	"slices"
	"strings"
	"testing"
)

// makeVideoHistory adds to makeValidHistory one confirmed input of three segments, a native viewer and two HLS players.
func makeVideoHistory() []Event {
	const stream = videoStreamPrefix + "-0"
	events := append(makeValidHistory(),
		Event{Time: 2, Client: "native", Kind: kindConnect, Stream: stream, Reason: "join"},
		Event{Time: 3500, Kind: kindInput, Stream: stream, CaptureTime: 1, FrameCount: 90},
		Event{Time: 3600, Client: "native", Kind: kindEnd, Stream: stream})
	for index := range 3 {
		for client, kind := range map[string]string{"native": kindSegment, "first": kindHLSSegment, "second": kindHLSSegment, "hall": kindStored} {
			event := Event{Time: int64(index*1000 + 1200), Client: client, Kind: kind, Stream: stream, Sequence: testEpoch + uint64(index),
				CaptureTime: int64(index*1000 + 10), Checksums: []uint32{uint32(index)}, FrameCount: 30, Index: 100 + index, DiscontinuityNumber: 1}
			if kind == kindStored {
				event.Time += 30000
			}
			events = append(events, event)
		}
	}
	return events
}

func TestVideoHistory(t *testing.T) {
	for _, test := range []struct {
		client, expectedRule string
		corrupt              func(*Event)
	}{
		{"hall", "", func(*Event) {}},
		{"hall", "1 confirmed input not in hall", func(event *Event) { event.FrameCount-- }},
		{"native", "2 content differs", func(event *Event) { event.Checksums = []uint32{9} }},
		{"native", "3 segment not delivered", func(event *Event) { event.Kind, event.Last = kindGap, event.Sequence }},
		{"second", "2 HLS content differs", func(event *Event) { event.Checksums = []uint32{9} }},
		{"second", "HL2 numbers differ", func(event *Event) { event.Index++ }},
		{"second", "HL2 numbers differ", func(event *Event) { event.DiscontinuityNumber++ }},
	} {
		events := makeVideoHistory()
		test.corrupt(&events[slices.IndexFunc(events, func(event Event) bool {
			return event.Client == test.client && isVideoStream(event.Stream) && event.Sequence == testEpoch+1
		})])
		if rules := listViolations(events); !strings.Contains(rules, test.expectedRule) || test.expectedRule == "" && rules != "" {
			t.Errorf("client %s: violations %q, expected %q", test.client, rules, test.expectedRule)
		}
	}
}

func encodeBox(name string, body []byte, fields ...uint32) []byte {
	box := append(binary.BigEndian.AppendUint32(nil, uint32(8+4*len(fields)+len(body))), name...)
	for _, field := range fields {
		box = binary.BigEndian.AppendUint32(box, field)
	}
	return append(box, body...)
}

// encodeFragment returns one video frame of 3,000 ticks for each byte of samples.
func encodeFragment(decodeTime uint32, samples string) []byte {
	const dataOffset = 84
	track := slices.Concat(encodeBox("tfhd", nil, 0x18, 1, 3000, 1), encodeBox("tfdt", nil, 0, decodeTime), encodeBox("trun", nil, 1, uint32(len(samples)), dataOffset))
	return append(encodeBox("moof", encodeBox("traf", track)), encodeBox("mdat", []byte(samples))...)
}

func TestSummaryIgnoresFragmentBoundaries(t *testing.T) {
	whole, parts := summarizeMedia(encodeFragment(3000, "abc")), summarizeMedia(append(encodeFragment(3000, "a"), encodeFragment(6000, "bc")...))
	if whole != parts || whole.frameCount != 3 || whole.startTime != 3000 || whole.endTime != 12000 {
		t.Errorf("summaries %+v and %+v, expected equal ones of 3 frames from 3000 to 12000", whole, parts)
	}
	if computeChecksum(encodeFragment(0, "abc")) == computeChecksum(encodeFragment(0, "abd")) {
		t.Error("other samples have the same checksum")
	}
}

func TestParseMediaPlaylist(t *testing.T) {
	location, _ := url.Parse("http://relay/0/live.m3u8")
	items, hintURI := parseMediaPlaylist([]byte(`#EXT-X-MEDIA-SEQUENCE:7 #EXT-X-DISCONTINUITY-SEQUENCE:2 1.m4s #EXT-X-DISCONTINUITY
		#EXT-X-PART:DURATION=0.2,URI="2.0.m4s" #EXT-X-PRELOAD-HINT:TYPE=PART,URI="2.1.m4s"`), location)
	if len(items) != 2 || items[0].uri != "http://relay/0/1.m4s" || items[1].number != 8 || items[1].discontinuityNumber != 3 ||
		!slices.Equal(items[1].partURIs, []string{"http://relay/0/2.0.m4s"}) || hintURI != "http://relay/0/2.1.m4s" {
		t.Errorf("items %+v and hint %q, expected segment 7, one part of 8 after a discontinuity, and its next part", items, hintURI)
	}
}
