package delivery

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

func TestCachedFramesEqualNewOnes(t *testing.T) {
	content := make([]byte, 4*maxFrameSize)
	rand.NewChaCha8([32]byte{}).Read(content)
	sizes := []int{1, maxFrameSize, maxFrameSize + 1, 2 * maxFrameSize, 3*maxFrameSize - 1}
	rapid.Check(t, func(t *rapid.T) {
		var cache frameCache
		for range 40 {
			// There are more bodies than entries, and some share their start or their size.
			body := content[rapid.IntRange(0, 2).Draw(t, "start"):][:rapid.SampledFrom(sizes).Draw(t, "size")]
			streamID, endsStream := rapid.Uint32Max(1<<31-1).Draw(t, "streamID"), rapid.Bool().Draw(t, "endsStream")
			expected := appendDataFrames(nil, streamID, body, endsStream)
			if !bytes.Equal(cache.frameBody(body, streamID, endsStream), expected) {
				t.Fatalf("the cached frames of %d bytes differ from new ones", len(body))
			}
		}
	})
}
