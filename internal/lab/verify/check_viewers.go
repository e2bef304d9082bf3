package verify

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// miss is an offered segment that a viewer did not receive on time.
type miss struct {
	sequence   uint64
	capturedAt time.Duration
	cause      missCause
	source     *broadcasterRecord
}

// checkViewers counts forced_downgrade, session_dropped and missed_segment for the saved viewers.
func (r *run) checkViewers(details *Details) {
	lowering := r.listLoweringFaults()
	var uncovered []viewerMisses
	for _, viewer := range r.clients.Anomalies {
		r.checkFalls(viewer, lowering, details)
		contacts := r.listContacts(&viewer.History)
		// excused holds the capture times that the viewer is not owed, because its
		// session had legitimately ended.
		var excused []interval
		for _, entry := range viewer.History.Drops {
			isShed := entry.Cause == dropQueued && slices.ContainsFunc(contacts, func(c contact) bool {
				return c.fault.MayShed && interval{c.span.From - faultLogDelay, c.span.To + allowanceAfter}.contains(entry.Span.From)
			})
			if isShed {
				details.AllowedSheds += viewer.Count
			} else if entry.Cause != dropEnded || r.isLive(viewer.History.Name.Stream, entry.Span.From) {
				r.checkViewerDrop(viewer, entry, details)
				continue
			}
			excused = append(excused, interval{entry.Span.From - DeliveryDeadline, entry.Span.To - SegmentDuration})
		}
		misses := r.removeExcusedMisses(viewer, r.listMisses(viewer, excused), details)
		r.clients.addClassCounts(viewer.Paths, classCounts{Missed: int64(len(misses)) * viewer.Count})
		excess := applyAllowances(misses, contacts, viewer.History.Player)
		details.AllowedMisses += int64(len(misses)-len(excess)) * viewer.Count
		if count := len(excess); count > 0 {
			uncovered = append(uncovered, viewerMisses{viewer, excess[0], excess[count-1], count, len(misses) - count})
		}
	}
	r.countMissedSegments(uncovered, details)
}

// addMisses counts violationCount of the entry's misses as missed_segment.
func (r *run) addMisses(entry viewerMisses, violationCount int64) {
	viewer, first, last := entry.viewer, entry.first, entry.last
	r.clients.Findings.addViolation(MissedSegment, violationCount, first.capturedAt+DeliveryDeadline, func() Example {
		example := viewer.History.newExample("missed %d segments (and %d allowed) from %s (captured at %s, %s) "+
			"to %s (captured at %s); departed at %s; %d viewers alike%s",
			entry.count, entry.faultAllowedCount, formatSequence(first.sequence), formatTime(first.capturedAt),
			first.cause, formatSequence(last.sequence), formatTime(last.capturedAt), formatTime(viewer.Departure),
			viewer.Count, r.describePaths(viewer.Paths))
		example.LastAtS = (last.capturedAt + DeliveryDeadline).Seconds()
		return example
	})
}

// checkViewerDrop counts a drop as session_dropped, unless a stall of the viewer's own worker excuses it.
func (r *run) checkViewerDrop(viewer *anomaly, entry drop, details *Details) {
	if containsInstant(viewer.excusedWindows, entry.Span.From) {
		details.ExcusedDrops += viewer.Count
	} else {
		r.addDrop(&viewer.History, entry, viewer.Count)
	}
}

func (r *run) addDrop(h *history, entry drop, count int64) {
	r.clients.Findings.addViolation(SessionDropped, count, entry.Span.From, func() Example {
		return h.newExample("%s by %s; accepted again at %s", entry.Cause, entry.Relay, formatTime(entry.Span.To))
	})
}

// isLive reports whether a broadcaster was capturing offered segments of the stream.
func (r *run) isLive(stream string, instant time.Duration) bool {
	for _, record := range r.broadcasters[stream] {
		for _, b := range record.Broadcasts {
			if b.getCaptureTime(1) <= instant && instant+r.maxClockSkew < b.getCaptureTime(len(b.AckDelays)) && r.isOffered(record, b, instant) {
				return true
			}
		}
	}
	return false
}

// getOwedFrom returns the capture time after which a viewer that was admitted at admission is owed segments.
func getOwedFrom(admission time.Duration, player scenario.Player) time.Duration {
	if player == scenario.PlayerParts {
		return admission // it starts at the latest keyframe as of when the stream reaches its relay
	}
	return admission - SegmentDuration
}

// listMisses returns, by capture time, the offered segments in the viewer's holes
// whose capture ended after its admission, or for a part player began after it, and that were due by its departure.
func (r *run) listMisses(viewer *anomaly, excused []interval) []miss {
	var misses []miss
	owedFrom := getOwedFrom(viewer.Admission, viewer.History.Player)
	for _, record := range r.broadcasters[viewer.History.Name.Stream] {
		for _, b := range record.Broadcasts {
			firstSequence, lastSequence := b.getSequence(0), b.getSequence(len(b.AckDelays)-1)
			for _, entry := range viewer.Holes {
				for sequence := max(entry.Range.First, firstSequence); sequence <= min(entry.Range.Last, lastSequence); sequence++ {
					capturedAt := b.getCaptureTime(int(sequence - firstSequence))
					if capturedAt > owedFrom && capturedAt+DeliveryDeadline <= viewer.Departure &&
						r.isOffered(record, b, capturedAt) && !containsInstant(excused, capturedAt) {
						misses = append(misses, miss{sequence, capturedAt, entry.Cause, record})
					}
				}
			}
		}
	}
	slices.SortStableFunc(misses, func(a, b miss) int { return cmp.Compare(a.capturedAt, b.capturedAt) })
	return misses
}

// applyAllowances returns the misses that no fault allows. Each fault allows
// max_missed per viewer, however many nodes it targets. A miss is charged to the
// window that closes first, which leaves the most for later misses.
func applyAllowances(misses []miss, contacts []contact, player scenario.Player) (excess []miss) {
	slices.SortStableFunc(contacts, func(a, b contact) int { return cmp.Compare(a.span.To, b.span.To) })
	chargedCounts := map[int]int{}
	for _, entry := range misses {
		index := slices.IndexFunc(contacts, func(c contact) bool {
			return chargedCounts[c.faultIndex] < c.getMaxMissed(player) && c.getAllowanceWindow().contains(entry.capturedAt)
		})
		if index < 0 {
			excess = append(excess, entry)
		} else {
			chargedCounts[contacts[index].faultIndex]++
		}
	}
	return excess
}

// checkSightings counts as content_mismatch every broadcast that viewers saw with
// a capture time or a sequence that its broadcaster did not produce.
func (r *run) checkSightings() {
	for _, seen := range r.clients.Sightings {
		anchor := time.Duration(seen.AnchorMs) * time.Millisecond
		isConsistent := slices.ContainsFunc(r.broadcasters[seen.Stream], func(record *broadcasterRecord) bool {
			return slices.ContainsFunc(record.Broadcasts, func(b *broadcast) bool {
				return b.Epoch == seen.Epoch && (anchor-b.Anchor).Abs() <= anchorTolerance+r.maxClockSkew &&
					int(seen.LastIndex) < int(b.FirstIndex)+len(b.AckDelays)
			})
		})
		if !isConsistent {
			r.clients.Findings.addViolation(ContentMismatch, 1, anchor+time.Duration(seen.LastIndex)*SegmentDuration, func() Example {
				return newExample("viewers", seen.Stream, nil, "received segments up to %s with anchor %s; no broadcaster captured them at those times",
					formatSequence(makeSequence(seen.Epoch, seen.LastIndex)), formatTime(anchor))
			})
		}
	}
}
