package ledger

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/resource"
)

func TestLateWritesAreNoShortageWhileTheLinkIsTheLimit(t *testing.T) {
	for name, test := range map[string]struct {
		linkShare, foreignCores, sentShare, replayShare float64
		isShort                                         bool
	}{
		"full link, idle host":   {0.95, 2, 0.8, 0, false},
		"full link, busy host":   {0.95, 3.5, 0.9, 0, true},
		"catching up, busy host": {0.95, 3.5, 0.99, 0, false},
		"spare link, idle host":  {0.5, 2, 0.4, 0, true},
		"replay fills the link":  {0.5, 3.5, 0.8, 0.4, true},
	} {
		l, sample := newTestLedger(), resource.Sample{At: testStart, CoreLimit: 1, CoreCount: 4}
		l.Open(testStart, "star", Cost{Kind: KindViewer, Rate: test.linkShare * testRate})
		for tick := range 20 {
			sample.At = sample.At.Add(TickInterval)
			sample.CPUTime += TickInterval / 5
			sample.WaitTime += TickInterval / 2
			sample.ForeignTime += time.Duration(test.foreignCores * float64(TickInterval))
			l.RecordReplay(int(test.replayShare * testRate * TickInterval.Seconds()))
			sentSize := test.sentShare * testRate * sample.At.Sub(testStart).Seconds()
			evidence := Evidence{Resources: sample, SentSize: sentSize}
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
