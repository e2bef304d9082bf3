package media

import (
	"bytes"
	"errors"
	"regexp"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

// codecPattern is what may go into a playlist's CODECS attribute and a MIME type.
var codecPattern = regexp.MustCompile(`^(avc1\.[0-9a-f]{6}|mp4a\.40\.\d+)$`)

func checkParsedConfig(t *testing.T, config *Config, err error) {
	t.Helper()
	if _, isInputError := errors.AsType[*InputError](err); err != nil && !isInputError {
		t.Fatalf("error %q is not an InputError", err)
	}
	if err == nil && !codecPattern.MatchString(config.Codec) {
		t.Fatalf("codec %q does not match %s", config.Codec, codecPattern)
	}
}

func FuzzParseAudioConfig(f *testing.F) {
	f.Add([]byte{0x11, 0x90})
	f.Add([]byte{0x2b, 0x11, 0x88, 0x00})
	f.Fuzz(func(t *testing.T, record []byte) {
		config, err := ParseAudioConfig(record, 0)
		if checkParsedConfig(t, config, err); err == nil && (config.SampleRate <= 0 || config.ChannelCount <= 0) {
			t.Errorf("accepted %+v", config)
		} else if err == nil && len(EncodeSilentFrame(config)) < 4 {
			t.Errorf("the silent frame of %+v has no channel", config)
		}
	})
}

func FuzzSplitADTS(f *testing.F) {
	f.Add([]byte("\xff\xf1\x4c\x40\x01\x3f\xfcab\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, frame, rest, err := SplitADTS(data); err == nil && frame != nil && (len(frame) == 0 || len(frame)+len(rest) > len(data)-7) {
			t.Errorf("%d bytes gave a frame of %d and a rest of %d", len(data), len(frame), len(rest))
		}
	})
}

// FuzzParseVideoConfig also passes frame through both functions that read or write parameter sets in band.
func FuzzParseVideoConfig(f *testing.F) {
	const sps, pps = "\x67\x42\xc0\x1e\xda\x05\x07\xe4", "\x68\xce\x3c\x80"
	record := []byte("\x01\x42\xc0\x1e\xff\xe1\x00\x08" + sps + "\x01\x00\x04" + pps)
	if _, err := ParseVideoConfig(record, 0); err != nil {
		f.Fatal(err)
	}
	f.Add(record, []byte("\x00\x00\x00\x02\x09\xf0\x00\x00\x00\x08"+sps+"\x00\x00\x00\x04"+pps+"\x00\x00\x00\x02\x65\x88"))
	f.Fuzz(func(t *testing.T, record, frame []byte) {
		var config *Config
		var err error
		testutil.RequireProportionalCost(t, func() int {
			if config, err = ParseVideoConfig(record, 0); err == nil {
				if encoder := newSkipEncoder(&Sample{Config: config, Data: frame}); encoder != nil {
					encoder.encodePicture(1)
				}
			}
			return len(record) + len(frame)
		})
		if checkParsedConfig(t, config, err); err != nil {
			return
		}
		if min(config.Width, config.Height) < 1 || max(config.Width, config.Height) > maxPictureSide {
			t.Errorf("accepted the size %dx%d", config.Width, config.Height)
		}
		original := bytes.Clone(frame)
		applied, err := applyParameterSets(config, frame)
		checkParsedConfig(t, applied, err)
		if extended := InsertParameterSets(config, frame); len(extended) < len(frame) || !bytes.Equal(frame, original) {
			t.Errorf("frame %x became %x, and its copy is %x", original, frame, extended)
		}
	})
}
