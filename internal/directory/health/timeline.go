package health

import (
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
)

type problemKey struct{ kind, node string }

type condition struct {
	problem   admin.Problem
	startedAt time.Time
	isListed  bool
	peakSize  float64 // the highest Problem.Size since it was listed
	// heldUntil, for a problem that an earlier leader listed, is when this one must have seen it too.
	heldUntil time.Time
}

// Timeline dates the conditions of one leadership term. Its zero value is ready. It is not safe for concurrent use.
type Timeline struct{ conditions map[problemKey]condition }

// Resume continues the active incidents of earlier leaders. One that Update has not seen by deadline ends then.
func (t *Timeline) Resume(incidents []admin.Incident, deadline time.Time) {
	t.conditions = map[problemKey]condition{}
	for _, incident := range incidents {
		if incident.Until.IsZero() {
			resumed := condition{problem: incident.Problem, startedAt: incident.Since, isListed: true, heldUntil: deadline}
			t.conditions[problemKey{incident.Kind, incident.Node}] = resumed
		}
	}
}

// Changes is the result of Timeline.Update. The last three are relative to the previous call.
type Changes struct{ Active, Started, Grown, Ended []admin.Problem }

// Update takes the result of ListProblems, and returns as active the problems that have lasted for their hold time,
// or that block maintenance.
func (t *Timeline) Update(now time.Time, problems []admin.Problem) (changes Changes) {
	conditions := make(map[problemKey]condition, len(problems))
	for _, problem := range problems {
		key := problemKey{problem.Kind, problem.Node}
		current, found := t.conditions[key]
		if !found {
			current.startedAt = now
		}
		problem.Since = current.startedAt.UTC().Truncate(time.Second)
		current.problem, current.heldUntil = problem, time.Time{}
		if kind := Kinds[findKind(problem.Kind)]; current.isListed || now.Sub(current.startedAt) >= kind.HoldTime {
			changes.Active = append(changes.Active, problem)
			if !current.isListed {
				changes.Started, current.isListed = append(changes.Started, problem), true
			} else if problem.Size > current.peakSize {
				changes.Grown = append(changes.Grown, problem)
			}
			current.peakSize = max(current.peakSize, problem.Size)
		} else if kind.blocksMaintenance() {
			changes.Active = append(changes.Active, problem)
		}
		conditions[key] = current
	}
	for key, previous := range t.conditions {
		if _, found := conditions[key]; found || !previous.isListed {
			continue
		}
		if now.Before(previous.heldUntil) {
			conditions[key] = previous
		} else {
			changes.Ended = append(changes.Ended, previous.problem)
		}
	}
	t.conditions = conditions
	return changes
}

// clockSampleCount is how many messages in a row must be late for a delay to be mistaken for a slow clock.
const clockSampleCount = 3

// ClockEstimator estimates a remote wall clock from the times in its messages. Its zero value is ready.
type ClockEstimator struct {
	offsets [clockSampleCount]time.Duration // from the local monotonic time to the remote Unix time
	count   int
}

// AddSample records that a message stamped remoteTime, in Unix milliseconds, arrived at the monotonic time elapsed.
func (e *ClockEstimator) AddSample(remoteTime int64, elapsed time.Duration) {
	if remoteTime != 0 {
		e.offsets[e.count%clockSampleCount] = time.Duration(remoteTime)*time.Millisecond - elapsed
		e.count++
	}
}

// GetOffsetSeconds returns how far the remote clock is ahead of now, or nil if there are too few samples. The time in
// transit only lowers a sample, so the highest is the best.
func (e *ClockEstimator) GetOffsetSeconds(now time.Time, elapsed time.Duration) *float64 {
	if e.count < clockSampleCount {
		return nil
	}
	remoteTime := time.Unix(0, int64(slices.Max(e.offsets[:])+elapsed))
	return new(remoteTime.Sub(now).Round(time.Millisecond).Seconds())
}
