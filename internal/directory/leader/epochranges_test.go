package leader_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

// requestRange returns the number of epochs that stream gets.
func (f *showFixture) requestRange(stream string) uint32 {
	count := f.tracker.SelectEpochCount(f.state, &protocol.OpenRequest{Stream: stream, AcceptsRange: true}, f.now)
	result := f.state.Apply(state.Command{Open: &state.Open{Stream: stream, NamesShow: true, EpochCount: count}})
	return result.LastEpoch - result.Epoch + 1
}

func (f *showFixture) upgradeOrigin(hall string) {
	f.tracker.RecordHeartbeat(f.state.Nodes[hall], 0, topology.Report{AcceptsEpochRanges: true}, true, f.now)
}

func newRangeFixture(t *testing.T) *showFixture {
	f := newShowFixture(t)
	for _, hall := range topology.Halls {
		f.upgradeOrigin(hall)
	}
	return f
}

func TestRangesWaitForEveryOriginAndOutlastTheLeader(t *testing.T) {
	f := newShowFixture(t)
	f.upgradeOrigin(topology.Halls[0])
	if count := f.requestRange("shop"); count != 1 {
		t.Errorf("a grant has %d epochs beside an origin of the previous release, expected 1", count)
	}
	f.upgradeOrigin(topology.Halls[1])
	f.state.Version = state.Version3
	if count := f.requestRange("shop"); count != 1 {
		t.Errorf("a grant has %d epochs beside a replica of the previous release, expected 1", count)
	}
	f.state.Version = state.LatestVersion
	for range 2 {
		if count := f.requestRange("shop"); count != auth.EpochRangeSize {
			t.Errorf("a grant has %d epochs, expected %d", count, auth.EpochRangeSize)
		}
		f.changeLeader()
	}
	if count := f.tracker.SelectEpochCount(f.state, &protocol.OpenRequest{Stream: "shop"}, f.now); count != 0 {
		t.Errorf("a broadcaster that asks for no range gets %d epochs", count)
	}
	f.tracker.RecordHeartbeat(f.state.Nodes[topology.Halls[0]], 0, topology.Report{}, true, f.now)
	if count := f.requestRange("shop"); count != 1 {
		t.Errorf("a grant has %d epochs after an origin's rollback, expected 1", count)
	}
}

func TestFloodOfGrantsGetsFewRanges(t *testing.T) {
	f := newRangeFixture(t)
	const requestCount = 10_000
	for range requestCount {
		f.requestRange("flood")
		f.now += 10 * time.Millisecond
	}
	if epoch := f.state.Streams["flood"].Epoch; epoch > 3*requestCount {
		t.Errorf("%d requests have used %d epochs, expected at most 3 each", requestCount, epoch)
	}
	otherCount := f.requestRange("shop")
	f.now += time.Minute
	if laterCount := f.requestRange("flood"); otherCount != auth.EpochRangeSize || laterCount != auth.EpochRangeSize {
		t.Errorf("another stream gets %d epochs and a later request %d, expected whole ranges", otherCount, laterCount)
	}
}

func TestEveryEndNamesTheUsedEpoch(t *testing.T) {
	for reason, endShow := range map[string]func(*showFixture){
		state.ReasonPublisher: func(f *showFixture) { f.setInput(0, false, 3) },
		state.ReasonOperator:  func(f *showFixture) { f.state.Apply(state.Command{End: &state.End{Stream: "shop"}}) },
		state.ReasonTimeout: func(f *showFixture) {
			f.setInput(0, false, 0)
			f.expectEvents(10*time.Second, "stream.unhealthy input_lost show=1 epoch=1")
		},
	} {
		t.Run(reason, func(t *testing.T) {
			f := newRangeFixture(t)
			f.requestRange("shop")
			f.setInput(1, false, 0)
			f.expectEvents(10*time.Second, "stream.started opened show=1 epoch=1")
			f.setInput(3, false, 0)
			f.expectEvents(time.Second)
			endShow(f)
			f.expectEvents(time.Minute, "stream.ended "+reason+" show=1 epoch=3")
			if reason == state.ReasonPublisher {
				f.issueGrant(4)
			} else {
				f.issueGrant(auth.EpochRangeSize + 1)
			}
		})
	}
}
