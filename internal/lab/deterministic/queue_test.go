package deterministic

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestEstimatesHoldInASteadyQueue(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("../../../scenarios/steady-queue.yaml")
	testutil.RequireNoError(t, err)
	result, err := Run(t.Context(), s, Options{})
	testutil.RequireNoError(t, err)
	if report := result.Report; !report.Passed || report.Details.EstimatedWaits < 1000 {
		t.Errorf("violations = %v and limits = %+v after %d waits, expected a pass after 1,000 or more",
			report.Violations, report.Limits, report.Details.EstimatedWaits)
	}
}
