//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vokalo-live/vokalo/internal/link"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/topology"
	"github.com/vokalo-live/vokalo/internal/wire"
)

const (
	gatewayCount      = 16
	streamsPerGateway = 128
	chunksPerSegment  = 4
	// closedLoopWindow is the number of unacknowledged segments per gateway at saturation.
	closedLoopWindow = 28
	drainTimeout     = 5 * time.Second
)

var broadcast = segment.Broadcast{Epoch: 1, Format: segment.FormatSynthetic, Renditions: []segment.Rendition{
	{Name: "low", Bitrate: 400_000}, {Name: "mid", Bitrate: 1_200_000}, {Name: "high", Bitrate: 2_560_000},
}}

var segmentBytes = float64(broadcast.SumBitrates() / 8)

// segmentTemplate is one random segment, prepared so that sending it costs no copy or checksum.
type segmentTemplate struct {
	set          segment.Set
	payloadHash  uint64
	encodedParts [chunksPerSegment][]byte // what follows a chunk's timing on the wire
}

// encodeTiming returns the encoding of a chunk up to, and without, its part count.
func encodeTiming(chunk segment.Chunk) []byte {
	chunk.Parts = nil
	encoded := encodeChunk(&chunk)
	return encoded[:len(encoded)-1]
}

func encodeChunk(chunk *segment.Chunk) []byte {
	e := wire.BeginFrame(nil, wire.TypeChunk)
	e.PutChunk(chunk)
	return e.EndFrame()[wire.FrameHeaderSize:]
}

func makeSegmentTemplates() []segmentTemplate {
	random, templates := rand.NewChaCha8([32]byte{2}), make([]segmentTemplate, 256)
	for i := range templates {
		template := &templates[i]
		var payloads [][]byte
		for _, rendition := range broadcast.Renditions {
			payload := make([]byte, rendition.Bitrate/8)
			random.Read(payload)
			template.set = append(template.set, segment.Segment{Duration: time.Second, Checksum: segment.ComputeChecksum(payload), Payload: payload})
			payloads = append(payloads, payload)
		}
		template.payloadHash = segment.HashPayloads(payloads)
		for position := range chunksPerSegment {
			var chunk segment.Chunk
			for _, rendition := range template.set {
				size := len(rendition.Payload) / chunksPerSegment
				chunk.Parts = append(chunk.Parts, rendition.Payload[position*size:][:size])
			}
			template.encodedParts[position] = encodeChunk(&chunk)[len(encodeTiming(chunk)):]
		}
	}
	return templates
}

func getAnchor(index uint32) segment.Anchor {
	return segment.Anchor{Index: index, CaptureTime: time.Unix(int64(index), 0)}
}

// send queues the template as one segment.
func (t *segmentTemplate) send(conn *link.Conn, id uint64, index uint32) {
	const chunkDuration = time.Second / chunksPerSegment
	for position, parts := range t.encodedParts {
		timing := encodeTiming(segment.Chunk{Anchor: getAnchor(index), Offset: time.Duration(position) * chunkDuration, Duration: chunkDuration})
		conn.SendWithPayload(append(wire.ChunkPrefix{ID: id}.AppendPrefix(nil, len(timing)+len(parts)), timing...), parts)
	}
}

// getExpectedReport returns the report that must follow send.
func (t *segmentTemplate) getExpectedReport(id uint64, index uint32) wire.Stored {
	set := slices.Clone(t.set)
	for i := range set {
		set[i].Sequence, set[i].CaptureTime = segment.NewSequence(broadcast.Epoch, index), getAnchor(index).CaptureTime
	}
	return wire.Stored{ID: id, Index: index, Digest: set.ComputeDigest(), PayloadHash: t.payloadHash}
}

// load describes the traffic of all gateways together.
type load struct {
	address          string
	streamPrefix     string
	rate             float64 // payload bytes per second, open loop; 0 saturates the origin
	warmUp, duration time.Duration
	segmentLimit     int // per gateway; 0 for none
	firstIndex       uint32
	streamCount      int // per gateway; 0 for streamsPerGateway
}

// runLoad returns, in ascending order, the latency of each segment acknowledged after the warm-up.
// A closed loop counts only those before the end; an open loop counts from when the segment was due.
func (b *benchmark) runLoad(l load) ([]time.Duration, error) {
	group, ctx := errgroup.WithContext(context.Background())
	latencies, start := make([][]time.Duration, gatewayCount), time.Now().Add(200*time.Millisecond)
	for i := range latencies {
		group.Go(func() (err error) {
			latencies[i], err = b.runGateway(ctx, l, fmt.Sprintf("%s-%d", l.streamPrefix, i), start)
			return err
		})
	}
	err := group.Wait()
	return slices.Sorted(slices.Values(slices.Concat(latencies...))), err
}

// receiveAnswer skips the timeline's entries, which a hall sends for each opened stream.
func receiveAnswer(conn *link.Conn) (wire.Frame, error) {
	for {
		if frame, err := conn.Receive(); err != nil || frame.Type != wire.TypeTimeline {
			return frame, err
		}
	}
}

// openStreams opens IDs 0 to count-1 as resumes, which admission does not limit.
func (b *benchmark) openStreams(conn *link.Conn, prefix string, count uint64) error {
	for id := range count {
		request, err := b.keys.NewOpen(id, fmt.Sprintf("%s-%d", prefix, id), broadcast)
		if err != nil {
			return err
		}
		request.Resume = true
		conn.Send(request)
	}
	for range count {
		frame, err := receiveAnswer(conn)
		if err != nil {
			return err
		}
		if result, err := wire.ParseOpenResult(frame); err != nil || result.Outcome != wire.OpenAccepted {
			return fmt.Errorf("open was answered with %+v, error %v", result, err)
		}
	}
	return nil
}

func (b *benchmark) runGateway(ctx context.Context, l load, name string, start time.Time) (latencies []time.Duration, err error) {
	conn, err := b.keys.DialAsRelay(ctx, l.address, link.ServiceIngest)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	// Both halls get the same segments at the same times.
	random := rand.New(rand.NewPCG(topology.HashString(name), uint64(l.firstIndex)))
	streamCount := cmp.Or(l.streamCount, streamsPerGateway)
	if err := b.openStreams(conn, name, uint64(streamCount)); err != nil {
		return nil, err
	}
	windowSize, end := closedLoopWindow, start.Add(l.warmUp+l.duration)
	if l.rate > 0 {
		windowSize = 4096
	}
	window := make(chan struct{}, windowSize)
	ctx, cancel := context.WithDeadline(ctx, end.Add(drainTimeout))
	defer cancel()
	defer context.AfterFunc(ctx, conn.Close)()
	var dueTimes sync.Map // by the expected wire.Stored
	receiveError := make(chan error, 1)
	go func() {
		receiveError <- receiveReports(conn, &dueTimes, func(dueAt time.Time) {
			if now := time.Now(); now.After(start.Add(l.warmUp)) && (l.rate > 0 || now.Before(end)) {
				latencies = append(latencies, now.Sub(dueAt))
			}
			<-window
		})
	}()
	acquireWindow := func() error {
		select {
		case window <- struct{}{}:
			return nil
		case err := <-receiveError:
			return fmt.Errorf("gateway %s has %d unacknowledged segments: %w", name, len(window), err)
		}
	}
	time.Sleep(time.Until(start))
	for count, dueAt := 0, start; dueAt.Before(end) && (l.segmentLimit == 0 || count < l.segmentLimit); count++ {
		if err := acquireWindow(); err != nil {
			return nil, err
		}
		if l.rate > 0 {
			dueAt = dueAt.Add(time.Duration(random.ExpFloat64() * gatewayCount * segmentBytes / l.rate * float64(time.Second)))
			time.Sleep(time.Until(dueAt))
		} else {
			dueAt = time.Now()
		}
		template, id, index := &b.segments[random.IntN(len(b.segments))], uint64(count%streamCount), l.firstIndex+uint32(count/streamCount)
		dueTimes.Store(template.getExpectedReport(id, index), dueAt)
		template.send(conn, id, index)
	}
	for range windowSize {
		if err := acquireWindow(); err != nil && (l.rate == 0 || ctx.Err() == nil) {
			return nil, err
		} else if err != nil {
			break
		}
	}
	// An overloaded origin leaves segments to repair. They count with the time waited, at least drainTimeout.
	for _, dueAt := range dueTimes.Range {
		if dueAt := dueAt.(time.Time); dueAt.After(start.Add(l.warmUp)) {
			latencies = append(latencies, time.Since(dueAt))
		}
	}
	return latencies, nil
}

func receiveReports(conn *link.Conn, dueTimes *sync.Map, onReport func(dueAt time.Time)) error {
	for {
		frame, err := receiveAnswer(conn)
		if err != nil {
			return err
		}
		stored, err := wire.ParseStored(frame)
		dueAt, isExpected := dueTimes.LoadAndDelete(stored)
		if err != nil || frame.Type != wire.TypeStored || !isExpected {
			return fmt.Errorf("frame of type %d (%+v) matches no segment that was sent", frame.Type, stored)
		}
		onReport(dueAt.(time.Time))
	}
}
