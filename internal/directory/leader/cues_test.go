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

// cueFixture is a board, and the gateway of its only stream.
type cueFixture struct {
	CueBoard
	ingest topology.IngestReport
}

var (
	cueTime  = time.Unix(1_800_000_000, 0)
	cueState = &state.State{Streams: map[string]state.Stream{"shop": {Epoch: 1, Show: 1}}}
)

func newCueFixture() *cueFixture {
	return &cueFixture{ingest: topology.IngestReport{Epoch: 1, AcceptsCues: true}}
}

func (f *cueFixture) postCue(data string) *PostedCue {
	posted, _ := f.Post(cueState, "shop", data, cueTime)
	posted.AddWaiter()
	return posted
}

func (f *cueFixture) takeCues() []cue.Cue {
	return f.TakeCues(cueState, &Session{streams: []topology.StreamReport{{Stream: "shop", Ingest: &f.ingest}}}, cueTime)["shop"]
}

func TestNewEpochGetsOnlyTheCurrentCue(t *testing.T) {
	f := newCueFixture()
	f.postCue(`{"price":1.2}`)
	current := f.postCue(`{"price":12}`)
	if first, moved := f.takeCues(), f.takeCues(); len(first) != 2 || len(moved) != 2 {
		t.Errorf("two connections of one epoch got %v and %v, expected both cues", first, moved)
	}
	f.ingest.Epoch++
	if cues := f.takeCues(); len(cues) != 1 || cues[0].ID != current.ID || !cues[0].IsRepeat {
		t.Errorf("the next epoch got %v, expected a repeat of %v", cues, current.Cue)
	}
}

func TestCueOfAnEndedEpochIsNotOfferedAgain(t *testing.T) {
	f := newCueFixture()
	f.postCue(`{"show":1}`)
	f.takeCues()
	f.ingest = topology.IngestReport{Epoch: 2, EndedEpoch: 1, AcceptsCues: true}
	if cues := f.takeCues(); len(cues) > 0 {
		t.Errorf("the next show got %v, expected no cue", cues)
	}
	f.postCue(`{"show":2}`)
	if cues := f.takeCues(); len(cues) != 1 {
		t.Errorf("the next show got %v, expected its own cue", cues)
	}
}

func TestCueThatThePublisherReplacedIsNotOfferedAgain(t *testing.T) {
	f := newCueFixture()
	f.postCue("{}")
	id := f.takeCues()[0].ID
	f.ingest.CueID, f.ingest.ReplacedCueID = id, id
	f.takeCues()
	f.ingest = topology.IngestReport{Epoch: 2, AcceptsCues: true}
	if cues := f.takeCues(); len(cues) > 0 {
		t.Errorf("the next epoch got %v, expected no cue", cues)
	}
}

func TestCueStaysWhileItsRetryWaits(t *testing.T) {
	f := newCueFixture()
	first := f.postCue("{}")
	f.postCue("{}")
	if f.Withdraw("shop", first); len(f.takeCues()) != 1 {
		t.Error("the first request's cancellation dropped the cue")
	}
}

func TestCueFollowsOneOfALeaderWithAFasterClock(t *testing.T) {
	f := newCueFixture()
	posted := f.postCue("{}")
	f.ingest.CueID = posted.ID + 1000
	if cues := f.takeCues(); len(cues) != 1 || cues[0].ID != posted.ID || !cue.IsAfter(posted.ID, f.ingest.CueID) {
		t.Errorf("got %v, expected one cue after ID %d", cues, f.ingest.CueID)
	}
}

func TestCueOfTheNextShowOutlastsTheCommitOfTheEnd(t *testing.T) {
	for _, isSentBeforeCommit := range []bool{false, true} {
		f := newCueFixture()
		f.postCue(`{"show":1}`)
		f.takeCues()
		replicated := &state.State{Streams: map[string]state.Stream{"shop": {Epoch: 2, Show: 1}}}
		posted, _ := f.Post(replicated, "shop", `{"show":2}`, cueTime)
		if f.ingest.Epoch, f.ingest.EndedEpoch = 2, 1; isSentBeforeCommit {
			f.takeCues()
		}
		replicated.Streams["shop"], f.ingest.Epoch = state.Stream{Epoch: 3, Show: 2}, 3
		gateway := &Session{streams: []topology.StreamReport{{Stream: "shop", Ingest: &f.ingest}}}
		if cues := f.TakeCues(replicated, gateway, cueTime)["shop"]; len(cues) != 1 || cues[0].ID != posted.ID {
			t.Errorf("isSentBeforeCommit %t: epoch 3 got %v, expected only %v", isSentBeforeCommit, cues, posted.Cue)
		}
	}
}

func TestUnsentCueOfAnEndedShowIsDropped(t *testing.T) {
	f := newCueFixture()
	posted := f.postCue(`{"show":1}`)
	f.ingest.Epoch, f.ingest.EndedEpoch = 2, 1
	if cues := f.takeCues(); len(cues) > 0 || !f.Withdraw("shop", posted) {
		t.Errorf("the next show got %v, expected the cue to stay unsent", cues)
	}
}

func TestCueFromAfterTheEndEntersTheNextShow(t *testing.T) {
	for age, expectedCount := range map[time.Duration]int{2 * time.Second: 1, time.Second / 2: 0} {
		f := newCueFixture()
		f.postCue(`{"title":"mug"}`)
		f.ingest.Epoch, f.ingest.EndedEpoch = 2, 1
		f.takeCues() // the next show's gateway reports first
		previous := &Session{Report: topology.Report{RecentEnds: map[string]topology.RecentEnd{"shop": {Epoch: 1, Age: age}}}}
		f.TakeCues(cueState, previous, cueTime.Add(time.Second))
		if cues := f.takeCues(); len(cues) != expectedCount {
			t.Errorf("after an end %v before a report 1 s after the cue, the next show got %v", age, cues)
		}
	}
}

func TestChangedIngestsReplaceTheReportOfStreams(t *testing.T) {
	f := newCueFixture()
	f.postCue("{}")
	gateway := &Session{streams: []topology.StreamReport{{Stream: "shop", Ingest: &f.ingest}}}
	gateway.Report.ChangedIngests = map[string]*topology.IngestReport{"shop": nil}
	if cues := f.TakeCues(cueState, gateway, cueTime)["shop"]; len(cues) > 0 {
		t.Errorf("a closed connection got %v, expected no cue", cues)
	}
	gateway.streams, gateway.Report.ChangedIngests["shop"] = nil, &topology.IngestReport{Epoch: 2, AcceptsCues: true}
	if cues := f.TakeCues(cueState, gateway, cueTime)["shop"]; len(cues) != 1 || cues[0].Epoch != 2 || cues[0].IsRepeat {
		t.Errorf("a new connection got %v, expected a new cue for epoch 2", cues)
	}
}
