package encoder

import (
	"net/url"

	"github.com/vokalo-live/vokalo/internal/media"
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
