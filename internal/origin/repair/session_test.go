package repair

import (
	"log/slog"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/origin/checkpoint"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/origin/store"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/platform/alarm"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestSessionFetchesPrunedTerminationsAtAnEqualVersion(t *testing.T) {
	var pruned topology.Checkpoint
	pruned.DirectoryID, pruned.Version = "directory", 2000
	complete := pruned
	complete.Terminations = map[string]uint32{"shop": 3}
	logger, now := slog.New(slog.DiscardHandler), time.Unix(1, 0)
	keeper := checkpoint.NewKeeper(checkpoint.Options{OnChange: func() {}, Logger: logger})
	keeper.FollowDirectory(&pruned)
	session := New(Options{Damage: NewDamageQueue(), Checkpoints: keeper, Logger: logger}).StartSession(Peer{}, now)
	session.HandleStatus(history.Status{CheckpointVersion: complete.Version}, now)
	if request, _ := session.NextRequest(now); request.Kind == RequestCheckpoint {
		session.HandleCheckpoint(&complete)
	}
	if epoch := keeper.GetEndedEpoch("shop"); epoch != 3 {
		t.Errorf("the ended epoch is %d, expected the peer's 3", epoch)
	}
}

// busyStore refuses its next refusalCount appends, and reports queueShare.
type busyStore struct {
	*store.Store
	refusalCount int
	queueShare   float64
}

func (s *busyStore) Append(record *store.Record, done func(error)) error {
	if s.refusalCount > 0 {
		s.refusalCount--
		return store.ErrBusy
	}
	return s.Store.Append(record, done)
}

func (s *busyStore) GetActivity() store.Activity { return store.Activity{QueueShare: s.queueShare} }

// copyTest is a session whose peer has recordCount records of one stream.
type copyTest struct {
	*testing.T
	local   *busyStore
	session *Session
	wake    chan struct{}
	now     time.Time
	isPaged bool // the inventory has been sent
}

const recordCount = 20

func newCopyTest(t *testing.T) *copyTest {
	logger := slog.New(slog.DiscardHandler)
	opened, err := store.Open(storetest.NewDisk(), store.Options{CommitInterval: time.Millisecond}, logger)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	c := &copyTest{T: t, local: &busyStore{Store: opened}, wake: make(chan struct{}, 1), now: time.Unix(1, 0)}
	repairer := New(Options{
		Store: c.local, Budget: NewBudget(1e9, c.now), Pacer: history.NewPacer(), Damage: NewDamageQueue(),
		OnRepaired: func(*store.Record) {}, Logger: logger,
		Checkpoints: checkpoint.NewKeeper(checkpoint.Options{OnChange: func() {}, Logger: logger}),
	})
	peer := Peer{ID: "peer", GetStaleness: func() time.Duration { return 0 }, Wake: func() { alarm.Signal(c.wake) }}
	c.session = repairer.StartSession(peer, c.now)
	return c
}

// answerRequests answers until the session has no request and no append in progress.
func (c *copyTest) answerRequests() (fetchedCount int) {
	for {
		isIdle := c.session.inventory.unsyncedCount.Load()+c.session.changes.unsyncedCount.Load() == 0
		request, err := c.session.NextRequest(c.now)
		switch {
		case err != nil:
			c.Fatalf("the session has ended: %v", err)
		case request.Kind == RequestNothing && isIdle:
			return fetchedCount
		case request.Kind == RequestNothing:
			<-c.wake
		case request.Kind == RequestStatus:
			c.session.HandleStatus(history.Status{}, c.now)
		case request.Kind == RequestChanges:
			c.session.HandleChanges(nil)
		case request.Kind == RequestInventory && c.isPaged:
			c.session.HandleInventory(nil, c.now)
		case request.Kind == RequestInventory:
			keys := store.Range{Stream: store.HashStream("shop"), First: 1, Last: recordCount}
			c.session.HandleInventory([]store.Range{keys}, c.now)
			c.isPaged = true
		}
		for _, keys := range request.Ranges {
			for sequence := keys.First; sequence <= keys.Last; sequence++ {
				record := &store.Record{Stream: "shop", Sequence: sequence, Header: []byte("header")}
				c.session.HandleRecord(record, c.now)
				fetchedCount++
			}
		}
	}
}

func (c *copyTest) requireCaughtUp() {
	c.Helper()
	if r := c.session.repairer; !r.HasCaughtUp() || r.GetRepairedCount() != recordCount {
		c.Errorf("HasCaughtUp is %t with %d records, expected true with %d",
			r.HasCaughtUp(), r.GetRepairedCount(), recordCount)
	}
}

func TestSessionFetchesARecordAgainThatTheWriteQueueHasRefused(t *testing.T) {
	c := newCopyTest(t)
	c.local.refusalCount = 7
	c.answerRequests()
	c.requireCaughtUp()
}

func TestSessionFetchesNothingWhileTheWriteQueueIsHalfFull(t *testing.T) {
	c := newCopyTest(t)
	c.local.queueShare = 0.5
	if fetchedCount := c.answerRequests(); fetchedCount > 0 || c.session.repairer.HasCaughtUp() {
		t.Errorf("the session has fetched %d records, expected it to wait", fetchedCount)
	}
	c.local.queueShare = 0.1
	c.answerRequests()
	c.requireCaughtUp()
}

func TestPausedSessionIsInSyncOnlyWithoutAMissingRecord(t *testing.T) {
	for last, isInSync := range map[uint64]bool{recordCount: true, recordCount + 3: false} {
		c := newCopyTest(t)
		c.answerRequests()
		c.local.queueShare = 0.5
		c.session.HandleChanges([]store.Range{{Stream: store.HashStream("shop"), First: 1, Last: last}})
		c.answerRequests()
		c.answerRequests()
		if c.session.repairer.IsInSync() != isInSync {
			t.Errorf("with changes up to %d, IsInSync is %t", last, !isInSync)
		}
		c.local.queueShare = 0
		if fetchedCount := c.answerRequests(); uint64(fetchedCount) != last-recordCount {
			t.Errorf("after the pause %d records were fetched, expected %d", fetchedCount, last-recordCount)
		}
	}
}
