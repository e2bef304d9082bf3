package leader

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/vokalo-live/vokalo/internal/directory/scan"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// StreamTotals has the total of each stream that a node reports.
type StreamTotals struct{ byName map[string]*StreamTotal }

// Get returns the zero value for a stream that no node reports.
func (s StreamTotals) Get(name string) StreamTotal {
	if total := s.byName[name]; total != nil {
		return *total
	}
	return StreamTotal{}
}

// Len returns the number of streams.
func (s StreamTotals) Len() int { return len(s.byName) }

// All returns the totals in no order. The caller must not modify or retain them.
func (s StreamTotals) All() iter.Seq2[string, *StreamTotal] { return maps.All(s.byName) }

// reportChange is what is left to do after a node has replaced its report of streams.
type reportChange struct {
	added, removed []topology.StreamReport // by ascending name
	// addedTotals receives the total of each of added. removedTotals is that of the node's previous change, and saves
	// most lookups by name.
	addedTotals, removedTotals []*StreamTotal
	isOrigin                   bool
}

// sortReports orders a heartbeat's streams, unless protocol.Heartbeat.Unpack has.
func sortReports(streams []topology.StreamReport) {
	for index := 1; index < len(streams); index++ {
		if streams[index].Stream < streams[index-1].Stream {
			slices.SortFunc(streams, topology.CompareStreamReports)
			return
		}
	}
}

// replaceStreams leaves the totals to sumBatch.
func (t *Tracker) replaceStreams(session *Session, streams []topology.StreamReport) {
	sortReports(streams)
	isOrigin := session.node.Role == topology.RoleOrigin
	totals := make([]*StreamTotal, len(streams))
	t.reportChanges = append(t.reportChanges, reportChange{streams, session.streams, totals, session.streamTotals, isOrigin})
	session.streams, session.streamTotals = streams, totals
}

// SumReports brings the totals up to date. Call it after AnswerHeartbeat and PlanMaintenance, which sum one batch.
func (t *Tracker) SumReports() {
	for len(t.reportChanges) > 0 {
		scan.Yield(t.Lock)
		t.sumBatch()
	}
}

func (t *Tracker) sumBatch() {
	for remaining := scan.BatchSize; remaining > 0 && len(t.reportChanges) > 0; {
		change := &t.reportChanges[0]
		t.prefetchTotals(change.removedTotals[:min(remaining, len(change.removedTotals))])
		for ; remaining > 0 && !change.isDone(); remaining-- {
			t.sumNextStream(change)
		}
		if change.isDone() {
			t.reportChanges = slices.Delete(t.reportChanges, 0, 1)
		}
	}
}

func (c *reportChange) isDone() bool { return len(c.added)+len(c.removed) == 0 }

// prefetchTotals reads both ends of each of totals. Their cache misses overlap here, and would not in sumNextStream.
func (t *Tracker) prefetchTotals(totals []*StreamTotal) {
	sum := 0
	for _, total := range totals {
		sum += total.ViewerCount + total.reportCount
	}
	t.prefetchedSum = sum
}

// sumNextStream moves the lowest name of change into the totals.
func (t *Tracker) sumNextStream(change *reportChange) {
	order := cmp.Compare(len(change.removed), len(change.added)) // decides if one of them is empty
	if len(change.added) > 0 && len(change.removed) > 0 {
		order = strings.Compare(change.added[0].Stream, change.removed[0].Stream)
	}
	var name string
	var total *StreamTotal
	var added, removed StreamTotal
	if order >= 0 {
		name, removed = change.removed[0].Stream, convertReport(&change.removed[0], change.isOrigin)
		total = change.removedTotals[0]
		change.removed, change.removedTotals = change.removed[1:], change.removedTotals[1:]
	}
	if order <= 0 {
		name, added = change.added[0].Stream, convertReport(&change.added[0], change.isOrigin)
		if total == nil {
			total = t.openTotal(name)
		}
		change.addedTotals[0] = total
		change.added, change.addedTotals = change.added[1:], change.addedTotals[1:]
	}
	if added == removed {
		return
	}
	previous := t.streamSets.classifyTotal(total)
	total.reportCount += added.reportCount - removed.reportCount
	total.ViewerCount += added.ViewerCount - removed.ViewerCount
	total.ParentRate += added.ParentRate - removed.ParentRate
	total.OriginCount += added.OriginCount - removed.OriginCount
	total.InterruptedCount += added.InterruptedCount - removed.InterruptedCount
	total.LateCount += added.LateCount - removed.LateCount
	total.SlowCount += added.SlowCount - removed.SlowCount
	total.QueuedCount += added.QueuedCount - removed.QueuedCount
	if added.epoch != 0 && added.epoch >= total.epoch {
		total.epoch, total.Bitrates, total.totalBitrate = added.epoch, added.Bitrates, added.totalBitrate
	}
	if total.reportCount == 0 {
		delete(t.streams.byName, name)
	}
	if next := t.streamSets.classifyTotal(total); next != previous || total.reportCount == 0 {
		t.streamSets.setMembership(name, next)
	}
}

func (t *Tracker) openTotal(name string) *StreamTotal {
	total := t.streams.byName[name]
	if total == nil {
		total = &StreamTotal{}
		t.streams.byName[name] = total
	}
	return total
}

// convertReport returns one report's share of a total.
func convertReport(report *topology.StreamReport, isOrigin bool) StreamTotal {
	share := StreamTotal{reportCount: 1}
	if !isOrigin {
		share.ViewerCount, share.ParentRate = report.Viewers, int64(report.ParentRate)
		if report.Ingest != nil && report.Ingest.QueueReason != "" {
			share.QueuedCount = 1
		} else if report.Ingest != nil && report.Ingest.SlowSpeed > 0 {
			share.SlowCount = 1
		}
		ingest := report.Ingest
		if ingest != nil && (ingest.IsLate || ingest.SilenceMillis > 0 || ingest.SlowSpeed > 0) {
			share.LateCount = 1
		}
	} else if report.Epoch != 0 {
		share.OriginCount, share.epoch, share.Bitrates = 1, report.Epoch, report.Bitrates
		share.totalBitrate = max(report.TotalBitrate, report.Bitrates.Highest) // an origin of an earlier release reports no sum
		if report.Interrupted {
			share.InterruptedCount = 1
		}
	}
	return share
}

// GetEpoch returns the highest epoch that an origin reports, or 0.
func (s StreamTotal) GetEpoch() uint32 {
	if s.OriginCount == 0 {
		return 0
	}
	return s.epoch
}

// scanTotals releases Tracker.Lock between batches.
func (t *Tracker) scanTotals() iter.Seq2[string, *StreamTotal] {
	return scan.Yielding(t.Lock, t.streams.All())
}
