package demand

import "github.com/vokalo-live/vokalo/internal/lab/scenario"

// KeepsLadder reports whether b, which would drop renditions on a slow uplink, has a path on which s forbids that.
func (b *Broadcaster) KeepsLadder(s *scenario.Scenario) bool {
	return b.AcceptLower && !s.MayDropRenditions(b.PathClass, b.AcceptLower)
}
