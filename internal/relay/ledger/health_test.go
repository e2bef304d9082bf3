package ledger

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/resource"
)

func TestLateWritesOnAFullLinkAreNoShortageWhileTheHostHasIdleCores(t *testing.T) {
	for name, test := range map[string]struct {
		linkShare, foreignCores float64
		isShort                 bool
	}{
		"full link, idle host":  {0.95, 2, false},
		"full link, busy host":  {0.95, 3.5, true},
		"spare link, idle host": {0.5, 2, true},
	} {
		l, sample := newTestLedger(), resource.Sample{At: testStart, CoreLimit: 1, CoreCount: 4}
		l.Open(testStart, "star", Cost{Kind: KindViewer, Rate: test.linkShare * testRate})
		for tick := range 20 {
			sample.At = sample.At.Add(TickInterval)
			sample.CPUTime += TickInterval / 5
			sample.WaitTime += TickInterval / 2
			sample.ForeignTime += time.Duration(test.foreignCores * float64(TickInterval))
			evidence := Evidence{Resources: sample}
			if tick == 19 {
				evidence.Delivery.WriteLag = maxWriteLag + 1
			}
			l.Observe(sample.At, &evidence)
		}
		if isShort := l.GetHealthEvidence().IsShortOfCPU; isShort != test.isShort {
			t.Errorf("%s: IsShortOfCPU = %v, expected %v", name, isShort, test.isShort)
		}
	}
}
