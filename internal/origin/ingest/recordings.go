package ingest

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// recordingRetention is how long a recording is reported after its last change. It covers an outage of the directory.
const recordingRetention = 15 * time.Minute

type recordingKey struct {
	stream string
	epoch  uint32
}

func compareRecordingKeys(a, b recordingKey) int {
	return cmp.Or(cmp.Compare(a.stream, b.stream), cmp.Compare(a.epoch, b.epoch))
}

type recording struct {
	report    topology.RecordingReport
	updatedAt time.Time
	grownAt   time.Time // zero unless a backfill has added to it
}

// recordingLog has the epochs that ended with unacked segments, or that a backfill has added to after their show.
type recordingLog struct {
	byKey     map[recordingKey]*recording
	grown     map[recordingKey]bool // since they were last read
	isReading bool
}

func newRecordingLog() recordingLog {
	return recordingLog{byKey: map[recordingKey]*recording{}, grown: map[recordingKey]bool{}}
}

func (l *recordingLog) update(report topology.RecordingReport, now time.Time) *recording {
	key := recordingKey{report.Stream, report.Epoch}
	known := l.byKey[key]
	if known == nil {
		known = &recording{report: report}
		l.byKey[key] = known
	}
	known.report.MissingCount = min(known.report.MissingCount, report.MissingCount) // index reads finish in any order
	known.updatedAt = now
	return known
}

// listReports returns topology.Report.Recordings.
func (l *recordingLog) listReports(now time.Time) (reports []topology.RecordingReport) {
	for _, key := range slices.SortedFunc(maps.Keys(l.byKey), compareRecordingKeys) {
		known := l.byKey[key]
		report := known.report
		if !known.grownAt.IsZero() {
			report.HasGrown, report.GrowthAge = true, now.Sub(known.grownAt)
		}
		reports = append(reports, report)
	}
	return reports
}

// recordGrowthLocked follows a segment that a backfill has stored.
func (h *Hall) recordGrowthLocked(backfill *attachment) {
	stream, epoch := backfill.stream, backfill.broadcast.Epoch
	if isShowOnAir := stream.State.IsOnAir() && stream.show <= epoch; !isShowOnAir {
		h.recordings.grown[recordingKey{stream.name, epoch}] = true
	}
}

// refreshRecordingsLocked forgets the old recordings, and starts to read those that have grown.
func (h *Hall) refreshRecordingsLocked(now time.Time) {
	log := &h.recordings
	maps.DeleteFunc(log.byKey, func(_ recordingKey, known *recording) bool {
		return now.Sub(known.updatedAt) > recordingRetention
	})
	if log.isReading || len(log.grown) == 0 {
		return
	}
	keys := slices.SortedFunc(maps.Keys(log.grown), compareRecordingKeys)
	clear(log.grown)
	log.isReading = true
	h.options.Store.ReadIndex(func(index Index) {
		reports := make([]topology.RecordingReport, len(keys))
		for position, key := range keys {
			reports[position], _ = h.readRecording(index, key.stream, key.epoch)
			reports[position].Show = cmp.Or(reports[position].Show, h.readShow(index, key.stream, key.epoch))
		}
		h.mutex.Lock()
		defer h.mutex.Unlock()
		log.isReading = false
		for _, report := range reports {
			log.update(report, h.options.Now()).grownAt = h.options.Now()
		}
	})
}

// loadRecording restores the report of an end that an earlier process, or the peer hall, has stored. It takes the mutex.
func (h *Hall) loadRecording(index Index, stream string, epoch uint32) {
	if epoch == 0 {
		return
	}
	if report, hasUnacked := h.readRecording(index, stream, epoch); hasUnacked {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.recordings.update(report, h.options.Now())
	}
}

// readRecording compares the segments that were unacked at the end of epoch with the index. If there were none, the
// report has only its stream and epoch.
func (h *Hall) readRecording(index Index, stream string, epoch uint32) (report topology.RecordingReport, hasUnacked bool) {
	id := store.HashStream(stream)
	report = topology.RecordingReport{Stream: stream, Epoch: epoch}
	record := h.readRecord(index, history.NewKey(id, epoch, history.LastUnackedIndex))
	if record == nil {
		return report, false
	}
	unacked, _ := history.DecodeUnacked(record) // the store has verified its checksum
	for _, span := range unacked {
		keys := history.NewKey(id, epoch, span.First).Range()
		keys.Last += uint64(span.Count) - 1
		entries, _ := index.List(keys, int(span.Count)) // an error fails the store
		report.MissingCount += int(span.Count) - len(entries)
	}
	report.Show = h.readShow(index, stream, epoch)
	return report, true
}

// readShow returns the ID of the show under which epoch is stored, or epoch if its grant named none.
func (h *Hall) readShow(index Index, stream string, epoch uint32) (show uint32) {
	id := store.HashStream(stream)
	if record := h.readRecord(index, history.NewKey(id, epoch, history.ShowIndex)); record != nil {
		return uint32(record.Digest)
	}
	if record := h.readRecord(index, history.NewKey(id, epoch, history.DescriptionIndex)); record != nil {
		_, show, _ = history.DecodeDescription(record)
	}
	return cmp.Or(show, epoch)
}

// readRecord returns nil for a record that is absent or unreadable.
func (h *Hall) readRecord(index Index, key store.Key) *store.Record {
	entries, err := index.List(key.Range(), 1)
	if err != nil || len(entries) == 0 {
		return nil
	}
	record, err := h.options.Store.Read(entries[0])
	if err != nil {
		return nil
	}
	return record
}
