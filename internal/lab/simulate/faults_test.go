package simulate

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/cluster/network"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/verify"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

var requireNoError = testutil.RequireNoError

// newTestInjector returns an injector for one edge, two central relays, one
// shard and three replicas. Their processes only sleep; handler is the admin API.
func newTestInjector(t *testing.T, handler http.HandlerFunc, faults ...scenario.Fault) *injector {
	t.Helper()
	executable := filepath.Join(t.TempDir(), "node.sh")
	requireNoError(t, os.WriteFile(executable, []byte("#!/bin/sh\n[ x$4 = x--bootstrap ] && exit\nexec sleep 300\n"), 0o755))
	s := cluster.NewLocalTopology(1, 100)
	s.Faults = faults
	layout, err := cluster.NewLayout(s, []cluster.Host{{}})
	requireNoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	c, err := cluster.New(cluster.Options{Scenario: s, Layout: layout, Network: network.NewLoopback(), Logger: logger, Executable: executable, DataParent: t.TempDir()})
	requireNoError(t, err)
	t.Cleanup(func() { c.Close() })
	requireNoError(t, c.Start(t.Context()))
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	c.Admin = admin.NewClient([]string{server.URL}, "token")
	i := &injector{scenario: s, cluster: c, clock: runClock{time.Now()}, logger: logger, nodes: map[string]*nodeFaults{}, beforeKill: func(*cluster.Node) {}}
	i.observe = func(context.Context, int) observation {
		return mergeObservations([]observation{{Nodes: i.listNodeStates()}})
	}
	return i
}

func expectState(t *testing.T, i *injector, id string, expected cluster.State) {
	t.Helper()
	if state := i.cluster.FindNode(id).GetState(); state != expected {
		t.Errorf("%s is %s, expected %s", id, state, expected)
	}
}

func waitForState(t *testing.T, i *injector, id string, expected cluster.State) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); i.cluster.FindNode(id).GetState() != expected; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s did not become %s", id, expected)
		}
	}
}

var edgeTarget = scenario.Target{Tier: scenario.TierEdge}

func TestOverlappingKillsRestartAfterTheLastOne(t *testing.T) {
	i := newTestInjector(t, http.NotFound)
	node := i.getNodeFaults(i.cluster.FindNode("edge-1-1"))
	node.stopProcess()
	node.stopProcess()
	requireNoError(t, node.restartProcess())
	expectState(t, i, node.ID, cluster.StateStopped)
	requireNoError(t, node.restartProcess())
	expectState(t, i, node.ID, cluster.StateRunning)
}

func TestEndOfRunLiftsFaultsWithoutRecordingTheirEnd(t *testing.T) {
	i := newTestInjector(t, http.NotFound,
		scenario.Fault{Action: scenario.ActionKill, Disk: scenario.DiskEmpty, Target: scenario.Target{Tier: scenario.TierOrigin, Hall: "a"}},
		scenario.Fault{Action: scenario.ActionPause, ForS: 3600, Target: scenario.Target{Tier: scenario.TierOrigin, Hall: "b"}},
	)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan []verify.FaultEvent)
	go func() { result <- i.runFaults(ctx) }()
	waitForState(t, i, "origin-a0", cluster.StateStopped)
	waitForState(t, i, "origin-b0", cluster.StatePaused)
	cancel()
	events := <-result
	if len(events) != 2 {
		t.Fatalf("events = %+v, expected 2", events)
	}
	for _, event := range events {
		expectState(t, i, event.Node, cluster.StateRunning)
		if event.Start == 0 || event.End != 0 || event.Error != "" {
			t.Errorf("event = %+v, expected a start and no end", event)
		}
	}
}

func TestDrainKillsOnlyASealedNode(t *testing.T) {
	var i *injector
	var requestCount atomic.Int32
	i = newTestInjector(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/request-id" {
			json.NewEncoder(w).Encode(admin.RequestID{ID: "1"})
			return
		}
		count := requestCount.Add(1)
		expectState(t, i, "edge-1-1", cluster.StateRunning)
		if isOrder := strings.HasSuffix(r.URL.Path, "/drain"); isOrder != (count <= 2) {
			t.Errorf("request %d is %s, expected the order until it is accepted", count, r.URL.Path)
		}
		switch count {
		case 1, 3:
			// An owned node that the directory does not know is not removable.
			http.NotFound(w, r)
		case 2, 4:
			json.NewEncoder(w).Encode(admin.Node{State: admin.StateDraining})
		default:
			json.NewEncoder(w).Encode(admin.Node{State: admin.StateSealed})
		}
	}, scenario.Fault{Action: scenario.ActionDrain, WithinS: 0.001, RejoinAfterS: new(0.0), Target: edgeTarget})
	event := i.runFaults(t.Context())[0]
	if requestCount.Load() < 5 || event.RemovableAt == 0 || event.End < event.RemovableAt || event.RejoinedAt < event.End {
		t.Errorf("after %d requests the event is %+v, expected a seal, a kill and a rejoin in that order", requestCount.Load(), event)
	}
	expectState(t, i, "edge-1-1", cluster.StateRunning)
}

func TestKillAtDeadlineRemovesAnUnsealedNode(t *testing.T) {
	i := newTestInjector(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(admin.Node{State: admin.StateDraining})
	}, scenario.Fault{Action: scenario.ActionDrain, WithinS: 0.05, KillAtDeadline: true, Target: edgeTarget})
	if event := i.runFaults(t.Context())[0]; event.RemovableAt != 0 || event.End == 0 {
		t.Errorf("event = %+v, expected a kill without a seal", event)
	}
	expectState(t, i, "edge-1-1", cluster.StateRemoved)
}

func TestSameAsSkipsARemovedNode(t *testing.T) {
	i := newTestInjector(t, http.NotFound,
		scenario.Fault{ID: "first", Action: scenario.ActionKill, Disk: scenario.DiskKept, Target: edgeTarget},
		scenario.Fault{Action: scenario.ActionPause, ForS: 3600, Target: scenario.Target{SameAs: "first"}},
	)
	observe := i.observe
	i.observe = func(ctx context.Context, faultIndex int) observation {
		if faultIndex == 1 {
			waitForState(t, i, "edge-1-1", cluster.StateRemoved)
		}
		return observe(ctx, faultIndex)
	}
	if events := i.runFaults(t.Context()); len(events) != 2 || events[0].Skipped || !events[1].Skipped || events[1].Node != "edge-1-1" {
		t.Errorf("events = %+v, expected a kill and a skipped pause of the edge", events)
	}
}

func TestPartitionOnLoopbackIsAnError(t *testing.T) {
	i := newTestInjector(t, http.NotFound, scenario.Fault{Action: scenario.ActionPartition, ForS: 1, From: []scenario.Tier{scenario.FromAll}, Target: edgeTarget})
	if event := i.runFaults(t.Context())[0]; !strings.Contains(event.Error, network.ErrUnshaped.Error()) {
		t.Errorf("event = %+v, expected ErrUnshaped", event)
	}
}
