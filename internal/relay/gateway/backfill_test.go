package gateway_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// backlogCount segments take at least 3.6 s to resend, which is longer than any handover.
const backlogCount = 12

// openWithBacklog returns a broadcaster with one acknowledged segment, and backlogCount that are too old to send live.
func (c *testCluster) openWithBacklog() *testBroadcaster {
	b := c.openBroadcaster("shop")
	b.writeChunks(2*backlogCount, wire.IngestLiveWindow)
	return b
}

func TestBacklogIsStoredAfterTheEnd(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b, closed := c.openWithBacklog(), make(chan error, 1)
	go func() { closed <- b.Close(t.Context()) }()
	c.waitForEndMarker("shop")
	if b.countAcks() > backlogCount {
		t.Error("the end was recorded after the last acknowledgement, expected it before")
	}
	current, _ := b.getGateways()
	current.public.setBlocked(true)
	c.halls[1].stop()
	c.startHall(1, c.halls[1].disk)
	requireNoError(t, <-closed)
	b.checkComplete()
}

func TestBacklogIsStoredAfterAChangeOfLadder(t *testing.T) {
	b := startCluster(t, testLinkRate).openWithBacklog()
	requireNoError(t, errors.Join(b.PrepareLadder(t.Context(), addedRenditions), b.SwitchLadder()))
	requireNoError(t, b.Write(client.Chunk{Duration: time.Second, Keyframe: true, Parts: [][]byte{{1}, {2}, {3}}}))
	if b.waitForEvent(client.PublisherLadderChanged); b.countAcks() > backlogCount {
		t.Error("the ladder changed after the last acknowledgement, expected it before")
	}
	waitUntil(t, "every segment is acknowledged", func() bool { return b.countAcks() == backlogCount+2 })
	b.checkShow(backlogCount+2, 2, 3)
}

func TestBacklogIsStoredAfterATakeover(t *testing.T) {
	c := startCluster(t, testLinkRate)
	old, successor := c.openWithBacklog(), c.openBroadcaster("shop")
	if err := old.waitForStop(); !errors.Is(err, client.ErrSuperseded) || old.countAcks() > backlogCount {
		t.Errorf("the old writer stopped with %v after %d acks, expected ErrSuperseded before the last", err, old.countAcks())
	}
	old.checkComplete()
	successor.writeChunks(2, 0)
	successor.checkComplete()
}

func TestOperatorEndsBackfill(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b, closed := c.openWithBacklog(), make(chan error, 1)
	go func() { closed <- b.Close(t.Context()) }()
	c.waitForEndMarker("shop")
	c.updateDirectory(func() { c.terminated["shop"] = b.Epoch() })
	if err := <-closed; err == nil || len(b.listEvents(client.PublisherLost)) == 0 {
		t.Errorf("Close returned %v with the events %+v, expected an error and lost segments", err, b.events)
	}
}

func TestAckTimeoutCountsFromTheLatestProgress(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.newBroadcaster("shop")
	b.options.AckTimeout = 3 * time.Second
	requireNoError(t, b.open())
	c.halls[1].stop()
	b.writeChunks(2*backlogCount, wire.IngestLiveWindow)
	if err := b.Close(t.Context()); err == nil || b.countStored(0) != backlogCount {
		t.Errorf("Close returned %v with %d segments in the running hall, expected an error and %d", err, b.countStored(0), backlogCount)
	}
}

func TestBackfillNeedsAResumeTicket(t *testing.T) {
	c := startCluster(t, testLinkRate)
	grant, err := c.keys[topology.RoleDirectory].SignGrant(auth.Grant{Stream: "shop", Epoch: 1})
	requireNoError(t, err)
	backfill := wire.IngestRequest{
		Stream: "shop", Token: c.signToken("shop"), Grant: grant, IsBackfill: true,
		Broadcast: segment.Broadcast{Format: client.FormatSynthetic, Renditions: testRenditions},
	}
	request, err := backfill.NewHTTPRequest(c.gateways[0].url + backfill.FormatTarget())
	requireNoError(t, err)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	if response.Body.Close(); response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the status is %d, expected 401", response.StatusCode)
	}
}
