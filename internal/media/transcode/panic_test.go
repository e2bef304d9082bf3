package transcode

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/vokalo-live/vokalo/internal/platform/panics"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

type panickingPipe struct{}

func (panickingPipe) Read([]byte) (int, error)  { panic("malformed output") }
func (panickingPipe) Write([]byte) (int, error) { panic("malformed input") }
func (panickingPipe) Close() error              { return nil }

func TestPanicFailsOnlyItsProcess(t *testing.T) {
	config := getClipConfig(t)
	for name, modify := range map[string]func(*process){
		"launch": func(*process) { panic("malformed plan") },
		"input":  func(child *process) { child.input = panickingPipe{} },
		"output": func(child *process) { child.outputs = []io.ReadCloser{panickingPipe{}} },
	} {
		testutil.RunInBubble(t, func(t *testing.T) {
			launch := func(ctx context.Context, _ *Plan, _ int) (process, error) {
				_, input := io.Pipe()
				output, _ := io.Pipe()
				context.AfterFunc(ctx, func() { input.Close() })
				child := process{input: input, outputs: []io.ReadCloser{output}, wait: func() error { return io.EOF }}
				modify(&child)
				return child, nil
			}
			source := new(Source)
			source.AddPicture(makePicture(config, 0))
			pool := &Pool{ReserveCores: func(float64, float64) (func(), error) { return func() {}, nil }}
			plan := Plan{Source: config, FrameRate: 25, Rungs: make([]Rung, 1)}
			job, _ := pool.startJob(&Job{source: source, plan: plan, launch: launch, logger: slog.New(slog.DiscardHandler)}, 0, nil)
			defer job.Stop()
			synctest.Wait()
			if _, isPanic := errors.AsType[*panics.Error](job.GetFailure()); !isPanic {
				t.Errorf("%s: the failure is %v, expected the panic", name, job.GetFailure())
			}
		})
	}
}
