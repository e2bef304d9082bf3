package live

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/topology"
)

// TestNameListsStayWithinTheirBudget has one central relay's subscribers and load at the target, and all streams.
func TestNameListsStayWithinTheirBudget(t *testing.T) {
	const streamCount, relayCount, churnPerRound, roundCount = 40_000, 20, 50, 10
	const reservedRate = 2e9
	now := time.Unix(1, 0)
	source := NewOriginTable()
	source.Now = func() time.Time { return now }
	server := NewServer(source, ServerOptions{})
	server.leasedRate.Store(reservedRate)
	var streams []*Stream
	startStreams := func(count int) {
		for range count {
			streams = append(streams, source.Acquire(fmt.Sprint("seller-", now.UnixMilli(), "-", len(streams))))
			streams[len(streams)-1].SetStatus(onAir)
		}
	}
	startStreams(streamCount)
	relays := make([]*Table, relayCount)
	for index := range relays {
		relays[index] = NewRelayTable(nil)
		relays[index].Now = source.Now
		relays[index].SetShardTable(topology.ShardTable{Count: 1})
	}
	sizes := make([]int, roundCount)
	for round := range sizes {
		now = now.Add(nameRefreshInterval)
		for _, ended := range streams[:churnPerRound] {
			ended.Release()
		}
		streams = streams[churnPerRound:]
		startStreams(churnPerRound)
		for _, relay := range relays {
			if answer, isAnswered := server.answerNames(relay.MakeNamesRequest(0, 0)); isAnswered {
				sizes[round] += len(answer.AppendFrame(nil))
				relay.SetNames(answer, 0, now)
			}
		}
	}
	t.Logf("bytes in each %v: %v", nameRefreshInterval, sizes)
	if largest, last := slices.Max(sizes), sizes[roundCount-1]; largest > 1_000_000 || last > relayCount*500 {
		t.Errorf("a round took up to %d bytes, and the last %d", largest, last)
	}
	for index, relay := range relays {
		if history := relay.getNames(0); history == nil || !slices.Equal(history[len(history)-1].hashes, source.hashOnAirNames()) {
			t.Fatalf("relay %d lacks the source's list", index)
		}
	}
}
