package transcode

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"
)

// ErrSmallSource says that no rung would save enough.
var ErrSmallSource = errors.New("the source's picture or bitrate is already as low as a rendition's")

// Pool starts the jobs of one process. It is safe for concurrent use.
type Pool struct {
	ffmpeg string
	// ReserveCores admits a job that needs cores, in place of a stopped one that had replacedCores.
	ReserveCores func(cores, replacedCores float64) (release func(), err error)
}

func reserveWithoutLimit(_, _ float64) (func(), error) { return func() {}, nil }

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
	return &Pool{ffmpeg: path, ReserveCores: reserveWithoutLimit}, nil
}
