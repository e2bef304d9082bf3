package fanout

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/delivery"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A viewer with a backlog in the kernel is retried at growing intervals.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 320 * time.Millisecond
	// On a long path, the backlog is kept too small to cover maxRetryDelay.
	maxLongPathRetryDelay = 80 * time.Millisecond
	holePollDelay         = 100 * time.Millisecond
	// A segment of lastTurnAge would be skipped before its viewer's next turn on a full link.
	lastTurnAge = timing.MaxSegmentAge - timing.NominalSegmentDuration
)

// serve writes what is due to v, as far as its connection takes it, and reports whether v needs another turn.
// While the link is the bottleneck, a turn is one segment or part: every viewer gets its oldest before any gets its next,
// which minimises the worst delay. Otherwise one write of all that is due saves CPU. See journal/parts.md.
func (w *Worker) serve(v *Viewer, now time.Time) (hasMore bool) {
	v.servedAt = now
	if !w.writeRecords(v, now) {
		return false
	}
	isLinkBound := w.IsLinkBound()
	next := v.selectNext(now)
	for next.entry != nil {
		// Bounding the kernel's buffer keeps a slow viewer near the live edge, and its memory small.
		if v.exchange.IsBacklogAbove(v.getBacklogLimit(next)) {
			v.noteBlocked(now)
			w.SetTimer(&v.retryTask, now.Add(v.increaseRetryDelay()))
			return false
		}
		if v.cursor.transferTime > 0 { // the backlog that it included has been measured again
			if next = v.selectNext(now); next.entry == nil {
				break
			}
		}
		w.observeStep(v, next, now)
		isWritten := false
		if v.cursor.hasParts {
			isWritten = w.writeParts(v, next, v.getMaxPartCount(isLinkBound), now)
		} else {
			isWritten = w.writeSegment(v, next, now)
		}
		if !isWritten {
			return false
		}
		next = v.selectNext(now)
		if isLinkBound && next.entry != nil && now.Sub(next.entry.EndedAt) < lastTurnAge {
			return true
		}
	}
	w.handleNothingDue(v, next, now)
	return false
}

// getMaxPartCount returns how many parts one write may have. A distant newcomer's first part has a write of its own,
// which ends a TLS record: the client could otherwise not decrypt its keyframe before the next round trip's bytes.
func (v *Viewer) getMaxPartCount(isLinkBound bool) int {
	if isLinkBound || v.cursor.sequence == 0 && v.exchange.IsPathLong() {
		return 1
	}
	return math.MaxInt
}

func (v *Viewer) increaseRetryDelay() time.Duration {
	limit := maxRetryDelay
	if v.exchange.IsPathLong() {
		limit = maxLongPathRetryDelay
	}
	v.retryDelay = min(max(2*v.retryDelay, minRetryDelay), limit)
	return v.retryDelay
}

// writeRecords sends v's control records, and reports whether its connection takes more.
func (w *Worker) writeRecords(v *Viewer, now time.Time) bool {
	if v.exchange.AwaitDrain() {
		v.noteBlocked(now)
		return false
	}
	records := append(v.records, v.deferred...)
	v.records, v.deferred = nil, nil
	return len(records) == 0 || w.write(v, records, true, now)
}

// noteBlocked follows a time in which v's connection has taken nothing.
func (v *Viewer) noteBlocked(now time.Time) {
	v.cursor.isSlow = v.cursor.isSlow || now.Sub(v.mediaAt) > delivery.ProbeDelay
}

// keepsUp is false for a viewer that is starting, or is catching up after its own socket was full. Such a viewer's
// backlog says nothing about the worker.
func (v *Viewer) keepsUp(now time.Time) bool {
	return v.cursor.isStarted && !v.cursor.isSlow && now.Sub(v.blockedAt) > timing.MaxSegmentAge
}

// selectNext also completes an upgrade, if the next record starts a segment with a keyframe.
func (v *Viewer) selectNext(now time.Time) step {
	v.cursor.hasBacklog, v.cursor.transferTime = v.exchange.HasBacklog(), v.exchange.ForecastSegment()
	next := v.cursor.selectNext(v.group.window, now)
	// A segment can precede its epoch's status, if that is an end. Its index may name another rendition; see followBroadcast.
	if next.entry != nil && next.entry.Sequence.Epoch() > v.epoch {
		return step{}
	} else if v.epoch < v.feed.status.Broadcast.Epoch {
		return next
	}
	if v.upgrade != nil && v.canChangeRendition(next) {
		v.completeUpgrade(now)
		return v.cursor.selectNext(v.group.window, now)
	}
	return next
}

// canChangeRendition needs v.upgrade. A lower rendition waits for no keyframe, since the higher one is not reserved.
func (v *Viewer) canChangeRendition(next step) bool {
	if v.upgrade.rendition < v.group.rendition {
		return v.cursor.partCount == 0 || next.entry != nil && next.firstPart == 0
	}
	return next.entry != nil && next.firstPart == 0 && next.entry.Independent && len(v.upgrade.window) > 0
}

// getBacklogLimit returns the argument of delivery.Exchange.IsBacklogAbove.
func (v *Viewer) getBacklogLimit(next step) int {
	if v.exchange.IsPathLong() {
		return v.exchange.GetLongPathBacklog()
	}
	if window := v.group.window; v.cursor.isOverloaded() { // half a segment keeps the path busy until the next retry
		return len(window[0].Payload) / 2
	}
	if v.cursor.hasParts {
		return 0
	}
	return len(next.entry.Record)
}

// handleNothingDue polls for a hole, or ends the session if its broadcast is over.
func (w *Worker) handleNothingDue(v *Viewer, next step, now time.Time) {
	last, isOver := v.feed.findEnd(v.epoch)
	switch {
	case !isOver && v.epoch < v.feed.status.Broadcast.Epoch:
		w.followBroadcast(v, now)
	case !next.retryAt.IsZero() || isOver && v.awaitsLastSegment(last, now):
		w.SetTimer(&v.retryTask, now.Add(holePollDelay))
	case isOver:
		records := w.appendGap(v, nil, step{gap: v.cursor.skipTo(last)})
		v.exchange.Write(wire.End{}.AppendFrame(records), true)
		v.exchange.End()
		w.removeViewer(v, CloseEnded)
	}
}

// awaitsLastSegment reports whether the segments up to last may still come, from the other hall or by a rewind.
func (v *Viewer) awaitsLastSegment(last segment.Sequence, now time.Time) bool {
	isOwed := v.cursor.sequence != 0 && v.cursor.sequence < last && v.feed.ended.State == wire.StateEnded
	return isOwed && min(now.Sub(v.feed.endedAt), now.Sub(v.cursor.joinedAt)) < live.HoleTimeout
}

// followBroadcast moves v, which has nothing due of its own epoch, to the stream's. It first waits for that epoch's last
// segment as for any hole.
func (w *Worker) followBroadcast(v *Viewer, now time.Time) {
	f := v.feed
	isOwed := v.cursor.sequence != 0 && v.cursor.sequence < f.status.PreviousLast && f.status.Previous.Epoch == v.epoch
	if isOwed && min(now.Sub(f.epochAt), now.Sub(v.cursor.joinedAt)) < live.HoleTimeout {
		w.SetTimer(&v.retryTask, now.Add(holePollDelay))
		return
	}
	v.epoch = f.status.Broadcast.Epoch
	v.cursor.firstEpoch = v.epoch
	w.schedule(v)
	v.session.HandleBroadcast(v, &f.status.Broadcast)
}

// observeStep records how late next is, before it is written.
func (w *Worker) observeStep(v *Viewer, next step, now time.Time) {
	entry := next.entry
	arrivedAt, endedAt := entry.ArrivedAt, entry.EndedAt
	if v.cursor.hasParts {
		arrivedAt, endedAt = entry.GetPartArrival(next.firstPart), entry.GetPartEnd(next.firstPart)
	}
	if v.cursor.isSlow {
		v.blockedAt = now
		if now.Sub(endedAt) >= lateWriteAge {
			v.session.HandleLateWrite(now, v.exchange.IsReceiverFull())
		}
	}
	if v.keepsUp(now) && arrivedAt.After(v.cursor.joinedAt) {
		// The pass of a longer segment takes longer on a link that keeps up.
		w.RecordWriteLag(now.Sub(arrivedAt) - max(entry.Duration-timing.NominalSegmentDuration, 0))
		w.delay = max(w.delay, now.Sub(endedAt))
	}
}

func (w *Worker) appendGap(v *Viewer, buffer []byte, next step) []byte {
	if next.gap.Reason == 0 {
		return buffer
	}
	w.totals.GapCounts[next.gap.Reason]++
	v.gapCount, v.gapReason = v.gapCount+1, next.gap.Reason
	return wire.AppendGap(buffer, next.gap)
}

// advanceViewer records that next's parts before endPart, which have size bytes as records, are being written.
func (w *Worker) advanceViewer(v *Viewer, next step, endPart, size int, now time.Time) {
	isComplete := v.cursor.advance(next.entry, endPart)
	v.mediaAt, v.isCatchingUp, v.isPrompt = now, false, false
	if next.firstPart > 0 {
		size = 0
	}
	v.exchange.MarkMedia(delivery.Media{
		Size: size, IsPart: v.cursor.hasParts, EndsSegment: isComplete, ArrivedAt: next.entry.ArrivedAt,
		Stream: v.feed.name, SegmentDuration: next.entry.Duration,
	})
	if isComplete {
		w.totals.SegmentCount++
	}
	if v.cursor.hasParts {
		w.totals.PartCount += endPart - next.firstPart
	}
}

// writeSegment writes next as one record, after its gap if it has one. Its result is that of write.
func (w *Worker) writeSegment(v *Viewer, next step, now time.Time) bool {
	record := next.entry.Record
	w.advanceViewer(v, next, len(next.entry.Boundaries), len(record), now)
	if next.gap.Reason == 0 {
		return w.write(v, record, true, now)
	}
	w.records = append(w.appendGap(v, w.records[:0], next), record...)
	return w.write(v, w.records, false, now)
}

// writeParts writes up to maxPartCount parts that are due in one write. Its result is that of write.
func (w *Worker) writeParts(v *Viewer, next step, maxPartCount int, now time.Time) bool {
	window := v.group.window
	isLatest := next.entry == window[len(window)-1] && next.firstPart == len(next.entry.Boundaries)-1
	if isLatest && next.gap.Reason == 0 && v.group.userCount > 1 {
		record := v.group.getLatestPartRecord(next.entry)
		w.advanceViewer(v, next, next.firstPart+1, len(record), now)
		return w.write(v, record, true, now)
	}
	records, partCount := w.records[:0], 0
	for next.entry != nil && partCount < maxPartCount {
		records = w.appendGap(v, records, next)
		start, endPart := len(records), next.firstPart+min(len(next.entry.Boundaries)-next.firstPart, maxPartCount-partCount)
		for index := next.firstPart; index < endPart; index++ {
			part := next.entry.GetPart(index)
			records = wire.AppendPart(records, &part)
		}
		partCount += endPart - next.firstPart
		w.advanceViewer(v, next, endPart, len(records)-start, now)
		if v.exchange.HasBacklog() {
			break // serve checks the backlog before each further segment
		}
		next = v.selectNext(now)
	}
	w.records = records
	return w.write(v, records, false, now)
}

// write reports whether all of data was written and v is still open. See delivery.Exchange.Write.
func (w *Worker) write(v *Viewer, data []byte, isShared bool, now time.Time) bool {
	v.wroteAt = now
	v.retryDelay = 0
	v.exchange.Write(data, isShared)
	return !v.exchange.AwaitDrain()
}
