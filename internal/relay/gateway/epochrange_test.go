package gateway_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const testRangeSize = 4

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
