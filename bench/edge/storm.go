//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/lab/simulate/flood"
	"github.com/vokalo-live/vokalo/internal/timing"
)

const (
	stormViewerCount = 1500
	peerViewerCount  = 300
	stormSegmentSize = 50_000
	stormLinkMbps    = 2000
	// stormJoinInterval keeps the viewers' own joins within what one core can sign.
	stormJoinInterval = 4 * time.Millisecond
	stormDuration     = 12 * time.Second
)

// measureStorm floods an HTTPS edge on one core with joins, and kills its peer meanwhile. It reports what the edge's
// viewers miss, and what the peer's viewers miss as they resume there with full RSA-2048 handshakes.
func measureStorm(ctx context.Context, t *testbed) error {
	certificate, err := cluster.WriteCertificateChain(t.directory, scenario.KeyRSA2048)
	if err != nil {
		return err
	}
	s := setup{secure: true, certificate: certificate, hasPeer: true, linkMbps: stormLinkMbps, coreCount: 1, segmentSizes: []int{cmp.Or(t.segmentSize, stormSegmentSize)}}
	for range t.runCount {
		for field := range strings.SplitSeq(t.joinRates, ",") {
			rate, err := strconv.ParseFloat(field, 64)
			if err != nil || rate < 0 {
				return fmt.Errorf("-rates has %q, expected joins per second", field)
			}
			if err := t.runStorm(ctx, s, rate); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *testbed) runStorm(ctx context.Context, s setup, rate float64) error {
	edge, err := t.startRelay(ctx, s)
	if err != nil {
		return err
	}
	defer edge.stop()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own, displaced := &stormGroup{}, &stormGroup{}
	ownCount, duration := cmp.Or(t.viewerCount, stormViewerCount), cmp.Or(t.duration, stormDuration)
	for index := range ownCount + peerViewerCount {
		group, entry := own, edge.address.String()
		if index >= ownCount {
			group, entry = displaced, cluster.GetPublicAddress(edge.peer.Link.GetEndpoint())
		}
		viewer, err := client.NewViewer(client.ViewerOptions{
			Entries: []string{"https://" + entry}, Stream: formatStream(0), Pinned: true,
			TLSConfig: &tls.Config{InsecureSkipVerify: true, SessionTicketsDisabled: true},
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == edge.centralAddress {
					return nil, errors.New("the central relay is no fallback here")
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			},
		})
		if err != nil {
			return err
		}
		running.Go(func() { group.watchStream(ctx, viewer) })
		time.Sleep(stormJoinInterval)
	}
	if err := sleep(ctx, 2*warmUpTime); err != nil {
		return err
	}
	start, startCPUTime, startSize := time.Now(), readCPUTime(edge.processID), readResidentSize(edge.processID)
	defer time.AfterFunc(duration/2, func() { edge.peer.Kill() }).Stop()
	result, err := flood.Run(ctx, flood.Config{
		Target: edge.address, UseTLS: true, Sources: netip.MustParsePrefix("127.1.0.0/16"), Stream: formatStream(0), RequestsPerS: rate, Duration: duration,
	})
	cpuShare := (readCPUTime(edge.processID) - startCPUTime).Seconds() / time.Since(start).Seconds()
	if err := errors.Join(err, sleep(ctx, time.Until(start.Add(duration+timing.DeliveryDeadline)))); err != nil {
		return err
	}
	fmt.Printf("offered %5.0f/s, answered %3.0f/s; CPU %2.0f%%; memory %d MB, peak %d MB\n  own viewers:  %s\n  peer viewers: %s\n",
		float64(result.SentCount)/duration.Seconds(), float64(result.AnsweredCount)/duration.Seconds(), 100*cpuShare,
		startSize>>20, readPeakResidentSize(edge.processID)>>20, own.formatResult(start, duration), displaced.formatResult(start, duration))
	return nil
}

// stormGroup records, for each of its viewers, when the segments that it received were captured and how late they came.
type stormGroup struct {
	mutex    sync.Mutex
	arrivals [][]arrival
}

type arrival struct {
	capturedAt time.Time
	delay      time.Duration
}

func (g *stormGroup) watchStream(ctx context.Context, viewer *client.Viewer) {
	defer viewer.Close()
	g.mutex.Lock()
	index := len(g.arrivals)
	g.arrivals = append(g.arrivals, nil)
	g.mutex.Unlock()
	for {
		event, err := viewer.ReadEvent(ctx)
		if err != nil {
			return // its missing segments count as misses
		}
		if event.Kind == client.ViewerSegment {
			g.mutex.Lock()
			g.arrivals[index] = append(g.arrivals[index], arrival{event.Segment.CaptureTime, time.Since(event.Segment.CaptureTime)})
			g.mutex.Unlock()
		}
	}
}

// formatResult judges the segments whose capture began within duration of start.
func (g *stormGroup) formatResult(start time.Time, duration time.Duration) string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var delays []time.Duration
	expectedCount, totalCount, missingViewerCount := int(duration/time.Second), 0, 0
	for _, arrivals := range g.arrivals {
		onTimeCount := 0
		for _, a := range arrivals {
			if offset := a.capturedAt.Sub(start); offset >= 0 && offset < duration.Truncate(time.Second) {
				if delays = append(delays, a.delay); a.delay <= timing.DeliveryDeadline {
					onTimeCount++
				}
			}
		}
		if totalCount += onTimeCount; onTimeCount < expectedCount {
			missingViewerCount++
		}
	}
	return fmt.Sprintf("%d of %d missed a segment; goodput %.3f; delay from capture %s",
		missingViewerCount, len(g.arrivals), float64(totalCount)/float64(expectedCount*len(g.arrivals)), formatQuantiles(delays))
}
