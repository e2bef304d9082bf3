package media_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

// newBox returns a box of fields, each an int for a 32-bit word, a string or bytes.
func newBox(boxType string, fields ...any) []byte {
	box := append(make([]byte, 4), boxType...)
	for _, field := range fields {
		switch field := field.(type) {
		case int:
			box = binary.BigEndian.AppendUint32(box, uint32(field))
		case string:
			box = append(box, field...)
		case []byte:
			box = append(box, field...)
		}
	}
	binary.BigEndian.PutUint32(box, uint32(len(box)))
	return box
}

// extractBox returns the first box of boxType in the initialization segment of config.
func extractBox(config *media.Config, boxType string) []byte {
	init := media.AppendInit(nil, []*media.Config{config})
	start := bytes.Index(init, []byte(boxType)) - 4
	return init[start : start+int(binary.BigEndian.Uint32(init[start:]))]
}

// testTrack has sampleCount samples of 100 ms, each from newFrameData. Every tenth is a keyframe.
type testTrack struct {
	config      *media.Config
	entry       []byte // replaces the sample entry of config
	edits       []any  // duration, media time and rate of each, in ms
	sampleCount int
}

// buildFile returns an unfragmented MP4 with all samples of each track in one chunk.
func buildFile(isMovieFirst bool, tracks ...testTrack) []byte {
	buildBoxes := func(dataPosition int) (moov, mdat []byte) {
		boxes, data := []any{newBox("mvhd", 0, 0, 0, 1000)}, []byte(nil)
		for index, track := range tracks {
			description, tkhd := extractBox(track.config, "stsd"), extractBox(track.config, "tkhd")
			if tkhd[23] = byte(index + 1); track.entry != nil {
				description = newBox("stsd", 0, 1, track.entry)
			}
			keyframes := []any{0, (track.sampleCount + 9) / 10}
			for number := 1; number <= track.sampleCount; number += 10 {
				keyframes = append(keyframes, number)
			}
			table := newBox("stbl", description, newBox("stts", 0, 1, track.sampleCount, 100), newBox("stss", keyframes...),
				newBox("stsc", 0, 1, 1, track.sampleCount, 1), newBox("stsz", 0, 9, track.sampleCount), newBox("stco", 0, 1, dataPosition+len(data)))
			edits := newBox("edts", newBox("elst", append([]any{0, len(track.edits) / 3}, track.edits...)...))
			boxes = append(boxes, newBox("trak", tkhd, edits, newBox("mdia", newBox("mdhd", 0, 0, 0, 1000), extractBox(track.config, "hdlr"), newBox("minf", table))))
			for serial := range track.sampleCount {
				data = append(data, newFrameData(serial)...)
			}
		}
		return newBox("moov", boxes...), newBox("mdat", data)
	}
	ftyp := newBox("ftyp", "isom", 0)
	moov, mdat := buildBoxes(len(ftyp) + 8)
	if !isMovieFirst {
		return slices.Concat(ftyp, mdat, moov)
	}
	moov, mdat = buildBoxes(len(ftyp) + len(moov) + 8)
	return slices.Concat(ftyp, moov, mdat)
}

func readFile(file []byte) (samples []media.Sample, err error) {
	for reader := media.NewFileReader(bytes.NewReader(file), int64(len(file))); ; {
		sample, err := reader.ReadSample()
		if err == io.EOF {
			return samples, nil
		} else if err != nil {
			return nil, err
		} else if len(sample.Data) > 0 {
			samples = append(samples, sample)
		}
	}
}

func isInDecodeOrder(samples []media.Sample) bool {
	return slices.IsSortedFunc(samples, func(a, b media.Sample) int { return int(a.DecodeTime - b.DecodeTime) })
}

func TestFileIsInterleavedAndKeepsItsShape(t *testing.T) {
	video, audio := newVideoConfig(t, sps180p), generateAudio(t, time.Second)[0].Config
	video.Transform, video.PixelAspect = [4]int32{0, 1 << 16, -1 << 16, 0}, [2]uint32{4, 3}
	mp4Entry := extractBox(audio, "mp4a")[8:36]
	quickTimeEntry := newBox("mp4a", mp4Entry, 1024, 0, 0, 2, newBox("wave", newBox("frma", "mp4a"), extractBox(audio, "esds")))
	for _, isMovieFirst := range []bool{false, true} {
		file := buildFile(isMovieFirst, testTrack{config: video, sampleCount: 50}, testTrack{config: audio, entry: newBox("ac-3", mp4Entry), sampleCount: 7},
			testTrack{config: audio, entry: quickTimeEntry, sampleCount: 50})
		samples, err := readFile(file)
		if err != nil || len(samples) != 100 || !isInDecodeOrder(samples) || !samples[1].Config.IsEqual(audio) {
			t.Fatalf("got %d samples and error %v, expected 100 in decode order", len(samples), err)
		}
		segments := packageSamples(t, samples)
		if rendition, actual := segments[0].layout.Renditions[0], readTrack(t, segments, 0, media.Video)[0].Config; !actual.IsEqual(video) || rendition.Width != 180 || rendition.Height != 320 {
			t.Errorf("got %+v and %+v, expected %+v in portrait", rendition, actual, video)
		}
		if _, err := media.ReadAllSamples(file); err != media.ErrNotFragmented {
			t.Errorf("as a stream, the error is %v, expected %v", err, media.ErrNotFragmented)
		}
		if _, err := readFile(file[:len(file)/2+400]); err == nil {
			t.Error("a truncated file was read without an error")
		}
	}
	if _, err := readFile(buildFile(true, testTrack{config: video, sampleCount: 1}, testTrack{config: audio, entry: newBox("ac-3", mp4Entry)})); err == nil || !strings.Contains(err.Error(), `"ac-3"`) {
		t.Errorf("with only AC-3 audio, the error is %v", err)
	}
}

func TestEditListSelectsAndMovesPictures(t *testing.T) {
	const rate = 1 << 16
	for name, test := range map[string]struct {
		edits    []any
		expected map[int]int // decode time in ms by serial
		count    int
	}{
		"empty edit": {[]any{800, -1, rate, 5000, 0, rate}, map[int]int{0: 800, 49: 5700}, 50},
		"trimmed":    {[]any{2000, 1400, rate}, map[int]int{10: -2, 14: 0, 33: 1900}, 24},
		"two edits":  {[]any{1000, 0, rate, 1000, 3000, rate}, map[int]int{9: 900, 30: 1000, 39: 1900}, 20},
	} {
		samples, err := readFile(buildFile(true, testTrack{config: newVideoConfig(t, sps180p), edits: test.edits, sampleCount: 50}))
		if err != nil || len(samples) != test.count || !samples[0].Keyframe {
			t.Fatalf("%s: got %d samples and error %v, expected %d from a keyframe", name, len(samples), err, test.count)
		}
		for serial, expected := range test.expected {
			if index := slices.IndexFunc(samples, func(s media.Sample) bool { return getSerial(s.Data) == serial }); index < 0 || samples[index].DecodeTime != time.Duration(expected)*time.Millisecond {
				t.Errorf("%s: picture %d is missing or not at %d ms", name, serial, expected)
			}
		}
	}
}

func TestLongFragmentsOfOneTrackAreInterleaved(t *testing.T) {
	c := newCapture(t, 25, 32000, 24*time.Second)
	tracks, durations := [][]media.Sample{c.video, c.audio}, []time.Duration{40 * time.Millisecond, 32 * time.Millisecond}
	file := media.AppendInit(nil, []*media.Config{c.video[0].Config, c.audio[0].Config})
	for fragmentIndex := range 6 { // 8 s of video, 8 s of audio, and so on
		runs, trackIndex := make([][]media.Sample, 2), fragmentIndex%2
		count := len(tracks[trackIndex]) / 3
		for _, sample := range tracks[trackIndex][fragmentIndex/2*count:][:count] {
			sample.Duration = durations[trackIndex]
			runs[trackIndex] = append(runs[trackIndex], sample)
		}
		file = media.AppendFragment(file, uint32(fragmentIndex+1), runs)
	}
	samples, err := media.ReadAllSamples(file)
	if err != nil || !isInDecodeOrder(samples) {
		t.Fatalf("got the error %v, or samples out of order", err)
	}
	video, audio := c.checkSync(t, packageSamples(t, samples), time.Millisecond)
	checkTrack(t, video, c.video)
	checkTrack(t, audio, c.audio)
}

func FuzzFileReader(f *testing.F) {
	video := testTrack{config: newVideoConfig(f, sps180p), edits: []any{300, -1, 1 << 16, 500, 200, 1 << 16}, sampleCount: 12}
	f.Add(buildFile(false, video, testTrack{config: generateAudio(f, time.Second)[0].Config, sampleCount: 3}))
	f.Fuzz(testutil.LimitCost(func(t *testing.T, file []byte) {
		packageSource(t, media.NewFileReader(bytes.NewReader(file), int64(len(file))))
	}))
}
