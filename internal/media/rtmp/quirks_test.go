package rtmp

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestAddressMayBeSplitAnywhere(t *testing.T) {
	const expected = "shop?token=T&lower=1"
	for _, fields := range [][3]string{ // app, tcUrl and key
		{"live", "", expected},
		{"live?other=1", "", expected},
		{"live", "", "/extra/" + expected},
		{"live", "", "shop%3Ftoken%3DT%26lower%3D1"},
		{"live?token=T&lower=1", "", "shop"},
		{"live?token=T", "", "shop?lower=1"},
		{"live", "rtmp://relay/live?token=T&lower=1", "shop"},
		{"live/" + expected, "", ""},
		{expected, "", expected},
		{"live/shop", "", "?token=T&lower=1"},
	} {
		input := slices.Concat(
			encodeValues(typeCommand, "connect", 1.0, amf0.Object{{Key: "app", Value: fields[0]}, {Key: "tcUrl", Value: fields[1]}}),
			encodeValues(typeCommand, "publish", 2.0, nil, fields[2]))
		c := newConnection(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(input), io.Discard})
		if key, err := c.readStreamKey(); key != expected {
			t.Errorf("%q gives the key %q and error %v, expected %q", fields, key, err, expected)
		}
	}
}

// amf3Metadata has a sealed member, a nested array whose key is a reference, an integer and a double.
const amf3Metadata = "\x00\x02\x00\x0aonMetaData\x11\x0a\x1b\x01\x1bvideodatarate\x04\x86\x20" +
	"\x03a\x09\x03\x00\x03\x01\x02" + "\x1baudiodatarate\x05\x40\x50\x00\x00\x00\x00\x00\x00\x01"

func TestBitratesAreReadInEitherUnitAndEncoding(t *testing.T) {
	encodeRates := func(video, audio float64) []byte {
		return encodeValues(typeData, "onMetaData", amf0.Object{{Key: "videodatarate", Value: video}, {Key: "audiodatarate", Value: audio}})
	}
	for name, metadata := range map[string][]byte{
		"kbit/s": encodeRates(800, 64), "bit/s": encodeRates(800_000, 64_000), "AMF3": encodeMedia(typeDataAMF3, 0, amf3Metadata),
	} {
		frames, _ := readSession(slices.Concat(metadata,
			encodeMedia(typeVideo, 0, "\x17\x00\x00\x00\x00", string(getVideoRecord())), encodeMedia(typeVideo, 0, "\x17\x01\x00\x00\x00picture"),
			encodeMedia(typeAudio, 0, "\xaf\x00", string(audioRecord)), encodeMedia(typeAudio, 0, "\xaf\x01audio")))
		if video, audio := frames[0].Config.Bitrate, frames[1].Config.Bitrate; video != 800_000 || audio != 64_000 {
			t.Errorf("%s: the bitrates are %d and %d, expected 800000 and 64000", name, video, audio)
		}
	}
}

func TestFurtherAudioTrackMayHaveAnyCodec(t *testing.T) {
	const opusHeader, opusFrame, badHeader, badFrame = "\x95\x00Opus\x01head", "\x95\x01Opus\x01a", "\x95\x00mp4a\x02\xff", "\x95\x01mp4a\x02a"
	count := maxDroppedAudioCount + 1
	bodies := slices.Concat([]string{opusHeader, badHeader, "\xaf\x00" + string(audioRecord)},
		slices.Repeat([]string{opusFrame, badFrame, "\xaf\x01audio"}, count))
	if frames, err := demultiplex(typeAudio, bodies...); err != nil || len(frames) != count {
		t.Errorf("got %d frames and error %v, expected %d", len(frames), err, count)
	}
	_, err := demultiplex(typeAudio, slices.Repeat([]string{opusFrame}, count)...)
	if err == nil || !strings.Contains(err.Error(), "Opus") {
		t.Errorf("without an AAC track the error is %v, expected one that names the codec", err)
	}
}

func TestBFramesWithoutCompositionOffsetsKeepTheirTimes(t *testing.T) {
	const interval = 40 * time.Millisecond
	for _, group := range [][]int{{3, 1, 2}, {4, 2, 1, 3}} { // indexes in display order
		var d demultiplexer
		addPicture := func(index int, body string) {
			testutil.RequireNoError(t, d.addMessage(message{typeVideo, uint32(index) * uint32(interval.Milliseconds()), []byte(body)}))
		}
		addPicture(0, "\x17\x00\x00\x00\x00"+string(getVideoRecord()))
		for start := 0; start < 40; start += len(group) {
			for _, index := range group {
				sliceHeader := map[bool]string{true: "\xc0", false: "\xa0"}[index == len(group)] // P or B
				addPicture(start+index, "\x27\x01\x00\x00\x00\x00\x00\x00\x02\x41"+sliceHeader)
			}
		}
		pictures := d.samples[1:]
		for index, picture := range pictures[1:] {
			number, step := index+1, picture.DecodeTime-pictures[index].DecodeTime
			expected := time.Duration(number/len(group)*len(group)+group[number%len(group)]) * interval
			isSettled := number > 3*len(group)
			if picture.DecodeTime+picture.CompositionOffset != expected || step <= 0 || isSettled && (step != interval || picture.CompositionOffset < 0) {
				t.Fatalf("%v: picture %d follows after %v with times %v + %v, expected %v in all",
					group, number, step, picture.DecodeTime, picture.CompositionOffset, expected)
			}
		}
	}
}
