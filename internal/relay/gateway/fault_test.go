package gateway_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/origin/store/storetest"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestCloseWaitsForAcksAndEndsTheBroadcast(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	b.writeChunks(7, 0) // the incomplete segment is discarded
	requireNoError(t, b.Close(t.Context()))
	if count := b.countAcks(); count != 4 {
		t.Errorf("Close returned after %d acks, expected 4", count)
	}
	b.checkComplete()
	reader := c.dialHistory(0)
	defer reader.Close()
	waitUntil(t, "the origin records the end", func() bool {
		listing, err := reader.ListBroadcasts(t.Context(), "shop", 0)
		requireNoError(t, err)
		return listing.Broadcasts[0].Ended
	})
	if err := b.Write(client.Chunk{}); !errors.Is(err, client.ErrPublisherClosed) {
		t.Errorf("Write after Close returned %v, expected ErrPublisherClosed", err)
	}
}

func TestAckWaitsForSecondHall(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	c.halls[1].stop()
	b.writeChunks(6, 0)
	waitUntil(t, "the remaining hall has every segment", func() bool { return b.countStored(0) == 4 })
	time.Sleep(2 * wire.IngestStatusInterval) // an early ack would arrive in this time
	if count := b.countAcks(); count != 1 {
		t.Fatalf("%d segments are acknowledged, expected only the 1 from before hall b stopped", count)
	}
	c.startHall(1, c.halls[1].disk)
	b.checkComplete()
}

func TestReportOfRestartedHallIsVoid(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.newBroadcaster("shop")
	c.gateways[1].stop() // a move would discard the report anyway
	c.halls[1].stop()
	requireNoError(t, b.open())
	b.writeChunks(4, 0)
	waitUntil(t, "hall a has every segment", func() bool { return b.countStored(0) == 2 })
	time.Sleep(2 * wire.IngestStatusInterval) // hall a's reports reach the gateway
	c.halls[0].stop()
	c.startHall(1, storetest.NewDisk())
	waitUntil(t, "the broadcaster has resent to hall b", func() bool { return b.countStored(1) == 2 })
	time.Sleep(2 * wire.IngestStatusInterval) // an early ack would arrive in this time
	if count := b.countAcks(); count != 0 {
		t.Fatalf("%d segments are acknowledged on the report of a hall that has stopped", count)
	}
	c.startHall(0, storetest.NewDisk())
	b.checkComplete()
}

func TestBroadcasterSuppliesHallThatCannotRepair(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	c.halls[1].stop()
	c.peerLinks[0].setBlocked(true)
	b.writeChunks(4, 0)
	waitUntil(t, "hall a has every segment", func() bool { return b.countStored(0) == 3 })
	c.startHall(1, c.halls[1].disk)
	b.checkComplete()
}

func TestSilentHallBlocksNeitherAdmissionNorTheOtherHall(t *testing.T) {
	c := startCluster(t, testLinkRate)
	c.openBroadcaster("first")
	for _, g := range c.gateways {
		g.hallLinks[0].setBlocked(true)
	}
	b := c.newBroadcaster("second")
	requireNoError(t, b.open())
	b.writeChunks(4, 0)
	waitUntil(t, "hall b has every segment", func() bool { return b.countStored(1) == 2 })
	for _, g := range c.gateways {
		g.hallLinks[0].setBlocked(false)
	}
	b.checkComplete()
}

func TestBroadcasterSurvivesGatewayFault(t *testing.T) {
	faults := map[string]func(*testGateway){
		"stopped":                  func(g *testGateway) { g.stop() },
		"silent":                   func(g *testGateway) { g.public.setBlocked(true) },
		"receives nothing":         func(g *testGateway) { g.public.blocksUpload.Store(true) },
		"sends nothing":            func(g *testGateway) { g.public.blocksDownload.Store(true) },
		"cut off from both halls":  func(g *testGateway) { g.hallLinks[0].setBlocked(true); g.hallLinks[1].setBlocked(true) },
		"cannot send to the halls": func(g *testGateway) { g.hallLinks[0].blocksUpload.Store(true); g.hallLinks[1].blocksUpload.Store(true) },
	}
	t.Parallel()
	for name, applyFault := range faults {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, testLinkRate)
			b := c.openBroadcaster("shop")
			b.writeChunks(1, 0) // the fault falls within a segment
			c.updateDirectory(func() { c.directoryErr = errDirectoryDown })
			faulty, healthy := b.getGateways()
			applyFault(faulty)
			b.writeChunks(5, 0)
			b.checkComplete()
			if current, _ := b.getGateways(); current != healthy {
				t.Errorf("the broadcaster is at %s, expected %s", current.url, healthy.url)
			}
		})
	}
}

func TestNobodyMovesWhileBothHallsAreDown(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	c.halls[0].stop()
	c.halls[1].stop()
	b.waitForEvent(client.PublisherHandoffDeclined)
	connectionCount := len(b.listEvents(client.PublisherConnected))
	b.writeChunks(4, 0)
	waitUntil(t, "another handoff is declined", func() bool { return len(b.listEvents(client.PublisherHandoffDeclined)) > 1 })
	if count := len(b.listEvents(client.PublisherConnected)); count != connectionCount {
		t.Errorf("the broadcaster connected %d more times while both halls were down", count-connectionCount)
	}
	c.startHall(0, c.halls[0].disk)
	c.startHall(1, c.halls[1].disk)
	b.checkComplete()
}

func TestResumeIsAcceptedWhileBothHallsAreDown(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	c.halls[0].stop()
	c.halls[1].stop()
	stopped, remaining := b.getGateways()
	stopped.stop()
	b.writeChunks(4, 0)
	waitUntil(t, "the remaining gateway accepts", func() bool { current, _ := b.getGateways(); return current == remaining })
	c.startHall(0, c.halls[0].disk)
	c.startHall(1, c.halls[1].disk)
	b.checkComplete()
}

func TestOldSegmentsAreBackfilled(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	for _, g := range c.gateways {
		g.public.setBlocked(true)
	}
	g, _ := b.getGateways()
	g.stop()
	b.writeChunks(6, 2*wire.IngestLiveWindow)
	b.writeChunks(2, 0)
	for _, g := range c.gateways {
		g.public.setBlocked(false)
	}
	b.checkComplete()
}

func TestCloseReportsUnacknowledgedSegments(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	c.halls[0].stop()
	b.writeChunks(2, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := b.Close(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Close returned %v, expected the deadline's error", err)
	}
}

func TestHandoffKeepsOldConnectionUntilTargetAccepts(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	source, target := b.getGateways()
	handOff := func() { source.capacity.moveLatest(wire.Handoff{URL: target.url, Reason: wire.HandoffDrain}) }
	target.capacity.setDecide(func(forwarding.Request) forwarding.Decision { return forwarding.Decision{RetryAfter: time.Second} })
	handOff()
	b.waitForEvent(client.PublisherHandoffDeclined)
	b.writeChunks(3, 0)
	b.checkComplete()

	target.capacity.setDecide(func(request forwarding.Request) forwarding.Decision {
		return forwarding.Decision{Admit: request.Resume && request.Handoff == wire.HandoffDrain, RetryAfter: time.Second}
	})
	waitUntil(t, "the source is empty", func() bool { handOff(); return source.GetCounts(time.Now()).Broadcasters == 0 })
	if !slices.ContainsFunc(b.listEvents(client.PublisherConnected), func(e client.PublisherEvent) bool { return e.Relay == target.url && e.Cause == "drain" }) {
		t.Error("the source is empty, but the target has not accepted the handoff")
	}
	b.writeChunks(3, 0)
	b.checkComplete()
}

func TestTakeoverSupersedesOldWriter(t *testing.T) {
	c := startCluster(t, testLinkRate)
	old := c.openBroadcaster("shop")
	successor := c.newBroadcaster("shop")
	successor.options.Entries = []string{c.gateways[1].url}
	requireNoError(t, successor.open())
	if err := old.waitForStop(); !errors.Is(err, client.ErrSuperseded) {
		t.Errorf("the old writer stopped with %v, expected ErrSuperseded", err)
	}
	successor.writeChunks(2, 0)
	successor.checkComplete()
}

func TestOperatorEndsBroadcast(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	c.updateDirectory(func() { c.terminated["shop"] = b.Epoch() })
	if err := b.waitForStop(); !errors.Is(err, client.ErrBroadcastEnded) {
		t.Errorf("the broadcaster stopped with %v, expected ErrBroadcastEnded", err)
	}
	c.openBroadcaster("shop")
}

func TestEndIsRepeatedIfTheGatewayReachesNoHall(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	b.checkComplete()
	for _, hallLink := range c.gateways[0].hallLinks {
		hallLink.blocksUpload.Store(true)
	}
	requireNoError(t, b.Close(t.Context()))
	reader := c.dialHistory(0)
	defer reader.Close()
	waitUntil(t, "the origin records the end", func() bool {
		listing, err := reader.ListBroadcasts(t.Context(), "shop", 0)
		requireNoError(t, err)
		return listing.Broadcasts[0].Ended
	})
}
