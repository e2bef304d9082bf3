package leader

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestPlanShowsFindsWhatAScanOfAllStreamsFinds(t *testing.T) {
	const streamCount, window = 5, 4 * time.Second
	eventCounts := map[string]int{}
	for seed := range uint64(40) {
		random, replicated := rand.New(rand.NewPCG(seed, 0)), state.New()
		replicated.Apply(state.Command{Initialize: 1})
		replicated.Apply(state.Command{Upgrade: state.LatestVersion})
		nodes := []topology.Node{
			{ID: "a", Role: topology.RoleOrigin, Hall: "a"}, {ID: "b", Role: topology.RoleOrigin, Hall: "b"},
			{ID: "gateway", Role: topology.RoleRelay, Tier: topology.TierCentral, PublicURL: "http://host"},
		}
		for _, node := range nodes {
			node.Address, node.IngressRate, node.EgressRate = "host:1", 1, 1
			activation := &state.Activation{Node: node, BootID: 1}
			if err := replicated.Apply(state.Command{Activate: activation}).Err; err != nil {
				t.Fatal(err)
			}
		}
		incremental, complete := NewTracker(rand.New(rand.NewPCG(1, 1))), NewTracker(rand.New(rand.NewPCG(1, 1)))
		reports := map[[2]string]topology.StreamReport{}
		endedEpochs, silentUntil := map[string]uint32{}, map[string]time.Duration{}
		for now := time.Duration(0); now < 3*time.Minute; now += ShowInterval {
			name, node := fmt.Sprint("shop-", random.IntN(streamCount)), nodes[random.IntN(len(nodes))]
			stream, key := replicated.Streams[name], [2]string{node.ID, name}
			switch action := random.IntN(30); {
			case action < 2:
				replicated.Apply(state.Command{Open: &state.Open{Stream: name, NamesShow: true}})
			case action == 2:
				replicated.Apply(state.Command{End: &state.End{Stream: name}})
			case action == 3:
				endedEpochs[name] = stream.Epoch
			case action == 4:
				silentUntil[node.ID] = now + time.Duration(random.IntN(8))*time.Second
			case action < 7:
				delete(reports, key)
			case action < 16 && node.Role == topology.RoleRelay:
				ingest := &topology.IngestReport{SlowSpeed: float32(random.IntN(2))}
				reports[key] = topology.StreamReport{Stream: name, Ingest: ingest}
			case action < 16:
				reports[key] = topology.StreamReport{
					Stream: name, Epoch: stream.Epoch, Show: stream.Show, Interrupted: action == 7,
				}
			}
			for _, node := range nodes {
				report := topology.Report{EndedEpochs: maps.Clone(endedEpochs)}
				for key, stream := range reports {
					if key[0] == node.ID {
						report.Streams = append(report.Streams, stream)
					}
				}
				if now >= silentUntil[node.ID] {
					incremental.RecordHeartbeat(replicated.Nodes[node.ID], 0, report, true, now)
					complete.RecordHeartbeat(replicated.Nodes[node.ID], 0, report, true, now)
				}
			}
			complete.showScan = showScan{}
			expected := complete.PlanShows(replicated, window, now, time.Time{})
			actual := incremental.PlanShows(replicated, window, now, time.Time{})
			hasSameShows := reflect.DeepEqual(incremental.inputlessShows, complete.inputlessShows)
			if !reflect.DeepEqual(actual, expected) || !hasSameShows {
				t.Fatalf("seed %d at %v: got %+v, expected %+v", seed, now, actual, expected)
			}
			for _, change := range actual.Changes {
				eventCounts[change.Type+" "+change.Reason]++
			}
			if random.IntN(5) > 0 { // a commit may fail
				replicated.Apply(state.Command{UpdateShows: &actual})
			}
		}
	}
	if len(eventCounts) < 8 {
		t.Errorf("the seeds caused only the events %v", eventCounts)
	}
}
