//go:build video

package video

import (
	"testing"
	"time"
)

// killHalls returns a function that starts them again.
func (c *testCluster) killHalls(t *testing.T) (startHalls func()) {
	hallA, hallB := c.FindNode("origin-a0"), c.FindNode("origin-b0")
	hallA.Kill()
	hallB.Kill()
	return func() {
		requireNoError(t, hallA.Start())
		requireNoError(t, hallB.Start())
		requireNoError(t, c.WaitUntilReady(t.Context()))
	}
}

func TestRelayStoresTheBacklogOfALostEncoder(t *testing.T) {
	t.Parallel()
	const stream, outageSeconds = "backlog", 6
	c := startCluster(t, 1)
	encoder := startProcess(t, newCamera(t, lowLatency+"-f flv", c.formatRTMPURL(t, stream)))
	c.waitForJoin(t, stream)
	storedCount, startHalls := len(c.readFirstHall(t, stream)[0].sets), c.killHalls(t)
	time.Sleep(outageSeconds * time.Second)
	encoder.kill()
	time.Sleep(3 * time.Second) // the epoch leaves the air
	startHalls()
	waitUntil(t, "the segments of the outage are stored", func() bool {
		sets := c.readFirstHall(t, stream)[0].sets
		return len(sets) >= storedCount+outageSeconds-1 && int(sets[len(sets)-1][0].Sequence.Index()) == len(sets)-1
	})
}
