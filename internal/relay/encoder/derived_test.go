package encoder

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/clip"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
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
	return source.Derive([]*media.Config{&video}, broadcasting.TypicalAudioBitrate)
}

// However late or large the pictures are, the source is unchanged and the rendition keeps to its declaration.
func TestDerivedPartsKeepTheirReservation(t *testing.T) {
	chunks, sourcePictures := packageClip(t)
	rapid.Check(t, func(t *rapid.T) {
		ladder := newDerivedLadder(deriveLayout(chunks[0].Layout))
		gateway := broadcasting.NewDerivedLimiter(ladder.layout)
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
			ready := pending[:countPicturesBefore(pending, chunk.GetEndTime())]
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
				if dueCount := len(sourcePictures) - len(pending); size == 400 && index >= outageEnd && (sentCount != dueCount || countPicturesBefore(pending, chunk.GetEndTime()) > 0) {
					t.Fatalf("%d of %d pictures were sent by chunk %d", sentCount, dueCount, index)
				}
			}
		}
	})
}
