package media_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestClipLoopsWithoutHoles(t *testing.T) {
	loop, err := clip.NewLoop()
	if err != nil {
		t.Fatal(err)
	}
	var samples []media.Sample
	tracks := map[media.Kind][]media.Sample{}
	for range 3 * (240 + 375) {
		sample, _ := loop.ReadSample()
		samples, tracks[sample.Config.Kind] = append(samples, sample), append(tracks[sample.Config.Kind], sample)
	}
	segments := packageSamples(t, samples)
	for kind, expected := range tracks {
		checkTrack(t, readTrack(t, segments, 0, kind), expected)
	}
	for index, s := range segments {
		if len(segments) != 24 || !s.set[0].Independent || (s.set[0].Duration-time.Second).Abs() > time.Millisecond {
			t.Fatalf("segment %d of %d lasts %v, expected 24 independent segments of 1 s", index, len(segments), s.set[0].Duration)
		}
	}
}

// An encoder that sends whole seconds must not cost a second of latency more.
func TestSegmentIsCompleteWithItsOwnFragment(t *testing.T) {
	samples, _ := media.ReadAllSamples(clip.File)
	var packager media.Packager
	for _, sample := range samples {
		chunks, _ := packager.Add(sample)
		if len(chunks) > 0 && chunks[len(chunks)-1].EndsSegment() {
			if sample.DecodeTime >= time.Second {
				t.Errorf("the first segment needed the frame at %v", sample.DecodeTime)
			}
			return
		}
	}
	t.Error("no segment was completed")
}

func TestReaderSaysWhatToChange(t *testing.T) {
	replaceBox := func(old, new string) []byte { return bytes.Replace(clip.File, []byte(old), []byte(new), 1) }
	for name, test := range map[string]struct {
		input    []byte
		expected string
	}{
		"HEVC":              {replaceBox("avc1", "hvc1"), `video codec "hvc1" is not supported: set the encoder to H.264`},
		"FLAC":              {replaceBox("mp4a", "fLaC"), `audio codec "fLaC" is not supported: set the encoder to AAC`},
		"Opus without dOps": {replaceBox("mp4a", "Opus"), "the Opus track is neither mono nor stereo"},
		"no avcC":           {replaceBox("avcC", "free"), "+global_header"},
		"not fragmented":    {replaceBox("mvex", "free"), "not fragmented: with ffmpeg"},
		"no moof":           {replaceBox("moof", "free"), "outside a fragment: with ffmpeg"},
		"MPEG-TS":           {bytes.Repeat([]byte{0x47, 0x40}, 94), "does not start with an MP4 ftyp box"},
		"huge box":          {[]byte("\x00\x00\x00\x08ftyp\x7f\x00\x00\x00free"), "limit 67108864"},
		"huge moov":         {[]byte("\x00\x00\x00\x08ftyp\x7f\x00\x00\x00moov"), "not fragmented"},
		"truncated":         {clip.File[:len(clip.File)-1], io.ErrUnexpectedEOF.Error()},
	} {
		if _, err := media.ReadAllSamples(test.input); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expected)
		}
	}
}

func FuzzReader(f *testing.F) {
	secondFragment := bytes.LastIndex(clip.File[:len(clip.File)/5], []byte("moof")) - 4
	f.Add(clip.File[:secondFragment])
	f.Add(packageSamples(f, interleaveTracks(generateVideo(newVideoConfig(f, sps180p), 0, 5, 2, time.Second), generateAudio(f, time.Second/4)))[0].set[0].Payload)
	f.Fuzz(testutil.LimitCost(func(t *testing.T, data []byte) {
		if payload, err := media.ParsePayload(data); err == nil && len(payload.Init)+len(payload.Fragments) >= len(data) {
			t.Fatalf("the parts of a payload of %d bytes overlap", len(data))
		}
		if count := media.CountVideoFrames(data); count < 0 || count > len(data) {
			t.Fatalf("%d bytes have %d frames", len(data), count)
		}
		packageSource(t, media.NewReader(bytes.NewReader(data)))
	}))
}

// packageSource requires valid chunks from whatever source gives before it fails.
func packageSource(t *testing.T, source media.Source) {
	var packager media.Packager
	for {
		sample, err := source.ReadSample()
		var chunks []media.Chunk
		if err == nil {
			chunks, err = packager.Add(sample)
		}
		if err != nil {
			chunks = packager.Flush()
		}
		for _, chunk := range chunks {
			if err := chunk.Validate(len(chunk.Layout.Renditions)); err != nil {
				t.Fatal(err)
			}
		}
		if err != nil {
			return
		}
	}
}
