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

func TestEveryAdmittedViewerGetsPartsWhetherLinkOrCPUIsFull(t *testing.T) {
	var admittedCounts []int
	for _, cores := range []float64{0.009, 8} {
		c := newTestCore(t)
		c.setCoreLimit(cores)
		viewers := c.fillWithPartViewers(t)
		for index, v := range viewers {
			if !v.hasParts() {
				t.Fatalf("with %v cores, viewer %d of %d has no parts", cores, index, len(viewers))
			}
		}
		admittedCounts = append(admittedCounts, len(viewers))
	}
	if admittedCounts[0] == 0 || admittedCounts[0] >= admittedCounts[1] {
		t.Errorf("admitted %v viewers, expected the CPU to limit the first count", admittedCounts)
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
