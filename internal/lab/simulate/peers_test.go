package simulate

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
)

// newTestExchanges returns one connected exchange per run ID.
func newTestExchanges(t *testing.T, runIDs ...string) []*exchange {
	urls := make([]string, len(runIDs))
	var exchanges []*exchange
	for index, runID := range runIDs {
		mux := http.NewServeMux()
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		urls[index] = server.URL
		exchanges = append(exchanges, newExchange(index, urls, "secret", runID, 1, slog.New(slog.DiscardHandler)))
		exchanges[index].registerHandlers(mux)
	}
	return exchanges
}

func TestHostsMergeTheSameObservation(t *testing.T) {
	results := make(chan observation)
	for index, e := range newTestExchanges(t, "run", "run", "run") {
		go func() {
			results <- e.shareObservation(t.Context(), 0, observation{Nodes: []nodeState{{Spec: cluster.Spec{ID: string(rune('c' - index))}}}})
		}()
	}
	first, second, third := <-results, <-results, <-results
	if len(first.Nodes) != 3 || !reflect.DeepEqual(first, second) || !reflect.DeepEqual(first, third) {
		t.Errorf("hosts observed %+v, %+v and %+v, expected the same three nodes", first, second, third)
	}
}

func TestHostsMustRunTheSameSimulation(t *testing.T) {
	err := newTestExchanges(t, "run", "run", "other")[0].waitForPeers(t.Context())
	if err == nil || !strings.Contains(err.Error(), "host 2") || strings.Contains(err.Error(), "host 1") {
		t.Errorf("error = %v, expected it to name host 2 alone", err)
	}
}

func TestExchangeNeedsTheSecret(t *testing.T) {
	e := newTestExchanges(t, "run")[0]
	unauthenticated := newExchange(1, e.urls, "other secret", "run", 1, e.logger)
	if err := unauthenticated.fetchValue(t.Context(), 0, "/v1/host", &hostStatus{}); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("error = %v, expected status 401", err)
	}
}

func TestParseHosts(t *testing.T) {
	hosts, err := ParseHosts(context.Background(), []string{"192.0.2.1", " 192.0.2.2=origin+viewer"})
	requireNoError(t, err)
	if hosts[0].Address.String() != "192.0.2.1" || hosts[0].Tiers != nil || !reflect.DeepEqual(hosts[1].Tiers, []scenario.Tier{"origin", "viewer"}) {
		t.Errorf("hosts = %+v", hosts)
	}
	for entries, expected := range map[string]string{"192.0.2.1=edges": `"edges"`, "192.0.2.1=": `""`, "192.0.2.1,192.0.2.1": "twice", "127.0.0.1": "loopback"} {
		if _, err := ParseHosts(context.Background(), strings.Split(entries, ",")); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q = %v, expected it to contain %s", entries, err, expected)
		}
	}
}

func TestOutputDirectoryLosesOnlyAnEarlierRunsFiles(t *testing.T) {
	directory := t.TempDir()
	isKept := map[string]bool{"clients-0007.gob.gz": false, "report.json": false, "notes.txt": true, "scenario.yaml": true}
	for name := range isKept {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o644))
	}
	requireNoError(t, prepareOutputDirectory(directory))
	for name, expected := range isKept {
		if _, err := os.Stat(filepath.Join(directory, name)); (err == nil) != expected {
			t.Errorf("%s: error = %v, expected it to be kept: %t", name, err, expected)
		}
	}
}

func TestDemoNeedsNoShaping(t *testing.T) {
	s, err := LoadDemo()
	requireNoError(t, err)
	for _, fault := range s.Faults {
		if fault.Action == scenario.ActionPartition || fault.Action == scenario.ActionThrottle {
			t.Errorf("the demo has a %s", fault.Action)
		}
	}
}
