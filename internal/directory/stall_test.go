package directory

import (
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/replica"
	"github.com/vokalo-live/vokalo/internal/testutil"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// blockingMachine holds the Raft loop in its first flush, as a stalled disk does.
type blockingMachine struct {
	replica.StateMachine
	release <-chan struct{}
}

func (m blockingMachine) RestoreSnapshot([]byte) error { <-m.release; return nil }

func TestStalledLeaderStopsServingOnceItsPeersMoveOn(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	testutil.RequireNoError(t, auth.CreateKeys(root))
	keys, err := auth.LoadRoleKeys(root, topology.RoleDirectory)
	testutil.RequireNoError(t, err)
	s := &server{keys: keys, settings: config.Node{Advertise: "a", Replicas: []string{"a", "b", "c"}, DataDirectory: root}}
	store, id, err := openStore(s.settings)
	testutil.RequireNoError(t, err)
	options := replica.Config{ID: id, ReplicaCount: 3, SnapshotInterval: 1, Random: newRandom(), Logger: slog.New(slog.DiscardHandler)}
	s.node, err = replica.NewNode(options, store, blockingMachine{release: t.Context().Done()}, func(replica.Envelope) {})
	testutil.RequireNoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { s.node.Run(t.Context(), func(replica.Status) {}); store.Close() })
	t.Cleanup(running.Wait)
	current := &term{server: s, number: 5}
	current.initialized.Store(true)
	s.term.Store(current)
	setPeerTerm := func(number uint64) {
		other := peer{replica: admin.Replica{Phase: admin.PhaseCaughtUp, Term: number}, heardAt: time.Hour}
		s.peers.startedAt, s.peers.peers = time.Now(), []peer{{}, other, other}
	}
	setPeerTerm(5)
	testutil.WaitUntil(t, "the replica reports its stall", func() bool { return s.describeSelf().Phase == "stalled" })
	_, err = s.getTerm()
	testutil.RequireNoError(t, err)
	setPeerTerm(6)
	if _, err := s.getTerm(); err == nil {
		t.Fatal("the stalled leader of term 5 serves while its peers are in term 6")
	}
}
