package transcode

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/internal/media/still"
)

const (
	// A picture waits for up to maxTurnDelay for the CPU. Unused time counts for up to maxBurstTime.
	maxTurnDelay = 1500 * time.Millisecond
	maxBurstTime = 500 * time.Millisecond
	// minSpareCores is the least at which pictures are decoded.
	minSpareCores = 0.02
	// turnCheckInterval bounds a wait, since the spare cores change.
	turnCheckInterval  = 5 * time.Millisecond
	decoderIdleTimeout = time.Minute
	maxIdleCount       = 32
)

// ErrNoCPU says that the spare cores are taken by other pictures, or that there are none.
var ErrNoCPU = errors.New("no CPU time is free for thumbnails")

// Thumbnailer turns stills into JPEG files, within the cores that are spare. It is safe for concurrent use.
type Thumbnailer struct {
	pool          *Pool
	getSpareCores func() float64
	turn          chan struct{} // orders the waiting pictures

	mutex        sync.Mutex
	idle         []*idleDecoder // the latest last
	runningCount int
	busyUntil    time.Time // when the spare cores will have paid for the pictures so far
}

type idleDecoder struct {
	*decoder
	expiry *time.Timer
}

// NewThumbnailer returns a thumbnailer that starts its processes on demand. They exit with this one.
func (p *Pool) NewThumbnailer(getSpareCores func() float64) *Thumbnailer {
	return &Thumbnailer{pool: p, getSpareCores: getSpareCores, turn: make(chan struct{}, 1)}
}

// MakeJPEG returns the picture of file, a still.Still.File, with at most side pixels on its longer side.
// side is a multiple of 160.
func (t *Thumbnailer) MakeJPEG(ctx context.Context, file []byte, side int) ([]byte, error) {
	samples, err := still.ParseFile(file)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
	if config := samples[0].Config; config.Width*config.Height > maxDecodedPixels {
		return nil, fmt.Errorf("%w: it has %dx%d pixels, above 4096x2304", ErrUndecodable, config.Width, config.Height)
	}
	spareCores, err := t.awaitTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer t.finishTurn(time.Now(), spareCores)
	planned := planConversion(samples[0].Config, side)
	for {
		d := t.takeDecoder(planned)
		isReused := d != nil
		if !isReused {
			if d, err = t.pool.startDecoder(planned); err != nil {
				return nil, err
			}
		}
		startedAt := time.Now()
		encoded, err := d.convertPicture(samples)
		if err == nil || errors.Is(err, ErrUndecodable) {
			t.keepDecoder(d)
			return encoded, err
		}
		if err = errors.Join(err, d.stop()); time.Since(startedAt) >= decodeTimeout {
			return nil, fmt.Errorf("ffmpeg has not decoded the picture within %v", decodeTimeout)
		} else if !isReused { // an idle process may have been killed
			return nil, err
		}
	}
}

// awaitTurn returns when the earlier pictures are paid for, and a spare core is free.
func (t *Thumbnailer) awaitTurn(parent context.Context) (spareCores float64, err error) {
	ctx, cancel := context.WithTimeoutCause(parent, maxTurnDelay, ErrNoCPU)
	defer cancel()
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	for {
		if spareCores = t.getSpareCores(); spareCores < minSpareCores {
			return 0, ErrNoCPU
		} else if t.tryStart(spareCores) {
			return spareCores, nil
		}
		select {
		case <-time.After(turnCheckInterval):
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

func (t *Thumbnailer) tryStart(spareCores float64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	mayStart := float64(t.runningCount) < math.Ceil(spareCores) && !time.Now().Before(t.busyUntil)
	if mayStart {
		t.runningCount++
	}
	return mayStart
}

// finishTurn charges the elapsed time, which is at least the CPU time. On a busy host, pictures thus become rarer.
func (t *Thumbnailer) finishTurn(startedAt time.Time, spareCores float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runningCount--
	if earliest := startedAt.Add(-maxBurstTime); t.busyUntil.Before(earliest) {
		t.busyUntil = earliest
	}
	t.busyUntil = t.busyUntil.Add(time.Duration(float64(time.Since(startedAt)) / spareCores))
}

// takeDecoder returns the idle decoder for c that was used last, so that the others expire, or nil.
func (t *Thumbnailer) takeDecoder(c conversion) *decoder {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, idle := range slices.Backward(t.idle) {
		if idle.conversion == c && idle.expiry.Stop() {
			t.idle = slices.Delete(t.idle, index, index+1)
			return idle.decoder
		}
	}
	return nil
}

func (t *Thumbnailer) keepDecoder(d *decoder) {
	if d.frameCount >= maxDecoderFrameCount {
		d.stop()
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	idle := &idleDecoder{decoder: d}
	idle.expiry = time.AfterFunc(decoderIdleTimeout, func() {
		d.stop()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.idle = slices.DeleteFunc(t.idle, func(other *idleDecoder) bool { return other == idle })
	})
	if t.idle = append(t.idle, idle); len(t.idle) > maxIdleCount && t.idle[0].expiry.Stop() {
		go t.idle[0].stop()
		t.idle = slices.Delete(t.idle, 0, 1)
	}
}
