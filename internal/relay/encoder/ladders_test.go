package encoder

import (
	"errors"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
)

func TestLadderForASlowViewerYieldsOnlyToARequiredOne(t *testing.T) {
	full := &transcode.Pool{
		ReserveCores: func(_, _ float64) (func(), error) { return nil, errors.New("no CPU is free") },
	}
	ladders := &Ladders{
		Pool: full, SparePool: full, IsDemanded: func(stream string) bool { return stream == "hot" },
		HasSlowViewer: func(stream string) bool { return stream != "other" },
	}
	expectDemand := func(stream string, at time.Time, expected ladderDemand, expectedYield bool) {
		t.Helper()
		if demand, mustYield := ladders.getDemand(stream, at); demand != expected || mustYield != expectedYield {
			t.Errorf("stream %q has demand %d and mustYield = %v, expected %d and %v",
				stream, demand, mustYield, expected, expectedYield)
		}
	}
	startedAt, plan := time.Now(), transcode.Plan{Source: new(media.Config)}
	ladders.startJob(&ladderStage{broadcaster: new(broadcaster), isSpare: true}, plan, 0)
	expectDemand("slow", startedAt, demandSpare, false)
	expectDemand("other", startedAt, demandNone, false)
	ladders.startJob(&ladderStage{broadcaster: new(broadcaster)}, plan, 0)
	expectDemand("slow", startedAt, demandNone, true)
	expectDemand("hot", startedAt, demandRequired, false)
	expectDemand("slow", time.Now().Add(spareYieldTime), demandSpare, false)
}
