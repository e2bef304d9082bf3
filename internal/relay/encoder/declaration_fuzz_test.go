package encoder

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
	"github.com/vokalo-live/vokalo/internal/segment"
)

func FuzzParseBitrates(f *testing.F) {
	for _, seed := range []string{"700k,3M", "NaN", "1e400", "0x1p20", ",", "-1M"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		bitrates, _ := ParseBitrates(text)
		if len(bitrates) > segment.MaxRenditions {
			t.Errorf("got %d bitrates, expected at most %d", len(bitrates), segment.MaxRenditions)
		}
		for _, bitrate := range bitrates {
			if bitrate < broadcasting.MinBitrate || bitrate > segment.MaxBitrate {
				t.Errorf("bitrate %d is out of range", bitrate)
			}
		}
	})
}
