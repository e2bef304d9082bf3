package forwarding

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestInputMeterMeasuresAndDetectsStall(t *testing.T) {
	const chunkDuration = 200 * time.Millisecond
	var meter inputMeter
	now := time.Unix(1000, 0)
	addChunk := func(index int) {
		meter.addChunk(&segment.Chunk{Duration: chunkDuration, Keyframe: index%10 == 0, Parts: [][]byte{make([]byte, 5000), make([]byte, 20_000)}}, segment.FormatSynthetic, now)
	}
	for index := range 25 {
		now = now.Add(chunkDuration)
		addChunk(index)
	}
	if report, expected := *meter.getReport(now), (topology.IngestReport{Kbps: 1000, KeyframeIntervalMillis: 2000}); report != expected {
		t.Errorf("the report is %+v, expected %+v", report, expected)
	}
	for second, expected := range []time.Duration{0, 0, 2 * time.Second, 0} {
		if silence, duration := meter.takeStallChange(now.Add(time.Duration(second) * time.Second)); silence != expected || duration != 0 {
			t.Errorf("second %d gave silence %v and duration %v, expected %v and 0", second, silence, duration, expected)
		}
	}
	if now = now.Add(5 * time.Second); meter.getReport(now).Kbps != 0 || meter.getReport(now).SilenceMillis != 5000 {
		t.Errorf("the report in a stall is %+v", meter.getReport(now))
	}
	addChunk(25)
	if _, duration := meter.takeStallChange(now); duration != 5*time.Second {
		t.Errorf("the stall lasted %v, expected 5 s", duration)
	}
}

func TestGatewayThatWasPausedDoesNotBlameItsBroadcaster(t *testing.T) {
	now := time.Unix(1000, 0)
	s := &Session{heardAt: now, receiver: &receiver{meter: inputMeter{chunkAt: now}}}
	pollAfter := func(delay time.Duration) (silence time.Duration) {
		now = now.Add(delay)
		s.discountPauseLocked(now)
		silence, _ = s.receiver.meter.takeStallChange(now)
		return silence
	}
	pollAfter(0)
	if silence := pollAfter(8 * time.Second); silence != 0 || now.After(s.heardAt) {
		t.Errorf("after the pause the silence is %v, and the idle time %v; expected none", silence, now.Sub(s.heardAt))
	}
	var silence time.Duration
	for range 5 {
		silence += pollAfter(350 * time.Millisecond)
	}
	if silence != 1750*time.Millisecond {
		t.Errorf("the broadcaster's own silence is reported as %v, expected 1.75 s", silence)
	}
}

func TestInputMeterReportsASlowInputAtItsRealRate(t *testing.T) {
	const chunkDuration = 300 * time.Millisecond
	var meter inputMeter
	now := time.Unix(1000, 0)
	for _, test := range []struct {
		chunkCount int
		interval   time.Duration
		speed      float32
		kbps       uint32
	}{
		{20, chunkDuration, 0, 800},
		{1, 6 * time.Second, 0, 800}, // a stall
		{40, chunkDuration, 0, 800},
		{13, time.Second, 0.3, 240},
		{30, chunkDuration, 0, 800},
	} {
		for range test.chunkCount {
			now = now.Add(test.interval)
			meter.addChunk(&segment.Chunk{Duration: chunkDuration, Parts: [][]byte{make([]byte, 30_000)}}, segment.FormatSynthetic, now)
		}
		if report := meter.getReport(now); report.SlowSpeed != test.speed || report.Kbps != test.kbps {
			t.Errorf("after %+v, the report is %+v", test, report)
		}
	}
}

func TestRepeatedTakeoversAreAFault(t *testing.T) {
	var g Gateway
	now := time.Unix(1000, 0)
	for _, stream := range []string{"shop", "other", "shop", "other", "shop"} {
		g.takeovers.add(stream, now)
	}
	if faults := g.ListFaults(now); len(faults) != 1 || faults[0].Detail != "has encoders that keep replacing each other on shop" {
		t.Errorf("the faults are %+v, expected one that names only shop", faults)
	}
	if faults := g.ListFaults(now.Add(takeoverWindow + time.Second)); faults != nil {
		t.Errorf("the faults are still %+v", faults)
	}
}
