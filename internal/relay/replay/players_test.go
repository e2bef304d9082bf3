package replay

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/testutil"
)

const testSegmentSize = 300_000

type testLedger struct{ limit, sentSize atomic.Int64 }

func newTestLedger(limit float64) *testLedger {
	l := &testLedger{}
	l.limit.Store(int64(limit))
	return l
}

func (l *testLedger) RecordReplay(wireSize int)      { l.sentSize.Add(int64(wireSize)) }
func (l *testLedger) GetReplayLimit(float64) float64 { return float64(l.limit.Load()) }

func (l *testLedger) RecordHallRead(int) {}

func (l *testLedger) GetChildReplayRate() float64 { return float64(l.limit.Load()) }

func newTestTable(playerLimit float64) (*playerTable, *testLedger) {
	l := newTestLedger(playerLimit * testSegmentSize)
	return &playerTable{ledger: l}, l
}

// play returns the number of segments that a player gets until its first refusal. It keeps bufferedCount ahead.
func (table *playerTable) play(t *testing.T, segmentCount, bufferedCount int) (count int) {
	p, start := &player{}, time.Now()
	if table.admitPlaylist(p, testSegmentSize, newcomerShare) != nil {
		return 0
	}
	for ; count < segmentCount; count++ {
		time.Sleep(time.Until(start.Add(time.Duration(count-bufferedCount) * time.Second)))
		if table.admitSegment(p, testSegmentSize, time.Second) != nil ||
			table.awaitTurn(t.Context(), testSegmentSize, maxTurnDelay) != nil {
			break
		}
	}
	return count
}

func TestOverloadFallsOnNewcomersAndThenOnTheLatestPlayers(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const segmentCount = 40
		table, ledger := newTestTable(100)
		counts := make([]int, 150)
		var players sync.WaitGroup
		for index := range counts {
			players.Go(func() { counts[index] = table.play(t, segmentCount, 3) })
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(18 * time.Second)
		ledger.limit.Store(50 * testSegmentSize) // live viewers have arrived
		players.Wait()
		hasFinished := func(count int) bool { return count == segmentCount }
		if slices.Min(counts[:49]) != segmentCount || slices.ContainsFunc(counts[51:], hasFinished) ||
			slices.Min(counts[:79]) < 15 || slices.Max(counts[81:]) != 0 {
			t.Errorf("the players got %v segments, expected 50 to finish and 80 to start", counts)
		}
		time.Sleep(time.Minute)
		sentCount := 0
		for _, count := range counts {
			sentCount += count
		}
		if table.countPlayers() != 0 || ledger.sentSize.Load() != int64(sentCount*testSegmentSize) {
			t.Errorf("%d players are left, and the ledger has %d bytes for %d segments", table.countPlayers(),
				ledger.sentSize.Load(), sentCount)
		}
	})
}

func TestConnectionOfAProxyCountsAsItsPlayers(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		table, _ := newTestTable(100)
		start := time.Now()
		var proxy sync.WaitGroup
		proxy.Go(func() { table.play(t, 9000, 9000) })
		time.Sleep(80 * time.Second)
		if table.play(t, 1, 1) != 0 {
			t.Error("a newcomer is admitted beside a connection that takes the whole limit")
		}
		if proxy.Wait(); time.Since(start) < 88*time.Second {
			t.Errorf("9000 segments took %v, expected 90 s at the limit", time.Since(start))
		}
		time.Sleep(10 * time.Minute)
	})
}

func TestPlaylistWaitsBrieflyForCapacity(t *testing.T) {
	source := newPagedHall(t, 10)
	testutil.RunInBubble(t, func(t *testing.T) {
		server := newTestServer(t, 1e9, source)
		defer time.Sleep(time.Hour) // until the server's timers have run
		ledger := server.Ledger.(*testLedger)
		ledger.limit.Store(0)
		server.fetchShared(t, server.token, "/show-1/"+PlaylistName, http.StatusServiceUnavailable)
		time.AfterFunc(newcomerTimeout/2, func() { ledger.limit.Store(1e9) })
		server.fetchShared(t, server.token, "/show-1/"+PlaylistName, http.StatusOK)
	})
}
