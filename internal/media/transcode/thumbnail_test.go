package transcode

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func newTestThumbnailer(t testing.TB, spareCores float64) *Thumbnailer {
	path, err := exec.LookPath("ffmpeg")
	if err != nil {
		testutil.SkipOutsideCI(t, "ffmpeg is missing")
	}
	thumbnailer := (&Pool{ffmpeg: path}).NewThumbnailer(func() float64 { return spareCores })
	t.Cleanup(thumbnailer.stopDecoders)
	return thumbnailer
}

func (t *Thumbnailer) stopDecoders() {
	for len(t.idle) > 0 {
		t.takeDecoder(t.idle[0].conversion).stop()
	}
}

// encodeVideo returns the samples of a lavfi source, encoded with options.
func encodeVideo(t testing.TB, source, options string) []media.Sample {
	arguments := "-v error -f lavfi -i " + source + " -c:v libx264 -pix_fmt yuv420p " + options +
		" -movflags frag_keyframe+empty_moov -f mp4 -"
	file, err := exec.Command("ffmpeg", strings.Fields(arguments)...).Output()
	if err != nil {
		t.Fatalf("ffmpeg %s: %v", arguments, err)
	}
	samples, err := media.ReadAllSamples(file)
	if err != nil {
		t.Fatal(err)
	}
	return samples
}

func buildFile(samples ...media.Sample) []byte {
	return media.AppendFragment(media.AppendInit(nil, []*media.Config{samples[0].Config}), 1, [][]media.Sample{samples})
}

func makeThumbnail(t *testing.T, thumbnailer *Thumbnailer, side int, samples ...media.Sample) image.Image {
	t.Helper()
	encoded, err := thumbnailer.MakeJPEG(t.Context(), buildFile(samples...), side)
	testutil.RequireNoError(t, err)
	picture, err := jpeg.Decode(bytes.NewReader(encoded))
	testutil.RequireNoError(t, err)
	return picture
}

// hasColor reports whether the pixel at (x, y) is within 8 of expected in each of red, green and blue.
func hasColor(picture image.Image, x, y int, expected [3]int) bool {
	red, green, blue, _ := picture.At(x, y).RGBA()
	for index, actual := range [...]uint32{red, green, blue} {
		if difference := int(actual>>8) - expected[index]; max(difference, -difference) > 8 {
			return false
		}
	}
	return true
}

func TestThumbnailHasTheShapeAndColorsOfItsStream(t *testing.T) {
	t.Parallel()
	thumbnailer := newTestThumbnailer(t, 8)
	const bt709 = "-vf scale=out_color_matrix=bt709 -colorspace bt709"
	for _, test := range []struct {
		size, options string
		color         [3]int
		expectedSize  image.Point
	}{
		{"720x1280", "-profile:v baseline", [3]int{200, 40, 40}, image.Pt(180, 320)},
		{"720x1280", "-bf 3", [3]int{40, 200, 40}, image.Pt(180, 320)},
		{"1280x720", "-bf 16 -refs 16 " + bt709, [3]int{30, 220, 60}, image.Pt(320, 180)},
		{"160x96", "", [3]int{250, 250, 250}, image.Pt(160, 96)},
		{"590x1278", "", [3]int{40, 40, 200}, image.Pt(148, 320)},
		{"640x480", "-pix_fmt yuvj420p -flags +ildct", [3]int{20, 20, 20}, image.Pt(320, 240)},
		{"320x240", "", [3]int{120, 60, 180}, image.Pt(320, 240)},
		{"480x480", "-vf setsar=2", [3]int{120, 60, 180}, image.Pt(320, 160)},
		{"368x654", "", [3]int{120, 60, 180}, image.Pt(180, 320)},
	} {
		source := fmt.Sprintf("color=0x%02x%02x%02x:s=%s:d=0.2", test.color[0], test.color[1], test.color[2], test.size)
		picture := makeThumbnail(t, thumbnailer, 320, encodeVideo(t, source, test.options)[0])
		size := picture.Bounds().Size()
		isFilled := hasColor(picture, 0, 0, test.color) && hasColor(picture, size.X-1, size.Y-1, test.color)
		if size != test.expectedSize || !isFilled {
			t.Errorf("%+v: got %v with %v and %v", test, size, picture.At(0, 0), picture.At(size.X-1, size.Y-1))
		}
	}
	if len(thumbnailer.idle) != 6 {
		t.Errorf("%d processes are idle, expected one for each of 6 shapes", len(thumbnailer.idle))
	}
}

func TestThumbnailIsOrientedAsAPlayerShowsIt(t *testing.T) {
	t.Parallel()
	const one = 1 << 16
	thumbnailer := newTestThumbnailer(t, 8)
	sample := encodeVideo(t, "color=black:s=128x64:d=0.1,drawbox=0:0:16:16:white:fill", "")[0]
	for name, test := range map[string]struct {
		transform       [4]int32
		size, topLeftAt image.Point
	}{
		"clockwise":        {[4]int32{0, one, -one, 0}, image.Pt(64, 128), image.Pt(63, 0)},
		"counterclockwise": {[4]int32{0, -one, one, 0}, image.Pt(64, 128), image.Pt(0, 127)},
		"upside down":      {[4]int32{-one, 0, 0, -one}, image.Pt(128, 64), image.Pt(127, 63)},
	} {
		turned := *sample.Config
		turned.Transform, sample.Config = test.transform, &turned
		picture := makeThumbnail(t, thumbnailer, 320, sample)
		if size := picture.Bounds().Size(); size != test.size ||
			!hasColor(picture, test.topLeftAt.X, test.topLeftAt.Y, [3]int{255, 255, 255}) {
			t.Errorf("%s: got %v pixels, with %v at %v", name, size, picture.At(test.topLeftAt.X, test.topLeftAt.Y),
				test.topLeftAt)
		}
	}
}

func TestPictureAfterItsKeyframeIsTheLastSample(t *testing.T) {
	t.Parallel()
	thumbnailer := newTestThumbnailer(t, 8)
	// Frame N has the gray level 8 N, and frame 15 is a keyframe that is no IDR picture.
	samples := encodeVideo(t, "color=s=64x64:r=25:d=1.2,format=gray,geq=8*N",
		"-crf 10 -x264-params bframes=3:b-adapt=0:keyint=15:scenecut=0:open-gop=1")
	keyframeIndex := 0
	for index, sample := range samples {
		if sample.Keyframe {
			keyframeIndex = index
		}
		getNumber := func(s media.Sample) int {
			return int((s.DecodeTime+s.CompositionOffset-samples[0].CompositionOffset).Seconds()*25 + 0.5)
		}
		if getNumber(sample) < getNumber(samples[keyframeIndex]) {
			continue // a leading picture of an open group
		}
		gray := 8 * getNumber(sample)
		picture := makeThumbnail(t, thumbnailer, 320, samples[keyframeIndex:index+1]...)
		if actual, _, _, _ := picture.At(32, 32).RGBA(); max(int(actual>>8)-gray, gray-int(actual>>8)) > 3 {
			t.Errorf("sample %d has the gray level %d, expected %d", index, actual>>8, gray)
		}
	}
}

func TestDamagedKeyframeShowsNothingOfAnotherStream(t *testing.T) {
	t.Parallel()
	thumbnailer, green := newTestThumbnailer(t, 8), [3]int{0, 255, 0}
	const options = "-profile:v baseline -slices 4"
	secret := encodeVideo(t, "color=0x00ff00:s=320x320:d=0.1", options)[0]
	other := encodeVideo(t, "color=red:s=320x320:d=0.1,noise=alls=20", options)
	truncated, garbage, dependent := other[0], other[0], other[1]
	truncated.Data = dropLastUnits(truncated.Data, 2)
	garbage.Data = []byte{0, 0, 0, 4, 0x65, 0xff, 0xff, 0xff}
	dependent.Keyframe = true
	for name, damaged := range map[string]media.Sample{"truncated": truncated, "garbage": garbage, "P": dependent} {
		if !hasColor(makeThumbnail(t, thumbnailer, 320, secret), 160, 310, green) {
			t.Errorf("before the %s frame, the picture is not that of its own stream", name)
		}
		encoded, err := thumbnailer.MakeJPEG(t.Context(), buildFile(damaged), 320)
		if errors.Is(err, ErrUndecodable) {
			continue
		}
		testutil.RequireNoError(t, err)
		picture, err := jpeg.Decode(bytes.NewReader(encoded))
		testutil.RequireNoError(t, err)
		if red, greenLevel, _, _ := picture.At(160, 310).RGBA(); greenLevel > red+0x4000 && greenLevel > 0xc000 {
			t.Errorf("the %s frame shows the previous stream: %v", name, picture.At(160, 310))
		}
	}
}

// dropLastUnits removes count NAL units from the end of data.
func dropLastUnits(data []byte, count int) []byte {
	var starts []int
	for offset := 0; offset < len(data); {
		starts = append(starts, offset)
		offset += 4 + int(data[offset+1])<<16 + int(data[offset+2])<<8 + int(data[offset+3])
	}
	return data[:starts[len(starts)-count]]
}

func TestKilledIdleProcessIsReplaced(t *testing.T) {
	t.Parallel()
	thumbnailer := newTestThumbnailer(t, 8)
	black := media.ListBlackPictures()[0]
	makeThumbnail(t, thumbnailer, 320, black)
	thumbnailer.idle[0].kill()
	if !hasColor(makeThumbnail(t, thumbnailer, 320, black), 0, 0, [3]int{}) {
		t.Error("the picture is not black")
	}
}

func TestNoPictureIsDecodedWithoutSpareCores(t *testing.T) {
	thumbnailer := (&Pool{ffmpeg: "/nonexistent"}).NewThumbnailer(func() float64 { return 0 })
	if _, err := thumbnailer.MakeJPEG(t.Context(), buildFile(media.ListBlackPictures()[0]), 320); err != ErrNoCPU {
		t.Errorf("got %v, expected %v", err, ErrNoCPU)
	}
}

func getCPUSeconds() (seconds float64) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		syscall.Getrusage(who, &usage)
		seconds += float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
	}
	return seconds
}

// BenchmarkThumbnail reports the CPU time of this process and ffmpeg together.
func BenchmarkThumbnail(b *testing.B) {
	thumbnailer := newTestThumbnailer(b, 8)
	for _, source := range []struct{ size, bitrate string }{{"360x640", "400k"}, {"720x1280", "2500k"},
		{"1080x1920", "6M"}} {
		samples := encodeVideo(b, "testsrc2=s="+source.size+":r=30:d=2.1,noise=alls=40,gblur=sigma=1.2",
			fmt.Sprintf("-preset veryfast -tune zerolatency -g 60 -sc_threshold 0 -colorspace bt709 "+
				"-b:v %s -maxrate %[1]s -bufsize %[1]s", source.bitrate))
		file := buildFile(samples[0])
		for _, side := range []int{320, 640, 1280} {
			b.Run(fmt.Sprint(source.size, "/", side), func(b *testing.B) {
				start := getCPUSeconds()
				for b.Loop() {
					if _, err := thumbnailer.MakeJPEG(b.Context(), file, side); err != nil {
						b.Fatal(err)
					}
				}
				thumbnailer.stopDecoders()
				b.ReportMetric(1000*(getCPUSeconds()-start)/float64(b.N), "cpu-ms/op")
				b.ReportMetric(float64(len(file)), "input-bytes")
			})
		}
	}
}
