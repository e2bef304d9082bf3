//go:build video

package video

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// Three still pictures fall into one group of pictures, which the bitrate does not allow to be sent again.
func TestHeldStillPicturesDecodeExactly(t *testing.T) {
	t.Parallel()
	const stills = `-vf select=not(between(t\,4\,6.3)+between(t\,6.8\,10.1)+between(t\,10.6\,13)) -fps_mode vfr `
	for name, profile := range map[string]string{"CAVLC": "baseline", "CABAC": "high"} {
		t.Run(name, func(t *testing.T) {
			path := encodeFile(t, "input.mp4", testPicture+testTone+"-t 15 "+encodeVideo+encodeAudio+stills+
				"-tune zerolatency -g 600 -sc_threshold 0 -b:v 300k -profile:v "+profile+" "+fmp4Output)
			content, err := os.ReadFile(path)
			requireNoError(t, err)
			samples, err := media.ReadAllSamples(content)
			requireNoError(t, err)
			slices.SortStableFunc(samples, func(a, b media.Sample) int { return int(a.DecodeTime - b.DecodeTime) })
			packager := media.Packager{GetBurstSize: func(int) int { return 60 << 10 }}
			var chunks []media.Chunk
			for _, sample := range samples {
				sample.Duration = 0 // as over RTMP
				completed, err := packager.Add(sample)
				requireNoError(t, err)
				chunks = append(chunks, completed...)
			}
			var stored []byte
			for _, chunk := range append(chunks, packager.Flush()...) {
				part := chunk.Parts[0]
				if payload, err := media.ParsePayload(part); err == nil && stored != nil {
					part = payload.Fragments
				}
				stored = append(stored, part...)
			}
			storedPath := filepath.Join(harness.CreateDirectory(t), "stored.mp4")
			requireNoError(t, os.WriteFile(storedPath, stored, 0o600))
			expected, _ := decodeFrames(t, path, 0)
			pictures, _ := decodeFrames(t, storedPath, 0)
			if len(pictures) <= len(expected) {
				t.Errorf("got %d pictures, expected the input's %d and repeats", len(pictures), len(expected))
			}
			isRepeat := func(a, b frame) bool { return a.hash == b.hash }
			checkFrames(t, "pictures", slices.CompactFunc(pictures, isRepeat), slices.CompactFunc(expected, isRepeat), true)
		})
	}
}
