package segment

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

// Chunks of any lengths give parts that are long enough, never change, and add up to the segment.
func TestPartsOfRandomChunks(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		cutter, maxMillis := NewCutter(Broadcast{Epoch: 1, Renditions: make([]Rendition, 1)}), 1+random.IntN(400)
		chunk := Chunk{Anchor: Anchor{CaptureTime: time.Unix(1000, 0)}}
		var sent, received []byte
		var previous PrefixSet
		for previous.GetSet() == nil {
			data := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(5))
			chunk.Duration, chunk.Keyframe, chunk.Parts = time.Duration(1+random.IntN(maxMillis))*time.Millisecond, chunk.Offset == 0, [][]byte{data}
			prefixes, err := cutter.Cut(&chunk)
			if sent, chunk.Offset = append(sent, data...), chunk.Offset+chunk.Duration; err != nil {
				t.Fatal(err)
			} else if prefixes == nil {
				continue
			}
			part := prefixes[0].GetPart(len(prefixes[0].Boundaries) - 1)
			received = append(received, part.Payload...)
			if !bytes.Equal(received, sent) || part.Checksum != ComputeChecksum(sent) || part.Independent != (part.Index == 0) || int(part.Index) >= MaxPartCount ||
				!part.Last && part.Duration < timing.MinPartDuration || part.CaptureTime.Add(part.Duration) != chunk.Anchor.CaptureTime.Add(chunk.Offset) {
				t.Fatalf("seed %d: part is %+v after bytes %v and %v", seed, part, sent, chunk.Offset)
			}
			if previous != nil {
				if extent := previous.GetExtent(); previous[0].VerifyChecksum() != nil || !prefixes[0].Extends(&previous[0]) || !prefixes.BeginsWith(&extent) {
					t.Fatalf("seed %d: %+v does not extend %+v", seed, prefixes, previous)
				}
			}
			previous = prefixes
		}
	}
}
