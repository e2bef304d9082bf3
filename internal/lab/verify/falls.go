package verify

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// resumeSegmentCount is the number of segments after a resume in which its rendition can take effect. The first may
// complete a segment that began in the old rendition.
const resumeSegmentCount = 2

// fall is a change to a lower rendition that only the fault log or the broadcaster's record can allow.
type fall struct {
	// IsResume says that a fault with may_lower can allow it. At is then the time of the accept, and else of the
	// segment.
	IsResume bool
	At       time.Duration
	// PreviousEpoch is that of the viewer's previous segment, or two below Sequence's if there was none: it may
	// have been accepted during the epoch before.
	PreviousEpoch uint32
	// Sequence is the first segment with the lower rendition.
	Sequence                   uint64
	FromRendition, ToRendition int
}

// renditionState follows the rendition of a viewer's session.
type renditionState struct {
	// floor is the lowest rendition that the running session may receive.
	floor int
	// epoch is that of the latest segment, or 0.
	epoch uint32
	// resumedAt is the latest accept after the first. Its rendition is acceptedRendition, and it explains a fall in the
	// next remainingResumeSegments segments.
	resumedAt                                  time.Duration
	acceptedRendition, remainingResumeSegments int
	falls                                      []fall
	// chosen is the rendition that the viewer has last chosen for itself, if hasChosen. It may fall that far.
	chosen    int
	hasChosen bool
}

// RecordChoice records that the viewer has chosen rendition for its path, and has discarded any incomplete segment.
// A native viewer has also left its connection. It has no effect on a viewer that the scenario allows no choice.
func (v *Viewer) RecordChoice(now time.Duration, rendition int) {
	if !v.lockIfRunning() {
		return
	}
	defer v.unlock()
	if !v.shard.recorder.scenario.MayChooseRendition(v.paths.Viewer, v.history.Player, v.acceptsLower) {
		return
	}
	v.shard.tally.Counters.RenditionChoices++
	v.rendition.chosen, v.rendition.hasChosen, v.parts.count = rendition, true, 0
	if !v.history.Player.IsHLS() {
		v.detach(now, false)
	}
}

// recordAcceptedRendition must precede the accept's entry in the history.
func (v *Viewer) recordAcceptedRendition(now time.Duration, rendition int) {
	state := &v.rendition
	if v.history.isAdmitted() && !v.history.isDropped() {
		state.resumedAt, state.acceptedRendition, state.remainingResumeSegments = now, rendition, resumeSegmentCount
		return
	}
	state.floor, state.remainingResumeSegments = rendition, 0
	if !v.acceptsLower {
		highestSent := len(v.shard.recorder.scenario.Renditions) - 1 - v.omittedRenditions
		state.floor = max(rendition, min(v.requestedRendition, highestSent))
	}
}

// checkRendition counts a fall as forced_downgrade, or saves it if a fault with may_lower or the
// broadcaster's own fall can allow it.
func (v *Viewer) checkRendition(now time.Duration, segment Segment) {
	state := &v.rendition
	isResume := state.remainingResumeSegments > 0 && segment.Rendition >= state.acceptedRendition
	state.remainingResumeSegments = max(0, state.remainingResumeSegments-1)
	isChosen := state.hasChosen && segment.Rendition >= state.chosen
	if segment.Rendition < state.floor && !isChosen {
		entry := fall{
			At: now, PreviousEpoch: cmp.Or(state.epoch, max(getEpoch(segment.Sequence), 2)-2),
			Sequence: segment.Sequence, FromRendition: state.floor, ToRendition: segment.Rendition,
		}
		if isResume && v.acceptsLower && v.shard.recorder.hasMayLower {
			entry.IsResume, entry.At = true, state.resumedAt
		}
		if entry.IsResume || v.mayFollowBroadcaster(entry) {
			state.falls = append(state.falls, entry)
		} else {
			v.shard.tally.Findings.addFall(&v.history, entry, now, 1)
		}
		state.remainingResumeSegments = 0
	}
	state.floor, state.epoch = segment.Rendition, getEpoch(segment.Sequence)
}

func (f *findings) addFall(h *history, entry fall, at time.Duration, viewerCount int64) {
	f.addViolation(ForcedDowngrade, viewerCount, at, func() Example {
		return h.newExample("segment %s has rendition %d; the session had %d",
			formatSequence(entry.Sequence), entry.ToRendition, entry.FromRendition)
	})
}

func hasMayLower(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.Faults, func(fault scenario.Fault) bool { return fault.MayLower })
}

// listLoweringFaults returns one entry for each target node of each fault with may_lower. Its span covers all the
// repetitions on that node, since a relay may pass viewers on between them.
func (r *run) listLoweringFaults() []nodeFault {
	var merged []nodeFault
	for _, entry := range r.faults {
		if !entry.fault.MayLower {
			continue
		}
		index := slices.IndexFunc(merged, func(other nodeFault) bool {
			return other.fault == entry.fault && other.node == entry.node
		})
		if index < 0 {
			merged = append(merged, entry)
		} else {
			merged[index].span = merged[index].span.unite(entry.span)
		}
	}
	return merged
}

// checkFalls counts as forced_downgrade the viewer's falls that neither its broadcaster nor a fault with may_lower
// allows.
func (r *run) checkFalls(viewer *anomaly, lowering []nodeFault, details *Details) {
	for _, entry := range viewer.Falls {
		if r.followsBroadcaster(viewer, entry) {
			continue
		}
		// A relay that the viewer reached only by this resume, or later, does not explain it.
		earlier := viewer.History.truncate(entry.At)
		contacts := r.listContactsAmong(&earlier, lowering)
		isAllowed := entry.IsResume && slices.ContainsFunc(contacts, func(c contact) bool {
			window := interval{c.span.From - faultLogDelay, findLastEnd(c, lowering) + allowanceAfter}
			return c.fault.MayLower && window.contains(entry.At)
		})
		if isAllowed {
			details.AllowedFalls += viewer.Count
		} else {
			r.clients.Findings.addFall(&viewer.History, entry, entry.At, viewer.Count)
		}
	}
}

// findLastEnd returns the last end of the contact's fault on any of its targets.
func findLastEnd(c contact, lowering []nodeFault) time.Duration {
	end := c.span.To
	for _, entry := range lowering {
		if entry.fault == c.fault {
			end = max(end, entry.span.To)
		}
	}
	return end
}

// truncate returns the history without the attachments and dependencies that began at or after instant.
func (h history) truncate(instant time.Duration) history {
	isLater := func(entry attachment) bool { return entry.Span.From >= instant }
	h.Attachments = slices.DeleteFunc(slices.Clone(h.Attachments), isLater)
	h.Dependencies = slices.DeleteFunc(slices.Clone(h.Dependencies), isLater)
	return h
}
