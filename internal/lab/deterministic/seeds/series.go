package seeds

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Series describes a run of consecutive seeds.
type Series struct {
	First, Count int64
	// SharedOnly leaves out the seeds without shared links, which still count towards Count.
	SharedOnly bool
	// WorkerCount processes run one seed each at a time. WorkerCommand starts one that calls ServeJobs.
	WorkerCount   int
	WorkerCommand []string
	// The series stops after MaxFailureCount seeds have failed.
	MaxFailureCount int
	// OutputDirectory, unless empty, receives a subdirectory with the trace and the records of each seed that fails,
	// or with TraceAll of every seed.
	OutputDirectory string
	TraceAll        bool
}

// seedsPerExpectedFailure bounds how often known issues may show: one seed more fails the series, since an issue that has
// become frequent is a regression. They show in about 1 seed of 300.
const seedsPerExpectedFailure = 50

// Summary is the outcome of a series.
type Summary struct {
	RunCount int
	// ExpectedFailures are the seeds that failed with only the signatures of known issues. They are not in Failures.
	Failures, ExpectedFailures []int64
}

// seriesProgress is what the workers of a series share.
type seriesProgress struct {
	Series
	output io.Writer

	mutex    sync.Mutex
	nextSeed int64
	Summary
}

// RunSeries writes a line for each failure to output.
func RunSeries(ctx context.Context, series Series, output io.Writer) (Summary, error) {
	progress := &seriesProgress{Series: series, output: output, nextSeed: series.First}
	group, groupContext := errgroup.WithContext(ctx)
	for range min(int64(series.WorkerCount), series.Count) {
		group.Go(func() error { return progress.runWorker(groupContext) })
	}
	err := group.Wait()
	slices.Sort(progress.Failures)
	slices.Sort(progress.ExpectedFailures)
	return progress.Summary, cmp.Or(ctx.Err(), err)
}

func (p *seriesProgress) runWorker(ctx context.Context) error {
	process, err := startWorker(ctx, p.WorkerCommand)
	if err != nil {
		return err
	}
	defer process.stop()
	for next, isFound := p.takeJob(); isFound; next, isFound = p.takeJob() {
		result, err := process.runJob(next)
		if err != nil {
			return fmt.Errorf("seed %d: %w", next.Seed, err)
		}
		p.recordResult(next.Seed, result)
	}
	return nil
}

func (p *seriesProgress) takeJob() (next job, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.SharedOnly && !HasSharedLinks(p.nextSeed) && p.nextSeed < p.First+p.Count {
		p.nextSeed++
	}
	if p.nextSeed >= p.First+p.Count || len(p.Failures) >= p.MaxFailureCount {
		return next, false
	}
	next = job{Seed: p.nextSeed, TracesPass: p.TraceAll}
	if p.OutputDirectory != "" {
		next.TraceDirectory = filepath.Join(p.OutputDirectory, fmt.Sprintf("seed-%d", next.Seed))
	}
	p.nextSeed++
	return next, true
}

func (p *seriesProgress) recordResult(seed int64, result jobResult) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.RunCount++
	maxExpectedCount := max(1, int(p.Count/seedsPerExpectedFailure))
	if result.KnownIssues != "" && len(p.ExpectedFailures) < maxExpectedCount {
		p.ExpectedFailures = append(p.ExpectedFailures, seed)
		fmt.Fprintf(p.output, "Seed %d is an expected failure (%s): %q\n", seed, result.KnownIssues, result.Failures)
	} else if len(result.Failures) > 0 {
		p.Failures = append(p.Failures, seed)
		fmt.Fprintf(p.output, "Seed %d failed: %q\n", seed, result.Failures)
	}
	if result.TracePath != "" {
		fmt.Fprintf(p.output, "  Trace: %s\n", result.TracePath)
	}
}
