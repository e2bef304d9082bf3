package health

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func newDatedProblem(node string, second int) admin.Problem {
	problem := NewProblem(KindRelayDown, node, "")
	problem.Since = time.Unix(int64(second), 0).UTC()
	return problem
}

func copyJournal(target, source *Journal, cursor Cursor) Cursor {
	for {
		batch := source.ReadBatch(cursor)
		target.ApplyBatch(batch)
		if batch.Next == cursor {
			return cursor
		}
		cursor = batch.Next
	}
}

func TestIncidentNamesEachStreamsDuties(t *testing.T) {
	journal := NewJournal(1)
	journal.AddIncident(NewIncident(newDatedProblem("relay", 1), []topology.StreamReport{
		{Stream: "camera", Ingest: &topology.IngestReport{Epoch: 1}, ParentRate: 1},
		{Stream: "queued", Ingest: &topology.IngestReport{QueueReason: "full"}},
		{Stream: "sale", Viewers: 7},
	}))
	all := journal.ListIncidents()[0]
	if all.ViewerCount != 7 || all.StreamCount != 2 || all.Streams[0].Name != "sale" {
		t.Errorf("the incident is %+v", all)
	}
	expected := []admin.TouchedStream{{Name: "camera", Duties: []string{admin.DutyGateway, admin.DutyParent}}}
	if actual := journal.ListStreamIncidents("camera")[0].Streams; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the stream's part is %+v, expected %+v", actual, expected)
	}
	if incidents := journal.ListStreamIncidents("queued"); len(incidents) != 0 {
		t.Errorf("a stream that the relay did not carry has %+v", incidents)
	}
}

func TestJournalsAgreeThroughChangesOfLeader(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		journals := []*Journal{NewJournal(1), NewJournal(2), NewJournal(3)}
		cursors := make([]Cursor, len(journals))
		leader := journals[0]
		copyLeader := func() {
			for index, journal := range journals {
				if journal != leader {
					cursors[index] = copyJournal(journal, leader, cursors[index])
				}
			}
		}
		for second := range rapid.IntRange(1, 60).Draw(t, "steps") {
			switch rapid.IntRange(0, 4).Draw(t, "action") {
			case 0:
				leader.AddIncident(NewIncident(newDatedProblem("relay", second), nil))
			case 1:
				leader.EndIncident(newDatedProblem("relay", rapid.IntRange(0, second).Draw(t, "start")), time.Unix(int64(second), 0))
			case 2:
				leader.AddEvent("shop", admin.Event{Time: time.Unix(int64(second), 0), Message: "input stalled"})
			case 3:
				copyLeader()
			case 4:
				copyLeader()
				leader = rapid.SampledFrom(journals).Draw(t, "leader")
			}
		}
		copyLeader()
		for _, journal := range journals {
			if !reflect.DeepEqual(journal.ListIncidents(), leader.ListIncidents()) {
				t.Fatalf("a copy has %+v, expected %+v", journal.ListIncidents(), leader.ListIncidents())
			}
			if !reflect.DeepEqual(journal.ListEvents("shop"), leader.ListEvents("shop")) {
				t.Fatalf("a copy has %+v, expected %+v", journal.ListEvents("shop"), leader.ListEvents("shop"))
			}
		}
	})
}

func TestFullJournalKeepsActiveIncidentsAndIsCopiedInBatches(t *testing.T) {
	journal, other := NewJournal(1), NewJournal(2)
	journal.AddIncident(NewIncident(newDatedProblem("active", 0), nil))
	for second := range maxIncidentCount + 10 {
		journal.EndIncident(newDatedProblem("ended", second+1), time.Unix(1e6, 0))
	}
	for index := range 2*maxBatchSize + 1 {
		journal.AddEvent(fmt.Sprint(index), admin.Event{})
	}
	copyJournal(other, journal, Cursor{})
	incidents := other.ListIncidents()
	if len(incidents) != maxIncidentCount || incidents[len(incidents)-1].Node != "active" {
		t.Errorf("the copy has %d incidents, the oldest of %s", len(incidents), incidents[len(incidents)-1].Node)
	}
	if count := other.events.eventCount; count != 2*maxBatchSize+1 {
		t.Errorf("the copy has %d events, expected %d", count, 2*maxBatchSize+1)
	}
}

func TestNewLeaderContinuesOrEndsActiveIncidents(t *testing.T) {
	var timeline Timeline
	now := time.Unix(100, 0)
	lasting, over := newDatedProblem("lasting", 10), newDatedProblem("over", 20)
	timeline.Resume([]admin.Incident{{Problem: lasting}, {Problem: over}}, now.Add(time.Second))
	if changes := timeline.Update(now, nil); len(changes.Ended) > 0 {
		t.Errorf("%s ended before the nodes could report", formatProblems(changes.Ended))
	}
	changes := timeline.Update(now.Add(time.Second), []admin.Problem{NewProblem(KindRelayDown, "lasting", "")})
	if len(changes.Started) > 0 || formatProblems(changes.Ended) != "relay_down:over" || !changes.Active[0].Since.Equal(lasting.Since) {
		t.Errorf("the changes are %+v", changes)
	}
}

func TestIncidentNamesTheRelayOfAnEncoder(t *testing.T) {
	incident := NewIncident(newDatedProblem("relay", 1), []topology.StreamReport{{Stream: "shop", HasEncoder: true}})
	if expected := []admin.TouchedStream{{Name: "shop", Duties: []string{admin.DutyEncoder}}}; !reflect.DeepEqual(incident.Streams, expected) {
		t.Errorf("the streams are %+v, expected %+v", incident.Streams, expected)
	}
}
