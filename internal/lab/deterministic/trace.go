package deterministic

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
)

func (sim *simulation) isTracing() bool { return sim.options.Trace != nil }

// trace writes one line about the node or client called name. It never draws a random number or schedules an event.
func (sim *simulation) trace(name, format string, arguments ...any) {
	if sim.isTracing() {
		fmt.Fprintf(sim.options.Trace, "%9.4f %-16s %s\n", sim.Now().Seconds(), name, fmt.Sprintf(format, arguments...))
	}
}

func (sim *simulation) newLogger(name string) *slog.Logger {
	return slog.New(traceHandler{sim: sim, name: name})
}

// traceHandler is a slog.Handler that stamps a node's log with virtual time.
type traceHandler struct {
	sim        *simulation
	name       string
	attributes []slog.Attr
}

func (h traceHandler) Enabled(context.Context, slog.Level) bool { return h.sim.isTracing() }
func (h traceHandler) WithGroup(string) slog.Handler            { return h }

func (h traceHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.attributes = slices.Concat(h.attributes, attributes)
	return h
}

func (h traceHandler) Handle(_ context.Context, record slog.Record) error {
	var line strings.Builder
	line.WriteString(record.Message)
	record.AddAttrs(h.attributes...)
	record.Attrs(func(attribute slog.Attr) bool {
		fmt.Fprintf(&line, " %s=%+v", attribute.Key, attribute.Value)
		return true
	})
	h.sim.trace(h.name, "%s", strings.ReplaceAll(line.String(), "\n", "; "))
	return nil
}
