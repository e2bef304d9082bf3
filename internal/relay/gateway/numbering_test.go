package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/timing"
)

func TestTakeoverIsToldTheNumberThatContinuesThePlaylists(t *testing.T) {
	checkContinuedNumber(t, func(*testCluster) {})
}

func TestNumbersContinueAfterBothHallsRestart(t *testing.T) {
	checkContinuedNumber(t, func(c *testCluster) {
		for hall := range c.halls {
			c.halls[hall].stop()
			c.startHall(hall, c.halls[hall].disk)
		}
	})
}

// checkContinuedNumber calls interrupt between a broadcast's segment and its takeover. An admission that takes longer than
// timing.RetransmissionDelay, as on a busy machine, may leave further numbers, so it needs one that does not.
func checkContinuedNumber(t *testing.T, interrupt func(*testCluster)) {
	const lastNumber, maxAttemptCount = 500, 20
	c := startCluster(t, testLinkRate)
	for attempt := range maxAttemptCount {
		stream := fmt.Sprint("shop-", attempt)
		first, second := c.newBroadcaster(stream), c.newBroadcaster(stream)
		first.options.Format, second.options.Format = client.FormatFMP4, client.FormatFMP4
		requireNoError(t, first.open())
		if number := first.GetFirstNumber(); number != 0 {
			t.Errorf("the first broadcast is told %d, expected 0", number)
		}
		payload := media.AppendPayloadHeader(nil, media.AppendInit(nil, nil), 0, media.Numbers{Sequence: lastNumber})
		writtenAt := time.Now()
		requireNoError(t, first.Write(client.Chunk{Duration: time.Second, Keyframe: true, Parts: [][]byte{payload, payload}}))
		waitUntil(t, "the segment is acknowledged", func() bool { return first.countAcks() == 1 })
		interrupt(c)
		openedAt := time.Now()
		requireNoError(t, second.open())
		isPrompt, highest := time.Since(openedAt) <= timing.RetransmissionDelay, lastNumber+1+uint64(time.Since(writtenAt)/time.Second)
		if number := second.GetFirstNumber(); number <= lastNumber || isPrompt && number > highest {
			t.Errorf("the takeover is told %d, expected %d to %d", number, lastNumber+1, highest)
		}
		if isPrompt {
			return
		}
	}
	t.Errorf("none of %d takeovers was admitted within %v", maxAttemptCount, timing.RetransmissionDelay)
}
