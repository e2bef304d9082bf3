package media

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	maxQueuedSize        = 96 << 20 // of all video tracks
	maxQueuedSampleCount = 4096     // of one track
	maxAudioFrameSize    = 64 << 10 // AAC allows 768 bytes for each channel
	// renditionTolerance is how far apart the renditions' timestamps of one picture may be.
	renditionTolerance = 50 * time.Millisecond
	sampleOverhead     = 16 // bytes in a fragment, at most
	noTime             = time.Duration(math.MaxInt64)
)

// Chunk is a packaged chunk. Its Anchor is unset, since it depends on the epoch and the clock.
type Chunk struct {
	segment.Chunk
	Layout    *Layout       // changes only at Offset 0
	StartTime time.Duration // on the decode timeline, which starts at 0 and has no gaps
	// RepeatedSizes has, for each rendition of the input, the bytes of the pictures that are sent again. It is nil if there are none.
	RepeatedSizes []int
	// NeededBurstSizes is nil unless video has stopped, and the pictures to repeat do not fit Packager.GetBurstSize. It
	// then has, for each rendition of the input, the burst size at which they would.
	NeededBurstSizes []int

	context *chunkContext // nil unless Packager.OnPicture is set
}

// GetEndTime returns the decode time at which c ends.
func (c *Chunk) GetEndTime() time.Duration { return c.StartTime + c.Duration }

// GetSize returns the bytes of all parts.
func (c *Chunk) GetSize() (size int) {
	for _, part := range c.Parts {
		size += len(part)
	}
	return size
}

// Packager turns one encoder connection's samples into chunks. Its output depends only on the samples and GetBurstSize.
// It uses every video track and the first audio track. Every rendition has video and audio: black frames
// stand in for video that has not started, its last keyframe for video that has stopped, and silence for any audio that is missing.
type Packager struct {
	// SequenceNumber is Numbers.Sequence of the next segment. It may be set before the first Add.
	SequenceNumber uint64
	// OnPicture, if set before the first Add, gets each picture of an input with one video track, with
	// its packaged times. It is called as early as possible, and before the picture's chunk is returned.
	OnPicture     func(Sample)
	reportedUntil time.Duration
	// GetBurstSize, if set, returns the bytes that one chunk may have in the rendition at an index of the latest Layout.
	// That is burstDuration of its bitrate, or 0 if that is unknown. It bounds the pictures that are repeated.
	GetBurstSize func(renditionIndex int) int

	timeline timeline
	tracks   []*track // audio, then videos
	audio    *track
	videos   []*track
	grid     audioGrid
	// deferredAudio waits for a keyframe; see startDeferredAudio.
	deferredAudio []Sample
	hasAudio      bool         // a frame of the input has been queued
	black         *blackSource // non-nil while it supplies videos[0]
	queuedSize    int
	flushing      bool
	hasDurations  bool // the input states them, as an MP4 does
	droppedCounts FrameCounts

	started        bool
	origin         time.Duration // the timeline's value at decode time 0
	layout         *Layout
	planner        cutPlanner
	fragmentNumber uint32
}

// FrameCounts has a number of frames for each Kind.
type FrameCounts [Audio + 1]int

// CountDroppedFrames returns how many frames are in no chunk because they lacked their keyframe, or arrived after
// their replacement. It omits the audio frames that keep the tracks in sync, and the leading pictures of an open group.
func (p *Packager) CountDroppedFrames() FrameCounts {
	counts := p.droppedCounts
	counts[Audio] += p.grid.lateCount + len(p.deferredAudio)
	return counts
}

// Add takes the next sample and returns the chunks that it completes.
func (p *Packager) Add(sample Sample) ([]Chunk, error) {
	t, err := p.getTrack(&sample)
	if t == nil {
		return nil, err
	}
	p.hasDurations = p.hasDurations || sample.Duration > 0
	t.clock.isAwaited = p.allowsLookahead(t)
	switch {
	case t.kind == Audio:
		err = p.addAudio(&sample)
	case sample.EndsTrack:
		t.end((sample.DecodeTime + p.timeline.shift).Round(time.Microsecond))
	case len(sample.Data) > 0:
		t.hasEnded = false
		err = p.addVideo(t, sample)
	}
	if len(sample.Data) > 0 {
		p.advanceLookaheads(t, &sample)
	}
	countLimit := maxQueuedSampleCount
	if t.kind == Audio && p.hasDurations {
		countLimit += maxLookaheadFrameCount
	}
	if err == nil && (p.queuedSize > maxQueuedSize || len(t.queue) > countLimit) {
		err = NewInputError("%d bytes and %d frames arrived within %v of timestamps: check the encoder's frame rate and bitrate", p.queuedSize, len(t.queue), stallTimeout)
	}
	if err != nil {
		return nil, err
	}
	return p.buildChunks(), nil
}

// Flush returns the remaining chunks, the last of which ends its segment. The Packager must not be used afterwards.
func (p *Packager) Flush() []Chunk {
	if p.tracks == nil {
		return nil
	}
	for _, t := range p.tracks {
		t.lookahead.isExpired = true
	}
	chunks := p.buildChunks() // a track that ended early is replaced
	p.flushing = true
	return append(chunks, p.buildChunks()...)
}

// getTrack returns the track of sample, or nil if that track is ignored.
func (p *Packager) getTrack(sample *Sample) (*track, error) {
	if p.tracks == nil {
		p.tracks = []*track{{kind: Audio}, {kind: Video}}
		p.audio, p.videos = p.tracks[0], p.tracks[1:]
	}
	kind := sample.Config.Kind
	for _, t := range p.tracks {
		if t.kind == kind && (!t.hasInput || t.id == sample.Track) {
			t.id, t.hasInput = sample.Track, true
			return t, nil
		}
	}
	if kind == Audio {
		return nil, nil
	}
	if len(p.videos) == segment.MaxRenditions {
		return nil, NewInputError("the encoder sends more than %d video tracks: remove some renditions", segment.MaxRenditions)
	}
	t := &track{kind: Video, id: sample.Track, hasInput: true, horizon: p.timeline.getLatest()}
	p.tracks = append(p.tracks, t)
	p.videos = p.tracks[1:]
	return t, nil
}

func (p *Packager) addAudio(sample *Sample) error {
	t := p.audio
	t.inputConfig = sample.Config
	if len(sample.Data) == 0 {
		return nil
	} else if len(sample.Data) > maxAudioFrameSize {
		return NewInputError("an audio frame has %d bytes, limit %d", len(sample.Data), maxAudioFrameSize)
	}
	if p.timeline.retime(&t.clock, sample) {
		p.grid.mustAlign = true
	}
	if !p.isAudioDeferred() {
		p.queueAudio(sample)
		return nil
	}
	offeredCount := len(p.deferredAudio) + 1
	p.deferredAudio = slices.DeleteFunc(p.deferredAudio, func(old Sample) bool { return old.DecodeTime < p.planner.start })
	if len(p.deferredAudio) < maxQueuedSampleCount {
		p.deferredAudio = append(p.deferredAudio, *sample)
	}
	p.droppedCounts[Audio] += offeredCount - len(p.deferredAudio)
	return nil
}

func (p *Packager) queueAudio(sample *Sample) {
	p.audio.queue, p.hasAudio = p.grid.appendFrame(p.audio.queue, sample), true
	p.audio.horizon = min(p.grid.getEnd(), sample.DecodeTime+stallTimeout)
}

func (p *Packager) addVideo(t *track, sample Sample) error {
	pieces, err := t.assembler.addSample(sample)
	pictureCount := 0
	for index := 0; index < len(pieces) && err == nil; index++ {
		switch piece := &pieces[index]; {
		case !piece.isContinuation:
			// A sample has one timestamp, so its later pictures are taken to follow at the frame rate.
			piece.DecodeTime += time.Duration(pictureCount) * t.clock.interval
			pictureCount++
			err = p.addPicture(t, &piece.Sample, piece.isConsecutive)
		case t.acceptsSlices && len(t.queue) > 0:
			// A picture stays queued until the next gives its duration, so waiting for its slices adds no delay.
			last := &t.queue[len(t.queue)-1]
			t.isSliced, last.Data = true, append(last.Data, piece.Data...)
			p.queuedSize += len(piece.Data)
			t.group.extendPicture(last.Data)
			if last.Keyframe {
				t.keyframe.Data = last.Data
			}
		}
	}
	return err
}

func (p *Packager) addPicture(t *track, sample *Sample, isConsecutive bool) (err error) {
	t.shortenReordering(sample)
	shift := t.clock.shift
	p.timeline.retime(&t.clock, sample)
	t.removePause(shift - t.clock.shift)
	t.applyDecodeLead(sample)
	// A picture that is only late has a timestamp from before the repeats, unless the timeline has moved it.
	followsStill := t.frozen != nil && t.clock.shift == shift && t.clock.stamped > t.horizon
	if followsStill && isConsecutive && !sample.Keyframe && sample.Config.IsEqual(t.inputConfig) {
		p.restoreReferences(t, sample)
	}
	if t.acceptsSlices, err = t.applyConfig(sample); err != nil {
		return err
	}
	if t.acceptsSlices && p.started && sample.DecodeTime < p.origin {
		t.frameConfig, t.acceptsSlices = nil, false
	}
	if t.frameConfig == nil {
		p.droppedCounts[Video]++
	}
	if t.acceptsSlices {
		p.stopBlack(sample.DecodeTime)
		t.frozen = nil
		if sample.Keyframe {
			t.keyframe = *sample
		}
		t.group.addPicture(sample)
		p.queuePicture(t, sample)
	} else if t.frozen != nil {
		t.group.discardPictures()
		return nil
	} else if len(t.queue) == 0 {
		t.hasDropped = true
	}
	// A queued picture's duration ends at the next that is queued, not at one that is dropped.
	if t.acceptsSlices || !t.isEntering || t.frameConfig == nil {
		t.horizon = sample.DecodeTime + sample.Duration
	}
	return nil
}

func (p *Packager) queuePicture(t *track, sample *Sample) {
	t.queue = append(t.queue, *sample)
	if sample.CompositionOffset <= freezeTimeout {
		t.latestPresentation = max(t.latestPresentation, sample.DecodeTime+sample.CompositionOffset)
	} else if sample.Duration == 0 {
		t.pauseEnd = sample.DecodeTime + sample.CompositionOffset
	}
	p.queuedSize += len(sample.Data)
}

func (p *Packager) buildChunks() (chunks []Chunk) {
	for p.started || p.tryStart() {
		p.freezeVideo()
		p.fillVideo()
		p.startDeferredAudio()
		if p.needsLayout() {
			if p.timeline.getLatest() < p.planner.start+renditionTolerance && !p.flushing {
				break // the other renditions' frames of this time may yet arrive
			}
			p.updateLayout()
		}
		end, cut := p.findBoundary()
		if end == noTime || slices.ContainsFunc(p.tracks, func(t *track) bool { return (t.horizon < end || t.awaitsPause(end)) && p.isWaitedFor(t) }) {
			break
		}
		if p.isStalled(p.audio) {
			p.fillAudio(end)
		}
		p.reportPictures(end)
		chunks = append(chunks, p.buildChunk(end, cut))
	}
	p.reportPictures(p.planner.start)
	return chunks
}

// isDue reports whether the next sample of t belongs to a layout that starts now. Audio frames and pictures do not start together.
func (p *Packager) isDue(t *track) bool {
	if len(t.queue) == 0 || p.layout == nil {
		return len(t.queue) > 0
	}
	return t.queue[0].DecodeTime <= p.planner.start+maxChunkDuration && !p.awaitsCommonKeyframe(t)
}

// awaitsCommonKeyframe reports whether t is a simulcast layer that joins at a later keyframe of the other renditions.
func (p *Packager) awaitsCommonKeyframe(t *track) bool {
	first := &t.queue[0]
	if t.kind != Video || !first.IsSynchronized {
		return false
	}
	return slices.ContainsFunc(p.videos, func(other *track) bool {
		return len(other.queue) > 0 && !other.queue[0].Keyframe && other.queue[0].DecodeTime < first.DecodeTime
	})
}

// needsLayout reports whether a segment starts with a sample that does not fit the current layout.
func (p *Packager) needsLayout() bool {
	return p.planner.offset == 0 && slices.ContainsFunc(p.tracks, func(t *track) bool {
		if t.layoutConfig != nil && t.isOverAt(p.planner.start) {
			return slices.ContainsFunc(p.videos, func(other *track) bool { return len(other.queue) > 0 })
		}
		return p.isDue(t) && !t.queue[0].Config.IsEqual(t.layoutConfig)
	})
}

func (p *Packager) updateLayout() {
	hasBlack := slices.ContainsFunc(p.videos, func(t *track) bool { return len(t.queue) > 0 && t.queue[0].Config == blackConfig })
	var unused []*track
	for _, t := range p.tracks {
		switch {
		case t.kind == Video && hasBlack && (len(t.queue) == 0 || t.queue[0].Config != blackConfig):
			t.layoutConfig = nil
		case p.isDue(t):
			t.layoutConfig = t.queue[0].Config
		case t.kind == Video && len(t.queue) == 0 && (p.isStalled(t) || t.layoutConfig == blackConfig):
			unused = append(unused, t)
		}
	}
	// A stalled rendition leaves the layout, unless that would leave no video.
	if slices.ContainsFunc(p.videos, func(t *track) bool { return t.layoutConfig != nil && !slices.Contains(unused, t) }) {
		for _, t := range unused {
			t.layoutConfig = nil
		}
	}
	p.layout = newLayout(p.videos, p.audio)
}

// findLeadTrack returns the video track at whose frames chunks are split: the first that is flowing, or else any in the layout.
func (p *Packager) findLeadTrack() (lead *track) {
	for _, t := range p.videos {
		if t.layoutConfig != nil && (lead == nil || p.isStalled(lead) && !p.isStalled(t)) {
			lead = t
		}
	}
	return lead
}

// findBoundary returns the end of the next chunk, or noTime if more samples are needed to know it. cut is set if the segment ends there.
func (p *Packager) findBoundary() (end time.Duration, cut bool) {
	planner, lead := &p.planner, p.findLeadTrack()
	if planner.offset == 0 {
		planner.isIndependent = p.isKeyframeAt(planner.start) || !planner.hasKeyframe
	}
	horizon, isExact := lead.horizon, len(lead.queue) > 0 && lead.queue[len(lead.queue)-1].Duration > 0
	if p.flushing {
		horizon, isExact = p.findInputEnd(), false
	} else if p.isStalled(lead) {
		horizon, isExact = p.timeline.getLatest(), false
	}
	end, cut = planner.findBoundary(lead.queue, horizon, isExact)
	if p.flushing && end == noTime && (horizon > planner.start || planner.offset > 0) {
		end, cut = max(horizon, planner.start+minFrameInterval), true
	}
	for _, t := range p.tracks {
		if change := t.findLayoutChange(planner.start + 2*MaxSegmentDuration); change != noTime && !t.isOverAt(planner.start) {
			if change = max(change, planner.start+minFrameInterval); change <= end && (end != noTime || change <= planner.start+maxChunkDuration) {
				end, cut = change, true
			}
		}
	}
	if limit := p.limitRepeatedChunk(end); limit < end {
		return limit, false
	}
	return end, cut
}

// findInputEnd returns the end of the last queued sample, or planner.start if there is none.
func (p *Packager) findInputEnd() time.Duration {
	end := p.planner.start
	for _, t := range p.tracks {
		if count := len(t.queue); count > 0 {
			end = max(end, p.planner.start+minFrameInterval)
			if last := &t.queue[count-1]; last.Config != blackConfig {
				end = max(end, last.DecodeTime+cmp.Or(last.Duration, t.clock.interval))
			}
		}
	}
	if lead := p.findLeadTrack(); lead.frameConfig != nil && !p.isStalled(lead) {
		end = max(end, lead.clock.last+lead.clock.interval)
	}
	return end
}

// isKeyframeAt reports whether the next frame of every video track in the layout is a keyframe that starts by decodeTime.
func (p *Packager) isKeyframeAt(decodeTime time.Duration) bool {
	return !slices.ContainsFunc(p.videos, func(t *track) bool {
		if t.isOverAt(decodeTime) {
			return false
		}
		return t.layoutConfig != nil && (len(t.queue) == 0 || !t.queue[0].Keyframe || t.queue[0].DecodeTime > decodeTime+renditionTolerance)
	})
}

func (p *Packager) buildChunk(end time.Duration, cut bool) Chunk {
	planner, lead := &p.planner, p.findLeadTrack()
	chunk := Chunk{Layout: p.layout, StartTime: planner.start - p.origin}
	chunk.Offset, chunk.Duration = planner.offset, end-planner.start
	chunk.Keyframe = chunk.StartTime == 0 || p.isKeyframeAt(end) // audio may lead, but no picture precedes the first keyframe
	for _, t := range p.tracks {
		if cut && t.kind == Video && t != lead {
			t.alignKeyframe(end)
		}
		t.takeRun(end, p.isStalled(t))
		for index := range t.run {
			sample := &t.run[index]
			if t == lead && sample.Keyframe {
				planner.addKeyframe(sample.DecodeTime)
			}
			sample.DecodeTime -= p.origin
			if t.kind == Video && sample.Config != blackConfig {
				p.queuedSize -= len(sample.Data)
			}
		}
		if t.kind == Video && len(t.run) > 0 && t.run[0].Keyframe && !t.layoutConfig.IsEqual(t.inBandConfig) {
			t.run[0].Data, t.inBandConfig = InsertParameterSets(t.layoutConfig, t.run[0].Data), t.layoutConfig
		}
	}
	chunk.BeforeKeyframe = cut && p.isKeyframeAt(end)
	chunk.Last = cut && !chunk.EndsSegment()
	p.fragmentNumber++
	if p.OnPicture != nil {
		chunk.context = &chunkContext{slices.Clone(p.audio.run), p.SequenceNumber, p.fragmentNumber}
	}
	for index := range p.layout.tracks {
		chunk.Parts = append(chunk.Parts, p.buildPart(index, &chunk))
	}
	chunk.RepeatedSizes, chunk.NeededBurstSizes = p.sumRepeatedSizes(), p.listNeededBurstSizes()
	p.chargeChunk(&chunk)
	if chunk.Offset == 0 {
		p.SequenceNumber++
	}
	planner.advance(&chunk.Chunk)
	return chunk
}

func (p *Packager) buildPart(renditionIndex int, chunk *Chunk) []byte {
	const fixedOverhead = 256
	init, size := p.layout.inits[renditionIndex], fixedOverhead
	var runs [][]Sample
	for _, t := range p.layout.tracks[renditionIndex] {
		runs = append(runs, t.run)
		for index := range t.run {
			size += sampleOverhead + len(t.run[index].Data)
		}
	}
	if chunk.Offset > 0 {
		return AppendFragment(make([]byte, 0, size), p.fragmentNumber, runs)
	}
	return AppendFragment(AppendPayloadHeader(make([]byte, 0, len(init)+size), init, chunk.StartTime, Numbers{Sequence: p.SequenceNumber}), p.fragmentNumber, runs)
}
