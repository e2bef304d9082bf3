package leader

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/cue"
	"github.com/vokalo-live/vokalo/internal/directory/state"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestCueBoardOffersUnconfirmedCuesOfOneShow(t *testing.T) {
	var board CueBoard
	now := time.Unix(1_800_000_000, 0)
	replicated := &state.State{Streams: map[string]state.Stream{"shop": {Epoch: 4, Show: 3}}}
	ingest := &topology.IngestReport{Epoch: 4, AcceptsCues: true}
	gateway := &Session{streams: []topology.StreamReport{{Stream: "shop", Ingest: ingest}}}
	requireOffered := func(expectedCount int) []cue.Cue {
		t.Helper()
		cues := board.TakeCues(replicated, gateway, now)["shop"]
		if len(cues) != expectedCount {
			t.Fatalf("got the cues %v, expected %d", cues, expectedCount)
		}
		return cues
	}
	var posted []*PostedCue
	for index := range 2 * cue.Burst { // each is sent twice, as by a client that retries
		added, err := board.Post(replicated, "shop", fmt.Sprintf(`{"n":%d}`, index/2), now)
		if err != nil {
			t.Fatal(err)
		}
		posted = append(posted, added)
	}
	if _, err := board.Post(replicated, "shop", "{}", now); !errors.Is(err, cue.ErrTooFrequent) {
		t.Errorf("got error %v beyond the burst", err)
	}
	if !board.Withdraw("shop", posted[0]) {
		t.Error("an unsent cue was not withdrawn")
	}
	cues := requireOffered(cue.Burst - 1)
	if board.Withdraw("shop", posted[2]) {
		t.Error("a sent cue was withdrawn")
	}
	ingest.CueID = cues[len(cues)-1].ID
	requireOffered(0)

	now, ingest.CueID = now.Add(time.Hour), 0 // a new connection
	if current := requireOffered(1)[0]; current != cues[len(cues)-1] {
		t.Errorf("the current cue is %v", current)
	}
	replicated.Streams["shop"], ingest.Epoch = state.Stream{Epoch: 5, Show: 5}, 5
	requireOffered(0)
}
