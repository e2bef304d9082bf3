package experience

import (
	"math"
	"strconv"
	"strings"
)

// MaxCMCDSize bounds what is read of one header field or query parameter.
const MaxCMCDSize = 2048

// CMCD is what Collector uses of one request's Common Media Client Data (CTA-5004, versions 1 and 2).
type CMCD struct {
	SessionID string // sid, with any escapes; it aliases the parsed text
	isStarved bool   // bs
	isAudio   bool   // ot is a
	// Each of these is 0 if it is absent.
	bitrateKbps, startDelayMillis, latencyMillis int64 // br, msd and ltc
}

// AddKeys reads the value of a CMCD header field, or the unescaped query parameter. It skips what is malformed.
func (c *CMCD) AddKeys(text string) {
	if len(text) > MaxCMCDSize {
		return
	}
	for text != "" {
		var member string
		member, text = cutMember(text)
		switch key, value, _ := strings.Cut(strings.Trim(member, " \t"), "="); key {
		case "sid":
			if id := strings.Trim(value, `"`); len(id) <= maxSessionLength {
				c.SessionID = id
			}
		case "bs":
			c.isStarved = value == "" || value == "?1"
		case "ot":
			c.isAudio = value == "a"
		case "br":
			c.bitrateKbps = parseFirstNumber(value, maxBitrate/1000)
		case "msd":
			c.startDelayMillis = parseFirstNumber(value, maxWaitTime.Milliseconds())
		case "ltc":
			c.latencyMillis = parseFirstNumber(value, maxWaitTime.Milliseconds())
		}
	}
}

// cutMember splits text at its first comma outside a string.
func cutMember(text string) (member, rest string) {
	isInString := false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\' && isInString:
			index++
		case character == '"':
			isInString = !isInString
		case character == ',' && !isInString:
			return text[:index], text[index+1:]
		}
	}
	return text, ""
}

// parseFirstNumber reads a number, or the first of a list such as (2500;v 128;a). It returns 0 unless that is from 0
// to limit.
func parseFirstNumber(value string, limit int64) int64 {
	value = strings.TrimPrefix(value, "(")
	if end := strings.IndexAny(value, "; )"); end >= 0 {
		value = value[:end]
	}
	number, err := strconv.ParseFloat(value, 64)
	if isValid := err == nil && number >= 0 && number <= float64(limit); !isValid {
		return 0
	}
	return int64(math.Round(number))
}
