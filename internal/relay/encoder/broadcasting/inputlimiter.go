package broadcasting

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// cappedBurstCount is how far an encoder may be ahead of a declaration that cannot be raised, in bursts of a gateway.
// Exceeding that ends the broadcast, and a slide change just before a keyframe takes two bursts.
const cappedBurstCount = 2

// inputLimiter compares the encoder's own bytes, without repeated pictures, with its declaration.
type inputLimiter struct {
	// limiter has burstCount times the bitrates, and is charged with that fraction of each duration.
	limiter    wire.BitrateLimiter
	burstCount uint64
}

func newInputLimiter(declared declaration) inputLimiter {
	renditions, burstCount := slices.Clone(declared.renditions), uint64(1)
	if renditions[len(renditions)-1].Bitrate == declared.limit {
		burstCount = cappedBurstCount
	}
	for index := range renditions {
		renditions[index].Bitrate *= burstCount
	}
	return inputLimiter{wire.NewBitrateLimiter(renditions), burstCount}
}

// chargeChunk reports whether chunk stays within the limit.
func (l *inputLimiter) chargeChunk(chunk *media.Chunk) bool {
	own := *chunk.OmitRepeatedSizes()
	own.Duration /= time.Duration(l.burstCount)
	return l.limiter.Charge(&own) == nil
}
