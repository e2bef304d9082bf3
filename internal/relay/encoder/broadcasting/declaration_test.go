package broadcasting

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/segment"
)

func packageFirstChunk(t *testing.T) media.Chunk {
	loop, err := clip.NewLoop()
	var packager media.Packager
	var chunks []media.Chunk
	for err == nil && len(chunks) == 0 {
		sample, _ := loop.ReadSample()
		chunks, err = packager.Add(sample)
	}
	if err != nil {
		t.Fatal(err)
	}
	return chunks[0]
}

func TestEstimateCoversOrdinaryEncoderSettings(t *testing.T) {
	for _, test := range []struct {
		width, height uint32
		frameRate     float64
		bitrate       uint64
	}{{640, 360, 30, 1_000_000}, {480, 640, 5, 1_500_000}, {1280, 720, 30, 4_000_000}, {1280, 720, 60, 6_000_000}, {1080, 1920, 30, 6_000_000}, {1920, 1080, 60, 9_000_000}, {0, 0, 0, 128_000}} {
		if actual := estimateBitrate(segment.Rendition{Width: test.width, Height: test.height}, test.frameRate); actual < test.bitrate || actual > 2*test.bitrate {
			t.Errorf("%+v: the estimate is %d bit/s", test, actual)
		}
	}
}

func TestRaiseLeavesDerivedRenditions(t *testing.T) {
	chunk := packageFirstChunk(t)
	video := *chunk.Layout.GetSoleVideo()
	video.Width, video.Height, video.Bitrate = 160, 90, 100_000
	chunk.Layout = chunk.Layout.Derive([]*media.Config{&video}, TypicalAudioBitrate)
	chunk.Parts = [][]byte{make([]byte, 1<<20), make([]byte, 1<<20)}
	first, err := newDeclaration([]media.Chunk{chunk}, []uint64{900_000}, 0)
	if err != nil {
		t.Fatal(err)
	}
	raised, _ := first.raise([]media.Chunk{chunk})
	lowered, _ := raised.lower([]float64{0, 0})
	for _, d := range []declaration{first, raised, lowered} {
		if expected := addStatedMargin(100_000 + TypicalAudioBitrate); d.renditions[0].Bitrate != expected || len(d.replaceDerived(nil).renditions) != 1 {
			t.Errorf("the renditions are %v, expected a derived one of %d bit/s and the source", d.renditions, expected)
		}
	}
	if first.renditions[1].Bitrate != 900_000 || raised.renditions[1].Bitrate < 8<<20 {
		t.Errorf("the source is %v and then %v", first.renditions[1], raised.renditions[1])
	}
}

func TestTracksWithoutAStatedBitrateFollowTheOneThatHasIt(t *testing.T) {
	layout := &media.Layout{Renditions: []segment.Rendition{{Width: 640, Height: 360}, {Width: 1280, Height: 720, Bitrate: 2_200_000}}}
	// The scene takes half of 300 and 2,200 kbit/s.
	chunk := media.Chunk{Layout: layout}
	chunk.Duration, chunk.Parts = time.Second, [][]byte{make([]byte, 150_000/8), make([]byte, 1_100_000/8)}
	d, err := newDeclaration([]media.Chunk{chunk}, nil, 0)
	if expected := addStatedMargin(300_000); err != nil || d.renditions[0].Bitrate != expected {
		t.Errorf("declared %+v with error %v, expected %d bit/s first", d.renditions, err, expected)
	}
}
