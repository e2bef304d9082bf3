package simulate

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/vokalo-live/vokalo/internal/directory/autoscale/provider"
)

// progressWriter prefixes each line with the run time, once the run has one.
type progressWriter struct {
	mutex  sync.Mutex
	output io.Writer
	clock  *runClock
}

func (p *progressWriter) setClock(clock runClock) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clock = &clock
}

func (p *progressWriter) printLine(line string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.clock != nil {
		line = fmt.Sprintf("%6.1fs  %s", p.clock.getElapsed().Seconds(), line)
	}
	fmt.Fprintln(p.output, line)
}

// newLogger returns a logger that prints a message and its attributes as one progress line.
func (p *progressWriter) newLogger() *slog.Logger { return slog.New(progressHandler{writer: p}) }

type progressHandler struct {
	writer     *progressWriter
	attributes []slog.Attr
}

func (progressHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}
func (h progressHandler) WithGroup(string) slog.Handler { return h }

func (h progressHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return progressHandler{h.writer, slices.Concat(h.attributes, attributes)}
}

func (h progressHandler) Handle(_ context.Context, record slog.Record) error {
	words := []string{record.Message}
	if record.Level > slog.LevelInfo {
		words[0] = record.Level.String() + " " + record.Message
	}
	record.AddAttrs(h.attributes...)
	for attribute := range record.Attrs {
		words = append(words, attribute.String())
	}
	h.writer.printLine(strings.Join(words, " "))
	return nil
}

// printProgress prints the state of this host's clients and cloud relays until the scenario ends.
func (r *run) printProgress(ctx context.Context) {
	for next := r.ProgressInterval; next < r.Scenario.Duration() && r.clock.waitUntil(ctx, next); next += r.ProgressInterval {
		status := r.load.GetStatus("")
		instanceCounts := map[provider.State]int{}
		for _, instance := range r.cluster.ListInstances() {
			if !instance.Terminated {
				instanceCounts[instance.State]++
			}
		}
		r.progress.printLine(fmt.Sprintf("demand %6d  admitted %6d  queued %6d  on air %4d/%-4d  cloud %2d up %2d booting  delay p99 %.2fs",
			status.AdmittedViewers+status.QueuedViewers, status.AdmittedViewers, status.QueuedViewers,
			status.AdmittedBroadcasters, status.AdmittedBroadcasters+status.QueuedBroadcasters,
			instanceCounts[provider.Running], instanceCounts[provider.Booting], status.DeliveryP99.Seconds()))
	}
}
