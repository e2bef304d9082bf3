package audit

import (
	"math"
	"slices"
	"time"
)

// checkPlaylists refuses 404, 400 and 401 within a session, and numbers that fall or jump between two playlists of one
// holder.
func checkPlaylists(history []event, report reportFunc) {
	previousPlaylists := map[string]event{}
	for _, e := range history {
		switch previous, hasPrevious := previousPlaylists[e.Client]; e.Kind {
		case kindHLSError:
			if !slices.Contains([]string{"0", "410", "503"}, e.Detail) {
				report(e, "expected no answer, 410 or 503")
			}
		case kindLeft:
			delete(previousPlaylists, e.Client)
		case kindPlaylist:
			if hasPrevious && (e.Index < previous.Index || e.Last < previous.Last || e.Index > previous.Last+1) {
				report(e, "the previous playlist had the numbers %d to %d", previous.Index, previous.Last)
			}
			previousPlaylists[e.Client] = e
		}
	}
}

// payloadIndex finds the sent segment that an HLS player has fetched: for real video by the sequence in its URI, and
// otherwise by its bytes.
type payloadIndex struct {
	byKey    map[segmentKey]event
	byDigest map[uint64]event
}

func indexPayloads(history []event) payloadIndex {
	index := payloadIndex{indexSentSegments(history), map[uint64]event{}}
	for _, sent := range index.byKey {
		index.byDigest[sent.PayloadDigest] = sent
	}
	return index
}

func (i payloadIndex) findOriginal(fetched event) (original event, isSent bool) {
	if original, isSent = i.byDigest[fetched.PayloadDigest]; isVideoStream(fetched.Stream) {
		original, isSent = i.byKey[fetched.getKey()]
	}
	return original, isSent && original.Stream == fetched.Stream && original.PayloadDigest == fetched.PayloadDigest
}

// checkHLSContent requires each fetched segment to be the stream's next sent one, or a later one if that is marked.
func checkHLSContent(history []event, report reportFunc) {
	payloads, owed, cursors := indexPayloads(history), indexOwedSegments(history), map[string]uint64{}
	for _, e := range history {
		if e.Kind != kindHLSSegment {
			continue
		}
		original, isSent := payloads.findOriginal(e)
		if !isSent {
			report(e, "bytes that were not sent on this stream")
			continue
		}
		cursor, hasCursor := cursors[e.Client]
		// A new epoch that continues the last has no discontinuity, and classLiveHLS watches such streams.
		hasSkipped := original.Sequence > cursor+1
		if e.Class == classLiveHLS && original.Sequence>>32 != cursor>>32 {
			hasSkipped = uint32(original.Sequence) > 0 || len(owed.listBetween(e.Stream, cursor, original.Sequence)) > 0
		}
		if hasCursor && (original.Sequence <= cursor || hasSkipped && e.Detail != "marked") {
			report(e, "sequence %d is a duplicate, a reordering or an unmarked gap after %d", original.Sequence, cursor)
		}
		cursors[e.Client] = original.Sequence
	}
}

// checkHLSNumbers requires all players to get a segment of real video under the same numbers.
func checkHLSNumbers(history []event, report reportFunc) {
	firstFetches := map[segmentKey]event{}
	for _, e := range history {
		if e.Kind != kindHLSSegment || !isVideoStream(e.Stream) {
			continue
		}
		if first, isFetched := firstFetches[e.getKey()]; !isFetched {
			firstFetches[e.getKey()] = e
		} else if first.Index != e.Index || first.DiscontinuityNumber != e.DiscontinuityNumber {
			report(e, "%s got the numbers %d and %d", first.Client, first.Index, first.DiscontinuityNumber)
		}
	}
}

// checkHLSRendition refuses a step down within an epoch. A variant follows its index through a ladder that lacks its
// name.
func checkHLSRendition(history []event, report reportFunc) {
	payloads, windows, previous := indexPayloads(history), indexWindows(history), map[string]event{}
	for _, e := range history {
		if e.Kind != kindHLSSegment || e.Class != classLiveHLS {
			continue
		}
		original, isSent := payloads.findOriginal(e)
		isSameEpoch := original.getEpochKey() == previous[e.Client].getEpochKey()
		isLowered := isSameEpoch && original.Rendition < previous[e.Client].Rendition
		allowance := windows.findAllowance(e.At)
		if isSent && isLowered && !allowance.exempts(e.Stream) && allowance.LostRelays == nil {
			report(e, "rendition %d follows %d", original.Rendition, previous[e.Client].Rendition)
		}
		previous[e.Client] = original
	}
}

// checkHLSSession requires that a player of classHLS keeps its session and its position. No request of a player of
// classLiveHLS may fail at a relay that was removed in the same window, unless its playlist is from after that one's
// return.
func checkHLSSession(history []event, report reportFunc) {
	returnTimes, playlistTimes := map[string]time.Duration{}, map[string]time.Duration{}
	for _, e := range history {
		returnTime, wasRemoved := returnTimes[e.Node]
		switch {
		case e.Kind == kindWindow:
			clear(returnTimes)
		case e.Kind == kindRemovable:
			returnTimes[e.Node] = math.MaxInt64
		case e.Kind == kindActive && wasRemoved:
			returnTimes[e.Node] = e.At
		case e.Kind == kindPlaylist:
			playlistTimes[e.Client] = e.At
		case e.Kind == kindHLSError && e.Class == classLiveHLS && wasRemoved && playlistTimes[e.Client] < returnTime:
			report(e, "an HLS player needed a removed relay")
		case e.Kind == kindHLSLost && e.Class != classBasicHLS && e.Class != classLiveHLS:
			report(e, "an HLS player was dropped or skipped")
		}
	}
}

// checkHLSDeadlines requires a player of classLiveHLS to download, within maxDelay, every segment that was complete
// after its first download.
func checkHLSDeadlines(history []event, report reportFunc) {
	payloads, owed, windows := indexPayloads(history), indexOwedSegments(history), indexWindows(history)
	deletions, cursors, startTimes := indexDeletions(history), map[string]uint64{}, map[string]time.Duration{}
	reportMiss := func(e, missed event) {
		deadline := missed.Since + maxDelay
		allowance := windows.findAllowance(deadline)
		lacksPicture := isVideoStream(e.Stream) && missed.FrameCount == 0 // docs/reference/hls.md omits such a last segment
		isExempt := allowance.exempts(e.Stream) || allowance.ExemptsHLS
		if !isExempt && !lacksPicture && !deletions.covers(missed, deadline) {
			report(e, "missed sequence %s, due at %v", formatSequence(missed.Sequence), deadline)
		}
	}
	for _, e := range history {
		if e.Class != classLiveHLS {
			continue
		}
		switch cursor, hasCursor := cursors[e.Client]; {
		case e.Kind == kindHLSSegment:
			original, isSent := payloads.findOriginal(e)
			if !isSent {
				continue // checkHLSContent reports it
			}
			if cursors[e.Client] = original.Sequence; !hasCursor {
				startTimes[e.Client] = e.At
				continue
			}
			for _, skipped := range owed.listBetween(e.Stream, cursor, original.Sequence) {
				reportMiss(e, skipped)
			}
			if original.Since+segmentDuration > startTimes[e.Client] && e.At > original.Since+maxDelay {
				reportMiss(e, original)
			}
		case hasCursor && (e.Kind == kindHLSEnded || e.Kind == kindStopped):
			for _, rest := range owed.listBetween(e.Stream, cursor, (cursor>>32+1)<<32) {
				if e.Kind == kindHLSEnded || e.At > rest.Since+maxDelay {
					reportMiss(e, rest)
				}
			}
		}
	}
}

// checkHLSEnds refuses an end for a session whose stream, at joinMargin before the session's first event, had an acked
// segment of an epoch that no end covers. It also sees a session that has got no segment, or one of an earlier show.
func checkHLSEnds(history []event, report reportFunc) {
	const joinMargin = 5 * time.Second
	ends, windows := indexEnds(history), indexWindows(history)
	firstAcks, startTimes := map[string][]event{}, map[string]time.Duration{} // the former has one for each epoch
	for _, e := range history {
		if _, hasStarted := startTimes[e.Client]; !hasStarted {
			startTimes[e.Client] = e.At
		}
		acks := firstAcks[e.Stream]
		if e.Kind == kindAcked && (len(acks) == 0 || e.Sequence>>32 > acks[len(acks)-1].Sequence>>32) {
			firstAcks[e.Stream] = append(acks, e)
		}
		if e.Kind != kindHLSEnded || windows.findAllowance(e.At).exempts(e.Stream) {
			continue
		}
		var joinedEpoch uint64
		for _, ack := range acks {
			if ack.At < startTimes[e.Client]-joinMargin {
				joinedEpoch = ack.Sequence >> 32
			}
		}
		coversSession := func(end broadcastEnd) bool { return end.at <= e.At && end.epoch >= joinedEpoch }
		if !slices.ContainsFunc(ends[e.Stream], coversSession) {
			report(e, "end of a session that began in epoch %d or later, which is on air", joinedEpoch)
		}
	}
}
