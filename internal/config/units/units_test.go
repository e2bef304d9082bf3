package units

import (
	"strconv"
	"testing"
	"time"
)

func TestParseDuration(t *testing.T) {
	const day = 24 * time.Hour
	for text, expected := range map[string]time.Duration{"30d": 30 * day, "1d12h": 36 * time.Hour, "1.5d": 36 * time.Hour, "2w": 14 * day, "720h": 30 * day, "0": 0} {
		if actual, err := ParseDuration(text); actual != expected || err != nil {
			t.Errorf("ParseDuration(%q) = %v, %v; expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "d", "30", "30 days", "1d1d", "1d12", "-1d", "999999999d"} {
		if actual, err := ParseDuration(text); err == nil {
			t.Errorf("ParseDuration(%q) = %v, expected an error", text, actual)
		}
	}
}

func TestParseCount(t *testing.T) {
	for text, expected := range map[string]int{"2M": 2_000_000, "1.1M": 1_100_000, "50k": 50_000, "50K": 50_000, "5000": 5000, "010": 10} {
		if actual, err := ParseCount(text); actual != expected || err != nil {
			t.Errorf("ParseCount(%q) = %v, %v; expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "M", "2m", "1.5", "2.000", "2,000", "1.0001k", "-5", "9999999M"} {
		if actual, err := ParseCount(text); err == nil {
			t.Errorf("ParseCount(%q) = %v, expected an error", text, actual)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("1d12h")
	f.Add("1.5M")
	f.Fuzz(func(t *testing.T, text string) {
		if duration, err := ParseDuration(text); err == nil {
			if again, err := ParseDuration(duration.String()); err != nil || again != duration {
				t.Errorf("%q gave %v, which parses as %v, %v", text, duration, again, err)
			}
		}
		if count, err := ParseCount(text); err == nil {
			if again, err := ParseCount(strconv.Itoa(count)); err != nil || again != count {
				t.Errorf("%q gave %d, which parses as %d, %v", text, count, again, err)
			}
		}
	})
}
