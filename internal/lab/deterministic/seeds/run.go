package seeds

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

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

// judgeSeed runs seed, and matches its failures against the known issues.
func judgeSeed(
	ctx context.Context, seed int64, options deterministic.Options,
) (jobResult, *deterministic.Result, error) {
	failures, result, err := Run(ctx, seed, options)
	outcome := jobResult{Failures: failures}
	if result != nil && len(failures) > 0 {
		s, conditions := Generate(seed)
		outcome.KnownIssues = findKnownIssues(s, conditions.Loads, result.Report, failures)
	}
	return outcome, result, err
}

// runWithTrace runs seed, and saves its trace, records and report in directory.
func runWithTrace(ctx context.Context, seed int64, directory string) (jobResult, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return jobResult{}, err
	}
	file, err := os.Create(filepath.Join(directory, "trace.txt"))
	if err != nil {
		return jobResult{}, err
	}
	trace := bufio.NewWriter(file)
	outcome, result, err := judgeSeed(ctx, seed, deterministic.Options{Trace: trace, OutputDirectory: directory})
	if result != nil && err == nil {
		err = report.WriteFiles(directory, result.Report)
	}
	outcome.TracePath = file.Name()
	return outcome, errors.Join(err, trace.Flush(), file.Close())
}
