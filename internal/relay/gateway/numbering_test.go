package gateway_test

import (
	"testing"
	"time"

	"github.com/vokalo-live/vokalo/client"
	"github.com/vokalo-live/vokalo/internal/media"
	"github.com/vokalo-live/vokalo/internal/segment"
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

// checkContinuedNumber calls interrupt between a broadcast's segment and its takeover.
func checkContinuedNumber(t *testing.T, interrupt func(*testCluster)) {
	const lastNumber = 500
	c := startCluster(t, testLinkRate)
	first, second := c.newBroadcaster("shop"), c.newBroadcaster("shop")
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
	// A slow admission leaves a number for each segment that may have ended during it.
	slowCount := (time.Since(openedAt) + segment.KeyframeCutDuration - timing.RetransmissionDelay) / segment.KeyframeCutDuration
	highest := lastNumber + 1 + uint64(time.Since(writtenAt)/time.Second+slowCount)
	if number := second.GetFirstNumber(); number <= lastNumber || number > highest {
		t.Errorf("the takeover is told %d, expected %d to %d", number, lastNumber+1, highest)
	}
}
