package hlsplayer

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const lowLatencyHeader = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=0.75\n" +
	"#EXT-X-MEDIA-SEQUENCE:3\n#EXT-X-PROGRAM-DATE-TIME:2027-01-01T00:00:03.000Z\n"

func formatPartURI(relay string, index, partIndex int) string {
	return fmt.Sprintf("%s/%d.%d.bin", relay, firstSequence+index, partIndex)
}

func formatParts(relay string, index, partCount int) (text string) {
	for partIndex := range partCount {
		text += fmt.Sprintf("#EXT-X-PART:DURATION=0.5,URI=%q\n", formatPartURI(relay, index, partIndex))
	}
	return text
}

func formatHint(uri string) string { return fmt.Sprintf("#EXT-X-PRELOAD-HINT:TYPE=PART,URI=%q\n", uri) }

// formatComplete lists the segments from 3 up to end, each with two parts.
func formatComplete(relay string, end int) string {
	text := lowLatencyHeader
	for index := 3; index < end; index++ {
		text += formatParts(relay, index, 2) + fmt.Sprintf("#EXTINF:1,\n%s/%d.bin\n", relay, firstSequence+index)
	}
	return text
}

// formatLowLatency lists everything before the given part, and hints at that.
func formatLowLatency(relay string, index, partIndex int) string {
	return formatComplete(relay, index) + formatParts(relay, index, partIndex) + formatHint(formatPartURI(relay, index, partIndex))
}

func (d *testDriver) expectRequests(expected ...string) {
	d.Helper()
	var open []string
	for _, request := range d.requests {
		open = append(open, request.URL.String())
	}
	if !slices.Equal(slices.Sorted(slices.Values(open)), slices.Sorted(slices.Values(expected))) {
		d.Fatalf("open requests are %q, expected %q", open, expected)
	}
}

const secondPartReload = "http://a/high.m3u8?_HLS_msn=5&_HLS_part=1"

// startAtLiveEdge returns a player that waits for the second part of segment 5.
func startAtLiveEdge(t *testing.T) *testDriver {
	d := startPlayer(t, false)
	d.serve("http://a/index.m3u8", multivariant)
	d.serve("http://a/high.m3u8", formatLowLatency("", 5, 1))
	for _, part := range [][2]int{{4, 0}, {4, 1}, {5, 0}} {
		d.serve(formatPartURI("http://a", part[0], part[1]), "abc")
	}
	d.expectEvents("accept http://a", "part 4 0s 3 0s false", "segment 4 4 false", "part 5 0s 3 0s false")
	d.expectRequests(secondPartReload, formatPartURI("http://a", 5, 1))
	return d
}

func TestHintedPartCountsFromItsOwnLastByte(t *testing.T) {
	d := startAtLiveEdge(t)
	d.serve(secondPartReload, formatLowLatency("", 6, 0))
	d.serve(formatPartURI("http://a", 5, 1), "abc")
	d.now = time.Second
	d.serve(formatPartURI("http://a", 6, 0), "abcd")
	d.expectEvents("segment 5 5 false")
	d.now += time.Millisecond
	d.serve("http://a/high.m3u8?_HLS_msn=6&_HLS_part=0", formatLowLatency("", 6, 1))
	d.expectEvents("part 6 0s 4 1s false")
	d.expectRequests("http://a/high.m3u8?_HLS_msn=6&_HLS_part=1", formatPartURI("http://a", 6, 1))
}

func TestPartIsFetchedAgainIfItIsListedUnderAnotherURI(t *testing.T) {
	d := startAtLiveEdge(t)
	d.serve(formatPartURI("http://a", 5, 1), "abc")
	d.serve(secondPartReload, formatLowLatency("/other-rendition", 6, 0))
	d.expectEvents()
	d.serve(formatPartURI("http://a/other-rendition", 5, 1), "abc")
	d.expectEvents("segment 5 5 false")
}

func TestAbandonedSegmentWithdrawsItsHint(t *testing.T) {
	d := startAtLiveEdge(t)
	d.respond(formatPartURI("http://a", 5, 1), Response{Status: 503})
	d.expectRequests(secondPartReload)
	abandoned := formatComplete("", 5) + formatParts("", 5, 1) + "#EXT-X-GAP\n#EXTINF:1,\nx\n"
	d.serve(secondPartReload, abandoned+formatHint(formatPartURI("", 6, 0)))
	d.serve("http://a/high.m3u8?_HLS_msn=6&_HLS_part=0", abandoned+formatParts("", 7, 1))
	d.serve(formatPartURI("http://a", 7, 0), "abc")
	d.expectEvents("part 7 0s 3 0s true")
	d.expectRequests("http://a/high.m3u8?_HLS_msn=6&_HLS_part=1")
}

func TestFailoverLoadsTheSegmentFromItsStart(t *testing.T) {
	withoutParts := formatComplete("", 5) + fmt.Sprintf("#EXTINF:1,\n%d.bin\n", firstSequence+5)
	for playlist, expectedURI := range map[string]string{
		formatLowLatency("", 6, 0): formatPartURI("http://b", 5, 0),
		withoutParts:               fmt.Sprintf("http://b/%d.bin", firstSequence+5),
	} {
		d := startAtLiveEdge(t)
		d.advanceToDeadline()
		d.expectRequests("http://b/high.m3u8")
		d.serve("http://b/high.m3u8", playlist)
		d.serve(expectedURI, "abc")
		if playlist == withoutParts {
			d.expectEvents("disconnect", "accept http://b", "segment 5 5 false")
		} else {
			d.expectEvents("disconnect", "accept http://b", "part 5 0s 3 1.5s false")
		}
	}
}

func TestLowLatencyWithoutHTTP2IsDropped(t *testing.T) {
	d := startPlayer(t, false)
	d.serve("http://a/index.m3u8", multivariant)
	d.respond("http://a/high.m3u8", Response{Status: 200, Body: []byte(formatLowLatency("", 5, 1))})
	d.expectEvents("accept http://a", "end")
	d.expectRequests()
}

func TestSlowPartsAreGivenUpAtTheNextSegment(t *testing.T) {
	for loadTime, expectedURI := range map[time.Duration]string{
		300 * time.Millisecond: formatPartURI("http://a", 5, 0),
		600 * time.Millisecond: fmt.Sprintf("http://a/%d.bin", firstSequence+5),
	} {
		d := startPlayer(t, false)
		d.player.config.MayGiveUpParts = true
		d.serve("http://a/index.m3u8", multivariant)
		d.serve("http://a/high.m3u8", formatLowLatency("", 5, 1))
		d.serve(secondPartReload, formatLowLatency("", 6, 1))
		for partIndex := range 2 {
			d.now += loadTime
			d.serve(formatPartURI("http://a", 4, partIndex), "abc")
		}
		d.expectRequests(expectedURI, "http://a/high.m3u8?_HLS_msn=6&_HLS_part=1")
	}
}
