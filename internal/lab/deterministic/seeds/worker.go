package seeds

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
)

// job is one seed for a worker.
type job struct {
	Seed int64
	// TraceDirectory, unless empty, receives the trace if the seed fails or TracesPass is set.
	TraceDirectory string
	TracesPass     bool
}

type jobResult struct {
	Failures []string
	// KnownIssues names those that explain all of Failures, or is empty.
	KnownIssues string
	TracePath   string
}

// ServeJobs is a worker process of RunSeries. It answers each job of input on output, until input ends.
func ServeJobs(ctx context.Context, input io.Reader, output io.Writer) error {
	jobs, results := json.NewDecoder(input), json.NewEncoder(output)
	for jobs.More() {
		var next job
		if err := jobs.Decode(&next); err != nil {
			return err
		}
		result, err := next.run(ctx)
		if ctx.Err() != nil {
			return nil // RunSeries reports the interrupt once
		} else if err == nil {
			err = results.Encode(result)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (j job) run(ctx context.Context) (result jobResult, err error) {
	if j.TraceDirectory == "" || !j.TracesPass {
		result, _, err = judgeSeed(ctx, j.Seed, deterministic.Options{})
	}
	if err == nil && j.TraceDirectory != "" && (j.TracesPass || len(result.Failures) > 0) {
		return runWithTrace(ctx, j.Seed, j.TraceDirectory)
	}
	return result, err
}

// worker is a process that calls ServeJobs. Seeds that share a heap need more CPU; see journal/deterministic-simulation.md.
type worker struct {
	command *exec.Cmd
	input   io.WriteCloser
	results *json.Decoder
}

func startWorker(ctx context.Context, arguments []string) (*worker, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	// An interrupt lets the worker remove its temporary files.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return &worker{command, input, json.NewDecoder(output)}, command.Start()
}

func (w *worker) runJob(next job) (result jobResult, err error) {
	if err = json.NewEncoder(w.input).Encode(next); err == nil {
		err = w.results.Decode(&result)
	}
	if err != nil {
		return result, fmt.Errorf("worker process %d ended without a result: %w", w.command.Process.Pid, err)
	}
	return result, nil
}

func (w *worker) stop() {
	_ = w.input.Close()
	_ = w.command.Wait() // runJob has reported an early exit
}
