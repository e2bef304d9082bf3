package media

import (
	"math"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/segment"
)

const (
	// chunkDuration is just under 200 ms, so that timestamps rounded to 1 ms still give five chunks a second.
	chunkDuration = 195 * time.Millisecond
	// stallTimeout is how far a track may lag before packaging continues without it.
	stallTimeout = 2 * time.Second
	// audioPreroll is how much audio from before the first keyframe is kept.
	audioPreroll = 200 * time.Millisecond

	maxQueuedSize        = 96 << 20
	maxQueuedSampleCount = 4096 // of one track
	noTime               = time.Duration(math.MaxInt64)
)

// Chunk is a packaged chunk. Its Anchor is unset, since it depends on the epoch and the clock.
type Chunk struct {
	segment.Chunk
	Layout    *Layout       // changes only at Offset 0
	StartTime time.Duration // on the decode timeline, which starts at 0 and has no gaps
}

// Packager turns one encoder connection's samples into chunks, split at the
// frames where segment.Chunk.EndsSegment cuts. Its output depends on the samples alone.
// It uses every video track and the first audio track.
type Packager struct {
	// SequenceNumber is Numbers.Sequence of the next segment. It may be set before the first Add.
	SequenceNumber uint64

	timeline   timeline
	tracks     []*track
	queuedSize int
	flushing   bool

	started        bool
	layout         *Layout
	origin         time.Duration // the timeline's value at decode time 0
	start          time.Duration // of the next chunk
	offset         time.Duration // of the next chunk in its segment
	fragmentNumber uint32
}

// Add takes the next sample and returns the chunks that it completes.
func (p *Packager) Add(sample Sample) ([]Chunk, error) {
	t, err := p.getTrack(&sample)
	if t == nil || len(sample.Data) == 0 || !p.timeline.retime(&t.clock, &sample) {
		return nil, err
	}
	t.horizon = sample.DecodeTime + sample.Duration
	decodable, err := t.applyConfig(&sample)
	if err != nil {
		return nil, err
	}
	if decodable && p.started && sample.DecodeTime < p.origin {
		t.frameConfig, decodable = nil, false
	}
	if decodable {
		t.queue = append(t.queue, sample)
		if p.queuedSize += len(sample.Data); p.queuedSize > maxQueuedSize || len(t.queue) > maxQueuedSampleCount {
			return nil, NewInputError("%d bytes and %d frames arrived within %v of timestamps: check the encoder's frame rate and bitrate", p.queuedSize, len(t.queue), stallTimeout)
		}
	}
	return p.buildChunks(), nil
}

// Flush returns the remaining chunks, the last of which ends its segment. The Packager must not be used afterwards.
func (p *Packager) Flush() []Chunk {
	p.flushing = true
	return p.buildChunks()
}

// getTrack returns the track of sample, or nil if that track is ignored.
func (p *Packager) getTrack(sample *Sample) (*track, error) {
	kind, sameKindCount := sample.Config.Kind, 0
	for _, t := range p.tracks {
		if t.kind == kind && t.id == sample.Track {
			return t, nil
		} else if t.kind == kind {
			sameKindCount++
		}
	}
	if kind == Audio && sameKindCount > 0 {
		return nil, nil
	}
	if sameKindCount == segment.MaxRenditions {
		return nil, NewInputError("the encoder sends more than %d video tracks: remove some renditions", segment.MaxRenditions)
	}
	t := &track{id: sample.Track, kind: kind, horizon: p.timeline.latest}
	p.tracks = append(p.tracks, t)
	return t, nil
}

func (p *Packager) isStalled(t *track) bool { return p.timeline.latest-t.horizon > stallTimeout }

// isWaitedFor reports whether more samples of t are expected soon.
func (p *Packager) isWaitedFor(t *track) bool { return !p.flushing && !p.isStalled(t) }

func (p *Packager) buildChunks() (chunks []Chunk) {
	for p.started || p.tryStart() {
		p.updateLayout()
		end, cut := p.findBoundary()
		if end == noTime || slices.ContainsFunc(p.tracks, func(t *track) bool { return t.horizon < end && p.isWaitedFor(t) }) {
			break
		}
		chunks = append(chunks, p.buildChunk(end, cut))
	}
	return chunks
}

// tryStart fixes the origin once every track has a decodable frame or has stalled.
func (p *Packager) tryStart() bool {
	if p.timeline.latest < chunkDuration && !p.flushing {
		return false // a track that was not announced may yet appear
	}
	videoStart, complete := noTime, true
	for _, t := range p.tracks {
		if len(t.queue) == 0 {
			complete = complete && !p.isWaitedFor(t)
		} else if t.kind == Video {
			videoStart = min(videoStart, t.queue[0].DecodeTime)
		}
	}
	origin := videoStart
	for _, t := range p.tracks {
		if t.kind != Audio {
			continue
		}
		if videoStart != noTime {
			p.queuedSize -= t.dropBefore(videoStart - audioPreroll)
		} else if !complete {
			p.queuedSize -= t.dropBefore(p.timeline.latest - stallTimeout - audioPreroll)
		}
		if len(t.queue) > 0 {
			origin = min(origin, t.queue[0].DecodeTime)
		}
	}
	// A rendition that is still waiting for its first keyframe joins later, in a new layout.
	if origin == noTime || !complete && (videoStart == noTime || p.timeline.latest-videoStart <= stallTimeout) {
		return false
	}
	p.started, p.origin, p.start = true, origin, origin
	return true
}

// updateLayout makes a new layout if a segment starts with a sample that does not fit the current one.
func (p *Packager) updateLayout() {
	if p.offset > 0 || !slices.ContainsFunc(p.tracks, func(t *track) bool { return len(t.queue) > 0 && !t.queue[0].Config.IsEqual(t.layoutConfig) }) {
		return
	}
	for _, t := range p.tracks {
		if len(t.queue) > 0 {
			t.layoutConfig = t.queue[0].Config
		} else if p.isStalled(t) {
			t.layoutConfig = nil
		}
	}
	p.layout = newLayout(p.tracks)
}

// findLeadTrack returns the track at whose frames chunks are split: video if any is flowing.
func (p *Packager) findLeadTrack() (lead *track) {
	for _, t := range p.tracks {
		if t.layoutConfig != nil && t.frameConfig != nil && !p.isStalled(t) && (lead == nil || lead.kind == Audio) {
			lead = t
		}
	}
	return lead
}

// findBoundary returns the end of the next chunk, or noTime if more samples are
// needed to know it. cut is set if the segment must end there whatever its duration.
func (p *Packager) findBoundary() (end time.Duration, cut bool) {
	end = p.findFrameBoundary()
	segmentStart, inputEnd := p.start-p.offset, p.start
	for _, t := range p.tracks {
		if index := t.findConfigChange(); index >= 0 {
			if change := max(t.queue[index].DecodeTime, p.start+minFrameInterval); change <= end {
				end, cut = change, true
			}
		}
		if count := len(t.queue); count > 0 {
			inputEnd = max(inputEnd, t.queue[count-1].DecodeTime+t.clock.interval.Round(time.Microsecond), p.start+minFrameInterval)
		}
	}
	if p.flushing && end == noTime && (inputEnd > p.start || p.offset > 0) {
		end, cut = max(inputEnd, p.start+minFrameInterval), true
	}
	// With no frame to cut at, cut between frames. The frame before the cut then outlasts its segment.
	if limit := segmentStart + MaxSegmentDuration; end > limit && (end != noTime || p.timeline.latest > limit+stallTimeout) {
		return segmentStart + time.Second, false
	}
	return end, cut
}

func (p *Packager) findFrameBoundary() time.Duration {
	lead := p.findLeadTrack()
	if lead == nil {
		return noTime
	}
	endsSegment := func(end time.Duration, beforeKeyframe bool) bool {
		chunk := segment.Chunk{Offset: p.offset, Duration: end - p.start, BeforeKeyframe: beforeKeyframe}
		return chunk.EndsSegment()
	}
	for index := range lead.queue {
		sample := &lead.queue[index]
		end := sample.DecodeTime
		if end > p.start && (end-p.start >= chunkDuration || endsSegment(end, sample.Keyframe && lead.kind == Video)) {
			return end
		}
	}
	// If the last frame's duration is known, the segment need not wait for the encoder's next fragment.
	if len(lead.queue) > 0 && !p.flushing && endsSegment(lead.horizon, false) {
		return lead.horizon
	}
	return noTime
}

// startsWithKeyframe reports whether the next frame of every video track in the layout is a keyframe.
func (p *Packager) startsWithKeyframe() bool {
	return !slices.ContainsFunc(p.tracks, func(t *track) bool {
		return t.kind == Video && t.layoutConfig != nil && (len(t.queue) == 0 || !t.queue[0].Keyframe)
	})
}

func (p *Packager) buildChunk(end time.Duration, cut bool) Chunk {
	chunk := Chunk{Layout: p.layout, StartTime: p.start - p.origin}
	chunk.Offset, chunk.Duration, chunk.Keyframe, chunk.Last = p.offset, end-p.start, p.startsWithKeyframe(), cut
	for _, t := range p.tracks {
		t.takeRun(end, p.isStalled(t))
		for index := range t.run {
			t.run[index].DecodeTime -= p.origin
			p.queuedSize -= len(t.run[index].Data)
		}
		if t.kind == Video && len(t.run) > 0 && t.run[0].Keyframe && !t.layoutConfig.IsEqual(t.inBandConfig) {
			t.run[0].Data, t.inBandConfig = insertParameterSets(t.layoutConfig, t.run[0].Data), t.layoutConfig
		}
	}
	// Every audio frame is a keyframe; saying so would halve the segments of an audio-only broadcast.
	chunk.BeforeKeyframe = p.layout.tracks[0][0].kind == Video && p.startsWithKeyframe()
	p.fragmentNumber++
	for index := range p.layout.tracks {
		chunk.Parts = append(chunk.Parts, p.buildPart(index, &chunk))
	}
	if chunk.Offset == 0 {
		p.SequenceNumber++
	}
	p.start = end
	_, p.offset = chunk.GetNextPosition()
	return chunk
}

func (p *Packager) buildPart(renditionIndex int, chunk *Chunk) []byte {
	const fixedOverhead, sampleOverhead = 256, 16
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
