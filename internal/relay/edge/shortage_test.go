package edge

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// lateUpstream is behind a link that is late, and not short.
type lateUpstream struct{ Upstream }

func (lateUpstream) AcceptsResume(isMove bool) bool           { return !isMove }
func (lateUpstream) MustQueue(_ string, isNewcomer bool) bool { return isNewcomer }

func TestLateLinkRefusesOnlyAResumeThatCanStayAtItsRelay(t *testing.T) {
	c := new(Core)
	c.Upstream = lateUpstream{}
	cases := map[wire.HandoffReason]bool{"": false, wire.HandoffDrain: false, wire.HandoffUpstreamLost: true}
	for handoff, expected := range cases {
		join := new(Join)
		join.query.Resume, join.query.Handoff = true, handoff
		if isRefused := c.screenByUpstream(join, time.Time{}).Refusal != nil; isRefused != expected {
			t.Errorf("handoff %q: refused is %v, expected %v", handoff, isRefused, expected)
		}
	}
}
