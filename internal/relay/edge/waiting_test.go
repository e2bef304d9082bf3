package edge_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/relay/edge"
	"github.com/vokalo-live/vokalo/internal/relay/overflow"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

func TestOnlyAWaitingViewerOutlivesItsToken(t *testing.T) {
	c, keyDirectory := newTestCore(t), t.TempDir()
	requireNoError(t, auth.CreateKeys(keyDirectory))
	signer, err := auth.LoadSigningKeys(keyDirectory)
	requireNoError(t, err)
	c.Keys, err = auth.LoadRoleKeys(keyDirectory, topology.RoleRelay)
	requireNoError(t, err)
	c.now, c.GetPlayback = time.Now(), func() topology.Playback { return topology.PlaybackToken }
	signToken := func(stream string, age time.Duration) string {
		token, err := signer.SignToken(auth.ScopePlay, stream, c.now.Add(-age), 5*time.Minute)
		requireNoError(t, err)
		return token
	}
	join := func(token, ticket string) *wire.Refusal {
		request := &wire.WatchRequest{Stream: "star", Token: token, Ticket: ticket}
		return c.Decide(&edge.Join{Request: request}, wire.Status{State: wire.StateUnknown}).Refusal
	}
	ticket := join(signToken("star", 0), "").Ticket
	for name, test := range map[string]struct{ token, ticket, expectedCode string }{
		"expired, with the ticket":  {signToken("star", time.Hour), ticket, wire.CodeUnknownStream},
		"expired, without a ticket": {signToken("star", time.Hour), "", wire.CodeUnauthorized},
		"expired long ago":          {signToken("star", auth.MaxWait+time.Hour), ticket, wire.CodeUnauthorized},
		"of another stream":         {signToken("other", time.Hour), ticket, wire.CodeUnauthorized},
		"the ticket alone":          {"", ticket, wire.CodeUnauthorized},
	} {
		refusal := join(test.token, test.ticket)
		isRenewed := refusal.Ticket != ""
		if refusal.Code != test.expectedCode || isRenewed != (test.expectedCode == wire.CodeUnknownStream) {
			t.Errorf("%s: got %+v, expected code %q", name, refusal, test.expectedCode)
		}
	}
	for _, isAdmitted := range []bool{true, false} {
		if v, outcome := c.join(wire.WatchRequest{Stream: "star", Token: signToken("star", time.Hour), Ticket: ticket, Pinned: true}); (v != nil) != isAdmitted {
			t.Errorf("got refusal %v, expected only the ticket's first bearer to be admitted", outcome.Refusal)
		}
	}
}

type queueingUpstream struct{ *testCore }

func (queueingUpstream) MustQueue(string, bool) bool { return true }

func TestWaitingViewerOfACDNKeepsATicket(t *testing.T) {
	c := newTestCore(t)
	view := &topology.View{Policy: topology.Policy{CDNURL: "http://cdn"}}
	c.Upstream, c.Overflow = queueingUpstream{c}, overflow.NewTable(overflow.Options{
		GetView: func() *topology.View { return view }, GetLoads: func() *topology.Loads { return nil },
	})
	request := &wire.WatchRequest{Stream: "star", Token: "token", CDN: wire.CDNReturning}
	if refusal := c.Decide(&edge.Join{Request: request}, wire.Status{State: wire.StateUnknown}).Refusal; refusal.Code != wire.CodeUnknownStream || refusal.Ticket == "" {
		t.Errorf("got %+v, expected unknown_stream with a ticket", *refusal)
	}
}
