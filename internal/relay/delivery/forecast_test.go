package delivery

import (
	"bytes"
	"testing"
	"time"

	"golang.org/x/net/http2"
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

// distantSocket has a long round trip.
type distantSocket struct{ Socket }

func (distantSocket) MeasurePath() Path { return Path{MinRoundTrip: longRoundTrip} }

func TestDistantClientGetsItsSettingsAcknowledgedWithoutARequest(t *testing.T) {
	r := newVirtualRelay(t, nil)
	s := r.addSocket(true)
	s.connection.socket = distantSocket{s}
	s.send(http2.ClientPreface + string(appendFrame(nil, http2.FrameSettings, 0, 0, nil)))
	if r.run(settingsAckDelay / 2); s.output.Len() > 0 {
		t.Errorf("%d bytes did not wait for a response", s.output.Len())
	}
	acknowledgement := appendFrame(nil, http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	if r.run(2 * settingsAckDelay); !bytes.HasSuffix(s.output.Bytes(), acknowledgement) {
		t.Errorf("the output is %x", s.output.Bytes())
	}
}
