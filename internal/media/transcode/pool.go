package transcode

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"sync"
	"time"
)

// ErrSmallSource says that no rung would save enough.
var ErrSmallSource = errors.New("the source's picture or bitrate is already as low as a rendition's")

// Pool admits the jobs of one process against its CPU. It is safe for concurrent use.
type Pool struct {
	ffmpeg string

	mutex                  sync.Mutex
	reservedCores          float64
	maxCores, spareCores   float64
	reservedAtLatestUpdate float64
}

// NewPool returns a pool without a limit, once ffmpeg, a path or a name in PATH, has encoded a picture with libx264.
func NewPool(ctx context.Context, ffmpeg string) (*Pool, error) {
	const probeTimeout = 20 * time.Second
	path, err := exec.LookPath(ffmpeg)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var messages tailBuffer
	probe := exec.CommandContext(ctx, path, "-nostdin", "-v", "error", "-f", "rawvideo", "-s", "64x64", "-i", "/dev/zero",
		"-frames:v", "1", "-fps_mode", "passthrough", "-c:v", "libx264", "-f", "null", "-")
	probe.Stderr = &messages
	if err := probe.Run(); err != nil {
		return nil, fmt.Errorf("%s is not ffmpeg 5.1 or later with libx264: %w: %s", path, err, messages.getLastLine())
	}
	return &Pool{ffmpeg: path, maxCores: math.Inf(1), spareCores: math.Inf(1)}, nil
}

// SetLimits bounds new jobs: all jobs together to maxCores, and those after this call to spareCores. Running ones continue.
func (p *Pool) SetLimits(maxCores, spareCores float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maxCores, p.spareCores, p.reservedAtLatestUpdate = maxCores, spareCores, p.reservedCores
}

// GetReservedCores returns the sum of the running jobs' estimates.
func (p *Pool) GetReservedCores() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.reservedCores
}

// exchangeCores replaces a reservation of released cores with one of needed cores. After an error it has only released.
func (p *Pool) exchangeCores(released, needed float64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reservedCores = max(p.reservedCores-released, 0)
	if free := min(p.maxCores, p.reservedAtLatestUpdate+p.spareCores) - p.reservedCores; needed > released && needed > free {
		return fmt.Errorf("transcoding needs %.2f cores, and %.2f are free for it", needed, max(free, 0))
	}
	p.reservedCores += needed
	return nil
}
