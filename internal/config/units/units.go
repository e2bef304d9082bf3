// Package units parses the quantities that operators type.
package units

import (
	"fmt"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	daysPattern  = regexp.MustCompile(`^(\d+(?:\.\d+)?)([dw])(\d.*)?$`)
	countPattern = regexp.MustCompile(`^(\d+(?:\.\d+)?)([kKM]?)$`)
)

// ParseDuration is time.ParseDuration with a leading term in days (d, 24 hours) or weeks (w), as in 30d or 1d12h.
func ParseDuration(text string) (time.Duration, error) {
	inHours := text
	if match := daysPattern.FindStringSubmatch(text); match != nil {
		count, _ := strconv.ParseFloat(match[1], 64) // too many digits give +Inf
		inHours = strconv.FormatFloat(count*map[string]float64{"d": 24, "w": 7 * 24}[match[2]], 'f', -1, 64) + "h" + match[3]
	}
	duration, err := time.ParseDuration(inHours)
	if err != nil {
		return 0, fmt.Errorf("expected a duration such as 90s, 12h or 30d, got %q", text)
	}
	return duration, nil
}

// ParseCount parses a whole number with an optional suffix k or M, as in 2M or 1.5k.
func ParseCount(text string) (int, error) {
	if match := countPattern.FindStringSubmatch(text); match != nil {
		value, _ := new(big.Rat).SetString(match[1] + strings.NewReplacer("k", "e3", "K", "e3", "M", "e6").Replace(match[2]))
		// 2.000 is two thousand in many locales.
		if isAmbiguous := match[2] == "" && strings.Contains(text, "."); !isAmbiguous && value.IsInt() && value.Num().Cmp(big.NewInt(math.MaxInt32)) <= 0 {
			return int(value.Num().Int64()), nil
		}
	}
	return 0, fmt.Errorf("expected a whole number such as 5000, 50k or 2M, got %q", text)
}
