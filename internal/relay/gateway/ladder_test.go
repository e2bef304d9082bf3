package gateway_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/relay/gateway/forwarding"
	"github.com/vokalo-live/vokalo/internal/segment"
)

var addedRenditions = []client.Rendition{{Name: "tiny", Bitrate: 8000}, testRenditions[0], testRenditions[1]}

// readShow returns the segments that hall has of b's epochs, oldest first.
func (b *testBroadcaster) readShow(hall int) (sets []segment.Set) {
	t, reader := b.cluster.t, b.cluster.dialHistory(hall)
	defer reader.Close()
	for epoch := uint32(1); epoch <= b.Epoch(); epoch++ {
		first := segment.NewSequence(epoch, 0)
		requireNoError(t, reader.ReadSegments(t.Context(), b.options.Stream, first, first+1000, history.AllRenditions, func(result history.Result) error {
			if result.Availability == history.Present {
				sets = append(sets, result.Set)
			}
			return nil
		}))
	}
	return sets
}

// checkShow fails unless both halls have every acknowledged segment on one timeline, from firstCount renditions to lastCount.
func (b *testBroadcaster) checkShow(segmentCount, firstCount, lastCount int) {
	t := b.cluster.t
	t.Helper()
	for hall := range b.cluster.halls {
		sets := b.readShow(hall)
		if b.countAcks() != segmentCount || len(sets) != segmentCount || len(sets[0]) != firstCount || len(sets[segmentCount-1]) != lastCount {
			t.Fatalf("%d acks, and hall %d has %d segments; expected %d, from %d renditions to %d", b.countAcks(), hall, len(sets), segmentCount, firstCount, lastCount)
		}
		for index, set := range sets[1:] {
			if previous := sets[index][0]; !set[0].CaptureTime.Equal(previous.CaptureTime.Add(previous.Duration)) {
				t.Errorf("segment %v does not start where %v ends", set[0].Sequence, previous.Sequence)
			}
		}
	}
}

func TestLadderChangesWithoutLosingASegment(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(*testGateway){
		"no fault": func(*testGateway) {}, "gateway silent at the switch": func(g *testGateway) { g.public.setBlocked(true) },
	} {
		t.Run(name, func(t *testing.T) {
			b := startCluster(t, testLinkRate).openBroadcaster("shop")
			if err := b.SwitchLadder(); !errors.Is(err, client.ErrNoLadder) {
				t.Fatalf("SwitchLadder returned %v before PrepareLadder, expected ErrNoLadder", err)
			}
			requireNoError(t, b.PrepareLadder(t.Context(), addedRenditions))
			b.writeChunks(2, 0)
			b.waitForAcks()
			current, _ := b.getGateways()
			applyFault(current)
			b.writeChunks(2, 0)
			requireNoError(t, b.SwitchLadder())
			for range 2 {
				requireNoError(t, b.Write(client.Chunk{Duration: time.Second, Keyframe: true, Parts: [][]byte{{1}, {2}, {3}}}))
			}
			requireNoError(t, b.Close(t.Context()))
			b.checkShow(5, 2, 3)
		})
	}
}

func TestShowEndsBetweenSwitchAndFirstChunk(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.openBroadcaster("shop")
	requireNoError(t, errors.Join(b.PrepareLadder(t.Context(), addedRenditions), b.SwitchLadder(), b.Close(t.Context())))
	c.waitForEndMarker("shop")
}

func (c *testCluster) waitForEndMarker(stream string) {
	t, reader := c.t, c.dialHistory(0)
	defer reader.Close()
	waitUntil(t, "the origin records the end", func() bool {
		listing, err := reader.ListBroadcasts(t.Context(), stream, 0)
		requireNoError(t, err)
		return len(listing.Broadcasts) > 0 && listing.Broadcasts[0].Ended
	})
}

func TestSellerStartsLowAndIsUpgraded(t *testing.T) {
	c := startCluster(t, testLinkRate)
	lowCost := budget.ComputeGatewayCost(&segment.Broadcast{Renditions: testRenditions[:1]})
	c.gateways[0].capacity.setDecide(func(request forwarding.Request) forwarding.Decision {
		return forwarding.Decision{Admit: request.Cost <= lowCost, RetryAfter: time.Minute}
	})
	b := c.newBroadcaster("shop")
	b.options.AcceptLower = true
	requireNoError(t, b.open())
	if count := len(b.GetRenditions()); count != 1 || len(b.listEvents(client.PublisherQueued)) > 0 {
		t.Fatalf("the seller starts with %d renditions and the events %+v, expected 1 and no wait", count, b.events)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var writing sync.WaitGroup
	segmentCount := 0
	writing.Go(func() {
		b.WriteSynthetic(ctx, func(client.Sequence, time.Time) {
			if segmentCount++; len(b.listEvents(client.PublisherLadderChanged)) > 0 {
				cancel()
			}
		})
	})
	c.gateways[0].capacity.setDecide(nil)
	b.waitForEvent(client.PublisherLadderChanged)
	writing.Wait()
	requireNoError(t, b.Close(t.Context()))
	b.checkShow(segmentCount, 1, 2)
}
