package audit

import (
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"
)

// buildVideoHistory returns one confirmed input of three segments, a native viewer, two HLS players, a rewind and a
// clip.
func buildVideoHistory() []event {
	const second = time.Second
	listed := []listedSegment{{Sequence: testEpoch}, {Sequence: testEpoch + 1}, {Sequence: testEpoch + 2}}
	history := []event{
		{Kind: kindAccepted, Client: "viewer", Class: classNormal, Detail: "join", Rendition: 2},
		{At: 4 * second, Kind: kindInput, FrameCount: 90},
		{At: 4 * second, Kind: kindEnded, Client: "viewer", Class: classNormal},
		{At: 5 * second, Kind: kindRecording, Detail: "rewind", Listed: listed},
		{At: 6 * second, Kind: kindRecording, Detail: "clip", Sequence: testEpoch, Last: testEpoch + 2, Listed: listed},
		{At: 7 * second, Kind: kindHallRead, Client: "a", Detail: "a"},
	}
	for index := range uint64(len(listed)) {
		start := time.Duration(index) * second
		for _, e := range []event{
			{Kind: kindSegment, Client: "viewer", Class: classNormal},
			{Kind: kindHLSSegment, Client: "first", Class: classLiveHLS, Index: 100 + index},
			{Kind: kindHLSSegment, Client: "second", Class: classLiveHLS, Index: 100 + index},
			{Kind: kindReplayed},
			{At: 8 * second, Kind: kindStored, Client: "a", Since: start, FrameCount: 30},
		} {
			e.At, e.Sequence, e.Digest, e.PayloadDigest = e.At+start+second, testEpoch+index, 10+index, 20+index
			history = append(history, e)
		}
	}
	for index := range history {
		history[index].Stream = formatVideoStreamName(0)
	}
	return sortByTime(history)
}

var videoCorruptions = []corruption{
	{"input", "a frame is missing", kindStored, func(e *event) { e.FrameCount-- }},
	{"content", "a viewer has other bytes", kindSegment, func(e *event) { e.Digest++ }},
	{"end", "the end conceals a stored segment", kindSegment, deleteEvent},
	{"deadline", "a gap marks a segment", kindSegment, func(e *event) { e.Kind, e.Last = kindGap, e.Sequence }},
	{"hls_content", "a player has another segment's samples", kindHLSSegment, func(e *event) { e.PayloadDigest-- }},
	{"hls_numbers", "the media sequence numbers differ", kindHLSSegment, func(e *event) { e.Index++ }},
	{"hls_numbers", "the discontinuity numbers differ", kindHLSSegment, func(e *event) { e.DiscontinuityNumber++ }},
	{"replay", "another segment's samples", kindReplayed, func(e *event) { e.PayloadDigest-- }},
	{"replay", "a clip lacks its first segment", kindRecording, func(e *event) { e.Listed = e.Listed[1:] }},
	{"replay", "a clip lacks its last segment", kindRecording, func(e *event) { e.Listed = e.Listed[:2] }},
	{"replay", "a clip exceeds its ID", kindRecording, func(e *event) { e.Last-- }},
	{"replay", "a rewind skips without a discontinuity", kindRecording, func(e *event) {
		e.Detail, e.Listed = "rewind", []listedSegment{e.Listed[0], e.Listed[2]}
	}},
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
	track := slices.Concat(encodeBox("tfhd", nil, 0x18, 1, 3000, 1), encodeBox("tfdt", nil, 0, decodeTime),
		encodeBox("trun", nil, 1, uint32(len(samples)), dataOffset))
	return append(encodeBox("moof", encodeBox("traf", track)), encodeBox("mdat", []byte(samples))...)
}

func TestSummaryIgnoresFragmentBoundaries(t *testing.T) {
	whole := summarizeMedia(encodeFragment(3000, "abc"))
	parts := summarizeMedia(append(encodeFragment(3000, "a"), encodeFragment(6000, "bc")...))
	if whole != parts || whole.frameCount != 3 || whole.startTime != 3000 || whole.endTime != 12000 {
		t.Errorf("summaries %+v and %+v, expected equal ones of 3 frames from 3000 to 12000", whole, parts)
	}
	if whole.getDigest() == summarizeMedia(encodeFragment(3000, "abd")).getDigest() {
		t.Error("other samples have the same digest")
	}
}

func TestParsePlaylistWithParts(t *testing.T) {
	entries := parsePlaylist([]byte(`#EXT-X-MEDIA-SEQUENCE:7 #EXT-X-DISCONTINUITY-SEQUENCE:2 1.m4s #EXT-X-DISCONTINUITY
		#EXT-X-PART:DURATION=0.2,URI="2.0.m4s" #EXT-X-PRELOAD-HINT:TYPE=PART,URI="2.1.m4s"`))
	expected := []playlistEntry{
		{number: 7, uri: "1.m4s", discontinuityNumber: 2},
		{number: 8, isDiscontinuous: true, discontinuityNumber: 3, parts: []playlistPart{{"2.0.m4s", 0.2}}},
	}
	if !reflect.DeepEqual(entries, expected) {
		t.Errorf("entries %+v, expected %+v", entries, expected)
	}
}
