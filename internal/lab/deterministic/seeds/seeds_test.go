package seeds

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/deterministic"
)

// Seed 1 has overlapping faults, seed 2 a queue, and seed 8 HLS players.
func TestSeedRepeatsExactly(t *testing.T) {
	for _, seed := range []int64{1, 2, 8} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var traces [2]bytes.Buffer
			var results [2]*deterministic.Result
			for index := range traces {
				failures, result, err := Run(t.Context(), seed, deterministic.Options{Trace: &traces[index]})
				if results[index] = result; result == nil {
					t.Fatal(failures, err)
				}
			}
			first, second := strings.Split(traces[0].String(), "\n"), strings.Split(traces[1].String(), "\n")
			for index := range min(len(first), len(second)) {
				if first[index] != second[index] {
					t.Fatalf("line %d of the traces differs:\n%s\n%s", index+1, first[index], second[index])
				}
			}
			if a, b := results[0], results[1]; len(first) != len(second) || a.Digest != b.Digest || len(first) < 1000 {
				t.Errorf("the runs have %d and %d trace lines, and %d and %d events with digests %x and %x", len(first), len(second), a.EventCount, b.EventCount, a.Digest, b.Digest)
			}
		})
	}
}

func TestSeedRunsEveryKindOfClient(t *testing.T) {
	t.Parallel()
	seed := int64(0)
	for ; ; seed++ {
		s, conditions := Generate(seed)
		if s.Viewers.Players.HLSLowLatency > 0 && conditions.StockEncoderShare > 0 && conditions.SendBufferSize > 0 {
			break
		}
	}
	var trace bytes.Buffer
	failures, result, err := Run(t.Context(), seed, deterministic.Options{Trace: &trace})
	if result == nil {
		t.Fatal(failures, err)
	}
	if result.Statistics.PartialWriteCount == 0 {
		t.Errorf("seed %d has no partial write", seed)
	}
	for _, expected := range []string{"depends on relays", "stock encoder connected"} {
		if !strings.Contains(trace.String(), expected) {
			t.Errorf("the trace of seed %d lacks %q", seed, expected)
		}
	}
}

func TestGeneratedScenariosAreValidAndLarge(t *testing.T) {
	for seed := range int64(500) {
		s, _ := Generate(seed)
		nodes := s.Topology
		nodeCount := len(s.ListEdges()) + nodes.Central.Count + 2*nodes.Origins.Shards + nodes.Directory.Replicas
		if err := s.Validate(); err != nil || nodeCount < 20 || s.DurationS < 180 || len(s.Faults) < 5 {
			t.Fatalf("seed %d has %d nodes and %d faults in %v s, and error %v", seed, nodeCount, len(s.Faults), s.DurationS, err)
		}
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := int64(0); b.Loop(); seed++ {
		_, result, err := Run(b.Context(), seed, deterministic.Options{})
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(result.EventCount), "events")
	}
}
