//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/vokalo-live/vokalo/internal/wire"
)

// compareParts alternates viewers of whole segments and of parts, and reports their median CPU time per viewer-second.
func compareParts(ctx context.Context, t *testbed) error {
	viewerCount, size := cmp.Or(t.viewerCount, 3000), cmp.Or(t.segmentSize, defaultSegmentSize)
	fmt.Printf("%d viewers, %d streams of %d B/s in parts of %v, MTU %d, server on %d cores\n", viewerCount, t.streamCount, size, t.partDuration, t.mtu, serverCoreCount)
	summary := ""
	for _, secure := range t.listTransports() {
		costs := map[string][]float64{}
		contenders := []contender{{"segments", t.startRelay}, {"parts", t.startRelay}}
		if t.srsPath != "" && !secure {
			contenders = append(contenders, contender{"srs", t.startSRS})
		}
		for _, c := range slices.Repeat(contenders, t.runCount) {
			unit := c.name
			s := setup{
				secure: secure, hasParts: unit != "segments", coreCount: serverCoreCount, linkMbps: cpuLinkFactor * float64(viewerCount*size) * 8 / 1e6,
				segmentSizes: slices.Repeat([]int{size}, t.streamCount),
			}
			if err := t.runWithAudience(ctx, c.start, s, func(a *audience) error {
				cost, delays, err := measureCPU(a, viewerCount, cmp.Or(t.duration, 4*time.Second))
				if costs[unit] = append(costs[unit], cost); err == nil {
					fmt.Printf("%-5s %-8s %6.1f µs per viewer-second, %6.0f viewers per core; delay %s\n", formatTransport(secure), unit, cost, 1e6/cost, delays)
				}
				return err
			}); err != nil {
				return fmt.Errorf("%s: %w", unit, err)
			}
		}
		for _, c := range contenders {
			summary += fmt.Sprintf(" %s_%s_us=%.1f", formatTransport(secure), c.name, getMedian(costs[c.name]))
		}
	}
	fmt.Println(summary[1:])
	return nil
}

// watchParts reads parts, and fails on a gap or a whole segment: the cost would then be that of something else.
func watchParts(v *viewer) error {
	reader, err := v.requestStream()
	var header [wire.PartOverhead]byte
	for offset := 0; err == nil; {
		if _, err := io.ReadFull(reader, header[:wire.FrameHeaderSize]); err != nil {
			return err
		}
		recordType, bodySize, err := wire.ParseFrameHeader(header[:])
		if recordType == wire.TypeSegment || recordType == wire.TypeGap || err != nil {
			return cmp.Or(err, fmt.Errorf("received a record of type %d, expected parts: the relay is short of CPU", recordType))
		} else if recordType != wire.TypePart {
			reader.Discard(bodySize) // an error repeats at the next read
			continue
		}
		if _, err := io.ReadFull(reader, header[wire.FrameHeaderSize:]); err != nil {
			return err
		}
		part, _ := wire.ParsePart(header[wire.FrameHeaderSize:]) // it has the whole header
		end := offset + bodySize - wire.PartHeaderSize
		if err := v.readBytes(reader, part.Sequence, offset, end, part.CaptureTime.Add(part.Duration)); err != nil {
			return err
		}
		if offset = end; part.Last {
			offset = 0
		}
	}
	return err
}
