package directory_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client/admin"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/directory/protocol"
	"github.com/vokalo-live/vokalo/internal/topology"
)

func TestOnlyTheBroadcasterOnAirReopensWithAnExpiredToken(t *testing.T) {
	cluster, relay := startShop(t)
	signingKeys, err := auth.LoadSigningKeys(cluster.keyRoot)
	requireNoError(t, err)
	issuedAt := time.Now().Add(-2 * time.Hour)
	right := auth.PublishRight{IssuedAt: issuedAt, ExpiresAt: issuedAt.Add(time.Hour), Bitrate: 700_000}
	jwt, jwtErr := signingKeys.SignPublishJWT("shop", right)
	compact, compactErr := signingKeys.SignCompactToken("shop", right)
	otherToken, otherErr := signingKeys.SignCompactToken("other", right)
	requireNoError(t, errors.Join(jwtErr, compactErr, otherErr))
	openBroadcast := func(stream string) string {
		grant, err := relay.OpenBroadcast(t.Context(), stream, relay.publishToken)
		requireNoError(t, err)
		return grant
	}
	requireRefusal := func(name, token, previousGrant string) {
		t.Helper()
		if _, err := relay.reopenBroadcast(t.Context(), "shop", token, previousGrant); !errors.Is(err, topology.ErrRevoked) {
			t.Errorf("%s: error is %v, expected ErrRevoked", name, err)
		}
	}
	superseded, onAir := openBroadcast("shop"), openBroadcast("shop")
	requireRefusal("no show", jwt, onAir)
	origin := cluster.startOrigin("a", 0)
	origin.report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Epoch: 3}}})
	waitUntil(t, "the stream is live", func() bool { stream, _ := cluster.admin.GetStream(t.Context(), "shop"); return stream.Open })
	for _, token := range []string{jwt, compact} {
		encoded, err := relay.reopenBroadcast(t.Context(), "shop", token, onAir)
		requireNoError(t, err)
		grant, err := cluster.loadKeys(topology.RoleDirectory).VerifyGrant(encoded)
		if err != nil || grant.ExtendedUntil <= time.Now().Unix() || grant.TokenBitrate != right.Bitrate {
			t.Errorf("got grant %+v and error %v, expected an extension with bitrate %d", grant, err, right.Bitrate)
		}
	}
	cluster.interruptShow(origin, 3, topology.Report{})
	requireRefusal("superseded epoch, without a report", jwt, superseded)
	shortContext, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := relay.reopenBroadcast(shortContext, "shop", jwt, onAir); err == nil {
		t.Error("without a report, a token that is older than the latest got a grant")
	}
	requireRefusal("no previous grant", jwt, "")
	requireRefusal("superseded epoch", jwt, superseded)
	requireRefusal("another stream's grant", jwt, openBroadcast("other"))
	requireRefusal("another stream's token", otherToken, onAir)
	_, err = cluster.admin.EndStream(t.Context(), "shop", false)
	requireNoError(t, err)
	requireRefusal("ended by an operator", jwt, onAir)
}

func TestOpenShowReopensWithAnExpiredTokenWhileNoOriginReportsIt(t *testing.T) {
	cluster, relay := startShop(t)
	expiredToken := cluster.signExpiredToken(relay)
	previousGrant, err := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, err)
	cluster.interruptShow(cluster.startOrigin("a", 0), 2, topology.Report{})
	_, err = relay.reopenBroadcast(t.Context(), "shop", expiredToken, previousGrant)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := relay.reopenBroadcast(ctx, "shop", expiredToken, previousGrant); err == nil {
		t.Error("without a report, an epoch that a later grant may have superseded got another")
	}
}

func TestExpiredTokenDoesNotReopenAShowWhoseEndIsStored(t *testing.T) {
	cluster, relay := startShop(t)
	expiredToken := cluster.signExpiredToken(relay)
	previousGrant, err := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, err)
	origin := cluster.startOrigin("a", 0)
	cluster.interruptShow(origin, 2, topology.Report{StoredEnds: map[string]topology.StoredEnd{}})
	waitUntil(t, "the origin is asked for the end", func() bool { return slices.Contains(origin.GetInputlessShows(), "shop") })
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := relay.reopenBroadcast(ctx, "shop", expiredToken, previousGrant); err == nil {
		t.Fatal("the expired token got a grant before the origin had looked up the end")
	}
	origin.report.Store(&topology.Report{StoredEnds: map[string]topology.StoredEnd{"shop": {LastEpoch: 2, EndedEpoch: 2}}})
	waitUntil(t, "the expired token is refused", func() bool {
		_, err := relay.reopenBroadcast(t.Context(), "shop", expiredToken, previousGrant)
		if err == nil {
			t.Fatal("the expired token got a grant after the end of its show")
		}
		return errors.Is(err, topology.ErrRevoked)
	})
}

// A reopening does not wait for halls that are down. They may have stored the show's end, so the grant tells them.
func TestGrantsForAnExpiredTokenNameTheEpochThatTheyContinue(t *testing.T) {
	cluster, relay := startShop(t)
	previousGrant, err := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, err)
	origin := cluster.startOrigin("a", 0)
	origin.report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Epoch: 2}}})
	waitUntil(t, "the show is open", func() bool { stream, _ := cluster.admin.GetStream(t.Context(), "shop"); return stream.Open })
	origin.stop() // before it has reported an end
	waitUntil(t, "the origin is down", func() bool { return cluster.getStatus().Tiers["origin"].LiveCount == 0 })
	expiredToken := cluster.signExpiredToken(relay)
	for index, step := range []struct {
		token          string
		continuedEpoch uint32
	}{{expiredToken, 2}, {expiredToken, 2}, {relay.publishToken, 0}, {expiredToken, 5}} {
		previousGrant, err = relay.reopenBroadcast(t.Context(), "shop", step.token, previousGrant)
		requireNoError(t, err)
		if grant, _ := relay.keys.VerifyGrant(previousGrant); grant.ContinuedEpoch != step.continuedEpoch {
			t.Errorf("grant %d is %+v, expected to continue epoch %d", index, grant, step.continuedEpoch)
		}
	}
}

func TestInterruptedShowIsListedAsEndedAfterItsEndRecord(t *testing.T) {
	cluster, relay := startShop(t)
	_, err := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, err)
	origin := cluster.startOrigin("a", 0)
	cluster.interruptShow(origin, 2, topology.Report{})
	origin.report.Store(&topology.Report{EndedEpochs: map[string]uint32{"shop": 2}})
	waitUntil(t, "the stream has ended", func() bool {
		stream, _ := cluster.admin.GetStream(t.Context(), "shop")
		return stream.State == admin.StreamEnded
	})
}

func TestUnusedGrantDoesNotPreventAReopeningWithAnExpiredToken(t *testing.T) {
	cluster, relay := startShop(t)
	previousGrant, previousErr := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	_, unusedErr := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, errors.Join(previousErr, unusedErr))
	report := topology.Report{StoredEnds: map[string]topology.StoredEnd{"shop": {LastEpoch: 2}}}
	cluster.interruptShow(cluster.startOrigin("a", 0), 2, report)
	cluster.startOrigin("b", 0).report.Store(&report)
	expiredToken := cluster.signExpiredToken(relay)
	waitUntil(t, "the expired token gets a grant", func() bool {
		_, err := relay.reopenBroadcast(t.Context(), "shop", expiredToken, previousGrant)
		return err == nil
	})
}

func TestExtensionFollowsATicketClockThatIsAhead(t *testing.T) {
	cluster, relay := startShop(t)
	ticketTime := time.Now().Add(time.Hour)
	relay.report.Store(&topology.Report{ClusterTime: ticketTime.UnixMilli(), IsClockSynchronized: true})
	previousGrant, err := relay.OpenBroadcast(t.Context(), "shop", relay.publishToken)
	requireNoError(t, err)
	cluster.startOrigin("a", 0).report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Epoch: 2}}})
	expiredToken, keys := cluster.signExpiredToken(relay), cluster.loadKeys(topology.RoleDirectory)
	waitUntil(t, "an extension lasts beyond the ticket clock", func() bool {
		encoded, _ := relay.reopenBroadcast(t.Context(), "shop", expiredToken, previousGrant)
		grant, err := keys.VerifyGrant(encoded)
		return err == nil && grant.ExtendedUntil > ticketTime.Unix()
	})
}

// signExpiredToken returns relay's publish token with an expiry in the past.
func (c *testCluster) signExpiredToken(relay *testNode) string {
	signingKeys, err := auth.LoadSigningKeys(c.keyRoot)
	requireNoError(c.t, err)
	right := auth.PeekPublishRight(relay.publishToken)
	right.ExpiresAt = time.Now().Add(-time.Hour)
	token, err := signingKeys.SignCompactToken("shop", right)
	requireNoError(c.t, err)
	return token
}

// interruptShow returns once the stream "shop" has an open show of epoch, which no origin reports.
func (c *testCluster) interruptShow(origin *testNode, epoch uint32, finalReport topology.Report) {
	getState := func() string { stream, _ := c.admin.GetStream(c.t.Context(), "shop"); return stream.State }
	waitUntil(c.t, "the show is interrupted", func() bool {
		origin.report.Store(&topology.Report{Streams: []topology.StreamReport{{Stream: "shop", Epoch: epoch}}})
		waitUntil(c.t, "the stream is live", func() bool { return getState() == admin.StreamLive })
		time.Sleep(time.Second) // the leader opens the show
		origin.report.Store(&finalReport)
		waitUntil(c.t, "the stream is not live", func() bool { return getState() != admin.StreamLive })
		time.Sleep(time.Second) // and marks it
		return getState() == admin.StreamInterrupted
	})
}

func (n *testNode) reopenBroadcast(ctx context.Context, stream, token, previousGrant string) (string, error) {
	request := protocol.NewOpenRequest(stream, token)
	request.PreviousGrant = previousGrant
	return n.RequestGrant(ctx, request)
}
