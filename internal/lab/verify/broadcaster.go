package verify

import "time"

// broadcasterRecord is the saved record of one broadcaster session.
type broadcasterRecord struct {
	History history
	// Span runs from the first attempt to the departure.
	Span       interval
	Broadcasts []*broadcast
	// excusedWindows is set by tally.excuseStalls.
	excusedWindows []interval
}

// broadcast is one epoch of a stream as its broadcaster saw it.
type broadcast struct {
	Epoch  uint32
	Anchor time.Duration
	// FirstIndex is the index of the first captured segment.
	FirstIndex uint32
	// AckDelays has an element for each captured segment, from FirstIndex: 0 if it
	// was never acked, else 1 + the milliseconds from the end of capture to the
	// ack, rounded up.
	AckDelays []uint32
	// OmittedRenditions is how many of the scenario's highest renditions the epoch lacks.
	OmittedRenditions int
}

// getCaptureTime returns when the first frame of the segment at offset in AckDelays was captured.
func (b *broadcast) getCaptureTime(offset int) time.Duration {
	return b.Anchor + time.Duration(int(b.FirstIndex)+offset)*SegmentDuration
}

func (b *broadcast) getSequence(offset int) uint64 {
	return makeSequence(b.Epoch, b.FirstIndex+uint32(offset))
}

// getAckTime returns when the segment at offset in AckDelays was acked, or never.
func (b *broadcast) getAckTime(offset int) time.Duration {
	if b.AckDelays[offset] == 0 {
		return never
	}
	return b.getCaptureTime(offset+1) + time.Duration(b.AckDelays[offset]-1)*time.Millisecond
}

// Broadcaster records one broadcaster session across all its connections. The
// second broadcaster of a takeover, and a killed one's restart, are new sessions.
type Broadcaster struct {
	client
	arrival           time.Duration
	broadcasts        []*broadcast
	mayDropRenditions bool
}

// NewBroadcaster starts a session whose first attempt is now. The id appears in
// examples. Call Finish when the broadcaster leaves or is killed.
func (r *Recorder) NewBroadcaster(now time.Duration, id int64, stream string) *Broadcaster {
	shard := &r.shards[hashValues(uint64(id))%shardCount]
	broadcaster := &Broadcaster{
		client:  client{shard: shard, history: history{Name: clientName{IsBroadcaster: true, ID: id, Stream: stream}}},
		arrival: now,
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.unfinished[broadcaster] = struct{}{}
	return broadcaster
}

// RecordPath records the broadcaster's class in the scenario's paths, and whether it accepts sending fewer renditions.
func (b *Broadcaster) RecordPath(classIndex int, acceptsLower bool) {
	if b.lockIfRunning() {
		defer b.unlock()
		b.mayDropRenditions = b.shard.recorder.scenario.MayDropRenditions(classIndex, acceptsLower)
	}
}

// RecordAccept records that relay accepted an open, resume or handoff.
func (b *Broadcaster) RecordAccept(now time.Duration, relay string) {
	if b.lockIfRunning() {
		defer b.unlock()
		b.attach(now, relay)
	}
}

// RecordRefusal records that relay answered an open or resume with anything but an
// accept or a redirect. For an admitted broadcaster that is a dropped session.
func (b *Broadcaster) RecordRefusal(now time.Duration, relay string, hasHint bool) {
	if b.lockIfRunning() {
		defer b.unlock()
		b.refuse(now, relay, hasHint)
	}
}

// RecordEnd records that the server ended the session unasked. isSuperseded is
// true if it named a newer broadcast, which is no drop if there is one.
func (b *Broadcaster) RecordEnd(now time.Duration, isSuperseded bool) {
	if !b.lockIfRunning() {
		return
	}
	defer b.unlock()
	cause := dropEnded
	if isSuperseded {
		cause = dropSuperseded
	}
	b.endSession(now, cause)
}

// RecordCapture records a completely captured segment whose first frame was at
// capturedAt. Call it for every segment from the first accept on, whether
// connected or not, and before the last chunk is sent. That chunk must not be
// sent before capturedAt + SegmentDuration.
func (b *Broadcaster) RecordCapture(sequence uint64, capturedAt time.Duration) {
	if !b.lockIfRunning() {
		return
	}
	defer b.unlock()
	index := getIndex(sequence)
	current := b.findBroadcast(getEpoch(sequence))
	if current == nil {
		current = &broadcast{Epoch: getEpoch(sequence), Anchor: capturedAt - time.Duration(index)*SegmentDuration, FirstIndex: index}
		b.broadcasts = append(b.broadcasts, current)
	}
	if index >= current.FirstIndex {
		growToIndex(&current.AckDelays, int(index-current.FirstIndex))
	}
}

// RecordRenditionCount records that the epoch of the latest RecordCapture has only the lowest count renditions.
func (b *Broadcaster) RecordRenditionCount(now time.Duration, count int) {
	if !b.lockIfRunning() {
		return
	}
	defer b.unlock()
	last := len(b.broadcasts) - 1
	current := b.broadcasts[last]
	current.OmittedRenditions = len(b.shard.recorder.scenario.Renditions) - count
	hasDropped := last > 0 && current.OmittedRenditions > b.broadcasts[last-1].OmittedRenditions
	if hasDropped && len(current.AckDelays) == 1 && !b.mayDropRenditions {
		b.addViolation(ForcedDowngrade, now, "epoch %d has %d renditions, fewer than epoch %d", current.Epoch, count, b.broadcasts[last-1].Epoch)
	}
}

// RecordAck records an ack for the sequences from first to last, both included.
// Repeated acks are harmless.
func (b *Broadcaster) RecordAck(now time.Duration, first, last uint64) {
	if !b.lockIfRunning() {
		return
	}
	defer b.unlock()
	current := b.findBroadcast(getEpoch(first))
	if current == nil || len(current.AckDelays) == 0 {
		b.addViolation(EarlyAck, now, "ack from %s names a broadcast with no captured segment", formatSequence(first))
		return
	}
	firstCaptured, lastCaptured := current.getSequence(0), current.getSequence(len(current.AckDelays)-1)
	if first < firstCaptured || last > lastCaptured {
		b.addViolation(EarlyAck, now, "ack from %s to %s includes segments that were not captured", formatSequence(first), formatSequence(last))
	}
	for sequence := max(first, firstCaptured); sequence <= min(last, lastCaptured); sequence++ {
		if offset := int(sequence - firstCaptured); current.AckDelays[offset] == 0 {
			current.AckDelays[offset] = 1 + uint32(countUnits(now-current.getCaptureTime(offset+1), time.Millisecond))
		}
	}
}

// Finish records the departure, after any wait for the last acks. Call it before
// closing the connection.
func (b *Broadcaster) Finish(now time.Duration) {
	if !b.lockIfRunning() {
		return
	}
	defer b.unlock()
	b.isFinished = true
	delete(b.shard.unfinished, b)
	b.detach(min(now, b.shard.recorder.duration), false)
	record := &broadcasterRecord{History: b.history, Span: interval{b.arrival, now}, Broadcasts: b.broadcasts}
	b.shard.tally.Broadcasters = append(b.shard.tally.Broadcasters, record)
}

func (b *Broadcaster) findBroadcast(epoch uint32) *broadcast {
	for _, candidate := range b.broadcasts {
		if candidate.Epoch == epoch {
			return candidate
		}
	}
	return nil
}
