// Package breakdown says where a run's time went: its phases beside their limits, the hosts' time, the goodput
// that was lost, and where segments were missed. It reads the nodes' own reports, so it never decides a verdict.
package breakdown

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/vokalo-live/vokalo/internal/lab/verify"
)

// The files of a run directory that this package reads. The pattern takes a host's index.
const (
	NodeSampleFile    = "samples.jsonl.gz"
	HostSamplePattern = "host-samples-%04d.jsonl.gz"
)

// Table is one part of the breakdown. Each row has a cell for each column.
type Table struct {
	Title   string
	Columns []string
	Rows    [][]string
}

// nodeSample is what this package uses of one line of NodeSampleFile.
type nodeSample struct {
	Second float64
	Nodes  []sampledNode
}

type sampledNode struct {
	ID         string
	Live       bool
	LastReport *sampledReport `json:"last_report"`
}

// sampledReport has rates in wire bytes per second.
type sampledReport struct{ Limit, Reserved float64 }

// run is a verdict with the samples that were taken during it.
type run struct {
	*verify.Report
	sale        sale
	nodeSamples []nodeSample
	// hostSamples is indexed by host. A host without /proc has none.
	hostSamples [][]HostSample
	nodes       map[string]verify.Node
	hostIndexes map[string]int // by node name
}

// Build returns the tables that the records in directories can fill.
func Build(verdict *verify.Report, directories ...string) ([]Table, error) {
	nodeSamples, err := readSamples[nodeSample](directories, NodeSampleFile)
	if err != nil {
		return nil, err
	}
	hostSamples := make([][]HostSample, len(verdict.Context.Hosts))
	for index := range hostSamples {
		hostSamples[index], err = readSamples[HostSample](directories, fmt.Sprintf(HostSamplePattern, index))
		if err != nil {
			return nil, err
		}
	}
	return newRun(verdict, nodeSamples, hostSamples).listTables(), nil
}

func newRun(verdict *verify.Report, nodeSamples []nodeSample, hostSamples [][]HostSample) *run {
	r := &run{
		Report: verdict, sale: findSale(verdict.Timeline.Demand), nodeSamples: nodeSamples, hostSamples: hostSamples,
		nodes: map[string]verify.Node{}, hostIndexes: map[string]int{},
	}
	for index, host := range verdict.Context.Hosts {
		nodes := slices.Clone(host.Nodes)
		for _, instance := range host.Ledger {
			nodes = append(nodes, instance.Node)
		}
		for _, node := range nodes {
			r.nodes[node.Name], r.hostIndexes[node.Name] = node, index
		}
	}
	return r
}

func (r *run) listTables() []Table {
	tables := []Table{
		r.tabulateMilestones(), r.tabulatePhases(), r.tabulateLatencies(), r.tabulateHosts(), r.tabulateProcesses(),
		r.tabulateGoodputLoss(), r.tabulateMissesBySecond(), r.tabulateMissesByRelay(), r.tabulateMissesByHost(),
	}
	return slices.DeleteFunc(tables, func(table Table) bool { return len(table.Rows) == 0 })
}

func (r *run) tabulateLatencies() Table {
	table := Table{Title: "Single requests, in seconds", Columns: []string{"Request", "Median", "p99", "Worst"}}
	for _, latency := range r.Context.Latencies {
		row := []string{latency.Name}
		for _, seconds := range []float64{latency.MedianS, latency.P99S, latency.WorstS} {
			row = append(row, fmt.Sprintf("%.2f", seconds))
		}
		table.Rows = append(table.Rows, row)
	}
	return table
}

// readSamples reads the file name of the first directory that has it. It returns no samples if none does, and the
// complete lines of a file whose writer was interrupted.
func readSamples[Sample any](directories []string, name string) ([]Sample, error) {
	for _, directory := range directories {
		file, err := os.Open(filepath.Join(directory, name))
		if errors.Is(err, os.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		defer file.Close()
		samples, err := decodeSamples[Sample](file)
		if err != io.EOF && err != io.ErrUnexpectedEOF {
			return nil, fmt.Errorf("read %s: %w", file.Name(), err)
		}
		return samples, nil
	}
	return nil, nil
}

// decodeSamples reads until an error, which is io.EOF at the end of input.
func decodeSamples[Sample any](input io.Reader) (samples []Sample, err error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(decompressor); ; {
		var sample Sample
		if err := decoder.Decode(&sample); err != nil {
			return samples, err
		}
		samples = append(samples, sample)
	}
}

func formatPercent(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }

func formatSeconds(seconds float64) string { return fmt.Sprintf("%.1f", seconds) }
