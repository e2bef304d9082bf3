package encoder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
)

// Ladders adds transcoded renditions to the one-rendition inputs of a process.
type Ladders struct {
	// Pool is nil if nothing can be transcoded, and Unavailable then says why.
	Pool        *transcode.Pool
	Unavailable error
	// IsDemanded reports whether a stream should have a ladder now. It must be safe for concurrent use.
	IsDemanded func(stream string) bool

	mutex    sync.Mutex
	problems map[*ladderStage]string
}

// ListProblems says, for each input that should have a ladder and has none, why not.
func (l *Ladders) ListProblems() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Sorted(maps.Values(l.problems))
}

func (l *Ladders) setProblem(stage *ladderStage, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.problems == nil {
		l.problems = map[*ladderStage]string{}
	}
	delete(l.problems, stage)
	if err != nil {
		l.problems[stage] = fmt.Sprintf("stream %q: %v", stage.options.Publisher.Stream, err)
	}
}

var errLadderQueued = errors.New("the cluster has no capacity for the transcoded renditions")

// openUnlessLadderWaits returns errLadderQueued instead of waiting in the queue, if the epoch hasDerived renditions: its source alone may fit.
func (b *broadcaster) openUnlessLadderWaits(options client.PublisherOptions, hasDerived bool) (epochPublisher, error) {
	if !hasDerived {
		return b.open(b.openContext, options)
	}
	ctx, cancel := context.WithCancelCause(b.openContext)
	defer cancel(nil)
	forwardEvent := options.OnEvent
	options.OnEvent = func(event client.PublisherEvent) {
		forwardEvent(event)
		if event.Kind == client.PublisherQueued {
			cancel(errLadderQueued)
		}
	}
	publisher, err := b.open(ctx, options)
	if err != nil && context.Cause(ctx) == errLadderQueued {
		err = errLadderQueued
	}
	return publisher, err
}

// removeDerived gives up the current epoch, which is not open, and reduces its chunks to their source.
func (b *broadcaster) removeDerived() {
	b.refusedLayout, b.current.layout = b.current.layout, nil
	for index := range b.backlog {
		if chunk := &b.backlog[index]; chunk.Layout == b.refusedLayout {
			chunk.Parts, chunk.Layout = chunk.Parts[chunk.Layout.DerivedCount:], chunk.Layout.Source
		}
	}
	if b.discontinuityNumber != 0 {
		b.discontinuityNumber++
	}
}

// chunkQueueLength covers layoutWait, so that the input is read, and its pictures reach the transcoder, meanwhile.
const chunkQueueLength = 16

type packagedChunk struct {
	media.Chunk
	packagedAt     time.Time
	isInputEnded   bool
	isInputLost    bool
	followsSilence bool // the input was silent since the previous chunk
}

// chunkSender takes an input's chunks to its broadcaster. With a transcoder it does so in a goroutine of its
// own: a chunk's renditions may need later pictures of the input, which the caller must go on reading.
type chunkSender struct {
	*broadcaster
	stage *ladderStage       // nil without Options.Ladders
	queue chan packagedChunk // nil without a transcoder
	done  chan struct{}
	err   error // set before done is closed
}

func (b *broadcaster) startSender(ctx context.Context, packager *media.Packager) *chunkSender {
	s := &chunkSender{broadcaster: b}
	if b.options.Ladders == nil {
		return s
	}
	s.stage = (&ladderStage{broadcaster: b})
	if b.options.Ladders.Pool == nil {
		return s
	}
	packager.OnPicture = s.stage.source.AddPicture
	s.queue, s.done = make(chan packagedChunk, chunkQueueLength), make(chan struct{})
	go func() {
		defer close(s.done)
		for chunk := range s.queue {
			if s.err = b.callGuarded(func() error { return s.forwardChunk(ctx, chunk) }); s.err != nil {
				return
			}
		}
	}()
	return s
}

// sendChunk returns the error that ended the broadcast, which may be that of an earlier chunk.
func (s *chunkSender) sendChunk(ctx context.Context, packaged packagedChunk) error {
	if s.queue == nil {
		return s.forwardChunk(ctx, packaged)
	}
	select {
	case <-s.done:
		return s.err
	default:
	}
	select {
	case s.queue <- packaged:
		return nil
	case <-s.done:
		return s.err
	}
}

func (s *chunkSender) forwardChunk(ctx context.Context, chunk packagedChunk) error {
	s.inputLost = chunk.isInputLost
	if s.stage != nil {
		s.stage.extendChunk(&chunk)
	}
	return s.addChunk(ctx, chunk)
}

// close waits for the queued chunks, and stops the transcoder. The broadcaster is then the caller's again.
func (s *chunkSender) close() error {
	if s.queue != nil {
		s.stage.source.Close()
		close(s.queue)
		<-s.done
	}
	if s.stage != nil {
		s.stage.stopJob()
		s.stage.setProblem(nil)
	}
	return s.err
}
