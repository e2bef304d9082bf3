package agent

import (
	"fmt"
	"log/slog"
	"os"
	"sync"
	"testing"

	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const testNodeID = "edge-0"

// newTestSession has a cached view so large that the pause after a write outlasts testutil.WaitTimeout.
func newTestSession() *Session {
	view := &topology.View{Revision: 5, ShardCount: 1, Policy: topology.Policy{Playback: topology.PlaybackPublic}, Nodes: map[string]*topology.Node{}}
	for index := range int(2 * testutil.WaitTimeout / writeIntervalPerNode) {
		id := fmt.Sprintf("edge-%d", index)
		view.Nodes[id] = &topology.Node{ID: id, Tier: topology.TierEdge, State: topology.StateActive}
	}
	return NewSession(*view.Nodes[testNodeID], 1, view, 1, slog.New(slog.DiscardHandler))
}

// startCacheWriter returns an activated agent that has just saved its view.
func startCacheWriter(t *testing.T) *Agent {
	a := &Agent{Session: newTestSession(), cache: newViewCache(t.TempDir())}
	a.incarnation.Store(1)
	var writer sync.WaitGroup
	writer.Go(func() { a.runCacheWriter(t.Context(), nil) })
	t.Cleanup(writer.Wait)
	waitForCachedView(t, a, 5)
	return a
}

func waitForCachedView(t *testing.T, a *Agent, revision uint64) {
	testutil.WaitUntil(t, "the view is cached", func() bool {
		view, err := a.cache.loadView()
		return err == nil && view.Revision == revision
	})
}

func TestChangeOfAccessIsCachedAtOnce(t *testing.T) {
	a := startCacheWriter(t)
	for _, change := range []func(*topology.View){
		func(view *topology.View) { view.Policy.Playback = topology.PlaybackToken },
		func(view *topology.View) { view.Trust.RevokedIDs = []string{"edge-1"} },
	} {
		view := *a.GetView()
		view.Revision++
		change(&view)
		a.view.Store(&view)
		a.changes.notifyAll()
		waitForCachedView(t, a, view.Revision)
	}
}

func TestSealIsReportedOnlyOnceNoRestartWouldServe(t *testing.T) {
	for _, isWritable := range []bool{true, false} {
		a := startCacheWriter(t)
		if !isWritable {
			testutil.RequireNoError(t, os.Mkdir(a.cache.path+".tmp", 0o700))
		}
		testutil.WaitUntil(t, "the seal is reported", func() bool {
			report := topology.Report{Sealed: true}
			a.withholdSeal(&report)
			return report.Sealed
		})
		if view, err := a.cache.loadView(); (err == nil) != isWritable || err == nil && view.Nodes[testNodeID].State != topology.StateSealed {
			t.Errorf("isWritable is %v, and the cache has an active node or error %v", isWritable, err)
		}
	}
}

func TestSealIsReportedIfUnremovableCacheHasNoView(t *testing.T) {
	a := startCacheWriter(t)
	testutil.RequireNoError(t, os.Remove(a.cache.path))
	testutil.RequireNoError(t, os.MkdirAll(a.cache.path+"/child", 0o700))
	testutil.WaitUntil(t, "the seal is reported", func() bool {
		report := topology.Report{Sealed: true}
		a.withholdSeal(&report)
		return report.Sealed
	})
}

func TestNoticeRestrictsOnlyAnOlderView(t *testing.T) {
	s := newTestSession()
	s.isViewSettled.Store(true)
	newer := *s.GetView()
	newer.Revision = 7
	checkAccess := func(playback topology.Playback, state topology.NodeState) {
		t.Helper()
		if actual := s.GetView().Nodes[testNodeID].State; s.GetPlayback() != playback || actual != state {
			t.Errorf("got policy %q and state %q, expected %q and %q", s.GetPlayback(), actual, playback, state)
		}
	}
	s.HandleNotice(wire.AccessNotice{Revision: 4, RequiresToken: true, IsSealed: true})
	checkAccess(topology.PlaybackPublic, topology.StateActive)
	s.HandleNotice(wire.AccessNotice{Revision: 6, RequiresToken: true, IsSealed: true})
	s.HandleNotice(wire.AccessNotice{Revision: 4, RequiresToken: true})
	checkAccess(topology.PlaybackToken, topology.StateSealed)
	s.view.Store(&newer)
	checkAccess(topology.PlaybackPublic, topology.StateActive)
}
