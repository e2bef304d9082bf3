package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/config"
	"github.com/vokalo-live/vokalo/internal/directory/health"
	"github.com/vokalo-live/vokalo/internal/testutil"
)

func TestNewLeaderMergesTheJournalOfItsPeer(t *testing.T) {
	t.Parallel()
	const streamCount = 6000 // above one batch
	follower := &server{journal: health.NewJournal(1)}
	follower.journal.AddIncident(admin.Incident{Problem: health.NewProblem(health.KindRelayDown, "edge", "silent")})
	for index := range streamCount {
		follower.journal.AddEvent(fmt.Sprint(index), admin.Event{})
	}
	listener := httptest.NewTLSServer(http.HandlerFunc(follower.serveJournal))
	defer listener.Close()
	settings := config.Node{Replicas: []string{listener.Listener.Addr().String()}}
	current := &term{server: &server{settings: settings, peerClient: listener.Client(), journal: health.NewJournal(2)}}
	testutil.WaitUntil(t, "the leader has the peer's incident and last event", func() bool {
		current.mergeJournals(t.Context())
		return len(current.journal.ListIncidents()) == 1 && len(current.journal.ListEvents(fmt.Sprint(streamCount-1))) == 1
	})
}

func TestPushedEntryIsAtAMajority(t *testing.T) {
	t.Parallel()
	follower := &server{journal: health.NewJournal(1)}
	listener := httptest.NewTLSServer(http.HandlerFunc(follower.serveJournalEntries))
	defer listener.Close()
	settings := config.Node{Advertise: "leader", Replicas: []string{"leader", listener.Listener.Addr().String(), "127.0.0.1:0"}}
	current := &server{settings: settings, peerClient: listener.Client()}
	testutil.WaitUntil(t, "the follower has the event", func() bool {
		current.pushEntries(health.Batch{Events: []health.StreamEvent{{Stream: "shop"}}})
		return len(follower.journal.ListEvents("shop")) == 1
	})
}
