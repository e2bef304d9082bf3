package forwarding

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/diagnosis"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	// meterWindow, in media time, covers whole keyframe intervals of 1, 2 and 4 s.
	meterWindow = 4 * time.Second
	// stallMargin is how long the next chunk may be overdue before the input counts as stalled.
	stallMargin = 1500 * time.Millisecond
	// An input is slow while its media time has advanced by less than slowSpeed of real time in two windows of
	// meterWindow in a row. One such window is a stall, or the wait for a long picture.
	slowSpeed = 0.8

	maxWaitingStreams = 2048
	// waitingMargin, after its retry hint, is how long a refused broadcaster counts as waiting.
	waitingMargin = 5 * time.Second
)

type mediaTotals struct {
	duration              time.Duration
	byteCount, frameCount int
}

// inputMeter measures one connection's live chunks.
type inputMeter struct {
	open, complete                  mediaTotals // windows
	sinceKeyframe, keyframeInterval time.Duration
	hasKeyframe                     bool
	// isStandby: the connection holds a prepared ladder, which has no input until the change, or is a backfill.
	isStandby bool

	// speeds are media time over real time in the latest two windows. The open one has speedDuration since speedSince.
	speeds        [2]float64
	speedSince    time.Time
	speedDuration time.Duration

	chunkAt       time.Time
	chunkDuration time.Duration
	// stalledSince is chunkAt as of the start of a stall that has been logged, or zero.
	stalledSince time.Time
}

func (m *inputMeter) addChunk(chunk *segment.Chunk, format string, now time.Time) {
	m.chunkAt, m.chunkDuration, m.isStandby = now, chunk.Duration, false
	m.measureSpeed(chunk.Duration, now)
	if chunk.Keyframe {
		if m.hasKeyframe {
			m.keyframeInterval = m.sinceKeyframe
		}
		m.sinceKeyframe, m.hasKeyframe = 0, true
	}
	m.sinceKeyframe += chunk.Duration
	m.open.duration += chunk.Duration
	for _, part := range chunk.Parts {
		m.open.byteCount += len(part)
	}
	if format == segment.FormatFMP4 {
		m.open.frameCount += media.CountVideoFrames(chunk.Parts[len(chunk.Parts)-1])
	}
	if m.open.duration >= meterWindow {
		m.open, m.complete = mediaTotals{}, m.open
	}
}

func (m *inputMeter) measureSpeed(chunkDuration time.Duration, now time.Time) {
	m.speedDuration += chunkDuration
	if elapsed := now.Sub(m.speedSince); m.speedSince.IsZero() {
		m.speeds, m.speedSince, m.speedDuration = [2]float64{1, 1}, now, 0
	} else if elapsed >= meterWindow {
		m.speeds = [2]float64{m.speeds[1], m.speedDuration.Seconds() / elapsed.Seconds()}
		m.speedSince, m.speedDuration = now, 0
	}
}

// getSilence returns the time since the latest chunk if the input has stalled, or else 0.
func (m *inputMeter) getSilence(now time.Time) time.Duration {
	if silence := now.Sub(m.chunkAt); silence > m.chunkDuration+stallMargin && !m.isStandby {
		return silence
	}
	return 0
}

// takeStallChange returns a positive silence when a stall has begun, and its whole duration when it has ended.
func (m *inputMeter) takeStallChange(now time.Time) (silence, duration time.Duration) {
	switch {
	case m.stalledSince.IsZero() && m.getSilence(now) > 0:
		m.stalledSince = m.chunkAt
		return now.Sub(m.chunkAt), 0
	case !m.stalledSince.IsZero() && m.chunkAt.After(m.stalledSince):
		duration, m.stalledSince = m.chunkAt.Sub(m.stalledSince), time.Time{}
	}
	return 0, duration
}

func (m *inputMeter) getReport(now time.Time) *topology.IngestReport {
	report := &topology.IngestReport{
		KeyframeIntervalMillis: uint32(max(m.keyframeInterval, m.sinceKeyframe).Milliseconds()), SilenceMillis: uint32(m.getSilence(now).Milliseconds()),
	}
	if !m.speedSince.IsZero() && max(m.speeds[0], m.speeds[1]) < slowSpeed {
		report.SlowSpeed = float32(max(math.Round(100*m.speeds[1]), 1) / 100)
	}
	if totals := cmp.Or(m.complete, m.open); totals.duration > 0 && report.SilenceMillis == 0 {
		seconds := totals.duration.Seconds() / float64(cmp.Or(report.SlowSpeed, 1))
		report.Kbps = uint32(math.Round(float64(totals.byteCount) * 8 / 1000 / seconds))
		report.FrameRate = float32(math.Round(10*float64(totals.frameCount)/seconds) / 10)
	}
	return report
}

// waitingStreams holds the streams whose broadcaster this gateway has told to retry. Its zero value is ready.
type waitingStreams struct {
	mutex    sync.Mutex
	byStream map[string]waitingStream
}

type waitingStream struct {
	reason    string
	expiresAt time.Time
}

// add reports whether stream has begun to wait.
func (w *waitingStreams) add(now time.Time, stream string, refusal *wire.Refusal) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byStream == nil {
		w.byStream = map[string]waitingStream{}
	}
	previous, found := w.byStream[stream]
	if !found && len(w.byStream) == maxWaitingStreams {
		return false
	}
	w.byStream[stream] = waitingStream{refusal.Message, now.Add(refusal.GetRetryAfter() + waitingMargin)}
	return !now.Before(previous.expiresAt)
}

func (w *waitingStreams) remove(stream string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.byStream, stream)
}

// ListIngests returns the health of each stream that has a broadcaster here, or one that waits.
func (g *Gateway) ListIngests(now time.Time) map[string]*topology.IngestReport {
	reports := map[string]*topology.IngestReport{}
	g.waiting.mutex.Lock()
	maps.DeleteFunc(g.waiting.byStream, func(_ string, waiting waitingStream) bool { return now.After(waiting.expiresAt) })
	for stream, waiting := range g.waiting.byStream {
		reports[stream] = &topology.IngestReport{QueueReason: waiting.reason}
	}
	g.waiting.mutex.Unlock()
	for _, s := range g.listSessions() { // a stream's latest connection comes last
		s.mutex.Lock()
		if s.receiver != nil && !s.receiver.meter.isStandby {
			report := s.receiver.meter.getReport(now)
			report.Epoch, report.AckBacklog = s.broadcast.Epoch, len(s.tracker.segments)
			report.IsLate = s.receiver.isBroadcasterLate(now)
			report.AcceptsCues, report.CueID = s.broadcast.Format == segment.FormatFMP4, s.cues.lastID
			report.ReplacedCueID, report.EndedEpoch = s.cues.replacedID, s.cues.endedEpoch
			reports[s.stream] = report
		}
		s.mutex.Unlock()
	}
	return reports
}

// AddIngests merges ListIngests into streams, and returns them in order of name.
func (g *Gateway) AddIngests(now time.Time, streams []topology.StreamReport) []topology.StreamReport {
	ingests := g.ListIngests(now)
	g.reportedEpochs.Store(new(listCueEpochs(ingests)))
	for index := range streams {
		streams[index].Ingest = ingests[streams[index].Stream]
		delete(ingests, streams[index].Stream)
	}
	for stream, ingest := range ingests {
		streams = append(streams, topology.StreamReport{Stream: stream, Ingest: ingest})
	}
	slices.SortFunc(streams, func(a, b topology.StreamReport) int { return cmp.Compare(a.Stream, b.Stream) })
	return streams
}

// recordRefusal logs a refusal, but only the first of one wait. Of a refused resume, the close has been logged.
func (e *Exchange) recordRefusal(reason string, refusal *wire.Refusal) {
	g, stream := e.gateway, e.request.Stream
	switch {
	case refusal.RetryAfterMillis == 0:
		diagnosis.LogRefusal(g.options.Logger, "native", stream, refusal.Message)
	case e.isResume || reason == errNotAccepting.reason || reason == errEarlyRetry.reason:
	case g.waiting.add(e.receivedAt, stream, refusal):
		g.options.Logger.Warn("broadcaster queued", "stream", stream, "reason", refusal.Message)
	}
}

// discountPauseLocked is called at each Poll. One that comes far too late means that this process did not run, and
// so could not have heard the broadcaster.
func (s *Session) discountPauseLocked(now time.Time) {
	if !s.polledAt.IsZero() && now.Sub(s.polledAt) > diagnosis.MinPause {
		s.heardAt = now
		if meter := &s.receiver.meter; meter.stalledSince.IsZero() {
			meter.chunkAt = now
		}
	}
	s.polledAt = now
}

func (s *Session) logStall(silence, duration time.Duration) {
	if logger := s.shard.gateway.options.Logger; silence > 0 {
		logger.Warn("input stalled", "stream", s.stream, "epoch", s.broadcast.Epoch, "silence", silence)
	} else if duration > 0 {
		logger.Info("input recovered", "stream", s.stream, "epoch", s.broadcast.Epoch, "stall", duration)
	}
}

// recordClosing writes the session's closing record.
func (s *Session) recordClosing(reason CloseReason) {
	s.mutex.Lock()
	options, unackedCount, handoff := &s.shard.gateway.options, len(s.tracker.segments), string(s.handoffReason)
	meter := &s.receiver.meter
	if reason == CloseReason(wire.CodeSuperseded) && !meter.chunkAt.IsZero() && meter.getSilence(s.polledAt) == 0 {
		s.shard.gateway.takeovers.add(s.stream, meter.chunkAt)
	}
	s.mutex.Unlock()
	closing := diagnosis.Closing{
		Kind: diagnosis.KindBroadcaster, Stream: s.stream, ID: diagnosis.SessionID(s.broadcast.Epoch), StartedAt: s.receiver.startedAt,
		Reason: string(reason), Handoff: handoff, Resumed: s.isResume, IsAbnormal: reason != closeFinished && handoff == "" && (!s.isBackfill || unackedCount > 0),
	}
	options.Sessions.Add(closing)
	level := slog.LevelInfo
	if closing.IsAbnormal {
		level = slog.LevelWarn
	}
	options.Logger.Log(context.Background(), level, "broadcaster disconnected", "stream", s.stream, "epoch", s.broadcast.Epoch, "reason", reason,
		"handoff", cmp.Or(handoff, "none"), "unacked_segments", unackedCount)
}
