package admission

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/resource"
)

func TestTranscodesAndViewersShareTheCores(t *testing.T) {
	c := newTestCluster(1, 1)
	relay := c.relays["edge-0"]
	c.evidence.Resources = resource.Sample{At: c.now, CoreLimit: 2, CoreLimitWithChildren: 2}
	c.tick()
	checkAdmission := func(cores, replacedCores, maxCores float64, isExpected bool) (release func()) {
		t.Helper()
		release, err := relay.AdmitTranscode(c.now, cores, replacedCores, relay.GetTranscodeLimit(maxCores))
		if (err == nil) != isExpected {
			t.Fatalf("got error %v, expected admission %v", err, isExpected)
		}
		return release
	}
	release := checkAdmission(0.75, 0, 0, true)
	checkAdmission(0.5, 0, 0, false) // above defaultTranscodeShare
	checkAdmission(0.5, 0, 2, true)()
	if cores := relay.Tick(c.now, &c.evidence).Cores; cores != 1.25 {
		t.Errorf("the relay counts on %v cores, expected 1.25", cores)
	}

	relay.Open(c.now, "star", ledger.Cost{Kind: ledger.KindViewer, WriteRate: 100_000}) // 1.3 cores
	checkAdmission(0.1, 0, 2, false)
	release()
	checkAdmission(0.75, 0.75, 2, true)
}
