package publishing

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

func TestChunkTimeoutFollowsAPromptGateway(t *testing.T) {
	const chunkDuration = 100 * time.Millisecond
	for name, test := range map[string]struct {
		isPrompt                 bool
		delay, timeout, expected time.Duration
	}{
		"not prompt":            {false, 80 * time.Millisecond, timing.IngestSilenceTimeout, timing.IngestSilenceTimeout - 20*time.Millisecond},
		"short path":            {true, 10 * time.Millisecond, timing.IngestSilenceTimeout, 10*time.Millisecond + timing.RetransmissionDelay},
		"long path":             {true, 80 * time.Millisecond, timing.IngestSilenceTimeout, 80*time.Millisecond + timing.RetransmissionDelay},
		"after repeated stalls": {true, 80 * time.Millisecond, 2 * timing.IngestSilenceTimeout, 2*timing.IngestSilenceTimeout - 20*time.Millisecond},
	} {
		m, now := progressMonitor{timeout: test.timeout}, time.Duration(0)
		for count := range uint64(20) {
			m.recordSend(now, chunkDuration)
			m.recordStatus(now+test.delay, count+1, test.isPrompt)
			now += chunkDuration
		}
		if m.recordSend(now, chunkDuration); m.getDeadline()-now != test.expected {
			t.Errorf("%s: a chunk is overdue after %v, expected %v", name, m.getDeadline()-now, test.expected)
		}
	}
}

func TestLargerAudienceToleratesMoreLagOnAFullLink(t *testing.T) {
	const lag = 1100 * time.Millisecond
	for audience, expected := range map[uint64]bool{0: true, 1: true, 2: false, 1 << 20: false} {
		m := progressMonitor{timeout: timing.IngestSilenceTimeout, lastHeard: lag, sharedUntil: sharedFaultTime, audience: audience}
		m.recordSend(0, 0)
		if isFull := m.isSharedLinkFull(lag); isFull != expected {
			t.Errorf("audience %d: isSharedLinkFull(%v) is %v, expected %v", audience, lag, isFull, expected)
		}
	}
}

func TestBacklogIsAStallOnlyIfItDrainsSlowerThanRealTime(t *testing.T) {
	const chunkDuration, chunkCount = 200 * time.Millisecond, 15
	for transmitTime, expected := range map[time.Duration]bool{190 * time.Millisecond: false, 300 * time.Millisecond: true} {
		m, now, isStalled := progressMonitor{timeout: timing.IngestSilenceTimeout}, time.Duration(0), false
		for range chunkCount {
			m.recordSend(0, chunkDuration)
		}
		for count := range uint64(chunkCount) {
			now += transmitTime
			isStalled = isStalled || now >= m.getDeadline()
			m.recordStatus(now, count+1, false)
		}
		if isStalled != expected {
			t.Errorf("with %v per chunk isStalled is %v, expected %v", transmitTime, isStalled, expected)
		}
	}
}
