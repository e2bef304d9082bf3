package verify

import (
	"slices"
	"time"
)

// RecordDependencies sets the relays that an HLS player needs from now on: its playlist's, and each one
// that a listed segment names which it has yet to fetch. RecordAccept names the relay of its segments.
func (v *Viewer) RecordDependencies(now time.Duration, relays []string) {
	if v.lockIfRunning() {
		defer v.unlock()
		v.setDependencies(now, relays)
	}
}

func (v *Viewer) setDependencies(now time.Duration, relays []string) {
	for index := range v.history.Dependencies {
		if entry := &v.history.Dependencies[index]; entry.Span.To == never && !slices.Contains(relays, entry.Relay) {
			entry.Span.To = max(now, entry.Span.From)
			v.shard.tally.getRelay(entry.Relay).addOccupancy(occupancy{
				Span: entry.Span, LastClient: v.history.Name, LastAttachedAt: entry.Span.To,
			})
		}
	}
	for _, relay := range relays {
		if !slices.ContainsFunc(v.history.Dependencies, func(entry attachment) bool { return entry.Relay == relay && entry.Span.To == never }) {
			v.history.Dependencies = append(v.history.Dependencies, attachment{Relay: relay, Span: interval{now, never}})
		}
	}
}
