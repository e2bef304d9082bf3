package publishing

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/timing"
)

func TestUnconfirmedChunksProveNoFullLinkJustAfterACut(t *testing.T) {
	const cutEnd = 1400 * time.Millisecond
	m := progressMonitor{timeout: timing.IngestSilenceTimeout, sharedUntil: time.Minute}
	m.recordSend(0, time.Second)
	for now := cutEnd; now < cutEnd+2*timing.SteadyTime; now += timing.IngestStatusInterval {
		m.recordStatus(now, 0, false)
		if expected := now >= cutEnd+timing.SteadyTime; m.isSharedLinkFull(now) != expected {
			t.Errorf("isSharedLinkFull is %v at %v", !expected, now)
		}
	}
}
