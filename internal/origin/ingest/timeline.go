package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/timeline"
	"github.com/vokalo-live/vokalo/internal/timing"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// A hall decides nothing about a timeline. It stores the gateways' entries, passes them to relays, and tells each
// gateway what the others have written.

// storedTimeline is the end of a timeline that an earlier process has stored.
type storedTimeline struct {
	entries timeline.Timeline
	tail    *timeline.Tail
}

// parseHeader needs no description of the segment's epoch: it takes whatever is not fMP4 for another format.
func parseHeader(s *segment.Segment) timeline.Header {
	header, _, err := timeline.ParseHeader(s, segment.FormatFMP4)
	if err != nil {
		header, _, _ = timeline.ParseHeader(s, segment.FormatSynthetic)
	}
	return header
}

// readTimeline reads that of a show that may have been open when the hall started. A hall that has run for longer has
// had the last segment of any playlist in its live cache. What is unreadable is left out: the other hall also answers.
func (h *Hall) readTimeline(index Index, stream *streamState, summary storedSummary) (stored storedTimeline) {
	if h.options.Now().Sub(h.startedAt) > timeline.MaxInterruption || summary.last.Epoch() <= summary.endedEpoch {
		return stored
	}
	if key, isFound, _ := history.FindTimelineKey(index, stream.name, summary.last); isFound {
		stored.entries = decodeEntries(h.readRecord(index, key))
	}
	if record := h.readRecord(index, store.Key{Stream: stream.id, Sequence: uint64(summary.last)}); record != nil {
		if set, err := history.DecodeSegment(record); err == nil {
			stored.tail = stored.entries.NewStoredTail(parseHeader(&set[0]))
		}
	}
	return stored
}

// decodeEntries returns the entry of record, which may be nil, if that is valid.
func decodeEntries(record *store.Record) timeline.Timeline {
	if record != nil {
		if entry, err := history.DecodeTimelineEntry(record); err == nil {
			return timeline.Timeline{entry}
		}
	}
	return nil
}

// handleTimeline takes the entries that attached has written. They take effect once it is on air.
func (h *Hall) handleTimeline(attached *attachment, entries []timeline.Entry) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	attached.entries, _ = attached.entries.Merge(slices.DeleteFunc(entries, func(entry timeline.Entry) bool {
		first := entry.FirstSequence
		return first.Epoch() != attached.broadcast.Epoch || first.Index() > history.MaxSegmentIndex
	})...)
	if attached.state == attachmentAccepted {
		h.storeEntriesLocked(attached)
	}
}

func (h *Hall) storeEntriesLocked(attached *attachment) {
	stream := attached.stream
	for _, entry := range stream.live.MergeTimeline(attached.entries) {
		// It precedes its segment in the log. If the append fails, repair copies the peer's.
		h.appendLocked(stream, history.EncodeTimelineEntry(stream.name, &entry), func(error) {})
	}
	attached.entries = nil
}

// shareTimeline follows a segment or a part that shown has published. It informs the gateways that may write next.
func (s *streamState) shareTimeline(shown *attachment, now time.Time) {
	for _, others := range [...][]*attachment{s.attachments, s.standby} {
		for _, other := range others {
			if other != shown {
				other.gateway.conn.Send(other.describeTimeline(now))
			}
		}
	}
}

// describeTimeline returns what the gateway of a needs to continue the stream's timeline.
func (a *attachment) describeTimeline(now time.Time) wire.TimelineUpdate {
	stream := a.stream
	tail := stream.storedTimeline.tail
	if newest := stream.live.GetNewestEntry(0); newest != nil {
		tail = &timeline.Tail{Header: parseHeader(&newest.Segment), Age: now.Sub(newest.EndedAt)}
		tail.Base = stream.follower.GetBase(&tail.Header, now)
		tail.IsLive = a.state == attachmentStandby && a.isUnconfirmedTakeover() && stream.State == wire.StateLive
	}
	if tail != nil && tail.Sequence.Epoch() <= stream.endedEpoch && stream.endedEpoch < a.broadcast.Epoch {
		tail = nil // its show is over
	}
	return wire.TimelineUpdate{ID: a.id, Entries: stream.live.GetTimeline(), Tail: tail}
}

// informGateway sends the timeline ahead of result, which gets the first numbers for a gateway of release 0001eadc.
func (a *attachment) informGateway(result *wire.OpenResult, now time.Time) {
	update := a.describeTimeline(now)
	a.gateway.conn.Send(update)
	var writer timeline.Writer
	writer.Inform(timeline.Clock{Local: now, Cluster: now}, update.Entries, update.Tail)
	result.FirstNumber, result.FirstDiscontinuity = writer.GetFirstNumbers(now, a.broadcast.Epoch)
}

// recordShowEnd states the numbers at which the playlists of the show end that status has taken off air.
func recordShowEnd(stream *live.Stream, status *wire.Status) {
	show, newest := cmp.Or(status.Show, status.Broadcast.Epoch), stream.GetNewestEntry(0)
	if newest == nil || newest.Sequence.Epoch() < show {
		return
	}
	header := parseHeader(&newest.Segment)
	if header.IsOpaque {
		return
	}
	position := stream.GetTimeline().Locate(&header)
	end := wire.ShowEnd{
		Show: show, LastSequence: newest.Sequence, Number: position.Number, Discontinuity: position.Discontinuity,
		EndTime: newest.CaptureTime.Add(newest.Duration + position.DateShift),
	}
	if status.LastSequence > newest.Sequence { // one filler stands for the segments that were never shown
		end.LastSequence++
		end.Number++
		end.EndTime = end.EndTime.Add(timing.NominalSegmentDuration)
	}
	stream.RecordShowEnd(end)
}
