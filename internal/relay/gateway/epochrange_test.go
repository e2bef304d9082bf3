package gateway_test

import (
	"errors"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const testRangeSize = 4

var testGatewayCost = budget.ComputeGatewayCost(&segment.Broadcast{Renditions: testRenditions})

// attachRange puts the first epoch of a range on air, and returns the request for the second, without a token.
func (c *testCluster) attachRange(stream string) (*rawConnection, wire.IngestRequest) {
	request := c.makeRequest(stream)
	open := protocol.OpenRequest{Stream: stream, AcceptsRange: true}
	grant, err := (&testDirectory{cluster: c}).RequestGrant(c.t.Context(), open)
	requireNoError(c.t, err)
	request.Grant = grant
	first, refusal := c.attach(c.t, request)
	if refusal != nil {
		c.t.Fatal(refusal)
	}
	request.Token, request.PreviousTicket = "", first.session.Ticket
	request.Broadcast.Epoch, request.Ladder.Continues = first.session.Epoch+1, first.session.Epoch
	return first, request
}

func (c *testCluster) expectRefusal(request wire.IngestRequest, description, expectedCode string) {
	c.t.Helper()
	if _, refusal := c.attach(c.t, request); refusal == nil || refusal.Code != expectedCode {
		c.t.Errorf("%s: the refusal is %v, expected the code %s", description, refusal, expectedCode)
	}
}

func TestLaterEpochNeedsATicketOfItsOwnGrant(t *testing.T) {
	c := startCluster(t, testLinkRate)
	predecessor, _ := c.attachRange("shop")
	first, request := c.attachRange("shop")
	for description, modify := range map[string]func(*wire.IngestRequest){
		"no ticket":              func(r *wire.IngestRequest) { r.PreviousTicket = "" },
		"another grant's ticket": func(r *wire.IngestRequest) { r.PreviousTicket = predecessor.session.Ticket },
		"as a resume":            func(r *wire.IngestRequest) { r.Ticket, r.PreviousTicket = r.PreviousTicket, "" },
		"above the range":        func(r *wire.IngestRequest) { r.Broadcast.Epoch = first.session.Epoch + testRangeSize },
		"below the range":        func(r *wire.IngestRequest) { r.Broadcast.Epoch = first.session.Epoch - 1 },
		"continues nothing":      func(r *wire.IngestRequest) { r.Ladder.Continues = 0 },
	} {
		modified := request
		modify(&modified)
		c.expectRefusal(modified, description, wire.CodeUnauthorized)
	}
	if next, refusal := c.attach(t, request); refusal != nil || next.session.Epoch != first.session.Epoch+1 {
		t.Errorf("the next epoch got %+v and the refusal %v, expected a session of epoch %d", next, refusal, first.session.Epoch+1)
	}
}

func TestSuccessorFencesTheWholeRangeButNotItsBackfill(t *testing.T) {
	c := startCluster(t, testLinkRate)
	_, request := c.attachRange("shop")
	c.openBroadcaster("shop")
	c.expectRefusal(request, "after a takeover", wire.CodeSuperseded)
	request.IsBackfill = true
	if _, refusal := c.attach(t, request); refusal != nil {
		t.Errorf("the backfill of an epoch that was never on air got %v", refusal)
	}
}

func TestEndFencesTheWholeRange(t *testing.T) {
	c := startCluster(t, testLinkRate)
	first, request := c.attachRange("shop")
	chunk := segment.Chunk{Anchor: segment.Anchor{CaptureTime: time.Now()}, Duration: time.Second, Parts: [][]byte{{1}, {2}}}
	records := wire.IngestChunkPrefix{}.AppendChunk(nil, wire.EncodeChunk(&chunk))
	_, err := first.Write(wire.AppendFrameHeader(records, wire.TypeIngestEnd, 0))
	requireNoError(t, err)
	c.waitForEndMarker("shop")
	c.expectRefusal(request, "after the end", wire.CodeSuperseded)
	request.IsBackfill = true
	c.expectRefusal(request, "a backfill after the end", wire.CodeSuperseded)
}

func TestBackfillsTicketDoesNotPassAdmission(t *testing.T) {
	c := startCluster(t, testLinkRate)
	_, request := c.attachRange("shop")
	request.IsBackfill = true
	backfill, refusal := c.attach(t, request)
	if refusal != nil {
		t.Fatal(refusal)
	}
	request.IsBackfill, request.Ticket = false, backfill.session.Ticket
	c.expectRefusal(request, "a resume of an epoch that is only stored", wire.CodeSuperseded)
}

// forceLadder writes one segment in a further epoch with three renditions, without waiting for its admission.
func (b *testBroadcaster) forceLadder() {
	t := b.cluster.t
	t.Helper()
	waitUntil(t, "the previous change is over", func() bool { return b.GetStatus().CanSwitch })
	requireNoError(t, errors.Join(b.RequestLadder(client.LadderRequest{Renditions: addedRenditions}), b.SwitchLadder()))
	requireNoError(t, b.Write(client.Chunk{Duration: time.Second, Keyframe: true, Parts: [][]byte{{1}, {2}, {3}}}))
}

func TestLadderChangesWhileTheDirectoryIsDown(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	c.updateDirectory(func() { c.directoryErr = errors.New("no leader") })
	for range testRangeSize {
		b.forceLadder()
	}
	waitUntil(t, "every epoch of the range is acknowledged", func() bool { return b.countAcks() == testRangeSize })
	b.waitForEvent(client.PublisherUnavailable) // the last change needs another grant
	c.updateDirectory(func() { c.directoryErr = nil })
	requireNoError(t, b.Close(t.Context()))
	b.checkShow(testRangeSize+1, 2, 3)
}

func TestQueuedEpochsAreStoredAfterATakeover(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.newBroadcaster("shop")
	b.options.StoresAfterTakeover = true
	requireNoError(t, b.open())
	b.writeChunks(2, 0)
	for _, g := range c.gateways {
		g.capacity.setDecide(func(request forwarding.Request) forwarding.Decision {
			isAdmitted := request.Stream != "shop" || request.Cost <= testGatewayCost // a backfill has another name
			return forwarding.Decision{Admit: isAdmitted, RetryAfter: 100 * time.Millisecond}
		})
	}
	b.forceLadder()
	b.waitForEvent(client.PublisherQueued)
	successor := c.openBroadcaster("shop")
	for _, g := range c.gateways {
		g.capacity.setDecide(nil)
	}
	if err := b.waitForStop(); !errors.Is(err, client.ErrSuperseded) {
		t.Errorf("the publisher stopped with %v, expected ErrSuperseded", err)
	}
	b.forceLadder()
	b.Suspend(t.Context()) // it returns ErrSuperseded
	b.checkShow(3, 2, 3)
	successor.writeChunks(2, 0)
	successor.checkComplete()
}

func TestEpochThatStaysQueuedIsStoredAfterTheInputIsLost(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	for _, g := range c.gateways {
		g.capacity.setDecide(func(request forwarding.Request) forwarding.Decision {
			return forwarding.Decision{Admit: request.Stream != "shop", RetryAfter: time.Minute} // only backfills
		})
	}
	b.forceLadder()
	b.forceLadder()
	requireNoError(t, b.Suspend(t.Context()))
	b.checkShow(3, 2, 3)
}
