//go:build video

package video

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vokalo-live/vokalo/internal/lab/cluster"
	"github.com/vokalo-live/vokalo/internal/lab/scenario"
	"github.com/vokalo-live/vokalo/internal/origin/history"
)

// TestRTMPPublishersPerCore reports the CPU that one relay uses for RTMP publishers at OBS's default
// bitrate: parsing, packaging, its gateway, and TLS to both halls. It asserts only that nothing is lost.
func TestRTMPPublishersPerCore(t *testing.T) {
	const encoderCount, outputsPerEncoder, seconds = 4, 10, 10
	c := startCluster(t, 1)
	path := encodeFile(t, "input.mp4", fmt.Sprint(testPicture, testTone, encodeVideo, encodeAudio,
		"-g 60 -sc_threshold 0 -b:v 2500k -minrate 2500k -maxrate 2500k -bufsize 2500k -nal-hrd cbr -b:a 160k -t ", seconds))
	var encoders []*process
	var streams []string
	for encoderIndex := range encoderCount {
		var outputs []string
		for outputIndex := range outputsPerEncoder {
			streams = append(streams, fmt.Sprintf("seller-%d-%d", encoderIndex, outputIndex))
			outputs = append(outputs, "[f=flv]"+c.formatRTMPURL(t, streams[len(streams)-1]))
		}
		encoders = append(encoders, startProcess(t, newFFmpeg(formatCopy(path)+"-tag:v 7 -tag:a 10 -f tee", strings.Join(outputs, "|"))))
	}
	for _, encoder := range encoders {
		requireNoError(t, encoder.waitForExit(t))
	}
	for _, stream := range streams {
		waitUntil(t, stream+" is stored whole", func() bool {
			for _, address := range c.ListAddresses(scenario.TierOrigin, cluster.GetNodeAddress) {
				origin, err := history.Dial(t.Context(), address, c.GetKeys())
				requireNoError(t, err)
				listing, err := origin.ListBroadcasts(t.Context(), stream, 0)
				origin.Close()
				if err != nil || len(listing.Broadcasts) != 1 || !listing.Broadcasts[0].Ended || listing.Broadcasts[0].SegmentCount < seconds {
					return false
				}
			}
			return true
		})
	}
	relay := c.findRelay(t, c.ingestURL)
	relay.Kill()
	usage := relay.GetUsage()
	t.Logf("%d publishers of 2.66 Mbit/s for %d s took %v of the relay's CPU, its start included, and %d MB: %.0f publishers per core",
		len(streams), seconds, usage.CPUTime, usage.MaxResidentBytes>>20, float64(len(streams)*seconds)/usage.CPUTime.Seconds())
}
