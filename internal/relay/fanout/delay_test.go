package fanout

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/internal/budget"
	"github.com/vokalo-live/vokalo/internal/live"
	"github.com/vokalo-live/vokalo/internal/relay/ledger"
	"github.com/vokalo-live/vokalo/internal/segment"
	"github.com/vokalo-live/vokalo/internal/wire"
)

// linkModel is a queue that empties at rate. It records when each part's last byte leaves.
type linkModel struct {
	edge       *virtualEdge
	rate       float64
	busyUntil  time.Time
	delays     []time.Duration // from the capture of the part's first frame
	writeCount int
}

type modelViewer struct {
	virtualViewer
	link *linkModel
}

func (v *modelViewer) Write(_, data []byte, _ bool, _ *[]byte) (int, error) {
	l, written := v.link, len(data)
	if l.writeCount++; l.busyUntil.Before(l.edge.now) {
		l.busyUntil = l.edge.now
	}
	for len(data) > 0 {
		recordType, size, _ := wire.ParseFrameHeader(data)
		l.busyUntil = l.busyUntil.Add(time.Duration(float64(budget.GetWireSize(size)) / l.rate * float64(time.Second)))
		if part, _ := wire.ParsePart(data[wire.FrameHeaderSize:]); recordType == wire.TypePart {
			l.delays = append(l.delays, l.busyUntil.Sub(part.CaptureTime))
		}
		data = data[wire.FrameHeaderSize+size:]
	}
	return written, nil
}

// BenchmarkPartDelay reports, in virtual time, the delay that the send order gives on a 300 Mbit/s link.
// A keyframe's part has 30% of a segment's bytes, or more if the part is longer than 100 ms.
func BenchmarkPartDelay(b *testing.B) {
	const linkRate, seconds = 300e6 / 8, 30
	renditions, shares := []segment.Rendition{{Bitrate: 400_000}, {Bitrate: 1_200_000}, {Bitrate: 2_560_000}}, []float64{0.2, 0.45, 0.35}
	for _, test := range []struct {
		load  float64
		stall time.Duration // of the upstream, once
	}{{0.1, 0}, {0.6, 0}, {0.92, 0}, {0.86, 800 * time.Millisecond}} {
		for _, partCount := range []int{10, 8, 5, 4} {
			load, duration := test.load, time.Second/time.Duration(partCount)
			b.Run(fmt.Sprintf("load=%.2f/stall=%v/part=%v", load, test.stall, duration), func(b *testing.B) {
				e := newVirtualEdge(b, budget.NewLimiter(ledger.PaceShare*linkRate))
				e.stream.SetStatus(wire.Status{State: wire.StateLive, Broadcast: segment.Broadcast{Epoch: 2}})
				link, meanCost := &linkModel{edge: e, rate: linkRate}, 0.0
				for index, share := range shares {
					meanCost += share * budget.ComputeViewerCost(renditions[index].Bitrate, true)
				}
				for index, share := range shares {
					for range int(share * load * linkRate / meanCost) {
						v := &modelViewer{link: link}
						e.lastID++
						_, exchange := e.worker.AddStream(v, netip.Addr{})
						exchange.StartStream(nil, nil)
						e.worker.Attach(Attachment{Exchange: exchange, Session: v, ID: e.lastID, Stream: testStream, Rendition: uint8(index), Parts: true, After: live.OldestCursor})
					}
				}
				cutter, chunk := segment.NewCutter(segment.Broadcast{Epoch: 2, Renditions: renditions}), segment.Chunk{Anchor: segment.Anchor{CaptureTime: e.now}, Duration: duration}
				var held []segment.Prefix
				stallAt := e.now.Add(10100 * time.Millisecond)
				for range seconds * partCount {
					e.run(duration)
					share := 0.7 / 0.9 * duration.Seconds()
					if chunk.Keyframe, chunk.Parts = chunk.Offset == 0, nil; chunk.Keyframe {
						share += 0.3 - 0.7/9
					}
					for _, rendition := range renditions {
						chunk.Parts = append(chunk.Parts, make([]byte, int(share*float64(rendition.Bitrate)/8)))
					}
					prefixes, _ := cutter.Cut(&chunk)
					if held = append(held, prefixes...); e.now.Before(stallAt) || !e.now.Before(stallAt.Add(test.stall)) {
						for _, prefix := range held {
							delivery := wire.NewDelivery(0, 0, &prefix, len(prefix.Boundaries)-1)
							e.stream.Deliver(e.now, &delivery, 0)
						}
						held = nil
					}
					chunk.Anchor, chunk.Offset = chunk.GetNextPosition()
				}
				slices.Sort(link.delays)
				for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
					b.ReportMetric(link.delays[int(quantile*float64(len(link.delays)-1))].Seconds()*1e3, unit)
				}
				b.ReportMetric(float64(link.writeCount)/float64(e.lastID)/seconds, "writes/viewer-s")
				lateIndex, _ := slices.BinarySearch(link.delays, 600*time.Millisecond)
				b.ReportMetric(seconds*(1-float64(lateIndex)/float64(len(link.delays))), "s-over-600ms")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
