//go:build video && slow

package video

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
)

// TestLadderReach is `make bench-ladder`. A crowd arrives for a one-rendition RTMP seller, and the relays hold 70% of
// it at the source's bitrate. It reports the share of the demanded viewer-seconds that came within 4 s of capture.
func TestLadderReach(t *testing.T) {
	const stream, edgeCount, mbps, ownedShare = "sale", 4, 150, 0.7
	const surgeDuration, saleDuration = 15 * time.Second, 35 * time.Second
	path := encodeFile(t, "input.mp4", sellerVideo)

	var capacity int
	t.Run("capacity", func(t *testing.T) {
		c := startCluster(t, edgeCount, withTranscoder("", mbps))
		c.startSeller(t, stream, path)
		viewers := &crowd{keeper: map[string]int{}}
		viewers.surge(t, c, stream, (edgeCount+2)*mbps/4, surgeDuration)
		time.Sleep(10 * time.Second)
		capacity = viewers.checkPromises(t)["720p"]
	})
	for _, variant := range []struct{ name, ffmpeg string }{{"source", ""}, {"ladder", "ffmpeg"}} {
		t.Run(variant.name, func(t *testing.T) {
			c := startCluster(t, edgeCount, withTranscoder(variant.ffmpeg, mbps))
			c.startSeller(t, stream, path)
			viewers := &crowd{keeper: map[string]int{}}
			viewers.surge(t, c, stream, 2, 0)
			time.Sleep(4 * time.Second)
			start, size := time.Now(), int(float64(capacity)/ownedShare)
			viewers.surge(t, c, stream, size-2, surgeDuration)
			end := start.Add(saleDuration)
			time.Sleep(time.Until(end.Add(maxLatencySeconds * time.Second)))
			counts := viewers.checkPromises(t)
			viewers.mutex.Lock()
			defer viewers.mutex.Unlock()
			result := fmt.Sprintf("%s: capacity=%d crowd=%d reach=%.3f viewers=%v", variant.name, capacity, size, viewers.computeReach(start, end), counts)
			if !viewers.ladderAt.IsZero() {
				result += fmt.Sprintf(" ladder_after_s=%.1f", viewers.ladderAt.Sub(start).Seconds())
			}
			t.Log(result)
		})
	}
}

// computeReach counts the media that was captured between start and end, and after its viewer had joined.
func (w *crowd) computeReach(start, end time.Time) float64 {
	var demanded, delivered time.Duration
	for index, segments := range w.received {
		first := max(w.joinedAt[index].Sub(start), 0)
		demanded += end.Sub(start) - first
		for _, s := range segments {
			if captured := s.CaptureTime.Sub(start); !s.isGap && s.receivedAt.Sub(s.CaptureTime) <= maxLatencySeconds*time.Second {
				delivered += max(min(captured+s.Duration, end.Sub(start))-max(captured, first), 0)
			}
		}
	}
	return delivered.Seconds() / demanded.Seconds()
}

// TestLadderSourceDelay reports how long after its arrival at the relay a part of the source reaches a viewer.
func TestLadderSourceDelay(t *testing.T) {
	const stream, phaseDuration = "delay", 8 * time.Second
	script := writeTranscoderScript(t)
	c := startCluster(t, 1, withTranscoder(script.path, 1000))
	c.startSeller(t, stream, encodeFile(t, "input.mp4", sellerVideo))
	viewer, err := client.NewViewer(client.ViewerOptions{Entries: c.edgeURLs, Stream: stream, Parts: true})
	requireNoError(t, err)
	defer viewer.Close()
	measure := func(phase string, duration time.Duration) {
		var delays []time.Duration
		for start := time.Now(); time.Since(start) < duration; {
			event, err := viewer.ReadEvent(t.Context())
			if requireNoError(t, err); event.Kind == client.ViewerPart {
				delays = append(delays, time.Since(event.Part.CaptureTime.Add(event.Part.Duration)).Round(time.Millisecond))
			}
		}
		if slices.Sort(delays); phase != "" {
			t.Logf("%s: median=%v max=%v", phase, delays[len(delays)/2], delays[len(delays)-1])
		}
	}
	measure("", 2*time.Second)
	measure("no ladder", phaseDuration)
	c.announceSale(t, stream)
	measure("change of ladder", 5*time.Second)
	measure("ladder", phaseDuration)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		script.sendSignal(t, signal)
		measure("transcoder "+signal.String(), phaseDuration/2)
	}
}
