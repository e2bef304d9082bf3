package edge_test

import (
	"testing"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/resource"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func (c *testCore) setCoreLimit(cores float64) {
	c.evidence.Resources = resource.Sample{At: c.now, CoreLimit: cores}
	c.Admission.Tick(c.now, &c.evidence)
}

func (v *testViewer) hasParts() bool { return v.records[len(v.records)-1].Parts }

// fillWithPartViewers joins until the relay refuses.
func (c *testCore) fillWithPartViewers(t *testing.T) (viewers []*testViewer) {
	for {
		c.Admission.Tick(c.now, &c.evidence)
		v, outcome := c.join(wire.WatchRequest{Stream: "star", Rendition: "low", Parts: true, Pinned: true})
		if v == nil {
			return viewers
		}
		if expected := budget.ComputeViewerCost(liveStatus.Broadcast.Renditions[0].Bitrate, true); outcome.Acceptance.Entry.Rate != expected {
			t.Fatalf("a viewer reserves %.0f B/s, expected %.0f", outcome.Acceptance.Entry.Rate, expected)
		}
		viewers = append(viewers, v)
	}
}

func TestFullLinkStillGivesParts(t *testing.T) {
	c := newTestCore(t)
	c.setCoreLimit(8)
	if viewers := c.fillWithPartViewers(t); len(viewers) < 10 || !viewers[len(viewers)-1].hasParts() {
		t.Errorf("the last of %d viewers has no parts", len(viewers))
	}
}

func TestOnlyNewcomersGetWholeSegmentsWhileCPUIsShort(t *testing.T) {
	c := newTestCore(t)
	c.setCoreLimit(0.009)
	viewers := c.fillWithPartViewers(t)
	first, last := viewers[0], viewers[len(viewers)-1]
	if c.RefreshSessions(); !first.hasParts() || last.hasParts() {
		t.Fatalf("the first of %d viewers has parts: %v, and the last: %v; expected only the first", len(viewers), first.hasParts(), last.hasParts())
	}
	for _, hadParts := range []bool{false, true} {
		request := c.newResume("star", "low")
		request.Parts, request.HadParts = true, hadParts
		if v, outcome := c.join(request); v == nil || v.hasParts() != hadParts {
			t.Errorf("a resume with HadParts %v has outcome %+v, expected the same granularity", hadParts, outcome)
		}
	}
	c.setCoreLimit(8)
	if c.RefreshSessions(); !last.hasParts() || !last.hasStartedParts || first.hasStartedParts {
		t.Error("with spare CPU, the viewer of whole segments was not the one that changed to parts")
	}
}

func TestResumeAfterTheEndMarksAHalfShownSegment(t *testing.T) {
	c := newTestCore(t)
	ended, request := wire.Status{State: wire.StateExpired, Broadcast: liveStatus.Broadcast, LastSequence: 2<<32 | 9}, c.newResume("star", "low")
	request.Parts, request.After, request.PartCount = true, ended.LastSequence, 3
	refusal := c.Decide(&edge.Join{Request: &request}, ended).Refusal
	if refusal.Gap == nil || refusal.Gap.First != request.After+1 || refusal.Gap.Last != request.After+1 {
		t.Errorf("refusal is %+v, expected a gap of segment %v", refusal, request.After+1)
	}
}
