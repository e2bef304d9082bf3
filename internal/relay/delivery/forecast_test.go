package delivery

import (
	"testing"
	"time"
)

func TestForecastTakesTheHighestRecentRate(t *testing.T) {
	const size = 10 * initialWindowSize
	for name, test := range map[string]struct {
		rates    []float64
		expected time.Duration
	}{
		"too few samples":        {[]float64{size, size, size}, 0},
		"a stall":                {[]float64{4 * size, 1, 1, 1}, time.Second / 4},
		"an old sample":          {[]float64{4 * size, size, size, size, 2 * size}, time.Second / 2},
		"below a new connection": {[]float64{1, 1, 1, 1}, 2 * time.Second},
	} {
		var meter rateMeter
		for _, rate := range test.rates {
			meter.addSample(Path{MinRoundTrip: 200 * time.Millisecond, DeliveryRate: rate}, time.Time{})
		}
		if forecast := meter.forecastTransfer(size); forecast != test.expected {
			t.Errorf("%s: the forecast is %v, expected %v", name, forecast, test.expected)
		}
	}
}
