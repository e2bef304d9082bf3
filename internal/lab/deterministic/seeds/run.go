package seeds

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
	"github.com/vokalo-live/vokalo/internal/lab/report"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/chaos"
)

// Run simulates seed, and returns why it fails, or nothing. The seed replaces options.Conditions and Operations.
// A panic of the product is a failure, and has no result.
func Run(ctx context.Context, seed int64, options deterministic.Options) (failures []string, result *deterministic.Result, err error) {
	s, conditions := Generate(seed)
	options.Conditions, options.Operations = conditions, drawOperations(s)
	if options.Trace != nil {
		fmt.Fprintf(options.Trace, "seed %d: %+v %+v\n", seed, conditions, options.Operations)
	}
	result, err = deterministic.Run(ctx, s, options)
	if errors.Is(err, deterministic.ErrPanic) {
		return []string{err.Error()}, nil, nil
	} else if err != nil {
		return nil, nil, fmt.Errorf("seed %d: %w", seed, err)
	}
	failures = chaos.ListFailures(result.Report)
	if HasOperations(seed) { // a deletion or a restore can keep the broadcaster that a fault names off air
		hadNoTarget := func(failure string) bool { return strings.HasSuffix(failure, "had no target") }
		failures = slices.DeleteFunc(failures, hadNoTarget)
	}
	failures = append(failures, result.BrokenInvariants...)
	for _, limit := range result.Report.Limits {
		if !limit.Passed {
			failures = append(failures, fmt.Sprintf("%s is %.3f, limit %.3f", limit.Name, limit.Value, limit.Limit))
		}
	}
	return failures, result, nil
}

// Series describes a run of consecutive seeds.
type Series struct {
	First, Count int64
	// SharedOnly leaves out the seeds without shared links, which still count towards Count.
	SharedOnly bool
	// WorkerCount seeds run at a time.
	WorkerCount int
	// The series stops after MaxFailureCount seeds have failed.
	MaxFailureCount int
	// OutputDirectory, unless empty, receives a subdirectory with the trace and the records of each seed that fails,
	// or with TraceAll of every seed.
	OutputDirectory string
	TraceAll        bool
}

// RunSeries writes a line for each failure to output, and returns how many seeds ran and which of them failed.
func RunSeries(ctx context.Context, series Series, output io.Writer) (runCount int, failed []int64, err error) {
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(series.WorkerCount)
	isStopped := func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(failed) >= series.MaxFailureCount || groupContext.Err() != nil
	}
	for seed := series.First; seed < series.First+series.Count && !isStopped(); seed++ {
		if series.SharedOnly && !HasSharedLinks(seed) {
			continue
		}
		group.Go(func() error {
			failures, _, err := Run(ctx, seed, deterministic.Options{})
			tracePath := ""
			if err == nil && series.OutputDirectory != "" && (len(failures) > 0 || series.TraceAll) {
				tracePath, err = writeTrace(ctx, seed, filepath.Join(series.OutputDirectory, fmt.Sprintf("seed-%d", seed)))
			}
			mutex.Lock()
			defer mutex.Unlock()
			runCount++
			if len(failures) > 0 {
				failed = append(failed, seed)
				fmt.Fprintf(output, "Seed %d failed: %q\n", seed, failures)
			}
			if tracePath != "" {
				fmt.Fprintf(output, "  Trace: %s\n", tracePath)
			}
			return err
		})
	}
	err = cmp.Or(group.Wait(), ctx.Err())
	slices.Sort(failed)
	return runCount, failed, err
}

// writeTrace runs seed again, and saves its trace, records and report in directory.
func writeTrace(ctx context.Context, seed int64, directory string) (path string, err error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	file, err := os.Create(filepath.Join(directory, "trace.txt"))
	if err != nil {
		return "", err
	}
	trace := bufio.NewWriter(file)
	_, result, err := Run(ctx, seed, deterministic.Options{Trace: trace, OutputDirectory: directory})
	if result != nil && err == nil {
		err = report.WriteFiles(directory, result.Report)
	}
	return file.Name(), errors.Join(err, trace.Flush(), file.Close())
}
