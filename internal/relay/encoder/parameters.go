package encoder

import (
	"net/url"
	"strconv"
	"strings"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// parseParameters decodes the query of a stream key or of a POST, and refuses whatever it does not define.
func parseParameters(rawQuery string) (bitrates []uint64, acceptsLower bool, err error) {
	query, err := url.ParseQuery(rawQuery)
	if err == nil {
		err = wire.CheckParameters(query, "token", "bitrate", "lower")
	}
	if err != nil {
		return nil, false, media.NewInputError("%v", err)
	}
	lower := query.Get("lower")
	if lower != "" && lower != "0" && lower != "1" {
		return nil, false, media.NewInputError("parameter lower is %.40q, expected 0 or 1", lower)
	}
	bitrates, err = ParseBitrates(query.Get("bitrate"))
	return bitrates, lower == "1", err
}

// ParseBitrates parses peak bitrates in bit/s, such as "3000k" or "700k,1.5M,3M":
// one for each rendition, from the smallest picture to the largest.
func ParseBitrates(text string) (bitrates []uint64, err error) {
	if text == "" {
		return nil, nil
	}
	for field := range strings.SplitSeq(text, ",") {
		value, err := strconv.ParseFloat(strings.NewReplacer("k", "e3", "M", "e6").Replace(field), 64)
		isInRange := value >= broadcasting.MinBitrate && value <= segment.MaxBitrate
		if err != nil || !isInRange || len(bitrates) == segment.MaxRenditions {
			return nil, media.NewInputError("bitrate must list 1 to %d values from %dk to %dM, such as 700k,3M",
				segment.MaxRenditions, broadcasting.MinBitrate/1000, segment.MaxBitrate/1_000_000)
		}
		bitrates = append(bitrates, uint64(value))
	}
	return bitrates, nil
}
