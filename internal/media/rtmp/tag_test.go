package rtmp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/vokalo-live/vokalo/internal/media"
)

// demultiplex returns the frames of messages with bodies, 100 ms apart.
func demultiplex(messageType byte, bodies ...string) (frames []media.Sample, err error) {
	var d demultiplexer
	for index := 0; index < len(bodies) && err == nil; index++ {
		err = d.addMessage(message{messageType: messageType, timestamp: uint32(100 * index), body: []byte(bodies[index])})
	}
	return slices.DeleteFunc(d.samples, func(sample media.Sample) bool { return len(sample.Data) == 0 }), err
}

// ADTS frames of AAC-LC with the data "ab": 48 kHz mono, the same with a checksum, and 24 kHz stereo.
const adtsMono, adtsChecked, adtsStereo = "\xff\xf1\x4c\x40\x01\x3f\xfcab", "\xff\xf0\x4c\x40\x01\x7f\xfc..ab", "\xff\xf1\x58\x80\x01\x3f\xfcab"

func TestADTSHeadersAreRemovedAndDescribeTheTrack(t *testing.T) {
	const frameHeader, heAACRecord = "\xaf\x01", "\x2b\x11\x88\x00"
	frames, err := demultiplex(typeAudio, frameHeader+adtsMono+adtsChecked, frameHeader+adtsStereo, "\xaf\x00"+heAACRecord, frameHeader+adtsStereo)
	type summary struct {
		record, data string
		decodeTime   time.Duration
	}
	var actual []summary
	for _, frame := range frames {
		actual = append(actual, summary{string(frame.Config.Record), string(frame.Data), frame.DecodeTime})
	}
	expected := []summary{{"\x11\x88", "ab", 0}, {"\x11\x88", "ab", 21_333_000}, {"\x13\x10", "ab", 100e6}, {heAACRecord, "ab", 300e6}}
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("got %#v and error %v, expected %#v", actual, err, expected)
	}
}

func TestAudioThatNothingDescribesIsReported(t *testing.T) {
	if _, err := demultiplex(typeAudio, slices.Repeat([]string{"\xaf\x01raw"}, maxDroppedAudioCount+1)...); err == nil || !strings.Contains(err.Error(), "sequence header") {
		t.Errorf("error is %v, expected one that names the sequence header", err)
	}
}

func TestStartCodesAndParameterSetsReplaceTheSequenceHeader(t *testing.T) {
	const header, sps, pps = "\x17\x01\x00\x00\x00", "\x67\x42\xc0\x1e\xda\x05\x07\xe4", "\x68\xce\x3c\x80"
	frames, err := demultiplex(typeVideo, header+"\x00\x00\x00\x01"+sps, header+"\x00\x00\x00\x01"+pps+"\x00\x00\x01\x65\x88\x84")
	if expected := "\x00\x00\x00\x04" + pps + "\x00\x00\x00\x03\x65\x88\x84"; err != nil || len(frames) != 1 || frames[0].Config.Width != 320 || string(frames[0].Data) != expected {
		t.Errorf("got %+v and error %v, expected one frame of width 320 with the data %q", frames, err, expected)
	}
}

func TestMetadataAnnouncesTheAudioFormat(t *testing.T) {
	var d demultiplexer
	body, _ := amf0.Data{"onMetaData", amf0.ECMAArray{{Key: "audiosamplerate", Value: 44100.0}, {Key: "stereo", Value: false}}}.Marshal()
	d.setMetadata(body)
	expected, _ := media.ParseAudioConfig([]byte{0x12, 0x08, 0x56, 0xe5, 0x00}, 0) // as ffmpeg writes it
	if len(d.samples) != 1 || !d.samples[0].Config.IsEqual(expected) {
		t.Errorf("got %+v, expected an announcement of %+v", d.samples, expected)
	}
}

func TestEmptySequenceHeaderAndShortStartCodes(t *testing.T) {
	const header, sets = "\x17\x01\x00\x00\x00", "\x00\x00\x00\x01\x67\x42\xc0\x1e\xda\x05\x07\xe4\x00\x00\x01\x68\xce\x3c\x80"
	frames, err := demultiplex(typeVideo, "\x17\x00\x00\x00\x00\x01\x42\xc0\x1e\xff\xe0\x00", header+sets+"\x00\x00\x01\x65\x88", header+"\x00\x00\x01\x41\x9a")
	if expected := "\x00\x00\x00\x02\x41\x9a"; err != nil || len(frames) != 2 || string(frames[1].Data) != expected {
		t.Errorf("got %+v and error %v, expected a second frame with the data %q", frames, err, expected)
	}
}
