package operations

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/auth"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/test/internal/harness"
)

// watchLadders returns an error unless viewer gets consecutive segments of the rendition "source" until one of lastEpoch.
// It closes isWatching at the first.
func watchLadders(ctx context.Context, viewer *client.Viewer, lastEpoch uint32, isWatching chan struct{}) error {
	var previous client.Segment
	for previous.Sequence.Epoch() < lastEpoch {
		event, err := viewer.ReadEvent(ctx)
		if err != nil {
			return fmt.Errorf("after segment %v: %w", previous.Sequence, err)
		} else if event.Kind == client.ViewerInterrupted {
			return fmt.Errorf("the stream was interrupted after segment %v", previous.Sequence)
		} else if event.Kind != client.ViewerSegment {
			continue
		}
		next := event.Segment
		if previous.Sequence == 0 {
			close(isWatching)
		} else if !next.CaptureTime.Equal(previous.CaptureTime.Add(previous.Duration)) {
			return fmt.Errorf("segment %v does not start where %v ends", next.Sequence, previous.Sequence)
		}
		if previous = next; event.Rendition.Name != "source" || string(next.Payload) != "sourcesource" {
			return fmt.Errorf("segment %v has rendition %q and payload %q, expected those of source", next.Sequence, event.Rendition.Name, next.Payload)
		}
	}
	return nil
}

func TestViewersMissNothingWhenRenditionsAreAddedAndRemoved(t *testing.T) {
	const chunkDuration = 250 * time.Millisecond
	t.Parallel()
	c := harness.StartCluster(t, 2)
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.WaitTimeout)
	defer cancel()
	source := client.Rendition{Name: "source", Bitrate: 80_000}
	ladders := [][]client.Rendition{{source}, {{Name: "tiny", Bitrate: 8000}, {Name: "small", Bitrate: 16_000}, source}, {source}}
	publisher, err := client.OpenPublisher(ctx, client.PublisherOptions{
		Entries: c.ListAddresses(scenario.TierCentral, cluster.GetPublicURL), Stream: "star", Format: client.FormatSynthetic, Renditions: ladders[0],
		Token: signToken(t, c.GetKeys(), auth.ScopePublish, "star", time.Now()),
	})
	requireNoError(t, err)
	defer publisher.Abort()
	ladder := ladders[0]
	writeSegment := func() {
		var parts [][]byte
		for _, rendition := range ladder {
			parts = append(parts, []byte(rendition.Name))
		}
		for _, isFirst := range [...]bool{true, false} {
			time.Sleep(chunkDuration)
			requireNoError(t, publisher.Write(client.Chunk{Duration: chunkDuration, Keyframe: isFirst, BeforeKeyframe: !isFirst, Parts: parts}))
		}
	}
	writeUntil := func(done <-chan struct{}) {
		for isDone := false; !isDone; {
			select {
			case <-done:
				isDone = true
			default:
				requireNoError(t, ctx.Err())
				writeSegment()
			}
		}
	}

	var viewers errgroup.Group
	for _, hasParts := range [...]bool{false, true} {
		viewer, err := client.NewViewer(client.ViewerOptions{Entries: c.ListAddresses(scenario.TierEdge, cluster.GetPublicURL), Stream: "star", Parts: hasParts})
		requireNoError(t, err)
		defer viewer.Close()
		isWatching, lastEpoch := make(chan struct{}), publisher.Epoch()+uint32(len(ladders)-1)
		viewers.Go(func() error { return watchLadders(ctx, viewer, lastEpoch, isWatching) })
		writeUntil(isWatching)
	}
	for _, next := range ladders[1:] {
		isPrepared := make(chan struct{})
		go func() {
			defer close(isPrepared)
			err = publisher.PrepareLadder(ctx, next)
		}()
		writeUntil(isPrepared)
		requireNoError(t, err)
		requireNoError(t, publisher.SwitchLadder())
		ladder = next
		for range 4 {
			writeSegment()
		}
	}
	requireNoError(t, viewers.Wait())
	requireNoError(t, publisher.Close(ctx))
}

func TestLadderChangeDuringAHallsOutageLeavesNothingUnacked(t *testing.T) {
	const segmentDuration = 500 * time.Millisecond
	t.Parallel()
	o := operator{harness.StartCluster(t, 1), t}
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.WaitTimeout)
	defer cancel()
	acks := make(chan client.PublisherEvent, 100)
	publisher, err := client.OpenPublisher(ctx, client.PublisherOptions{
		Entries: o.ListAddresses(scenario.TierCentral, cluster.GetPublicURL), Format: client.FormatSynthetic,
		Stream: stream, Token: o.signToken(auth.ScopePublish, stream), Renditions: renditions,
		OnEvent: func(event client.PublisherEvent) {
			if event.Kind == client.PublisherAcked {
				acks <- event
			}
		},
	})
	requireNoError(t, err)
	defer publisher.Abort()
	hall := o.listNodes(scenario.TierOrigin)[0]
	hall.Kill()
	unacked := map[client.Sequence]bool{}
	for change := range 3 {
		if change > 0 {
			requireNoError(t, publisher.PrepareLadder(ctx, []client.Rendition{{Name: "low", Bitrate: uint64(8000 + change)}}))
			requireNoError(t, publisher.SwitchLadder())
		}
		for range 8 { // longer than a change of ladder waits for acks
			time.Sleep(segmentDuration)
			sequence, _ := publisher.GetPosition()
			unacked[sequence] = true
			chunk := client.Chunk{Duration: segmentDuration, Keyframe: true, BeforeKeyframe: true, Parts: [][]byte{{1}}}
			requireNoError(t, publisher.Write(chunk))
		}
	}
	requireNoError(t, hall.Start())
	for len(unacked) > 0 {
		select {
		case event := <-acks:
			for sequence := event.First; sequence <= event.Last; sequence++ {
				delete(unacked, sequence)
			}
		case <-ctx.Done():
			t.Fatalf("%d segments are unacknowledged", len(unacked))
		}
	}
	requireNoError(t, publisher.Close(ctx))
}
