package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
)

const (
	// A recording that grows has an event once it has been unchanged for recordingSettleTime, and otherwise every
	// recordingEventInterval.
	recordingSettleTime    = 2 * time.Second
	recordingEventInterval = 10 * time.Second
)

// recordingProgress merges the origins' reports about one show.
type recordingProgress struct {
	epoch          uint32         // the highest
	missingByEpoch map[uint32]int // at the hall that lacks the fewest
	hasGrown       bool
	grownAt        time.Duration // when the leader learned of the latest growth
	isSettled      bool
}

func (p *recordingProgress) countMissing() (count int) {
	if p == nil {
		return 0
	}
	for _, missingCount := range p.missingByEpoch {
		count += missingCount
	}
	return count
}

// mergeRecordings returns the progress by stream and show.
func (r *originReports) mergeRecordings() map[string]map[uint32]*recordingProgress {
	byStream := map[string]map[uint32]*recordingProgress{}
	for _, session := range r.sessions {
		for _, report := range session.recordings {
			if byStream[report.Stream] == nil {
				byStream[report.Stream] = map[uint32]*recordingProgress{}
			}
			progress := byStream[report.Stream][report.Show]
			if progress == nil {
				progress = &recordingProgress{missingByEpoch: map[uint32]int{}}
				byStream[report.Stream][report.Show] = progress
			}
			progress.epoch = max(progress.epoch, report.Epoch)
			if known, isKnown := progress.missingByEpoch[report.Epoch]; !isKnown || report.MissingCount < known {
				progress.missingByEpoch[report.Epoch] = report.MissingCount
			}
			grownAt := session.streamsHeardAt - report.GrowthAge
			if report.HasGrown && (!progress.hasGrown || grownAt > progress.grownAt) {
				progress.hasGrown, progress.grownAt = true, grownAt
				progress.isSettled = report.GrowthAge >= recordingSettleTime
			}
		}
	}
	return byStream
}

// planRecordingUpdates returns an event for each show of a stream that is over, and has grown since the stream's last
// such event. It returns all of them or none, since the state keeps one time for the stream.
func planRecordingUpdates(
	replicated *state.State, name string, byShow map[uint32]*recordingProgress, now time.Duration, wallTime time.Time,
) (changes []state.ShowChange) {
	stream, isKnown := replicated.Streams[name]
	sinceEvent := wallTime.Sub(time.UnixMilli(stream.RecordingUpdatedAt))
	if sinceEvent < 0 { // the previous leader's clock was ahead
		sinceEvent = wallTime.Sub(time.UnixMilli(0))
	}
	isDue := sinceEvent >= recordingEventInterval
	for _, show := range slices.Sorted(maps.Keys(byShow)) {
		progress := byShow[show]
		isOver := isKnown && show < stream.Show
		if !isOver || !progress.hasGrown || now-progress.grownAt > sinceEvent {
			continue
		}
		missingCount := progress.countMissing()
		isDue = isDue || progress.isSettled
		changes = append(changes, state.ShowChange{Event: state.Event{
			Type: state.EventRecordingUpdated, Reason: state.ReasonBackfill, Stream: name, Show: show,
			Epoch: progress.epoch, Time: wallTime, MissingCount: missingCount,
		}})
	}
	if !isDue {
		return nil
	}
	return changes
}
