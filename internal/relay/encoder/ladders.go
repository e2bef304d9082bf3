package encoder

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/media/transcode"
	"github.com/vokalo-live/vokalo/internal/relay/encoder/broadcasting"
)

// Ladders adds transcoded renditions to the one-rendition inputs of a process.
type Ladders struct {
	// Pool is nil if nothing can be transcoded, and Unavailable then says why.
	Pool        *transcode.Pool
	Unavailable error
	// IsDemanded reports whether a stream should have a ladder now. It must be safe for concurrent use.
	IsDemanded func(stream string) bool
	// A stream that only HasSlowViewer gets a ladder if SparePool has the CPU, and loses it to a stream that
	// IsDemanded.
	// Both may be nil.
	HasSlowViewer func(stream string) bool
	SparePool     *transcode.Pool

	shortAt atomic.Pointer[time.Time] // when a required ladder last found no CPU

	mutex    sync.Mutex
	problems map[*ladderStage]string
}

// spareYieldTime, after a demanded ladder has found no CPU, covers its next attempt.
const spareYieldTime = 2 * retryDelay

// ladderDemand is why a stream should have a ladder.
type ladderDemand uint8

const (
	demandNone ladderDemand = iota
	demandSpare
	demandRequired
)

// getDemand also reports whether a ladder that is not required must stop, to free its CPU.
func (l *Ladders) getDemand(stream string, now time.Time) (demand ladderDemand, mustYield bool) {
	if l.IsDemanded(stream) {
		return demandRequired, false
	}
	if shortAt := l.shortAt.Load(); shortAt != nil && now.Sub(*shortAt) < spareYieldTime {
		return demandNone, true
	}
	if l.SparePool != nil && l.HasSlowViewer(stream) {
		return demandSpare, false
	}
	return demandNone, false
}

// startJob starts the job of stage, in place of its present one.
func (l *Ladders) startJob(stage *ladderStage, plan transcode.Plan, decodeTime time.Duration) (*transcode.Job, error) {
	pool := l.Pool
	if stage.isSpare {
		pool = l.SparePool
	}
	job, err := pool.StartJob(&stage.source, plan, decodeTime, stage.job, stage.logger)
	if err != nil && !stage.isSpare {
		l.shortAt.Store(new(time.Now()))
	}
	return job, err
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

// chunkQueueLength covers layoutWait, so that the input is read, and its pictures reach the transcoder, meanwhile.
const chunkQueueLength = 16

// chunkSender takes an input's chunks to its broadcaster. With a transcoder it does so in a goroutine of its
// own: a chunk's renditions may need later pictures of the input, which the caller must go on reading.
type chunkSender struct {
	*broadcaster
	stage *ladderStage            // nil without Options.Ladders
	queue chan broadcasting.Input // nil without a transcoder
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
	s.queue, s.done = make(chan broadcasting.Input, chunkQueueLength), make(chan struct{})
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
func (s *chunkSender) sendChunk(ctx context.Context, packaged broadcasting.Input) error {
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

func (s *chunkSender) forwardChunk(ctx context.Context, chunk broadcasting.Input) error {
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
