package operations

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// The edges have 2 Mbit/s each, and the audience has 1 Mbit/s at first.
const takeoverEdgeMbps, takeoverViewerCount, takeoverBitrate = 2, 10, 100_000

type takeoverCluster struct {
	*cluster.Cluster
	t *testing.T
}

func startTakeoverCluster(t *testing.T) takeoverCluster {
	t.Parallel()
	return takeoverCluster{harness.StartCluster(t, 2, func(options *cluster.Options) {
		options.Scenario.Topology.Edges.Mbps = []float64{takeoverEdgeMbps}
		options.Scenario.Topology.Central.Mbps = 20
	}), t}
}

// publish returns nil if the broadcast does not open. The broadcast's bitrates are takeoverBitrate times the factors.
func (c takeoverCluster) publish(ctx context.Context, lowFactor, highFactor float64, onEvent func(client.PublisherEvent)) *client.Publisher {
	publisher, err := client.OpenPublisher(ctx, client.PublisherOptions{
		Entries: c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL), Stream: "star", OnEvent: onEvent,
		Token: signToken(c.t, c.GetKeys(), auth.ScopePublish, "star", time.Now()), Format: client.FormatSynthetic,
		Renditions: []client.Rendition{{Name: "low", Bitrate: uint64(lowFactor * takeoverBitrate)}, {Name: "high", Bitrate: uint64(highFactor * takeoverBitrate)}},
	})
	if err != nil {
		return nil
	}
	go publisher.WriteSynthetic(c.t.Context(), func(client.Sequence, time.Time) {})
	c.t.Cleanup(publisher.Abort)
	return publisher
}

// startAudience returns once the directory counts it. Each element is the epoch of one viewer's latest segment.
func (c takeoverCluster) startAudience(ctx context.Context, acceptsLower bool) []atomic.Uint32 {
	epochs := make([]atomic.Uint32, takeoverViewerCount)
	for index := range epochs {
		viewer, err := client.NewViewer(client.ViewerOptions{Entries: c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL), Stream: "star", AcceptLower: acceptsLower})
		requireNoError(c.t, err)
		context.AfterFunc(ctx, viewer.Close)
		go func() {
			for {
				event, err := viewer.ReadEvent(c.t.Context())
				if err != nil {
					return
				} else if event.Kind == client.ViewerSegment {
					epochs[index].Store(event.Segment.Sequence.Epoch())
				}
			}
		}()
	}
	harness.WaitUntil(c.t, "the directory counts the audience", func() bool {
		stream, err := c.Admin.GetStream(c.t.Context(), "star")
		return err == nil && stream.ViewerCount == takeoverViewerCount
	})
	return epochs
}

func countViewers(epochs []atomic.Uint32, publisher *client.Publisher) (count int) {
	for index := range epochs {
		if epochs[index].Load() == publisher.Epoch() {
			count++
		}
	}
	return count
}

func TestTakeoverWaitsIfItsAudienceWouldNotFit(t *testing.T) {
	c := startTakeoverCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.WaitTimeout)
	defer cancel()
	first := c.publish(ctx, 0.5, 1, nil)
	epochs := c.startAudience(t.Context(), false)
	refusedContext, stopRefused := context.WithCancel(ctx)
	defer stopRefused()
	refused := c.publish(refusedContext, 0.5, 25, func(event client.PublisherEvent) {
		if event.Kind == client.PublisherQueued && event.RetryAfter > 0 && strings.Contains(event.Err.Error(), "the relays can") {
			stopRefused()
		}
	})
	if refused != nil || ctx.Err() != nil || first.Err() != nil {
		t.Fatalf("accepted: %t, timeout: %v, first broadcast: %v; expected a refusal that names the relays", refused != nil, ctx.Err(), first.Err())
	}
	second := c.publish(ctx, 0.75, 1.5, nil)
	harness.WaitUntil(t, "every viewer has the second broadcast", func() bool { return countViewers(epochs, second) == takeoverViewerCount })
}

func TestQueuedTakeoverOpensOnceItsAudienceFits(t *testing.T) {
	c := startTakeoverCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.WaitTimeout)
	defer cancel()
	c.publish(ctx, 0.5, 1, nil)
	audienceContext, stopAudience := context.WithCancel(ctx)
	defer stopAudience()
	c.startAudience(audienceContext, false)
	second := c.publish(ctx, 0.5, 25, func(event client.PublisherEvent) {
		if event.Kind == client.PublisherQueued {
			stopAudience()
		}
	})
	if second == nil || audienceContext.Err() == nil {
		t.Fatalf("accepted: %t, queued first: %t; expected both", second != nil, audienceContext.Err() != nil)
	}
}

func TestViewersFollowReopenThatExceedsTheirEdge(t *testing.T) {
	for name, acceptsLower := range map[string]bool{"lowered": true, "moved": false} {
		t.Run(name, func(t *testing.T) {
			c := startTakeoverCluster(t)
			ctx, cancel := context.WithTimeout(t.Context(), 2*harness.WaitTimeout)
			defer cancel()
			first := c.publish(ctx, 0.5, 1, nil)
			epochs := c.startAudience(t.Context(), acceptsLower)
			first.Abort()
			second := c.publish(ctx, 1, 12, nil)
			harness.WaitUntil(t, "every viewer has the second broadcast", func() bool { return countViewers(epochs, second) == takeoverViewerCount })
		})
	}
}
