package audit

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// inputLead is how long before its start an input can have been captured: a file's first segment is sent at once.
const inputLead = 3 * time.Second

// deletions are the events of kindDeleted.
type deletions []event

func indexDeletions(history []event) (list deletions) {
	for _, e := range history {
		if e.Kind == kindDeleted {
			list = append(list, e)
		}
	}
	return list
}

// covers reports whether a deletion of the sequence of e had returned by the time at.
func (d deletions) covers(e event, at time.Duration) bool {
	return slices.ContainsFunc(d, func(deletion event) bool {
		return deletion.Stream == e.Stream && e.Sequence <= deletion.Sequence && deletion.At <= at
	})
}

// precedes reports whether a deletion of the sequence of e, which also ends its epoch, had been requested before e.
func (d deletions) precedes(e event) bool {
	return slices.ContainsFunc(d, func(deletion event) bool {
		return deletion.Stream == e.Stream && e.Sequence <= deletion.Sequence && deletion.Since <= e.At
	})
}

// addVideoCaptures returns history with the first stored copy of each segment of real video as the one that was sent,
// which no encoder records.
func addVideoCaptures(history []event) []event {
	captures := map[segmentKey]event{}
	for _, e := range slices.Backward(history) {
		if e.Kind == kindStored && isVideoStream(e.Stream) {
			e.At, e.Kind, e.Client, e.Ladder = e.Since, kindSent, "", newLadder(1)
			captures[e.getKey()] = e
		}
	}
	if len(captures) == 0 {
		return history
	}
	history = slices.Clone(history)
	for _, capture := range captures {
		history = append(history, capture)
	}
	slices.SortStableFunc(history, func(a, b event) int { return cmp.Compare(a.At, b.At) })
	return history
}

// checkDurability requires a read of each hall, with every rendition of every segment that was acked before it.
func checkDurability(history []event, report reportFunc) {
	type storedKey struct {
		segmentKey
		readName string
	}
	var reads []event
	isStored, isHallRead := map[storedKey]bool{}, map[string]bool{}
	for _, e := range history {
		if e.Kind == kindHallRead {
			reads, isHallRead[e.Detail] = append(reads, e), true
		} else if e.Kind == kindStored {
			isStored[storedKey{e.getKey(), e.Client}] = true
		}
	}
	if len(isHallRead) != 2 {
		report(event{}, "%d halls were read, expected 2", len(isHallRead))
	}
	sent, deletions := indexSentSegments(history), indexDeletions(history)
	for _, e := range history {
		if e.Kind != kindAcked {
			continue
		}
		for _, read := range reads {
			for rendition := range max(1, len(sent[e.getKey()].Ladder)) {
				key := storedKey{segmentKey{e.Stream, e.Sequence, rendition}, read.Client}
				if e.At < read.At && !isStored[key] && !deletions.covers(e, read.At) {
					report(e, "rendition %d of an acked segment is not in hall %s at %v", rendition, read.Detail,
						read.At)
				}
			}
		}
	}
}

// checkAckTiming refuses an ack if the segment was incomplete, or if a hall of its shard was down from before it was
// sent.
func checkAckTiming(history []event, report reportFunc) {
	shards, hasSeveralShards := map[epochKey]uint64{}, false
	for _, e := range history {
		if e.Kind == kindStored {
			shards[e.getEpochKey()] = e.Index
		}
		hasSeveralShards = hasSeveralShards || e.Kind == kindHallUp && e.Index > 0
	}
	sendTimes, outages := map[segmentKey]time.Duration{}, map[string]event{}
	for _, e := range history {
		switch e.Kind {
		case kindSent:
			sendTimes[e.getKey()] = e.At
		case kindHallDown:
			outages[e.Node] = e
		case kindHallUp:
			delete(outages, e.Node)
		case kindAcked:
			sendTime, isSent := sendTimes[e.getKey()]
			if !isSent {
				report(e, "ack of a segment that was not sent completely")
			}
			shard, isShardKnown := shards[e.getEpochKey()]
			for _, outage := range outages {
				if outage.At < sendTime && (!hasSeveralShards || isShardKnown && shard == outage.Index) {
					report(e, "ack of a segment sent at %v, although %s is down since %v", sendTime, outage.Node,
						outage.At)
				}
			}
		}
	}
}

// checkAcks refuses that a publisher is rejected, or that a backfill stays incomplete, unless the epoch is deleted.
func checkAcks(history []event, report reportFunc) {
	deletions := indexDeletions(history)
	for _, e := range history {
		isExpected := e.Kind == kindUnacked || e.Detail == "ended"
		if (e.Kind == kindUnacked || e.Kind == kindRejected) && !(isExpected && deletions.covers(e, math.MaxInt64)) {
			report(e, "a publisher could not store its segments")
		}
	}
}

// checkDeletions requires that no hall exports a deleted segment, or has its bytes in a log file.
func checkDeletions(history []event, report reportFunc) {
	deletions := indexDeletions(history)
	for _, e := range history {
		if (e.Kind == kindStored || e.Kind == kindOnDisk) && deletions.covers(e, e.At) {
			report(e, "a hall has a deleted segment")
		}
	}
}

// checkListings requires a listing to count every segment that was acked before it, and to name no deleted epoch.
func checkListings(history []event, report reportFunc) {
	ackTimes, deletions := indexAckTimes(history), indexDeletions(history)
	for _, e := range history {
		if e.Kind != kindListing {
			continue
		}
		ackCounts := map[uint64]int{}
		for key, ackTime := range ackTimes {
			isDue := key.stream == e.Stream && ackTime < e.At-attemptTimeout
			if isDue && !deletions.covers(event{Stream: e.Stream, Sequence: key.sequence}, e.At) {
				ackCounts[key.sequence>>32]++
			}
		}
		for epoch, ackCount := range ackCounts {
			if e.SegmentCounts[epoch] < ackCount {
				report(e, "epoch %d has %d acked segments", epoch, ackCount)
			}
		}
		for epoch := range e.SegmentCounts {
			if deletions.covers(event{Stream: e.Stream, Sequence: epoch << 32}, e.At) {
				report(e, "the deleted epoch %d is listed", epoch)
			}
		}
	}
}

// checkInputs requires each hall to store every frame of an input that its relay has confirmed.
func checkInputs(history []event, report reportFunc) {
	type readEpoch struct {
		epochKey
		readName string
	}
	var inputs, reads []event
	startTimes, frameCounts := map[readEpoch]time.Duration{}, map[readEpoch]int{}
	for _, e := range history {
		switch key := (readEpoch{e.getEpochKey(), e.Client}); {
		case e.Kind == kindInput && e.Detail == "":
			inputs = append(inputs, e)
		case e.Kind == kindHallRead:
			reads = append(reads, e)
		case e.Kind == kindStored && isVideoStream(e.Stream):
			if _, hasStart := startTimes[key]; !hasStart { // an export is in order
				startTimes[key] = e.Since
			}
			frameCounts[key] += e.FrameCount
		}
	}
	for _, input := range inputs {
		for _, read := range reads {
			frameCount := 0
			for key, start := range startTimes {
				isOfInput := key.stream == input.Stream && start > input.Since-inputLead && start < input.At-inputLead
				if isOfInput && key.readName == read.Client {
					frameCount += frameCounts[key]
				}
			}
			if read.At > input.At && frameCount < input.FrameCount {
				report(input, "hall %s has %d frames", read.Detail, frameCount)
			}
		}
	}
}

// checkReplays requires a replayed segment to have the stored samples, and a playlist to list stored segments in order.
// A rewind may skip one only at a discontinuity, and a clip has every one that its ID names.
func checkReplays(history []event, report reportFunc) {
	payloads, stored := indexPayloads(history), indexOwedSegments(history)
	countPictures := func(stream string, cursor, next uint64) (frameCount int) {
		for _, e := range stored.listBetween(stream, cursor, next) {
			frameCount += e.FrameCount
		}
		return frameCount
	}
	for _, e := range history {
		if e.Kind == kindReplayed {
			if _, isStored := payloads.findOriginal(e); !isStored {
				report(e, "samples that are not stored under this sequence")
			}
		}
		if e.Kind != kindRecording {
			continue
		}
		listed, isClip := e.Listed, e.Detail == "clip"
		if e.Listed = nil; isClip { // the bounds are not part of the clip, and the report needs no list
			listed = slices.Concat([]listedSegment{{Sequence: e.Sequence - 1}}, listed,
				[]listedSegment{{Sequence: e.Last + 1}})
		}
		for index := 1; index < len(listed); index++ {
			previous, next := listed[index-1].Sequence, listed[index]
			maySkip := next.IsDiscontinuous && !isClip
			if next.Sequence <= previous || !maySkip && countPictures(e.Stream, previous, next.Sequence) > 0 {
				report(e, "%s follows %s", formatSequence(next.Sequence), formatSequence(previous))
			}
		}
	}
}
