package simulate

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/vokalo-live/vokalo/internal/lab/breakdown"
)

const sampleInterval = time.Second

// writeSamples writes one JSON line a second to a gzip file until ctx ends.
func writeSamples[Sample any](ctx context.Context, clock runClock, path string, takeSample func() Sample) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	encoder := json.NewEncoder(compressor)
	for next := time.Duration(0); err == nil && clock.waitUntil(ctx, next); {
		// The flush makes the file readable while the run goes on.
		err = errors.Join(encoder.Encode(takeSample()), compressor.Flush())
		next = clock.getElapsed().Truncate(sampleInterval) + sampleInterval
	}
	return errors.Join(err, compressor.Close(), file.Close())
}

// recordHostSamples records this host's use of its cores and disks until ctx ends. It does nothing without /proc.
func (r *run) recordHostSamples(ctx context.Context) error {
	sampler, err := breakdown.NewSampler()
	if err != nil {
		r.logger.Info("the host's time is not measured", "cause", err)
		return nil
	}
	path := filepath.Join(r.OutputDirectory, fmt.Sprintf(breakdown.HostSamplePattern, r.HostIndex))
	return writeSamples(ctx, r.clock, path, func() breakdown.HostSample {
		kinds := map[int]string{os.Getpid(): "launcher"}
		if r.delayLine != nil {
			kinds[r.delayWorker.Process.Pid] = "delay line"
		}
		for _, command := range r.load.commands {
			kinds[command.Process.Pid] = "clients"
		}
		for _, node := range r.cluster.ListNodes() {
			if processID, isRunning := node.GetProcessID(); isRunning {
				kinds[processID] = string(node.Tier)
			}
		}
		return sampler.TakeSample(r.clock.getElapsed().Seconds(), kinds)
	})
}
