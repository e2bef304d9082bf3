package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/lab/synthetic"
	"github.com/vokalo-live/vokalo/internal/origin/history"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
)

var testRenditions = []client.Rendition{{Name: "low", Bitrate: 16_000}, {Name: "high", Bitrate: 64_000}}

// testBroadcaster is a real publisher whose short segments have two chunks each.
type testBroadcaster struct {
	*client.Publisher
	cluster    *testCluster
	options    client.PublisherOptions
	chunkCount int

	mutex  sync.Mutex
	events []client.PublisherEvent
}

// newBroadcaster returns a broadcaster that will enter at the first gateway.
func (c *testCluster) newBroadcaster(stream string) *testBroadcaster {
	b := &testBroadcaster{cluster: c}
	b.options = client.PublisherOptions{
		Entries: []string{c.gateways[0].url}, Stream: stream, Token: c.signToken(stream), Format: client.FormatSynthetic, Renditions: testRenditions,
		OnEvent: func(event client.PublisherEvent) {
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.events = append(b.events, event)
		},
	}
	return b
}

func (b *testBroadcaster) open() (err error) {
	ctx, cancel := context.WithTimeout(b.cluster.t.Context(), testTimeout)
	defer cancel()
	if b.Publisher, err = client.OpenPublisher(ctx, b.options); err == nil {
		b.cluster.t.Cleanup(b.Abort)
	}
	return err
}

// openBroadcaster returns a broadcaster whose first segment is acknowledged.
func (c *testCluster) openBroadcaster(stream string) *testBroadcaster {
	c.t.Helper()
	b := c.newBroadcaster(stream)
	requireNoError(c.t, b.open())
	b.writeChunks(2, 0)
	b.waitForAcks()
	return b
}

func makePart(chunkIndex, rendition int) []byte {
	return fmt.Appendf(nil, "chunk %d of rendition %d;", chunkIndex, rendition)
}

func (b *testBroadcaster) writeChunks(count int, delay time.Duration) {
	b.cluster.t.Helper()
	for range count {
		requireNoError(b.cluster.t, b.Write(client.Chunk{
			Duration: 100 * time.Millisecond, Keyframe: b.chunkCount%2 == 0, Last: b.chunkCount%2 == 1, Delay: delay,
			Parts: [][]byte{makePart(b.chunkCount, 0), makePart(b.chunkCount, 1)},
		}))
		b.chunkCount++
	}
}

func (b *testBroadcaster) listEvents(kind client.PublisherEventKind) []client.PublisherEvent {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(b.events), func(event client.PublisherEvent) bool { return event.Kind != kind })
}

func (b *testBroadcaster) waitForEvent(kind client.PublisherEventKind) client.PublisherEvent {
	b.cluster.t.Helper()
	waitUntil(b.cluster.t, "an event of kind "+string(kind), func() bool { return len(b.listEvents(kind)) > 0 })
	return b.listEvents(kind)[0]
}

// getGateways returns the gateway that accepted last, and the other one. On a
// loaded machine a broadcaster may have moved without a fault.
func (b *testBroadcaster) getGateways() (current, other *testGateway) {
	events, gateways := b.listEvents(client.PublisherConnected), b.cluster.gateways
	if events[len(events)-1].Relay == gateways[0].url {
		return gateways[0], gateways[1]
	}
	return gateways[1], gateways[0]
}

func (b *testBroadcaster) countAcks() (count int) {
	for _, event := range b.listEvents(client.PublisherAcked) {
		count += int(event.Last-event.First) + 1
	}
	return count
}

func (b *testBroadcaster) waitForAcks() {
	b.cluster.t.Helper()
	waitUntil(b.cluster.t, "every segment is acknowledged", func() bool { return b.countAcks() == b.chunkCount/2 })
}

// countStored returns how many of b's segments hall has, and fails if one has other bytes than were written.
func (b *testBroadcaster) countStored(hall int) (count int) {
	t := b.cluster.t
	t.Helper()
	reader := b.cluster.dialHistory(hall)
	defer reader.Close()
	first := segment.NewSequence(b.Epoch(), 0)
	requireNoError(t, reader.ReadSegments(t.Context(), b.options.Stream, first, first+segment.Sequence(b.chunkCount/2), history.AllRenditions, func(result history.Result) error {
		if result.Availability != history.Present {
			return nil
		}
		count++
		for rendition, stored := range result.Set {
			chunkIndex := 2 * int(stored.Sequence.Index())
			if expected := append(makePart(chunkIndex, rendition), makePart(chunkIndex+1, rendition)...); !bytes.Equal(stored.Payload, expected) {
				return fmt.Errorf("hall %d has %q in segment %v, expected %q", hall, stored.Payload, stored.Sequence, expected)
			}
		}
		return nil
	}))
	return count
}

func (c *testCluster) dialHistory(hall int) *history.Client {
	c.t.Helper()
	reader, err := history.Dial(c.t.Context(), c.halls[hall].listener.Addr().String(), c.keys[topology.RoleAdmin])
	requireNoError(c.t, err)
	return reader
}

// checkComplete fails unless every complete segment is acknowledged and at both halls.
func (b *testBroadcaster) checkComplete() {
	t := b.cluster.t
	t.Helper()
	b.waitForAcks()
	for hall := range b.cluster.halls {
		if count := b.countStored(hall); count != b.chunkCount/2 {
			t.Errorf("hall %d has %d segments, expected the %d that were acknowledged", hall, count, b.chunkCount/2)
		}
	}
}

func (b *testBroadcaster) waitForStop() error {
	b.cluster.t.Helper()
	waitUntil(b.cluster.t, "the publisher stops", func() bool { return b.Err() != nil })
	return b.Err()
}

func TestSyntheticSourceWritesExactSegments(t *testing.T) {
	c := startCluster(t, testLinkRate)
	b := c.newBroadcaster("synthetic")
	b.options.Renditions = []client.Rendition{{Name: "odd", Bitrate: 8 * 1001}}
	requireNoError(t, b.open())
	ctx, cancel := context.WithCancel(t.Context())
	captureTimes := map[client.Sequence]time.Time{}
	b.WriteSynthetic(ctx, func(sequence client.Sequence, captureTime time.Time) {
		if captureTimes[sequence] = captureTime; len(captureTimes) == 2 {
			cancel()
		}
	})
	requireNoError(t, b.Close(t.Context()))
	reader, first, count := c.dialHistory(0), segment.NewSequence(b.Epoch(), 0), 0
	defer reader.Close()
	requireNoError(t, reader.ReadSegments(t.Context(), "synthetic", first, first+1, history.AllRenditions, func(result history.Result) error {
		for _, s := range result.Set {
			count++
			key := synthetic.NewKey(topology.HashString("synthetic"), s.Sequence, 0)
			if len(s.Payload) != 1001 || !key.Matches(s.Payload, 0) || s.Duration != time.Second || s.CaptureTime.UnixMicro() != captureTimes[s.Sequence].UnixMicro() {
				t.Errorf("segment %v has %d bytes, duration %v and capture time %v; expected 1001 synthetic bytes, 1s and %v",
					s.Sequence, len(s.Payload), s.Duration, s.CaptureTime, captureTimes[s.Sequence])
			}
		}
		return nil
	}))
	if count != 2 {
		t.Errorf("read %d segments, expected 2", count)
	}
}
