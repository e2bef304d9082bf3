package encoder

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
)

// packageClip returns 12 s of the clip's chunks, and the pictures that a transcoder gets.
func packageClip(t *testing.T) (chunks []media.Chunk, pictures []media.Sample) {
	loop, _ := clip.NewLoop()
	packager := media.Packager{OnPicture: func(picture media.Sample) { pictures = append(pictures, picture) }}
	for sample, _ := loop.ReadSample(); sample.DecodeTime < 12*time.Second; sample, _ = loop.ReadSample() {
		completed, err := packager.Add(sample)
		if err != nil {
			t.Fatal(err)
		}
		chunks = append(chunks, completed...)
	}
	return chunks, pictures
}

func deriveLayout(source *media.Layout) *media.Layout {
	video := *source.GetSoleVideo()
	video.Width, video.Height, video.Bitrate = 160, 90, 100_000
	return source.Derive([]*media.Config{&video}, typicalAudioBitrate)
}

// However late or large the pictures are, the source is unchanged and the rendition keeps to its declaration.
func TestDerivedPartsKeepTheirReservation(t *testing.T) {
	chunks, sourcePictures := packageClip(t)
	rapid.Check(t, func(t *rapid.T) {
		ladder := newDerivedLadder(deriveLayout(chunks[0].Layout))
		gateway := declaration{}.replaceDerived(ladder.layout).newLimiter()
		size, outageStart := rapid.SampledFrom([]int{400, 4000}).Draw(t, "size"), rapid.IntRange(1, 20).Draw(t, "outageStart")
		outageEnd := outageStart + rapid.IntRange(0, 4).Draw(t, "outageLength")
		var pending []transcode.Picture
		for _, picture := range sourcePictures {
			picture.Data = make([]byte, size)
			pending = append(pending, transcode.Picture{picture})
		}
		var payload []byte
		var sentCount int
		var isIndependent bool
		for index, chunk := range chunks {
			ready := pending[:countPicturesBefore(pending, getEndTime(&chunk))]
			if index >= outageStart && index < outageEnd {
				ready = nil
			}
			pending = pending[ladder.addParts(&chunk, ready):]
			if err := gateway.Charge(&chunk.Chunk); err != nil || !slices.Equal(chunk.Parts[1], chunks[index].Parts[0]) {
				t.Fatalf("chunk %d has another source, or the error %v", index, err)
			}
			if chunk.Offset == 0 {
				payload, isIndependent = nil, chunk.Keyframe
			}
			if payload = append(payload, chunk.Parts[0]...); chunk.EndsSegment() {
				samples, err := media.ReadAllSamples(payload)
				samples = slices.DeleteFunc(samples, func(sample media.Sample) bool { return sample.Config.Kind != media.Video })
				if sentCount += len(samples); err != nil || isIndependent && !samples[0].Keyframe {
					t.Fatalf("the segment that chunk %d ends is wrongly marked as independent, or has the error %v", index, err)
				}
				if dueCount := len(sourcePictures) - len(pending); size == 400 && index >= outageEnd && (sentCount != dueCount || countPicturesBefore(pending, getEndTime(&chunk)) > 0) {
					t.Fatalf("%d of %d pictures were sent by chunk %d", sentCount, dueCount, index)
				}
			}
		}
	})
}

func TestRaiseLeavesDerivedRenditions(t *testing.T) {
	chunks, _ := packageClip(t)
	chunk := chunks[0]
	chunk.Layout, chunk.Parts = deriveLayout(chunk.Layout), [][]byte{make([]byte, 1<<20), make([]byte, 1<<20)}
	first, err := newDeclaration([]media.Chunk{chunk}, []uint64{900_000}, 0)
	if err != nil {
		t.Fatal(err)
	}
	raised, _ := first.raise([]media.Chunk{chunk})
	lowered, _ := raised.lower([]float64{0, 0})
	for _, d := range []declaration{first, raised, lowered} {
		if expected := addStatedMargin(100_000 + typicalAudioBitrate); d.renditions[0].Bitrate != expected || len(d.replaceDerived(nil).renditions) != 1 {
			t.Errorf("the renditions are %v, expected a derived one of %d bit/s and the source", d.renditions, expected)
		}
	}
	if first.renditions[1].Bitrate != 900_000 || raised.renditions[1].Bitrate < 8<<20 {
		t.Errorf("the source is %v and then %v", first.renditions[1], raised.renditions[1])
	}
}
