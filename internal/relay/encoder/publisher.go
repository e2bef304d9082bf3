package encoder

import (
	"context"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/segment"
)

// showPublisher is the part of client.Publisher that a broadcaster uses.
type showPublisher interface {
	GetStatus() client.PublisherStatus
	Write(client.Chunk) error
	RestartTimeline(captureTime time.Time) error
	RequestLadder(client.LadderRequest) error
	CancelLadder()
	SwitchLadder() error
	Suspend(context.Context) error
	Close(context.Context) error
}

type openFunc func(context.Context, client.PublisherOptions) (showPublisher, error)

// openPublisher is an openFunc. s may be nil.
func (s *spool) openPublisher(ctx context.Context, options client.PublisherOptions) (showPublisher, error) {
	publisher, err := client.OpenPublisher(ctx, options)
	if err != nil {
		return nil, err
	}
	s.addSource(publisher)
	return publisher, nil
}

// countingPublisher implements broadcasting.Publisher, and tells storage of each segment.
type countingPublisher struct {
	showPublisher
	storage *storageLedger
}

func (p countingPublisher) Write(chunk segment.Chunk, delay time.Duration) error {
	err := p.showPublisher.Write(client.Chunk{
		Duration: chunk.Duration, Keyframe: chunk.Keyframe, BeforeKeyframe: chunk.BeforeKeyframe, Last: chunk.Last,
		Parts: chunk.Parts, Delay: delay,
	})
	if err == nil && chunk.EndsSegment() {
		p.storage.addSegment(chunk.Offset + chunk.Duration)
	}
	return err
}
