package fanout

import (
	"math"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// A full socket is retried sooner while it makes progress.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 320 * time.Millisecond
	holePollDelay = 100 * time.Millisecond
	// largeSegmentSize needs several round trips, so that congestion control matters.
	largeSegmentSize = 64 << 10
	// The link, and not the CPU, counts as the bottleneck for linkBoundTime after the limiter has held work back.
	linkBoundTime = 2 * budget.WakeInterval
	// A segment of lastTurnAge would be skipped before its viewer's next turn on a full link.
	lastTurnAge = timing.MaxSegmentAge - timing.NominalSegmentDuration
	// A viewer whose next part is catchUpAge older than the mean of the last partAgeSampleCount gets catchUpPartCount per turn.
	catchUpAge         = 300 * time.Millisecond
	partAgeSampleCount = 64
	catchUpPartCount   = 3
)

// serve writes what is due to v, as far as its socket takes it.
func (w *Worker) serve(v *Viewer, now time.Time) {
	if v.connection.GetUnsentSize() > 0 {
		wireSize, err := v.connection.Flush()
		if !w.finishWrite(v, wireSize, err, now) {
			return
		}
	}
	if len(v.records) > 0 {
		records := v.records
		v.records = nil
		if !w.writeControl(v, records, true, now) {
			return
		}
	}
	for next := v.selectNext(now); ; {
		if next.entry == nil {
			w.handleNothingDue(v, next, now)
			return
		}
		// Bounding the kernel's buffer keeps a slow viewer near the live edge, and its memory small.
		if v.probe.backlog > 0 && w.refreshBacklog(v, now) > v.getBacklogLimit(next) {
			w.deferBlocked(v, false, now)
			return
		}
		w.observeStep(v, next, now)
		maxPartCount, isWritten := w.computeMaxPartCount(v, next, now), false
		if v.cursor.hasParts {
			isWritten = w.writeParts(v, next, maxPartCount, now)
		} else {
			isWritten = w.writeSegment(v, next, now)
		}
		if !isWritten {
			return
		}
		if next = v.selectNext(now); next.entry != nil && maxPartCount < math.MaxInt && now.Sub(next.entry.EndedAt) < lastTurnAge {
			w.startPass(v.group)
			return
		}
	}
}

// computeMaxPartCount bounds the parts of one turn. While the link is the bottleneck, every viewer gets its oldest part before
// any gets its next, which minimises the worst delay; only a viewer that is behind the others gets more. Otherwise one write
// of all that is due saves CPU. See journal/parts.md.
func (w *Worker) computeMaxPartCount(v *Viewer, next step, now time.Time) int {
	isLinkBound := now.Sub(w.limitedAt) <= linkBoundTime
	if !v.cursor.hasParts && isLinkBound {
		return 1 // a whole segment
	} else if !v.cursor.hasParts {
		return math.MaxInt
	}
	age := now.Sub(next.entry.GetPartEnd(next.firstPart))
	w.meanPartAge += (min(age, timing.MaxSegmentAge) - w.meanPartAge) / partAgeSampleCount
	switch {
	case !isLinkBound:
		return math.MaxInt
	case age > w.meanPartAge+catchUpAge:
		return catchUpPartCount
	}
	return 1
}

// selectNext also completes an upgrade, if the next record starts a segment with a keyframe.
func (v *Viewer) selectNext(now time.Time) step {
	next := v.cursor.selectNext(v.group.window, now)
	if v.epoch < v.feed.status.Broadcast.Epoch {
		if next.entry != nil && next.entry.Sequence.Epoch() > v.epoch {
			return step{} // its index may name another rendition; see followBroadcast
		}
		return next
	}
	if v.upgrade != nil && next.entry != nil && next.firstPart == 0 && next.entry.Independent && len(v.upgrade.window) > 0 {
		v.completeUpgrade(now)
		return v.cursor.selectNext(v.group.window, now)
	}
	return next
}

func (v *Viewer) getBacklogLimit(next step) int {
	if v.cursor.hasParts {
		return v.probe.completeSize
	}
	return len(next.entry.Record)
}

// handleNothingDue polls for a hole, or ends the session if its broadcast is over.
func (w *Worker) handleNothingDue(v *Viewer, next step, now time.Time) {
	if v.epoch < v.feed.status.Broadcast.Epoch {
		w.followBroadcast(v, now)
	} else if !next.retryAt.IsZero() {
		w.deferViewer(v, now.Add(holePollDelay))
	} else if state := v.feed.status.State; state == wire.StateEnded || state == wire.StateExpired {
		records := w.appendGap(v, nil, step{gap: v.cursor.skipTo(v.feed.status.LastSequence)})
		if w.write(v, wire.End{}.AppendFrame(records), true, now) {
			w.closeViewer(v, CloseEnded, false)
		}
	}
}

// followBroadcast moves v, which has nothing due of its own epoch, to the stream's. It first waits for that epoch's last
// segment as for any hole.
func (w *Worker) followBroadcast(v *Viewer, now time.Time) {
	f := v.feed
	isOwed := v.cursor.sequence != 0 && v.cursor.sequence < f.status.PreviousLast && f.status.Previous.Epoch == v.epoch
	if isOwed && min(now.Sub(f.epochAt), now.Sub(v.cursor.joinedAt)) < live.HoleTimeout {
		w.deferViewer(v, now.Add(holePollDelay))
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
		v.probe.blockedAt = now
		if now.Sub(endedAt) >= lateWriteAge {
			v.session.HandleLateWrite(now, v.connection.IsReceiverFull())
		}
	}
	// A viewer that is catching up after its own socket was full says nothing about the worker.
	if v.cursor.isStarted && now.Sub(v.probe.blockedAt) > timing.MaxSegmentAge && arrivedAt.After(v.cursor.joinedAt) {
		// The pass of a longer segment takes longer on a link that keeps up.
		w.delivery.WriteLag = max(w.delivery.WriteLag, now.Sub(arrivedAt)-max(entry.Duration-timing.NominalSegmentDuration, 0))
		w.delay = max(w.delay, now.Sub(endedAt))
	}
	if !v.isTuned && (v.cursor.hasParts || len(entry.Payload) >= largeSegmentSize) {
		v.isTuned = true
		v.connection.TuneForLongPath()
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
	v.probe.recordMedia(next.entry, size, isComplete, now)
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
		return w.writeShared(v, next, record, now)
	}
	w.plaintext = append(w.appendGap(v, w.plaintext[:0], next), record...)
	return w.write(v, w.plaintext, false, now)
}

// writeParts writes up to maxPartCount parts that are due in one write. Its result is that of write.
func (w *Worker) writeParts(v *Viewer, next step, maxPartCount int, now time.Time) bool {
	window := v.group.window
	if next.gap.Reason == 0 && next.entry == window[len(window)-1] && next.firstPart == len(next.entry.Boundaries)-1 {
		record := v.group.getLatestPartRecord(next.entry)
		w.advanceViewer(v, next, next.firstPart+1, len(record), now)
		return w.writeShared(v, next, record, now)
	}
	records, partCount := w.plaintext[:0], 0
	for next.entry != nil && partCount < maxPartCount {
		records = w.appendGap(v, records, next)
		start, endPart := len(records), next.firstPart+min(len(next.entry.Boundaries)-next.firstPart, maxPartCount-partCount)
		for index := next.firstPart; index < endPart; index++ {
			part := next.entry.GetPart(index)
			records = wire.AppendPart(records, &part)
		}
		partCount += endPart - next.firstPart
		w.advanceViewer(v, next, endPart, len(records)-start, now)
		if v.probe.backlog > 0 {
			break // serve checks the backlog before each further segment
		}
		next = v.selectNext(now)
	}
	w.plaintext = records
	return w.write(v, records, false, now)
}

// writeShared is write for the immutable record of next's segment or last part.
func (w *Worker) writeShared(v *Viewer, next step, record []byte, now time.Time) bool {
	if copied := w.findMirror(v, next.entry, record, now); copied != nil {
		return w.finishWrite(v, v.socket.writeMirror(copied), nil, now)
	}
	return w.write(v, record, true, now)
}

// write reports whether all of data was written and v is still open.
func (w *Worker) write(v *Viewer, data []byte, isImmutable bool, now time.Time) bool {
	wireSize, err := v.connection.Write(data, isImmutable, &w.ciphertext)
	return w.finishWrite(v, wireSize, err, now)
}

func (w *Worker) finishWrite(v *Viewer, wireSize int, err error, now time.Time) bool {
	if err != nil {
		w.closeViewer(v, CloseWriteError, true)
		return false
	}
	if wireSize > 0 {
		w.unchargedBytes += wireSize
		v.wroteAt = now
	}
	if v.connection.GetUnsentSize() > 0 {
		w.deferBlocked(v, wireSize > 0, now)
		return false
	}
	v.retryDelay = 0
	return true
}

func (w *Worker) deferBlocked(v *Viewer, hasProgressed bool, now time.Time) {
	if hasProgressed {
		v.retryDelay = 0
	}
	v.retryDelay = min(max(2*v.retryDelay, minRetryDelay), maxRetryDelay)
	v.cursor.isSlow = v.cursor.isSlow || now.Sub(v.probe.mediaAt) > probeDelay
	w.deferViewer(v, now.Add(v.retryDelay))
}
