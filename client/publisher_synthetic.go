package client

import (
	"context"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/topology"
)

const (
	syntheticChunkCount    = 4
	syntheticChunkDuration = time.Second / syntheticChunkCount
)

// WriteSynthetic captures test media from now until ctx ends or the publisher
// stops, and returns the reason. Each segment lasts one second, has exactly
// Bitrate/8 bytes per rendition, and is written in four chunks, each when its
// capture ends. Viewers can check every byte. No other goroutine may write meanwhile.
//
// onCapture, if not nil, is called when a segment's capture has ended, before its
// last chunk is written. captureTime is that of its first frame.
func (p *Publisher) WriteSynthetic(ctx context.Context, onCapture func(sequence Sequence, captureTime time.Time)) error {
	start := budget.AlignWake(time.Now()) // all sources in a process then share their wake-ups
	if err := p.RestartTimeline(start); err != nil {
		return err
	}
	streamHash := topology.HashString(p.options.Stream)
	sequence, _ := p.GetPosition()
	parts := make([][]byte, len(p.options.Renditions))
	for index, rendition := range p.options.Renditions {
		parts[index] = make([]byte, rendition.Bitrate/8/syntheticChunkCount+1)
	}
	timer := time.NewTimer(syntheticChunkDuration)
	defer timer.Stop()
	for chunkIndex := 0; ; chunkIndex++ {
		captureEnd := start.Add(time.Duration(chunkIndex+1) * syntheticChunkDuration)
		timer.Reset(time.Until(captureEnd))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-p.done:
			return p.err
		case <-timer.C:
		}
		position := chunkIndex % syntheticChunkCount
		for index, rendition := range p.options.Renditions {
			size := int(rendition.Bitrate / 8)
			from, to := size*position/syntheticChunkCount, size*(position+1)/syntheticChunkCount
			parts[index] = parts[index][:to-from]
			synthetic.NewKey(streamHash, sequence, uint8(index)).Fill(parts[index], from)
		}
		endsSegment := position == syntheticChunkCount-1
		if endsSegment && onCapture != nil {
			onCapture(sequence, captureEnd.Add(-time.Second))
		}
		chunk := Chunk{Duration: syntheticChunkDuration, Keyframe: position == 0, BeforeKeyframe: endsSegment, Parts: parts, Delay: time.Since(captureEnd)}
		if err := p.Write(chunk); err != nil {
			return err
		}
		if endsSegment {
			sequence++
		}
	}
}
