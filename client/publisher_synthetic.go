package client

import (
	"context"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const defaultSyntheticChunkDuration = 200 * time.Millisecond

// SyntheticShape says how a second of test media is divided into chunks.
type SyntheticShape = synthetic.Shape

// WriteSynthetic captures test media from now until ctx ends or the publisher
// stops, and returns the reason. Each segment lasts one second, has exactly
// Bitrate/8 bytes per rendition, and is written in chunks, each when its
// capture ends. Viewers can check every byte. No other goroutine may write meanwhile.
//
// onCapture, if not nil, is called when a segment's capture has ended, before its
// last chunk is written. captureTime is that of its first frame.
func (p *Publisher) WriteSynthetic(ctx context.Context, onCapture func(sequence Sequence, captureTime time.Time)) error {
	return p.WriteSyntheticShape(ctx, SyntheticShape{ChunkDuration: defaultSyntheticChunkDuration}, onCapture)
}

// WriteSyntheticShape is WriteSynthetic with chunks of the given shape.
func (p *Publisher) WriteSyntheticShape(ctx context.Context, shape SyntheticShape, onCapture func(sequence Sequence, captureTime time.Time)) error {
	if err := shape.Validate(); err != nil {
		return err
	}
	start := budget.AlignWake(time.Now()) // all sources in a process then share their wake-ups
	if err := p.RestartTimeline(start); err != nil {
		return err
	}
	streamHash := topology.HashString(p.options.Stream)
	sequence, _ := p.GetPosition()
	parts := make([][]byte, len(p.options.Renditions))
	timer := time.NewTimer(shape.ChunkDuration)
	defer timer.Stop()
	for captureEnd, position := start, 0; ; position = (position + 1) % shape.CountChunks() {
		duration := shape.GetStart(position+1) - shape.GetStart(position)
		captureEnd = captureEnd.Add(duration)
		timer.Reset(time.Until(captureEnd))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.stopped:
			return p.err
		case <-timer.C:
		}
		for index, rendition := range p.options.Renditions {
			size := int(rendition.Bitrate / 8)
			from, to := shape.GetOffset(size, position), shape.GetOffset(size, position+1)
			parts[index] = slices.Grow(parts[index][:0], to-from)[:to-from]
			synthetic.NewKey(streamHash, sequence, uint8(index)).Fill(parts[index], from)
		}
		endsSegment := position == shape.CountChunks()-1
		if endsSegment && onCapture != nil {
			onCapture(sequence, captureEnd.Add(-time.Second))
		}
		chunk := Chunk{Duration: duration, Keyframe: position == 0, BeforeKeyframe: endsSegment, Parts: parts, Delay: time.Since(captureEnd)}
		if err := p.Write(chunk); err != nil {
			return err
		}
		if endsSegment {
			sequence, _ = p.GetPosition()
		}
	}
}
